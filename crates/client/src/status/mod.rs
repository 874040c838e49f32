//! The state of a whole cluster, pieced together from its nodes' reports.

mod copies;
mod display;
mod erasure;
mod former_buckets;
mod growth;
mod holdup;
mod lag;
mod region;
mod settings;
mod twins;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::join_all;
use sennit_wire::{Cluster, NodeInfo, Origin, Outage, Rejection, Report};
use serde::Serialize;

pub use self::copies::Doubt;
use self::display::MAX_LINES;
pub use self::erasure::ErasureStatus;
pub use self::holdup::{Holdup, Stage};
pub use self::lag::Lag;
pub(crate) use self::region::RegionReports;
pub use self::settings::SettingsStatus;
use crate::json::TopicJson;
use crate::machine::{GatherReports, region_name};
use crate::{Client, GroupError, GroupStatus};

/// Status must not wait long for a catalogue whose lane is not serving.
const TOPICS_TIMEOUT: Duration = Duration::from_millis(250);

/// For all of a region's consumer groups, whose logs must be read.
const GROUPS_TIMEOUT: Duration = Duration::from_secs(2);

/// How long there is a warning of entries that a group may have done twice. Its description keeps them.
const REPEATED_WORK_WARNING: Duration = Duration::from_secs(24 * 3600);

/// How often status asks the heads whether they have checked the bucket.
const CHECK_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Follows a node's name, among the problems.
const REFUSING: &str = "'s disk is full, so appends to its lanes are refused";

/// Likewise, for a node that has no lanes.
const GIVEN_NO_LANES: &str = "'s disk is full, so it is given no lanes";

/// Ends a problem about a missing replica or copy that only more disk space can mend.
const NO_ROOM: &str = ", and too few disks have room for another";

/// Follows a region's name, among the problems.
const LAGGING: &str = " lacks entries that ";

/// Follows the name of a node's file, among the problems.
const FILE_DIFFERS: &str = " differs from ";

/// Each is part of a problem that any move of a lane causes for a moment.
const WAITING: &str = " is waiting: ";
const CATCHING_UP: &str = " is catching up on ";
const UNSURE: &str = " has yet to learn where ";
const UNLEARNED: &str = " has yet to hear of ";

/// What `sennit status` prints. Regions and nodes go by their names.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Status {
    /// Every node is up and has room, a controller leads, every lane is whole and serving, and regions
    /// can reach each other and lag by no more than [`Self::MAX_HEALTHY_LAG`]. Retired regions and forgotten nodes do not count.
    pub healthy: bool,
    /// Why it is not healthy.
    pub problems: Vec<String>,
    /// What is worth knowing though it leaves the cluster healthy.
    pub warnings: Vec<String>,
    /// The most lanes that `sennit admin grow` has asked for, or zero.
    pub wanted_lanes: u16,
    pub regions: Vec<RegionStatus>,
    pub nodes: Vec<NodeStatus>,
    pub lanes: Vec<LaneStatus>,
    pub epoch_lanes: Vec<LaneStatus>,
    pub held_shards: Vec<HeldShard>,
    pub lag: Vec<Lag>,
    /// Those that any region knows of, by name.
    pub topics: Vec<TopicJson>,
    /// Each consumer group, as the region that it works in sees it.
    pub groups: Vec<GroupStatus>,
    /// None if nothing has been erased, or if no region that knows of it answers.
    pub erasure: Option<ErasureStatus>,
}

#[derive(Clone, Debug, Serialize)]
pub struct RegionStatus {
    pub name: String,
    pub retired: bool,
    /// False if every node that answers has an empty data folder.
    pub founded: bool,
    /// It has stopped, because another region holds entries of its own that it has lost.
    pub rolled_back: bool,
    /// The controller's leader.
    pub leader: Option<String>,
    pub controller: Vec<String>,
    /// The nodes that must return, or be excluded, before there can be a leader again.
    pub awaited: Vec<String>,
    /// How many of each region's entries retention has dropped here. A region that has lost none is left out.
    pub trimmed: BTreeMap<String, u64>,
    /// How many ranges of history the nodes hold between them.
    pub ranges: u64,
    /// The ranges that are short of a copy, and those of them that no running node has.
    pub short_ranges: u64,
    pub short_bytes: u64,
    pub unavailable_ranges: u64,
    /// The ranges that would be short without the nodes that are draining.
    pub unkept_ranges: u64,
    /// Some node's counts rest on an inventory that its owner does not confirm, so they may include copies that are gone.
    #[serde(skip)]
    has_stale_counts: bool,
    /// The newest that its nodes know. None if they know of none, and its epoch lane has no head.
    pub settings: Option<SettingsStatus>,
    /// None if it has no bucket.
    pub bucket: Option<BucketStatus>,
    /// How many lanes take its appends.
    pub lanes: u16,
    /// What it waits for, if the cluster has been asked to grow and it has yet to finish.
    pub growing: Option<String>,
    /// None if its running nodes and its bucket are known to have all that it keeps.
    #[serde(skip)]
    pub doubt: Option<Doubt>,
}

#[derive(Clone, Debug, Serialize)]
pub struct BucketStatus {
    /// The longest that anything has been waiting to be in the backup. It is zero only if the backup is known to have everything.
    pub lag_ms: u64,
    /// Since its nodes started.
    pub errors: u64,
    /// Every object has been read within this time, so only a later loss can be unknown. None until each lane's present head has read all of its own.
    pub scrub_age_ms: Option<u64>,
    /// The backup lacks records whose loss an operator has accepted. They do not count as lag, and a warning names them.
    pub has_accepted_loss: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct NodeStatus {
    pub name: String,
    pub region: String,
    pub up: bool,
    pub pid: Option<u32>,
    /// The protocol version that it runs at, and the newest that its program speaks.
    pub version: Option<u32>,
    pub max_version: Option<u32>,
    pub address: String,
    pub http: Option<String>,
    /// Its address for Kafka's clients.
    pub kafka: Option<String>,
    pub draining: bool,
    pub forgotten: bool,
    /// It is down, and its region does not wait for it.
    pub excluded: bool,
    /// It has been slow, and gets no lanes until it passes probes.
    pub set_aside: bool,
    /// It is above 1 if the node has been late, and gets that many times less load than the others.
    pub weight: f64,
    /// What messages on the append path take to its peers and back, with their queues. None in a lull.
    pub round_trip_ms: Option<f64>,
    /// The ranges of history that would be short of a copy without it.
    pub needed_ranges: u64,
    pub needed_bytes: u64,
    /// How many lanes it is the head of, and how many it is a replica of.
    pub heads: usize,
    pub replicas: usize,
    /// It has records that its region has gone on without, and may have their only copy.
    #[serde(skip)]
    pub has_diverged: bool,
    pub disk_full: bool,
    /// Since its process started.
    pub disk_read_errors: u64,
    pub disk_used_bytes: u64,
    pub disk_free_bytes: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct LaneStatus {
    pub region: String,
    pub lane: u16,
    pub shards: Vec<u32>,
    pub generation: u64,
    pub head: Option<String>,
    /// The head first.
    pub replicas: Vec<String>,
    /// The replicas that have just joined, and still lack idempotency keys or the newest remote entries.
    pub learners: Vec<String>,
    pub under_replicated: bool,
    /// Why it is not serving, if it is not.
    pub waiting: Option<String>,
    /// How many entries the region has appended to it.
    pub entries: u64,
    /// How many it has received from the other regions.
    pub remote_entries: u64,
}

/// A shard whose readers wait for an atomic append that is slow to be decided.
#[derive(Clone, Debug, Serialize)]
pub struct HeldShard {
    pub region: String,
    pub shard: u64,
    /// The lane that has yet to decide.
    pub decider: u16,
    pub age_ms: u64,
}

/// Each node of one region, with its report if it gave one.
pub type Reports = Vec<(NodeInfo, Option<Report>)>;

impl Status {
    /// A cluster is not healthy while some region lacks an entry that is older than this.
    pub const MAX_HEALTHY_LAG: Duration = Duration::from_secs(5);

    /// Asks the regions of these clients, one client to a region. Make them with
    /// [`Client::start`], so that a region that is down is reported and not an error.
    pub async fn gather(clients: &[Client]) -> Self {
        let reports =
            join_all(clients.iter().map(async |client| (client.origin(), client.reports().await))).await;
        Self::from_clients(clients, &reports)
    }

    /// How long `sennit status` waits for a check of the bucket, unless it is told otherwise.
    pub const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

    /// Like [`Self::gather`], once each head has compared its lane with the bucket, so that it shows any rollback from
    /// before the call. A bucket that takes longer than `timeout` gets a warning, and is not said to have everything.
    pub async fn gather_checked(clients: &[Client], timeout: Duration) -> Self {
        let began = Instant::now();
        loop {
            let waited = began.elapsed();
            let ask = async |it: &Client| {
                (it.origin(), it.shared().run(GatherReports::checked_within(waited)).await)
            };
            let reports = join_all(clients.iter().map(ask)).await;
            match Self::pause_for_check(&reports, waited, timeout) {
                Some(pause) => tokio::time::sleep(pause).await,
                None => return Self::from_clients(clients, &reports),
            }
        }
    }

    /// How long [`Self::gather_checked`] pauses before it asks again, or none if these reports are its last.
    #[doc(hidden)]
    pub fn pause_for_check(
        reports: &[(Origin, Reports)],
        waited: Duration,
        timeout: Duration,
    ) -> Option<Duration> {
        let mut reports = reports.iter().flat_map(|(_, nodes)| nodes).flat_map(|(_, report)| report);
        (waited < timeout && reports.any(|it| it.bucket.is_unchecked)).then_some(CHECK_POLL_INTERVAL)
    }

    fn from_clients(clients: &[Client], reports: &[(Origin, Reports)]) -> Self {
        let Some(first) = clients.first() else { return Self::default() };
        let mut status = Self::from_reports(first.cluster(), reports);
        clients
            .iter()
            .flat_map(Client::rejections)
            .for_each(|(node, why)| status.explain_silence(&node, why));
        status
    }

    /// A node that turns us away gives no report, and would pass for one that is down.
    fn explain_silence(&mut self, node: &str, rejection: Outage) {
        let cause = match rejection {
            Outage::Rejected(Rejection::Unauthenticated) => "its tokens.toml lacks this token".into(),
            Outage::Rejected(rejection) => rejection.to_string(),
            Outage::Tls(fault) => fault.to_string(),
            _ => return,
        };
        if let Some(problem) = self.problems.iter_mut().find(|it| it.starts_with(&format!("{node} is down")))
        {
            *problem = format!("{node} is running, but turns this client away: {cause}");
        }
    }

    /// Lists the topics, which reports do not carry. A region that is slow to answer is left out.
    pub async fn gather_topics(&mut self, clients: &[Client]) {
        let lists = clients.iter().map(|client| tokio::time::timeout(TOPICS_TIMEOUT, client.topics()));
        let lists = join_all(lists).await.into_iter().flatten().flatten();
        self.topics = lists.flatten().map(|topic| TopicJson::from(&topic)).collect();
        self.topics.sort_by(|a, b| (&a.name, b.shards, b.settled).cmp(&(&b.name, a.shards, a.settled)));
        self.topics.dedup_by(|next, kept| next.name == kept.name);
    }

    /// Lists the consumer groups. It reads their logs, so it is too expensive to poll.
    ///
    /// A group is listed for each region that takes itself for its home. One that no region can
    /// describe gets a warning, and so does one that a trim has overtaken, unless it works in another region.
    pub async fn gather_groups(&mut self, clients: &[Client]) {
        let groups = clients.iter().map(async |client| {
            let names =
                tokio::time::timeout(TOPICS_TIMEOUT, client.group_names()).await.into_iter().flatten();
            let views = client.describe_groups(names.flatten().collect(), GROUPS_TIMEOUT).await;
            views.into_iter().map(|(name, view)| (name, view, client.region_name(client.origin())))
        });
        let mut described: Vec<_> = join_all(groups).await.into_iter().flatten().collect();
        described.sort_by(|one, other| one.0.cmp(&other.0));
        for views in described.chunk_by(|one, other| one.0 == other.0) {
            let found = || views.iter().filter_map(|(_, view, _)| view.as_ref().ok());
            let is_home = |view: &&GroupStatus| view.is_home();
            let mut repeated = Vec::from_iter(found().flat_map(|view| &view.repeated));
            repeated.retain(|it| it.age_seconds < REPEATED_WORK_WARNING.as_secs_f64());
            repeated.sort_by(|a, b| a.region.cmp(&b.region));
            repeated.dedup_by(|a, b| (&a.region, &a.entries) == (&b.region, &b.entries));
            self.warnings.extend(repeated.iter().map(|it| format!("group {}: {it}", views[0].0)));
            let homes = Vec::from_iter(
                found().filter(|it| it.is_home() && it.home.is_some() && !it.is_moving).map(|it| &*it.region),
            );
            if homes.len() > 1 {
                self.warnings.push(format!(
                    "group {} works in {} at once, and does entries twice until they hear of each other",
                    views[0].0,
                    homes.join(" and ")
                ));
            }
            match (found().next(), &views[0]) {
                (Some(_), _) if found().any(|view| is_home(&view)) => {
                    self.groups.extend(found().filter(is_home).cloned())
                }
                (Some(view), _) => {
                    self.groups.push(view.clone());
                    // A trim applies in one region, so the others still describe a group that it has stopped.
                    for (name, view, region) in views {
                        if let Err(error @ GroupError::Trimmed { .. }) = view {
                            self.warnings.push(format!("group {name} cannot go on in {region}: {error}"));
                        }
                    }
                }
                (None, (name, view, _)) => self.warnings.extend(
                    view.as_ref().err().map(|error| format!("the lag of group {name} is unknown: {error}")),
                ),
            }
        }
    }

    pub fn from_reports(cluster: &Cluster, reports: &[(Origin, Reports)]) -> Self {
        let regions: Vec<_> =
            reports.iter().map(|(origin, nodes)| RegionReports::new(cluster, *origin, nodes)).collect();
        let is_retired = |origin| regions.iter().any(|region| region.has_retired(origin));
        let mut status = Self::default();
        for region in &regions {
            region.describe(is_retired(region.origin), &mut status);
        }
        let views = regions.iter().flat_map(RegionReports::reports).flat_map(|it| &it.regions);
        let renamed = BTreeMap::from_iter(views.filter_map(|it| Some((it.origin, it.other_name(cluster)?))));
        status.warnings.extend(renamed.into_iter().map(|(origin, name)| {
            format!("where this cluster file has {}, some node's has {name}", region_name(cluster, origin))
        }));
        for to in regions.iter().filter(|region| !is_retired(region.origin)) {
            for from in cluster.origins().filter(|origin| *origin != to.origin) {
                let lag = Lag::between(from, to, &regions);
                if !lag.reachable && !is_retired(from) && to.reports().next().is_some() {
                    let cause = lag.cause.as_deref().unwrap_or_default();
                    status.problems.push(format!("{} cannot reach {}: {cause}", lag.to, lag.from));
                } else if Duration::from_millis(lag.lag_ms) > Self::MAX_HEALTHY_LAG && !is_retired(from) {
                    let Lag { from, to, lag_ms, .. } = &lag;
                    status.problems.push(format!("{to}{LAGGING}{from} wrote {} s ago", lag_ms / 1000));
                } else if lag.is_untimed && !is_retired(from) {
                    status.problems.push(format!("{}{LAGGING}{} wrote before a restart", lag.to, lag.from));
                }
                let cut_off = to.cut_off_from(from).join(" and ");
                if lag.reachable && !cut_off.is_empty() && !is_retired(from) {
                    let Lag { from, to, .. } = &lag;
                    status
                        .warnings
                        .push(format!("{cut_off} cannot reach {from}, though other nodes of {to} can"));
                }
                if is_retired(from) && !to.has_retired(from) && to.reports().next().is_some() {
                    let Lag { from, to, .. } = &lag;
                    status.problems.push(format!("{to} has not retired {from}, so its retention waits"));
                }
                let is_running = |it: &RegionReports| it.origin == from && it.reports().next().is_some();
                if to.has_retired(from) && !lag.caught_up && regions.iter().any(is_running) {
                    let Lag { from, to, .. } = &lag;
                    status.warnings.push(format!(
                        "{from} is retired, and has entries that {to} lacks; save them with `sennit read --region \
                         {from}` before its disks are erased"
                    ));
                }
                status.lag.push(lag);
            }
        }
        let living: Vec<_> = regions.iter().filter(|region| !is_retired(region.origin)).collect();
        status.problems.extend(rival_retirements(&regions));
        twins::describe(&living, &mut status);
        growth::describe(&living, &mut status);
        status.erasure = erasure::describe(&living, &status);
        if living.iter().any(|region| region.knows_unlisted_region()) {
            status
                .problems
                .push("the cluster has a region that this cluster file lacks; use a newer one".into());
        }
        status.problems.extend(settings::unset_regions(&living));
        status.problems.extend(settings::refused_files(&living));
        status.problems.extend(settings::differing_files(&living));
        status.warnings.extend(settings::full_ports(&living));
        status.warnings.extend(status.describe_upgrade());
        status.judge();
        status
    }

    /// The nodes that count: all but the forgotten, and those of retired regions.
    pub fn members(&self) -> impl Iterator<Item = &NodeStatus> {
        let is_retired = |name: &String| self.regions.iter().any(|it| it.name == *name && it.retired);
        self.nodes.iter().filter(move |node| !node.forgotten && !is_retired(&node.region))
    }

    fn describe_upgrade(&self) -> Option<String> {
        let running = self.members().filter_map(|node| node.version).min()?;
        let newest = self.members().filter_map(|node| node.max_version).max().filter(|it| *it > running)?;
        let ready = self.members().filter(|node| node.max_version == Some(newest)).count();
        let progress = match self.members().count() {
            all if all == ready => format!("every node can speak {newest}; see `sennit admin finalize`"),
            all => format!("{ready} of {all} nodes can speak {newest}"),
        };
        Some(format!(
            "an upgrade is under way: the cluster runs at protocol version {running}, and {progress}"
        ))
    }

    /// Whether a drain of the node is complete: it is a replica of no lane, and its history has a full set of copies
    /// without it, and its region lacks nothing that it might have. Only a map with a leader behind it counts, since an old one may predate the
    /// node's lanes.
    pub fn is_drained(&self, name: &str) -> bool {
        let Some(node) = self.nodes.iter().find(|node| node.name == name) else { return false };
        let mut lanes =
            self.lanes.iter().chain(&self.epoch_lanes).filter(|it| it.region == node.region).peekable();
        // Until a lane has opened, its new members may have nothing, and the node the only copy.
        let has_moved = |lane: &LaneStatus| {
            !lane.replicas.contains(&node.name) && lane.waiting.is_none() && lane.learners.is_empty()
        };
        let is_spare = |region: &RegionStatus| {
            region.unkept_ranges == 0
                && !region.has_stale_counts
                && node.needed_ranges == 0
                && region.doubt.is_none()
        };
        node.draining
            && !node.has_diverged
            && self.regions.iter().any(|it| it.name == node.region && it.leader.is_some() && is_spare(it))
            && lanes.peek().is_some()
            && lanes.all(has_moved)
    }

    /// Whether nothing is wrong but what a move of a lane causes, for about a tenth of a second. The controller
    /// moves lanes to balance a healthy region, so look again before you believe such a status.
    pub fn may_be_moving_lanes(&self) -> bool {
        let is_transient = |problem: &String| {
            [WAITING, CATCHING_UP, UNSURE, UNLEARNED].iter().any(|it| problem.contains(it))
        };
        !self.problems.is_empty() && self.problems.iter().all(is_transient)
    }

    /// Counts full disks only as warnings, for a rolling restart that is meant to make room. So too what they
    /// cause: lag, and replicas and copies that have nowhere to go.
    pub fn excuse_full_disks(&mut self) {
        let is_full_disk =
            |problem: &str| [REFUSING, GIVEN_NO_LANES, NO_ROOM].iter().any(|it| problem.ends_with(it));
        if self.problems.iter().any(|problem| is_full_disk(problem)) {
            let is_excused = |problem: &mut String| is_full_disk(problem) || problem.contains(LAGGING);
            self.warnings.extend(self.problems.extract_if(.., is_excused));
        }
        self.judge();
    }

    /// Counts files that differ only as warnings, for a rolling restart that is changing them.
    pub fn excuse_differing_files(&mut self) {
        self.warnings.extend(self.problems.extract_if(.., |problem| problem.contains(FILE_DIFFERS)));
        self.judge();
    }

    fn judge(&mut self) {
        self.healthy = !self.regions.is_empty() && self.problems.is_empty();
    }
}

/// A retired region is not judged, and cannot tell its retirement from a split. So its own retirements could hide the regions
/// that are meant to go on (BUG-3940).
fn rival_retirements(regions: &[RegionReports]) -> Vec<String> {
    let retirers = |of: Origin| regions.iter().filter(move |region| region.has_retired(of));
    let is_hidden = |region: &&RegionReports| {
        let is_retired = |it: &RegionReports| retirers(it.origin).next().is_some();
        is_retired(region) && retirers(region.origin).all(is_retired)
    };
    let describe = |region: &RegionReports| {
        format!(
            "{} was retired by a region that is itself retired, and still running; stop for good the machines of the one that \
             must not go on",
            region.name
        )
    };
    regions.iter().filter(is_hidden).map(describe).collect()
}
