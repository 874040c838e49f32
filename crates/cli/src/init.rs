//! `sennit init`, `sennit restore` and `sennit add-node`: the certificates and configs of a real cluster.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use clap::Args;
use clap::builder::RangedI64ValueParser;
use sennit::status::SettingsStatus;
use sennit_node::provision::{self, ADMIN_TOKEN_FILE, CLUSTER_FILE, Site};
use sennit_node::restore::{RegionPoint, RestoreOptions, Restored, restore};
use sennit_wire::{Cluster, KafkaSettings, MAX_TOPIC_SHARDS, Region};

use crate::progress::Progress;
use crate::settings::SettingsFlags;
use crate::target::Target;

#[derive(Args)]
pub struct Init {
    /// Each region and its nodes, as in east=10.0.1.1,10.0.1.2:7401,10.0.1.3@rack-b
    #[arg(value_name = "REGION=HOST[:PORT][@ZONE],…", required = true, value_parser = parse_region)]
    regions: Vec<(String, Vec<Site>)>,
    /// The folder to write to
    #[arg(long, default_value = "sennit-cluster")]
    dir: PathBuf,
    /// How many shards there will ever be
    #[arg(long, default_value_t = 400)]
    shards: u32,
    /// How many lanes share them out at first; `sennit admin grow` adds more [default: one for each node of the largest region]
    #[arg(long)]
    lanes: Option<u16>,
    #[command(flatten)]
    settings: SettingsFlags,
    /// Create a topic when a Kafka client first uses it
    #[arg(long)]
    kafka_creates_topics: bool,
    /// How many partitions a topic gets unless its Kafka client says
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = parse_partitions())]
    kafka_partitions: u32,
}

#[derive(Args)]
pub struct Restore {
    /// Each of the old cluster's regions and its new nodes, as for `sennit init`
    #[arg(value_name = "REGION=HOST[:PORT][@ZONE],…", required = true, value_parser = parse_region)]
    regions: Vec<(String, Vec<Site>)>,
    /// The bucket of any one of the old regions. It is only read
    #[arg(long, value_name = "URL")]
    from: String,
    /// If several regions used that bucket, whose backup to restore [default: the newest]
    #[arg(long, value_name = "REGION")]
    source: Option<String>,
    /// The new cluster's bucket, to which the history is copied; {region} stands for a region's name
    #[arg(long, value_name = "URL")]
    bucket: String,
    /// If the bucket has lost objects, restore only the last consistent point before them. If it lacks entries that a later
    /// trim took, go on without those
    #[arg(long)]
    accept_loss: bool,
    /// The folder to write to
    #[arg(long, default_value = "sennit-cluster")]
    dir: PathBuf,
}

#[derive(Args)]
pub struct AddNode {
    /// Its region. A new name makes a new region
    #[arg(value_name = "REGION")]
    home: String,
    #[arg(value_name = "HOST[:PORT][@ZONE]")]
    site: Site,
}

impl Init {
    pub fn run(self) -> anyhow::Result<()> {
        let nodes = self.regions.iter().map(|(_, sites)| sites.len()).max().unwrap_or(0);
        let lanes = self.lanes.unwrap_or(Cluster::default_lanes(self.shards, nodes));
        let cluster =
            provision::init(&self.dir, self.shards, lanes, &self.regions, &self.settings.to_config())?;
        let kafka =
            KafkaSettings { creates_topics: self.kafka_creates_topics, partitions: self.kafka_partitions };
        let cluster = provision::set_kafka(&self.dir, cluster, kafka)?;
        print_next_steps(&self.dir, &cluster);
        eprintln!("  sennit admin found    # once, when every node is up");
        eprintln!("  sennit status");
        Ok(())
    }
}

impl Restore {
    pub fn run(self) -> anyhow::Result<()> {
        let Self { from, bucket, regions, dir, source, accept_loss } = &self;
        let options = RestoreOptions {
            from,
            source: source.as_deref(),
            bucket,
            folder: dir,
            regions,
            accepts_loss: *accept_loss,
        };
        let mut progress = Progress::start();
        let show_progress = |copied, total: u64| {
            progress.report(format!("copied {copied} of {total} records ({}%)", 100 * copied / total.max(1)));
        };
        let restored = restore(&options, show_progress, print_point)?;
        print_next_steps(dir, &restored.cluster);
        eprintln!("  sennit status --wait 60    # its regions are founded already");
        eprintln!("\n{}", crate::group::AFTER_A_ROLLBACK);
        Ok(())
    }
}

pub fn parse_partitions() -> RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(1..=i64::from(MAX_TOPIC_SHARDS))
}

fn print_point(restored: &Restored) -> io::Result<()> {
    writeln!(io::stdout(), "Restored from {}'s backup, to this causally consistent point:", restored.source)?;
    for RegionPoint { region, epoch, entries, newest_entry_ms } in &restored.point {
        let newest = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(*newest_entry_ms));
        let newest = if *newest_entry_ms > 0 { format!(", the newest at {newest}") } else { String::new() };
        writeln!(io::stdout(), "  {region}: {entries} entries, through epoch {epoch}{newest}")?;
    }
    for lost in &restored.losses {
        writeln!(io::stdout(), "  the bucket has lost {lost}")?;
    }
    let rewound = &restored.rewound;
    if rewound.has_expired {
        writeln!(io::stdout(), "  retention had passed that point, so every topic is empty")?;
    }
    for topic in &rewound.undone_topics {
        writeln!(
            io::stdout(),
            "  topic {topic} was created, changed or deleted after that point, and that is undone"
        )?;
    }
    for shard in &rewound.undone_trims {
        writeln!(io::stdout(), "  shard {shard} has entries again that the old cluster had trimmed")?;
    }
    for shard in &restored.overtaken {
        writeln!(
            io::stdout(),
            "  shard {shard} lacks entries that were trimmed after that point, and that the bucket does not have"
        )?;
    }
    if rewound.is_undated || !rewound.lacking.is_empty() {
        let cause = if rewound.is_undated { "is from release 0.5 or earlier" } else { "has lost files" };
        writeln!(
            io::stderr(),
            "This backup {cause}, so it does not say when topics, retention and trims were changed. Those may be \
                 as of another time than that point. Check any topic that was deleted or given a shorter retention."
        )?;
    }
    let settings = SettingsStatus::new(&restored.settings, "{region}");
    writeln!(io::stderr(), "{} has the retention that it had: {settings}", restored.source)?;
    if restored.point.len() > 1 {
        writeln!(
            io::stderr(),
            "Every other region keeps everything, until `sennit admin set` gives it a retention."
        )?;
    }
    Ok(())
}

fn print_next_steps(dir: &Path, cluster: &Cluster) {
    let dir = dir.display();
    eprintln!("Made a cluster in {dir}. Keep authority.key and {ADMIN_TOKEN_FILE} to yourself.\n");
    cluster.regions.iter().for_each(note_lone_node);
    eprintln!("Copy {CLUSTER_FILE}, authority.pem, tokens.toml and a node's folder to its machine, and run:");
    for (_, node) in cluster.nodes() {
        eprintln!("  sennit node --config {dir}/{}/node.toml    # {}", node.name, node.address);
    }
    eprintln!(
        "\nThen:\n  export SENNIT_CLUSTER={dir}/{CLUSTER_FILE} SENNIT_TOKEN=$(cat {dir}/{ADMIN_TOKEN_FILE})"
    );
}

fn note_lone_node(region: &Region) {
    if let [node] = &region.nodes[..] {
        eprintln!(
            "{} has one node, which would keep the only copy of each append. Before {} will start, either add another \
             with `sennit add-node`, or set `min_replicas = 1` under [tuning] in its node.toml.\n",
            region.name, node.name
        );
    }
}

impl AddNode {
    pub fn run(self, target: &Target) -> anyhow::Result<()> {
        let node = provision::add_node(&target.file()?, &self.home, &self.site)?;
        let cluster = Cluster::parse(&sennit::text::read(&target.file()?)?)?;
        cluster.regions.iter().filter(|region| region.name == self.home).for_each(note_lone_node);
        let nodes = cluster.regions.iter().filter(|it| it.name == self.home).map(|it| it.nodes.len()).sum();
        if let Some(advice) = crate::grow::advice(cluster.layout(), cluster.lanes, &self.home, nodes) {
            eprintln!("Unless the cluster has grown since its founding, {advice} once the node is up.");
        }
        eprintln!(
            "Copy the new cluster file, authority.pem, tokens.toml and this node's folder to its machine."
        );
        println!("{}", target.file()?.with_file_name(node.name).join("node.toml").display());
        Ok(())
    }
}

fn parse_region(text: &str) -> anyhow::Result<(String, Vec<Site>)> {
    let (name, sites) =
        text.split_once('=').ok_or(anyhow::anyhow!("a region looks like east=HOST,HOST,HOST"))?;
    Ok((name.into(), sites.split(',').map(str::parse).collect::<Result<_, _>>()?))
}
