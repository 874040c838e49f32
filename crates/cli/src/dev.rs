//! `sennit dev`: a whole cluster on this machine, in the foreground.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use clap::Args;
use humantime::parse_duration;
use sennit_lab::cluster::{CLUSTER_FILE, ClusterError, Link, LocalCluster, MAX_PROXIED_NODES, Plan};
use sennit_node::provision::ADMIN_TOKEN_FILE;

use crate::exit::{self, Exit};
use crate::settings::{self, SettingsFlags};
use crate::target::{DEV_CLUSTER_FILE, Target};
use crate::{control, status};

/// After this long the cluster is announced anyway, since mending it may take a person.
const READY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Args)]
#[command(
    after_help = "A folder that already holds a cluster is resumed, with the shape that it was made with."
)]
pub struct Dev {
    /// Where the configs, logs and data go
    #[arg(long, default_value = ".sennit")]
    dir: PathBuf,
    /// One to eight names [default: east,central,far]
    #[arg(long, value_delimiter = ',', value_name = "NAMES")]
    regions: Option<Vec<String>>,
    /// Nodes in each region. With 1, each region keeps a single copy [default: 4]
    #[arg(long)]
    nodes: Option<usize>,
    /// How many shards there are [default: 400]
    #[arg(long)]
    shards: Option<u32>,
    /// Groups of shards that are replicated together [default: one for each node]
    #[arg(long)]
    lanes: Option<u16>,
    /// The round trip between regions
    #[arg(long, default_value = "150ms", value_parser = parse_duration)]
    rtt: Duration,
    /// One link's own conditions, such as east,far,rtt=300ms,jitter=20ms,mbit=100. May be repeated
    #[arg(long, value_name = "A,B,CONDITIONS")]
    link: Vec<String>,
    /// The nodes' ports count up from here, and 0 takes any [default: 7400, 7410, … by region, if free]
    #[arg(long, value_name = "N", env = "SENNIT_DEV_PORT")]
    port: Option<u16>,
    #[command(flatten)]
    settings: SettingsFlags,
    /// In a new cluster, how many partitions a topic gets unless its Kafka client says
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = crate::init::parse_partitions())]
    kafka_partitions: u32,
    /// Give each node a disk of only this size
    #[arg(long, value_name = "SIZE")]
    max_bytes: Option<ByteSize>,
    /// Make a new cluster with TLS and tokens, as in production
    #[arg(long)]
    tls: bool,
    /// Connect nodes and clients directly inside a region. That is faster, but no node can be isolated
    #[arg(long)]
    direct: bool,
}

impl Dev {
    pub async fn run(self) -> anyhow::Result<()> {
        let interrupted = exit::interruption(Duration::from_secs(10), exit::FAILED)?;
        let started = Instant::now();
        let cluster = Arc::new(LocalCluster::start(self.plan()?).map_err(|error| match error {
            ClusterError::BadPlan(_) => Exit::usage(error),
            _ => error.into(),
        })?);
        let _socket = control::serve(&cluster.plan().dir, Arc::downgrade(&cluster))?;
        tokio::select! {
            outcome = self.attend(&cluster, started) => outcome?,
            () = interrupted => {}
        }
        cluster.stop();
        let _ = writeln!(io::stderr(), "Stopped. Run it again to resume from {}.", self.dir.display());
        Ok(())
    }

    fn plan(&self) -> anyhow::Result<Plan> {
        let usual = Plan::new(std::env::current_exe()?, &self.dir).resuming()?;
        let mut plan = Plan {
            regions: self.regions.clone().unwrap_or(usual.regions),
            nodes: self.nodes.unwrap_or(usual.nodes),
            shards: self.shards.unwrap_or(usual.shards),
            lanes: self.lanes.or(usual.lanes),
            port: self.port.filter(|port| *port != 0).or(usual.port),
            prefer_usual_ports: self.port.is_none(),
            rtt: self.rtt,
            tls: self.tls,
            kafka: sennit::KafkaSettings { partitions: self.kafka_partitions, ..usual.kafka },
            settings: self.settings.to_config(),
            links: self.link.iter().map(|text| parse_link(text, self.rtt)).collect::<Result<_, _>>()?,
            ..usual
        };
        plan.proxy_all = !self.direct && plan.regions.len().saturating_mul(plan.nodes) <= MAX_PROXIED_NODES;
        plan.node_config.insert("dev_socket".into(), format!("../{}", control::NAME).into());
        if let Some(size) = self.max_bytes {
            plan.set("storage", "max_bytes", i64::try_from(size.as_u64()).unwrap_or(i64::MAX));
        }
        Ok(plan)
    }

    /// Announces the cluster once it is healthy, and then any node that fails by itself.
    async fn attend(&self, cluster: &LocalCluster, started: Instant) -> anyhow::Result<()> {
        let target =
            Target { cluster: Some(cluster.cluster_file()), token: cluster.token(), ..Target::default() };
        // Regions that are resumed keep their settings, but for those that have a flag.
        for client in if self.settings.is_empty() { Vec::new() } else { target.start_all()? } {
            settings::change(&client, |it| self.settings.apply(it), false).await?;
        }
        let status = status::wait_for_health(&target, READY_TIMEOUT, None, Default::default()).await?;
        let headline = match status.healthy {
            true => format!("Ready in {:.1} s.", started.elapsed().as_secs_f64()),
            false => format!("{status}\nRunning, but not healthy yet."),
        };
        // The cluster is worth keeping even if nobody is reading.
        let (welcome, console) = (self.welcome(cluster.plan()), console(cluster));
        let _ = writeln!(
            io::stdout(),
            "{headline} {welcome}\n\n{console}{}\n\n{}",
            kafka(cluster),
            urls(cluster)
        );
        let mut mourned = BTreeSet::new();
        loop {
            for node in cluster.nodes() {
                match node.exit.filter(|exit| !exit.success()) {
                    Some(exit) if mourned.insert(node.name.clone()) => {
                        let _ = writeln!(
                            io::stderr(),
                            "{} is down ({exit}); see {}",
                            node.name,
                            node.log.display()
                        );
                    }
                    Some(_) => {}
                    None => _ = mourned.remove(&node.name),
                }
            }
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }

    fn welcome(&self, Plan { regions, nodes, shards, binary, .. }: &Plan) -> String {
        let (first, last, shard) = (&regions[0], &regions[regions.len() - 1], 3.min(shards - 1));
        let mut steps =
            vec![format!("export PATH=\"{}:$PATH\"", binary.parent().unwrap_or(binary).display())];
        let file = self.dir.join(CLUSTER_FILE);
        if file != Path::new(DEV_CLUSTER_FILE) {
            steps.push(format!("export SENNIT_CLUSTER=\"{}\"", file.display()));
        }
        let token = self.dir.join(ADMIN_TOKEN_FILE);
        if token.exists() {
            steps.push(format!("export SENNIT_TOKEN=$(cat \"{}\")", token.display()));
        }
        steps.push(format!("sennit append --shard {shard} hello --context hello.context"));
        steps.push(format!("sennit read --shard {shard} --region {last} --context hello.context"));
        steps.push(format!("sennit fault kill {first}-1"));
        if first != last {
            steps.push(format!("sennit fault split {first} {last}"));
        }
        steps.push("sennit status".into());
        format!(
            "{shards} shards, on {nodes} nodes in {}.\n\nIn another terminal, in this folder, try:\n\n  {}\n\n\
             Logs are in {}. Ctrl-C stops everything, and keeps the data.",
            if first == last { first.clone() } else { format!("each of {}", regions.join(", ")) },
            steps.join("\n  "),
            self.dir.join("*/node.log").display(),
        )
    }
}

/// The console cannot kill the node that serves it, and the tour kills the first. So this is another's.
fn console(local: &LocalCluster) -> String {
    let cluster = local.cluster();
    let scheme = if cluster.authority.is_some() { "https" } else { "http" };
    let address = cluster.regions[0].nodes.last().and_then(|node| node.http.as_ref());
    address.map(|it| format!("Watch it, split it and heal it at {scheme}://{it}/\n\n")).unwrap_or_default()
}

/// A bootstrap address for each region.
fn kafka(local: &LocalCluster) -> String {
    let cluster = local.cluster();
    let width = cluster.regions.iter().map(|region| region.name.len()).max().unwrap_or_default();
    let lines = cluster.regions.iter().map(|region| {
        let addresses: Vec<&str> =
            region.nodes.iter().filter_map(|node| node.kafka.as_deref()).take(2).collect();
        format!("\n  {:width$}  bootstrap.servers={}", region.name, addresses.join(","))
    });
    let authority = cluster.authority.as_ref().map(|file| local.plan().dir.join(file));
    let security = authority.as_deref().map(kafka_security).unwrap_or_default();
    format!("Give Kafka's clients:\n{}{security}", lines.collect::<String>())
}

fn kafka_security(authority: &Path) -> String {
    let authority = authority.display();
    format!(
        "\n\nGive them these too, with a token for TOKEN:\n\n  \
         all         security.protocol=SASL_SSL sasl.mechanism=PLAIN\n  \
         librdkafka  ssl.ca.location={authority} sasl.username=token sasl.password=TOKEN\n  \
         Java        ssl.truststore.type=PEM ssl.truststore.location={authority}\n              \
         sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required \
         username=\"token\" password=\"TOKEN\";"
    )
}

/// A URL for each region.
fn urls(local: &LocalCluster) -> String {
    let cluster = local.cluster();
    let authority = cluster.authority.as_ref().map(|file| local.plan().dir.join(file));
    let query = authority.map(|file| format!("?authority={}", file.display())).unwrap_or_default();
    let width = cluster.regions.iter().map(|region| region.name.len()).max().unwrap_or_default();
    let lines = cluster.regions.iter().map(|region| {
        let addresses: Vec<&str> = region.nodes.iter().take(2).map(|node| node.address.as_str()).collect();
        format!("\n  {:width$}  {}{}{query}", region.name, sennit::ClusterUrl::PREFIX, addresses.join(","))
    });
    format!("From any other folder, and from the SDKs, connect to:\n{}", lines.collect::<String>())
}

fn parse_link(text: &str, rtt: Duration) -> anyhow::Result<Link> {
    let parse = || {
        let mut parts = text.split(',');
        let mut link = Link { between: [parts.next()?.into(), parts.next()?.into()], rtt, ..Link::default() };
        for part in parts {
            match part.split_once('=')? {
                ("rtt", value) => link.rtt = parse_duration(value).ok()?,
                ("jitter", value) => link.jitter = parse_duration(value).ok()?,
                ("mbit", value) => link.mbit_per_s = Some(value.parse().ok()?),
                _ => return None,
            }
        }
        Some(link)
    };
    parse().ok_or_else(|| {
        Exit::usage(format!("--link {text} should look like east,far,rtt=300ms,jitter=20ms,mbit=100"))
    })
}
