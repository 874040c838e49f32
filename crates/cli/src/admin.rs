//! `sennit admin`: an operator's orders. Each returns once it has taken effect.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::{Args, Subcommand};
use sennit::{
    AdminCommand, Client, Cluster, Damage, Doubt, Lane, Loss, NodeId, NodeInfo, Origin, RegionSettings,
    Report, RetireError, Retired, Status,
};
use sennit_node::provision;
use sennit_wire::BucketMismatch;

use crate::exit::Exit;
use crate::progress::Progress;
use crate::settings::{self, SettingsFlags};
use crate::status::POLL_EVERY;
use crate::target::{Target, origin_named};

/// How long a command waits for nodes to start, or for lanes to open.
const ADMIN_TIMEOUT: Duration = Duration::from_secs(30);

/// How often nodes are told to read their cluster files, before those are taken to be old.
const INTRODUCTIONS: usize = 10;

#[derive(Args)]
pub struct Admin {
    #[command(subcommand)]
    order: Command,
    /// Go ahead with an order that can lose entries, or cannot be undone
    #[arg(long, global = true)]
    yes: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Start a new, empty log in each new region, or only in --region. Run it once, when all nodes are up
    ///
    /// The other regions' nodes learn of a new one from their cluster files, with no restart. A new region gets the settings of the regions that exist, or else those given to `sennit init`. Flags override them.
    Found(SettingsFlags),
    /// Change the retention or the bucket of every region, or only of --region
    Set {
        #[command(flatten)]
        settings: SettingsFlags,
        /// Every object has been copied to the new bucket
        #[arg(long, requires = "bucket")]
        copied: bool,
    },
    /// Take the bucket of --region into use again after it was emptied, rolled back or replaced by a copy, or after the region's data folders were moved
    MarkBucket,
    /// Go on without the records that the disks or the bucket of --region have lost, and that no disk or region has. Without --yes it only names them
    AcceptLoss,
    /// Split lanes in every region until there are so many. No node restarts, and no history is copied
    Grow {
        /// How many lanes are to hold the shards. They are even at the founding count times 2, 4, 8 and so on
        #[arg(long)]
        lanes: u16,
    },
    /// Go on without a node that is down, until it returns or is enlisted
    Exclude { node: String },
    /// Move every lane and all history off a node, without ever having fewer copies
    Drain { node: String },
    /// Let a drained node hold replicas again, or wait again for an excluded one
    Enlist { node: String },
    /// Declare a node and its disk gone for good, so that nothing waits for it
    Forget {
        node: String,
        /// Forget it even if its region lacks records that it may have
        #[arg(long)]
        accept_loss: bool,
    },
    /// Let a waiting lane of --region go on from the best log that it can find
    Overrule { lane: u16 },
    /// End a rolling upgrade: move every node to the newest protocol version. It cannot be rolled back after this
    Finalize,
    /// Take a region out of the cluster for good: stop its appends, and wait until the others have all of its entries
    Retire {
        #[arg(value_name = "REGION")]
        leaving: String,
        /// Retire it even if it cannot be drained, as when it is destroyed, or keeps entries that no other region does. What only it has is lost
        #[arg(long)]
        accept_loss: bool,
    },
}

impl Admin {
    pub async fn run(self, target: &Target) -> anyhow::Result<()> {
        let cluster = target.cluster()?;
        let connect = async |origin| anyhow::Ok(Client::connect(target.options(origin)?).await?);
        match &self.order {
            Command::Found(flags) => found(target, flags, self.yes).await?,
            Command::Set { settings, copied } => set(target, settings, *copied).await?,
            Command::MarkBucket => {
                let origin = named_region(target, &cluster)?;
                self.confirm(
                    "the region will evict records to the bucket that its nodes see now. If that is another \
                     bucket, or a bare mount point, mend that instead"
                        .into(),
                )?;
                let client = connect(origin).await?;
                mark_bucket(client).await.context("cannot mark the bucket")?;
                eprintln!("every node finds the region's identity in the bucket");
            }
            Command::AcceptLoss => {
                self.accept_loss(&cluster, connect(named_region(target, &cluster)?).await?).await?
            }
            Command::Exclude { node } => {
                let (origin, id) = node_named(&cluster, node)?;
                let client = connect(origin).await?;
                client
                    .check_order(AdminCommand::Exclude(id))
                    .await
                    .with_context(|| format!("cannot exclude {node}"))?;
                self.confirm(format!(
                    "{} will go on without waiting for {node}. This assumes that, for every lane, some other \
                     replica that is up still has its own disk: not an empty one, nor a copy from a backup. \
                     If that is so, nothing is lost. If not, a lane that can tell waits to be overruled, \
                     and any other loses the entries that only {node} holds. \
                     {node} rejoins by itself when it returns, and `sennit admin enlist {node}` undoes this",
                    client.region_name(origin)
                ))?;
                client.order(AdminCommand::Exclude(id)).await?;
                wait_until_serving(client).await?;
                eprintln!("{node} is excluded, and every lane is serving");
            }
            Command::Drain { node } => {
                let (origin, id) = node_named(&cluster, node)?;
                let client = connect(origin).await?;
                client
                    .order(AdminCommand::Drain(id))
                    .await
                    .with_context(|| format!("cannot drain {node}"))?;
                wait_until_drained(client, node).await?;
            }
            Command::Enlist { node } => {
                let (origin, id) = node_named(&cluster, node)?;
                let enlisted = connect(origin).await?.order(AdminCommand::Enlist(id)).await;
                enlisted.with_context(|| format!("cannot enlist {node}"))?;
                eprintln!("{node} may hold replicas again, and is waited for like any other");
            }
            Command::Forget { node, accept_loss } => {
                let (origin, id) = node_named(&cluster, node)?;
                self.confirm(format!(
                    "nothing will wait for {node} again, so whatever only its disk still holds is lost. \
                     Forget a node only if that disk will never return; otherwise use `sennit admin exclude`"
                ))?;
                let client = connect(origin).await?;
                if !accept_loss {
                    expect_no_lack(&client, node).await?;
                }
                let forgotten = client.order(AdminCommand::Forget(id)).await;
                forgotten.with_context(|| format!("cannot forget {node}"))?;
                eprintln!("{node} is forgotten");
            }
            Command::Overrule { lane } => {
                let origin = named_region(target, &cluster)?;
                if !cluster.layout().has_lane(Lane(*lane)) {
                    let reports = connect(origin).await?.reports().await;
                    let counts = reports.iter().filter_map(|(_, it)| Some(it.as_ref()?.routes.lanes.len()));
                    let last = counts.fold(cluster.layout().lane_count(), usize::max) - 1;
                    if usize::from(*lane) > last {
                        let epoch_lane = cluster.layout().epoch_lane();
                        return Err(Exit::usage(format!(
                            "there is no lane {lane}; the last is {last}, and the epoch lane is {epoch_lane}"
                        )));
                    }
                }
                self.confirm(format!(
                    "lane {lane} will go on without the replicas that it waits for, so acknowledged entries \
                     that only they hold are lost. Bring them back instead if you can"
                ))?;
                connect(origin).await?.order(AdminCommand::Overrule(Lane(*lane))).await?;
                eprintln!("lane {lane} is serving\n{}", crate::group::AFTER_A_ROLLBACK);
            }
            Command::Grow { lanes } => {
                crate::grow::grow(target, *lanes, |danger| self.confirm(danger)).await?
            }
            Command::Finalize => self.finalize(target).await?,
            Command::Retire { leaving, accept_loss } => {
                self.retire(target, leaving, if *accept_loss { Loss::Accept } else { Loss::Refuse }).await?
            }
        }
        Ok(())
    }

    async fn retire(&self, target: &Target, name: &str, loss: Loss) -> anyhow::Result<()> {
        let cluster = target.cluster()?;
        let origin = origin_named(&cluster, name)?;
        if cluster.regions.len() == 1 {
            return Err(Exit::usage(format!("{name} is the only region")));
        }
        self.confirm(match loss {
            Loss::Refuse => format!("{name} will take no more appends, and can never return"),
            Loss::Accept => format!(
                "{name} can never return, and whatever it has not shipped is lost. Accept that only if it is \
                 destroyed, and not just cut off"
            ),
        })?;
        let outcome = match sennit::retire(&target.start_all()?, origin, loss).await {
            Ok(Retired::Drained) => "every other region has all of its entries".into(),
            Ok(Retired::WithOnlyCopies) => {
                "the other regions have copied its entries, but may no longer have some older ones".into()
            }
            Ok(Retired::Earlier) => "some region had retired it before".into(),
            Ok(Retired::WithLoss { since: None }) => "the other regions may have none of its entries".into(),
            Ok(Retired::WithLoss { since: Some(time) }) => format!(
                "the other regions have its entries until {}, and any later ones are lost",
                humantime::format_rfc3339_millis(time)
            ),
            Err(
                error @ (RetireError::Silent { .. }
                | RetireError::CutOff { .. }
                | RetireError::TwoHistories { .. }),
            ) => bail!(
                "{name} cannot be drained: {error}. Mend that, or to lose whatever only {name} has, add --accept-loss"
            ),
            Err(error @ RetireError::OnlyCopy { .. }) => {
                bail!("{error}. See `sennit status`, or to lose whatever only {name} has, add --accept-loss")
            }
            Err(error) => return Err(error.into()),
        };
        eprintln!("{name} is retired; {outcome}");
        Ok(())
    }

    async fn accept_loss(&self, cluster: &Cluster, client: Client) -> anyhow::Result<()> {
        let reports = Vec::from_iter(client.reports().await.into_iter().filter_map(|(_, report)| report));
        ensure!(!reports.is_empty(), "no node answers; see `sennit status`");
        let damaged = reports.iter().flat_map(|it| &it.replicas).flat_map(|it| &it.damaged);
        let damaged = damaged.filter(|it| it.stream.origin == client.origin());
        let mut losses =
            Vec::from_iter(reports.iter().flat_map(|it| &it.bucket.unrepairable).chain(damaged).copied());
        losses.sort_by_key(|it| (it.stream, it.first, it.last));
        losses.dedup();
        if losses.is_empty() {
            ensure!(
                reports.iter().all(|it| it.bucket.lost_records == 0),
                "what the bucket has lost may yet be repaired. A loss can be accepted once every node of every region \
                 has said that it lacks the records, so start any node that is down, or forget it with --accept-loss; see `sennit status`"
            );
            eprintln!("the region is not known to have lost anything else");
            return Ok(());
        }
        for Damage { stream, first, last } in &losses {
            let origin =
                cluster.regions.get(usize::from(stream.origin.0)).map_or("a new region", |it| &it.name);
            println!("records {first} to {last} of lane {} from {origin}", stream.lane);
        }
        self.confirm(
            "no disk and no region has all of these records. Their readers will be told \"damaged\", and restores will go on \
             without them. If another region has them without some shard, that copy takes their place for good. If the bucket keeps old versions, put their objects back instead"
                .into(),
        )?;
        for loss in losses {
            client.order(AdminCommand::AcceptLoss(loss)).await.context("cannot accept the loss")?;
        }
        eprintln!("their loss is accepted; `sennit status` shows whether any other is left");
        Ok(())
    }

    async fn finalize(&self, target: &Target) -> anyhow::Result<()> {
        let clients = target.start_all()?;
        let version = newest_common_version(&clients).await?;
        let lagging = async || {
            let status = Status::gather(&clients).await;
            status
                .members()
                .filter(|node| node.version < Some(version))
                .map(|node| node.name.clone())
                .collect::<Vec<_>>()
        };
        if !lagging().await.is_empty() {
            self.confirm(format!(
                "the cluster will move to protocol version {version}. After that, an older program can neither \
                 open a node's data nor join, so the upgrade cannot be rolled back"
            ))?;
            // One node is enough, since every message between nodes carries the version.
            let client = &clients[usize::from(target.any_origin()?.0)];
            client.order(AdminCommand::Finalize(version)).await?;
        }
        let deadline = Instant::now() + ADMIN_TIMEOUT;
        while let nodes @ [_, ..] = &lagging().await[..] {
            ensure!(
                Instant::now() < deadline,
                "{} will follow once in touch with the others",
                nodes.join(", ")
            );
            tokio::time::sleep(POLL_EVERY).await;
        }
        eprintln!("every node runs at protocol version {version}");
        Ok(())
    }

    fn confirm(&self, danger: String) -> anyhow::Result<()> {
        if self.yes { Ok(()) } else { Err(Exit::usage(format!("{danger}. To go ahead, add --yes"))) }
    }
}

/// The region of an order that can do harm in the wrong one, so the default will do only if there is no other.
fn named_region(target: &Target, cluster: &Cluster) -> anyhow::Result<Origin> {
    if target.region.is_none() && cluster.regions.len() > 1 {
        return Err(Exit::usage("this order is for one region; name it with --region"));
    }
    target.origin(cluster)
}

type Reports = Vec<(Origin, Vec<(NodeInfo, Option<Report>)>)>;

/// The reports of every region, for a command that speaks of them all. It fails if some node knows of one more.
async fn reports_of_all(clients: &[Client]) -> anyhow::Result<Reports> {
    let reports =
        futures::future::join_all(clients.iter().map(async |it| (it.origin(), it.reports().await))).await;
    let answers = reports.iter().flat_map(|(_, nodes)| nodes).filter_map(|(_, report)| report.as_ref());
    ensure!(
        answers.map(|report| report.routes.regions.len()).all(|regions| regions <= clients.len()),
        "the cluster has a region that this cluster file lacks; use a newer one"
    );
    Ok(reports)
}

fn node_named(cluster: &Cluster, name: &str) -> anyhow::Result<(Origin, NodeId)> {
    let found = cluster.nodes().find(|(_, node)| node.name == name);
    found.map(|(origin, node)| (origin, node.id)).ok_or_else(|| {
        let known: Vec<&str> = cluster.nodes().map(|(_, node)| node.name.as_str()).collect();
        Exit::usage(format!("there is no node {name}; the nodes are {}", known.join(", ")))
    })
}

/// Fails unless every node of every region answers, and all have programs that speak the same newest version.
async fn newest_common_version(clients: &[Client]) -> anyhow::Result<u32> {
    let reports = reports_of_all(clients).await?;
    let status = Status::from_reports(clients[0].cluster(), &reports);
    let names = |is_wanted: &dyn Fn(Option<u32>) -> bool| {
        let nodes = status.members().filter(|node| is_wanted(node.max_version));
        nodes.map(|node| node.name.as_str()).collect::<Vec<_>>().join(", ")
    };
    let newest = status.members().filter_map(|node| node.max_version).max().context("no node answers")?;
    let (silent, old) = (names(&|version| version.is_none()), names(&|version| version < Some(newest)));
    ensure!(silent.is_empty(), "every node must show that it has been upgraded; start or forget {silent}");
    ensure!(old.is_empty(), "some nodes cannot speak protocol version {newest}; upgrade {old}");
    Ok(newest)
}

/// Founds the regions whose nodes all have empty disks, unless another region knows better, or might.
async fn found(target: &Target, flags: &SettingsFlags, insists: bool) -> anyhow::Result<()> {
    let only = target.region.as_deref().map(|name| origin_named(&target.cluster()?, name)).transpose()?;
    let clients = target.start_all()?;
    let is_wanted = |client: &&Client| only.is_none_or(|only| only == client.origin());
    futures::future::join_all(clients.iter().map(introduce_regions)).await;
    let deadline = Instant::now() + target.timeout.unwrap_or(ADMIN_TIMEOUT);
    loop {
        let reports = futures::future::join_all(clients.iter().map(Client::reports)).await;
        let answers = |client: &Client| {
            reports[usize::from(client.origin().0)].iter().filter_map(|(_, report)| report.as_ref())
        };
        let views_of = |origin| {
            clients.iter().flat_map(answers).flat_map(|it| &it.regions).filter(move |it| it.origin == origin)
        };
        let (mut new, mut silent) = (Vec::new(), Vec::new());
        let is_retired = |client: &Client| views_of(client.origin()).any(|it| it.retired);
        for client in clients.iter().filter(is_wanted) {
            let (origin, name) = (client.origin(), client.region_name(client.origin()));
            if is_retired(client) {
                continue;
            } else if answers(client).any(|it| it.controller.founded) {
                // A founding that was cut short has yet to give the region its settings.
                new.extend(answers(client).all(|it| it.settings.revision == 0).then_some(client));
                continue;
            }
            if !views_of(origin).any(|view| view.met) {
                let nodes = reports[usize::from(origin.0)].iter();
                silent.extend(nodes.filter(|(_, it)| it.is_none()).map(|(node, _)| node.name.clone()));
                new.push(client);
            } else if answers(client).next().is_some() || only.is_some() {
                bail!(
                    "{name} was founded before, and other regions know it. Mount its disks; or if they are \
                     lost, retire it and create it anew under another name"
                );
            }
        }
        // A region of which no node answers may be the one that knows the name.
        let unheard = clients.iter().filter(|it| !insists && answers(it).next().is_none() && !is_retired(it));
        let unheard: Vec<_> = unheard.map(|client| client.region_name(client.origin())).collect();
        if new.is_empty() {
            ensure!(
                flags.is_empty(),
                "there is nothing to found; to change settings, use `sennit admin set`"
            );
            eprintln!("there is nothing to found");
            return Ok(());
        } else if silent.is_empty() && unheard.is_empty() {
            let peers = clients.iter().zip(&reports).filter(|(client, _)| !is_retired(client));
            let first = first_settings(target, flags, peers.map(|(_, reports)| &reports[..]))?;
            let version = version_of_new_cluster(reports.iter().flatten().map(|(_, it)| it.as_ref()));
            let is_founded = |client: &Client| answers(client).any(|it| it.controller.founded);
            if let Some(last) = new.iter().rfind(|it| !is_founded(it)) {
                let living = clients.iter().zip(&reports).filter(|(client, _)| !is_retired(client));
                check_all_know_of(last, living.flat_map(|(_, reports)| reports))?;
            }
            let elders_of = |region: Origin| {
                // A silent region may have been founded, if it was listed first.
                let is_elder = |it: &&Client| {
                    is_founded(it)
                        || views_of(it.origin()).any(|view| view.met)
                        || answers(it).next().is_none() && it.origin() < region
                };
                clients.iter().filter(is_elder).fold(0, |bits, it| bits | 1 << it.origin().0)
            };
            let orders = new.into_iter().map(async |client| {
                if let Some(version) = version {
                    client.order(AdminCommand::Finalize(version)).await?;
                }
                let order = match elders_of(client.origin()) {
                    0 => AdminCommand::Found,
                    elders => AdminCommand::Join { elders },
                };
                client.order(order).await?;
                eprintln!("{} is founded", client.region_name(client.origin()));
                let is_awaited = |it: &&Client| elders_of(client.origin()) & 1 << it.origin().0 != 0 && !is_retired(it);
                for elder in clients.iter().filter(is_awaited).filter(|it| answers(it).next().is_none()) {
                    eprintln!(
                        "it serves no topics, groups or named writers until {} has caught it up or is retired, since that region may already have some",
                        client.region_name(elder.origin())
                    );
                }
                let give = |present: &mut RegionSettings| {
                    if present.revision == 0 {
                        *present = first.clone();
                    }
                };
                settings::change(client, give, false).await
            });
            return futures::future::join_all(orders).await.into_iter().collect();
        } else if Instant::now() >= deadline && silent.is_empty() {
            bail!(
                "no node of {} answers, so nobody can say whether this region was founded before. If it was, \
                 its disks are missing, and founding it again begins another log. To go ahead, add --yes",
                unheard.join(" or ")
            );
        } else if Instant::now() >= deadline {
            bail!("a region is founded only while all of its nodes are up; start {}", silent.join(", "));
        }
        tokio::time::sleep(POLL_EVERY).await;
    }
}

/// Has the region's nodes read their cluster files again, if some know of fewer regions than the operator's file has.
async fn introduce_regions(client: &Client) {
    for _ in 0..INTRODUCTIONS {
        let is_unaware = |report: &Report| report.routes.regions.len() < client.cluster().regions.len();
        let reports = client.reports().await;
        if !reports.iter().any(|(_, report)| report.as_ref().is_some_and(is_unaware))
            || client.order(AdminCommand::ReadRegions).await.is_err()
        {
            return;
        }
        tokio::time::sleep(POLL_EVERY).await;
    }
}

/// A node that does not know of a region cannot copy its entries, nor any other region's that follow them.
fn check_all_know_of<'a>(
    region: &Client,
    nodes: impl Iterator<Item = &'a (NodeInfo, Option<Report>)>,
) -> anyhow::Result<()> {
    let is_unaware = |report: &Report| report.routes.regions.len() <= region.origin().0.into();
    let unaware = nodes.filter(|(_, report)| report.as_ref().is_some_and(is_unaware));
    let unaware = Vec::from_iter(unaware.map(|(node, _)| node.name.as_str()));
    ensure!(
        unaware.is_empty(),
        "{} is founded only once every running node knows of it; give {} the new cluster file",
        region.region_name(region.origin()),
        unaware.join(", ")
    );
    Ok(())
}

/// A new cluster has no upgrade to roll back, so it begins at the newest version that all of its nodes speak. There is
/// none if a node is silent or has been founded. The new region then follows its cluster's version.
fn version_of_new_cluster<'a>(reports: impl Iterator<Item = Option<&'a Report>>) -> Option<u32> {
    reports.map(|report| report.filter(|it| !it.controller.founded).map(|it| it.max_version)).min()?
}

/// What a new region begins with: the settings that its peers share, or else those given to `sennit init`.
fn first_settings<'a>(
    target: &Target,
    flags: &SettingsFlags,
    regions: impl Iterator<Item = &'a [(NodeInfo, Option<Report>)]>,
) -> anyhow::Result<RegionSettings> {
    let newest = |reports: &[(NodeInfo, Option<Report>)]| {
        reports
            .iter()
            .filter_map(|(_, it)| Some(&it.as_ref()?.settings))
            .max_by_key(|it| it.revision)
            .cloned()
    };
    let mut peers: Vec<_> = regions.filter_map(newest).filter(|settings| settings.revision > 0).collect();
    if peers.is_empty() {
        let written =
            target.file().ok().map(|file| provision::founding_settings(&file)).transpose()?.flatten();
        ensure!(
            written.is_some() || !flags.is_empty(),
            "there is no founding.toml beside the cluster file, so the settings given to `sennit init` are not known; \
             use that folder's cluster file, or give the settings as flags, such as `--bucket none`"
        );
        peers.push(written.unwrap_or_default().into());
    }
    peers.iter_mut().for_each(|settings| flags.apply(settings));
    ensure!(
        peers.iter().all(|settings| settings.is_like(&peers[0])),
        "the other regions' settings differ, as `sennit status` shows; choose the new region's with --retain-age, \
         --retain-bytes and --bucket"
    );
    Ok(peers.swap_remove(0))
}

/// Changes every region that it can, even if one of them cannot be changed.
async fn set(target: &Target, flags: &SettingsFlags, is_bucket_copied: bool) -> anyhow::Result<()> {
    if flags.is_empty() {
        return Err(Exit::usage("name a setting to change; `sennit status` shows the present ones"));
    }
    let mut clients = target.start_all()?;
    if target.region.is_some() {
        let only = target.origin(&target.cluster()?)?;
        clients.retain(|client| client.origin() == only);
    } else {
        let regions = Status::from_reports(clients[0].cluster(), &reports_of_all(&clients).await?).regions;
        clients.retain(|client| !regions[usize::from(client.origin().0)].retired);
    }
    let changes =
        clients.iter().map(|client| settings::change(client, |it| flags.apply(it), is_bucket_copied));
    futures::future::join_all(changes).await.into_iter().collect()
}

/// Repeats the order until it has worked, since a head that is replaced forgets it.
async fn mark_bucket(client: Client) -> anyhow::Result<()> {
    let deadline = Instant::now() + ADMIN_TIMEOUT;
    loop {
        client.mark_bucket().await?;
        let reports = client.reports().await;
        let buckets = || reports.iter().flat_map(|(_, report)| report).map(|it| &it.bucket);
        ensure!(
            !buckets().any(|it| matches!(it.mismatch, Some((_, BucketMismatch::Foreign)))),
            "it has a backup that the region's log lacks, which no order overrides; see `sennit status`"
        );
        let errors = buckets().map(|it| it.error.as_ref()).collect::<Option<Vec<_>>>();
        if let Some([error, ..]) = errors.as_deref() {
            ensure!(Instant::now() < deadline, "no node can use the bucket: {error}");
        } else if !buckets().any(|it| it.lacks_identity) {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "some nodes do not find the region's identity, so they may see different folders; see `sennit status`"
        );
        tokio::time::sleep(POLL_EVERY).await;
    }
}

/// Fails with the reason of a lane that still waits.
async fn wait_until_serving(client: Client) -> anyhow::Result<()> {
    let deadline = Instant::now() + ADMIN_TIMEOUT;
    loop {
        let status = Status::gather(std::slice::from_ref(&client)).await;
        let mut lanes = status.lanes.iter().chain(&status.epoch_lanes);
        match lanes.find_map(|lane| Some((lane.lane, lane.waiting.as_ref()?))) {
            None if !status.lanes.is_empty() => return Ok(()),
            None if Instant::now() >= deadline => {
                bail!("the node is excluded, but no node says where the lanes are; see `sennit status`")
            }
            Some((lane, reason)) if Instant::now() >= deadline => {
                bail!("the node is excluded, but lane {lane} still waits: {reason}; see `sennit status`")
            }
            _ => tokio::time::sleep(POLL_EVERY).await,
        }
    }
}

/// It takes as long as copying the node's history does, so there is no timeout.
async fn wait_until_drained(client: Client, node: &String) -> anyhow::Result<()> {
    let mut progress = Progress::start();
    loop {
        let status = Status::gather(std::slice::from_ref(&client)).await;
        let lanes = || status.lanes.iter().chain(&status.epoch_lanes);
        let left = lanes().filter(|lane| lane.replicas.contains(node)).count();
        let own = status.nodes.iter().find(|it| it.name == *node);
        if status.is_drained(node) {
            match own.is_some_and(|it| it.up) {
                true => eprintln!("{node} holds nothing that is needed, and may be stopped"),
                false => eprintln!(
                    "the region has all of its history without {node}. That is down, so if a lane was overruled \
                     meanwhile, keep its disk: it may have what the lane went on without"
                ),
            }
            return Ok(());
        }
        ensure!(
            !own.is_some_and(|it| it.has_diverged),
            "{node} holds records that its region has gone on without, and may have their only copy; see \"Two histories \
             in one region\" in docs/OPERATIONS.md"
        );
        let mut others = status.nodes.iter().filter(|other| !other.draining && !other.forgotten);
        let needed = lanes().map(|lane| lane.replicas.len()).min().unwrap_or(0);
        if left > 0 && others.nth(needed.saturating_sub(1)).is_none() {
            bail!(
                "{node} is marked as draining, but its replicas have nowhere to go; add a node, or enlist it"
            );
        }
        let bytes = bytesize::ByteSize(own.map_or(0, |it| it.needed_bytes));
        progress.report(match status.regions.first().and_then(|it| it.doubt.as_ref()) {
            Some(Doubt::Lacks(lack)) => {
                format!("{node} may have the only copy of some entries, since {lack}")
            }
            _ => format!("lanes left on {node}: {left}; history left to copy: {bytes}"),
        });
        tokio::time::sleep(POLL_EVERY).await;
    }
}

/// A region that cannot say is not asked for proof, since it may be waiting for this very order.
async fn expect_no_lack(client: &Client, node: &str) -> anyhow::Result<()> {
    let status = Status::gather_checked(std::slice::from_ref(client), Status::CHECK_TIMEOUT).await;
    let is_down = status.members().any(|it| it.name == node && !it.up);
    match status.regions.first().and_then(|it| it.doubt.as_ref()) {
        Some(Doubt::Lacks(lack)) if is_down => bail!(
            "{node} may have the only copy of some entries, since {lack}. Start it, or if its disk is gone, add --accept-loss"
        ),
        _ => Ok(()),
    }
}
