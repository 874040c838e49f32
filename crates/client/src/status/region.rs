//! One region's reports, and what they say about its nodes, its controller and its lanes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::collections::BTreeSet;

use sennit_wire::{
    BucketMismatch, Cluster, ControllerReport, Damage, Lane, Layout, NodeId, NodeInfo, Origin, RegionReport,
    RegionSettings, ReplicaReport, Report, Route, Splits,
};

use super::{
    BucketStatus, CATCHING_UP, GIVEN_NO_LANES, HeldShard, LaneStatus, NO_ROOM, NodeStatus, REFUSING,
    RegionStatus, Reports, SettingsStatus, Status, UNLEARNED, UNSURE, WAITING,
};
use crate::machine::{region_name, region_name_among};

/// A reservation younger than this is just an atomic append under way.
const OLD_RESERVATION_MS: u64 = 1000;

/// A write that takes this long is a problem, even if no lane or controller is waiting for it.
const HUNG_WRITE_MS: u64 = 5000;

const UNACCOUNTED: &str = "see \"A bucket that the log does not account for\" in docs/BUCKET.md";

const TWO_HISTORIES: &str = "see \"Two histories in one region\" in docs/OPERATIONS.md";

pub struct RegionReports<'a> {
    pub cluster: &'a Cluster,
    pub origin: Origin,
    pub name: String,
    /// With the splits that its nodes know of.
    pub layout: Layout,
    nodes: &'a Reports,
    /// The report with the newest routes, from the controller's leader if it gave one.
    newest: Option<&'a Report>,
}

impl<'a> RegionReports<'a> {
    pub fn new(cluster: &'a Cluster, origin: Origin, nodes: &'a Reports) -> Self {
        let newest = nodes.iter().filter_map(|(_, report)| report.as_ref()).max_by_key(|report| {
            (
                !report.controller.is_stopped,
                report.routes.version,
                report.controller.leader == Some(report.node),
                report.controller.leader.is_some(),
            )
        });
        let mut splits = Splits::default();
        let reports = nodes.iter().filter_map(|(_, report)| report.as_ref());
        reports.filter(|it| !it.controller.is_stopped).for_each(|it| splits.merge(&it.routes.splits));
        let layout = cluster.layout().of(origin).with_splits(&splits);
        Self { cluster, origin, name: region_name(cluster, origin), layout, nodes, newest }
    }

    pub fn reports(&self) -> impl Iterator<Item = &'a Report> + use<'a> {
        self.nodes.iter().filter_map(|(_, report)| report.as_ref())
    }

    /// The nodes that answer and are not forgotten, by name.
    pub fn members(&self) -> impl Iterator<Item = (&'a str, &'a Report)> {
        let is_forgotten = |node| self.newest.is_some_and(|it| it.controller.forgotten.contains(node));
        let nodes = self.nodes.iter().filter(move |(info, _)| !is_forgotten(&info.id));
        nodes.filter_map(|(info, report)| Some((info.name.as_str(), report.as_ref()?)))
    }

    /// Those that the epoch lane's head has committed.
    pub fn settings(&self) -> Option<&'a RegionSettings> {
        Some(&self.epoch_lanes_head()?.settings)
    }

    pub fn epoch_lanes_head(&self) -> Option<&'a Report> {
        let lane = self.layout.epoch_lane();
        let head = *self.route(lane)?.replicas.first()?;
        self.replica(head, lane).filter(|replica| replica.head && replica.waiting.is_none())?;
        self.report(head)
    }

    /// The same, or while that lane has no head, the newest that any node has learned.
    fn last_known_settings(&self) -> Option<&'a RegionSettings> {
        let learned = self.members().map(|(_, report)| &report.settings).filter(|it| it.revision > 0);
        self.settings().or_else(|| learned.max_by_key(|it| it.revision))
    }

    fn report(&self, node: NodeId) -> Option<&'a Report> {
        self.nodes.iter().find(|(info, _)| info.id == node)?.1.as_ref()
    }

    /// What this region's nodes say about another region.
    pub fn views_of(&self, origin: Origin) -> impl Iterator<Item = &'a RegionReport> + use<'a> {
        self.reports().flat_map(|report| &report.regions).filter(move |region| region.origin == origin)
    }

    /// The nodes that cannot reach that region.
    pub fn cut_off_from(&self, origin: Origin) -> Vec<&'a str> {
        let is_cut_off = |it: &Report| it.regions.iter().any(|it| it.origin == origin && !it.reachable);
        self.members().filter(|(_, report)| is_cut_off(report)).map(|(name, _)| name).collect()
    }

    /// Whether some living region has been founded that the asker's cluster file lacks, and so could not be asked.
    pub fn knows_unlisted_region(&self) -> bool {
        let mut views = self.reports().flat_map(|report| &report.regions);
        views.any(|it| it.met && self.cluster.region(it.origin).is_none() && !self.has_retired(it.origin))
    }

    /// The name of any region that these nodes know of, though the asker's cluster file may lack it.
    pub fn region_name(&self, origin: Origin) -> String {
        let routed = self.reports().map(|report| report.routes.regions.as_slice()).max_by_key(|it| it.len());
        region_name_among(self.cluster, routed.unwrap_or_default(), origin)
    }

    pub fn has_retired(&self, origin: Origin) -> bool {
        self.views_of(origin).any(|view| view.retired)
    }

    /// Until lanes are placed there is nothing to join.
    fn has_joined(&self, node: NodeId) -> bool {
        let routes = self.newest.map(|report| &report.routes).filter(|routes| !routes.lanes.is_empty());
        routes.is_none_or(|routes| routes.nodes.iter().any(|listed| listed.id == node))
    }

    pub fn node_name(&self, node: NodeId) -> String {
        self.known_name(node).unwrap_or_else(|| format!("node-{node}"))
    }

    /// The name of a node of this region, or of any that the asker's cluster file has.
    pub fn known_name(&self, node: NodeId) -> Option<String> {
        let listed =
            self.nodes.iter().map(|(info, _)| info).chain(self.cluster.nodes().map(|(_, info)| info));
        listed.filter(|info| info.id == node).map(|info| info.name.clone()).next()
    }

    fn node_names(&self, nodes: &[NodeId]) -> Vec<String> {
        nodes.iter().map(|node| self.node_name(*node)).collect()
    }

    fn route(&self, lane: Lane) -> Option<&'a Route> {
        self.newest?.routes.lanes.get(usize::from(lane.0)).filter(|route| !route.replicas.is_empty())
    }

    fn replica(&self, node: NodeId, lane: Lane) -> Option<&'a ReplicaReport> {
        self.report(node)?.replicas.iter().find(|replica| replica.lane == lane)
    }

    /// The reports of the lane's routed replicas, the head first.
    pub fn replicas(&self, lane: Lane) -> impl Iterator<Item = &'a ReplicaReport> {
        self.replicas_by_node(lane).map(|(_, replica)| replica)
    }

    pub fn replicas_by_node(&self, lane: Lane) -> impl Iterator<Item = (NodeId, &'a ReplicaReport)> {
        let members = self.route(lane).into_iter().flat_map(|route| &route.replicas);
        members.filter_map(move |node| Some((*node, self.replica(*node, lane)?)))
    }

    /// Why the lane is not serving in its routed generation, if it is not.
    pub fn waiting(&self, lane: Lane) -> Option<String> {
        let Some(route) = self.route(lane) else { return Some("it has not been placed".into()) };
        route.replicas.iter().find_map(|node| {
            let name = self.node_name(*node);
            match self.replica(*node, lane) {
                None if self.report(*node).is_none() => Some(format!("{name} is down")),
                Some(replica) if replica.generation == route.generation => replica.waiting.clone(),
                _ => Some(format!("{name} is not in generation {}", route.generation)),
            }
        })
    }

    pub fn lane_name(&self, lane: Lane) -> String {
        match lane == self.layout.epoch_lane() {
            true => format!("{}'s epoch lane", self.name),
            false => format!("{}'s lane {lane}", self.name),
        }
    }

    pub fn describe(&self, retired: bool, status: &mut Status) {
        let controller = self.newest.map(|report| report.controller.clone()).unwrap_or_default();
        let leader = controller.leader.filter(|leader| self.report(*leader).is_some());
        // If links are cut inside the region, only some nodes can tell whom it waits for.
        let views = [&controller].into_iter().chain(self.reports().map(|report| &report.controller));
        let awaited = views.map(|it| &it.awaited).find(|it| controller.leader.is_none() && !it.is_empty());
        let awaited = awaited.map_or_else(Vec::new, |nodes| self.node_names(nodes));
        let mut problems = Vec::new();
        let rolled_back = self.describe_histories(&mut problems);
        let founded = self.reports().next().is_none() || self.reports().any(|it| it.controller.founded);
        for (info, report) in self.nodes {
            let node = self.describe_node(info, report.as_ref(), &controller);
            if !node.up && !node.forgotten {
                let aside = if node.excluded { ", and its region goes on without it" } else { "" };
                problems.push(format!("{} is down{aside}", node.name));
            } else if !node.forgotten && !self.has_joined(info.id) {
                problems.push(format!("{} has not joined {} yet", node.name, self.name));
            }
            if node.up && node.forgotten {
                status.warnings.push(format!(
                    "{} is running with a forgotten node's id, and will never serve; stop it, and use `sennit add-node`",
                    node.name
                ));
            }
            if node.disk_full && node.replicas > 0 {
                problems.push(format!("{}{REFUSING}", node.name));
            } else if node.disk_full && !node.forgotten {
                problems.push(format!("{}{GIVEN_NO_LANES}", node.name));
            }
            if node.draining && node.replicas > 0 {
                status.warnings.push(format!(
                    "{} is draining, and keeps its lanes until other nodes can take them",
                    node.name
                ));
            }
            if let Some(report) =
                report.as_ref().filter(|it| it.is_disk_hung() || it.disk.busy_ms >= HUNG_WRITE_MS)
            {
                let seconds = report.disk.busy_ms / 1000;
                problems.push(format!("{}'s disk has not finished a write for {seconds} s", node.name));
            }
            if node.set_aside && node.up {
                let remedy = if node.replicas > 0 {
                    "no other node can take its lanes"
                } else {
                    "it is given no lanes"
                };
                problems.push(format!("{} has been slow, and {remedy} until it passes probes", node.name));
            }
            for lane in report.iter().flat_map(|report| &report.history.diverged_lanes) {
                let lane = self.lane_name(*lane);
                problems.push(format!(
                    "{} holds records that {lane} has gone on without, and may have their only copy; {TWO_HISTORIES}",
                    node.name
                ));
            }
            if report.as_ref().is_some_and(|it| it.lacks_region) {
                problems.push(format!(
                    "{}'s cluster.toml lacks a region that has been founded, so it frees nothing; give it the new one",
                    node.name
                ));
            }
            let (name, errors) = (&node.name, node.disk_read_errors);
            if report.as_ref().is_some_and(|report| report.disk.is_failing_reads) {
                problems.push(format!("{name}'s disk is failing reads ({errors} so far); replace it"));
            } else if errors > 0 {
                status
                    .warnings
                    .push(format!("{name}'s disk has failed {errors} reads since the node started"));
            }
            status.nodes.push(node);
        }
        if !founded {
            problems.push(self.why_unfounded());
        } else if leader.is_none() {
            let waits = format!(", and waits for {} to return or be excluded", awaited.join(", "));
            let waits = if awaited.is_empty() { "" } else { &waits };
            problems.push(format!("{}'s controller has no leader{waits}", self.name));
        }
        if let Some(Report { routes, .. }) = self.newest.filter(|report| !report.routes.lanes.is_empty()) {
            let (left, needed) = (routes.nodes.len(), usize::from(controller.replicas_wanted));
            if left < needed && !controller.forgotten.is_empty() {
                problems.push(format!(
                    "a lane needs {needed} replicas, and all but {left} of {}'s nodes are forgotten; \
                     add a node, or lower `tuning.min_replicas`",
                    self.name
                ));
            }
            self.describe_lanes(&controller, &mut problems, status);
            problems.extend(self.describe_churn());
            self.describe_history(&controller, &mut problems);
            if problems.is_empty() {
                self.describe_unknown_history(&mut problems);
                let behind =
                    self.members().filter(|(_, it)| self.settings().is_some_and(|ours| *ours != it.settings));
                problems.extend(behind.map(|(node, _)| format!("{node}{UNLEARNED}{}'s settings", self.name)));
            }
        } else if founded {
            problems.push(format!("{}'s lanes have not been placed, or no node can say where", self.name));
        }
        if let Some(head) = self.epoch_lanes_head().filter(|head| head.is_retention_suspended) {
            let list = if head.settings.has_retention() { &mut problems } else { &mut status.warnings };
            list.push(format!(
                "{}'s retention is suspended, since its epoch lane may have lost changes or topics; check its settings and its \
                 topics, and then confirm them with `sennit admin set`",
                self.name
            ));
        }
        if self.epoch_lanes_head().is_some_and(|head| head.is_joining) {
            problems.push(format!(
                "{} is new, and serves no topics, groups or named writers until it has copied every older region's log",
                self.name
            ));
        }
        let refuses_producers = |lane| {
            let head = self.route(lane).and_then(|route| self.replica(*route.replicas.first()?, lane));
            head.is_some_and(|head| head.refuses_producers)
        };
        if self.layout.all_lanes().any(refuses_producers) {
            status.warnings.push(format!(
                "{} has no room for more idempotent producers; reuse producers, or raise `remembered_producers`",
                self.name
            ));
        }
        if controller.is_retiring {
            problems.push(format!(
                "{0} is being retired, and takes no appends; to finish that, run `sennit admin retire {0} --yes`",
                self.name
            ));
        }
        let bucket = self.describe_bucket(&mut problems, &mut status.warnings);
        if !retired {
            status.problems.append(&mut problems);
        }
        let history = self.history().map(|report| report.history.clone()).unwrap_or_default();
        status.regions.push(RegionStatus {
            name: self.name.clone(),
            retired,
            founded,
            rolled_back,
            leader: leader.map(|leader| self.node_name(leader)),
            controller: self.node_names(&controller.members),
            awaited,
            trimmed: self.trimmed(),
            ranges: history.ranges,
            short_ranges: history.short_ranges,
            short_bytes: history.short_bytes,
            unkept_ranges: self.reports().map(|report| report.history.unkept_ranges).max().unwrap_or(0),
            has_stale_counts: self.reports().any(|report| self.has_stale_counts(report)),
            unavailable_ranges: history.unavailable_ranges,
            settings: self.last_known_settings().map(|settings| SettingsStatus::new(settings, &self.name)),
            bucket,
            lanes: self.layout.lanes_in(self.origin),
            growing: None,
            doubt: self.doubt(),
        });
    }

    /// Whether the report counts some node's copies without that node's word that it still has them.
    pub fn has_stale_counts(&self, report: &Report) -> bool {
        report.history.inventories.iter().any(|(node, (boot_id, number))| {
            let holds_since = self.report(*node).and_then(|holder| holder.history.holds_since);
            holds_since.is_none_or(|since| since.0 != *boot_id || since.1 > *number)
        })
    }

    /// A loss is a problem, as a disk's is. A bucket that only fails or lags has lost nothing, and appends go on.
    fn describe_bucket(
        &self,
        problems: &mut Vec<String>,
        warnings: &mut Vec<String>,
    ) -> Option<BucketStatus> {
        let buckets = || self.reports().map(|report| &report.bucket);
        let (is_used, lag_ms) = (buckets().any(|it| it.is_set), buckets().map(|it| it.lag_ms).max()?);
        if buckets().any(|it| it.is_behind) {
            warnings.push(format!("{}'s uploads to its bucket are {} s behind", self.name, lag_ms / 1000));
        }
        if let Some(lost) = buckets().map(|it| it.lost_records).max().filter(|lost| *lost > 0) {
            problems.push(format!(
                "{}'s bucket has lost {lost} records or more; they are uploaded again if a disk or another region \
                 has them, and the nodes' logs name them",
                self.name
            ));
        }
        if let Some(lost) = self.name_losses(buckets().flat_map(|it| &it.unrepairable)) {
            problems.push(format!(
                "no disk and no region has all of {lost}, which {0}'s bucket had, and a restore stops before them. Put their objects \
                 back, or run `sennit admin accept-loss --region {0}`",
                self.name
            ));
        }
        let accepted = self.name_losses(buckets().flat_map(|it| &it.accepted));
        if let Some(lost) = &accepted {
            warnings.push(format!(
                "{} has accepted the loss of {lost}; their readers are told \"damaged\"",
                self.name
            ));
        }
        let mut mismatches = buckets().filter_map(|it| it.mismatch);
        if let Some((lane, _)) = mismatches.find(|(_, it)| *it == BucketMismatch::Foreign) {
            problems.push(format!(
                "{}'s bucket has a backup that its log lacks, in lane {lane}, and may have the only copy of those entries. \
                 Nothing is uploaded, deleted or evicted. Restore from it, or keep it and give the region another; {UNACCOUNTED}",
                self.name
            ));
        } else if buckets().any(|it| it.is_inherited) {
            problems.push(format!(
                "{0}'s data folders were copied or moved, so its bucket may belong to the original. Nothing is uploaded, \
                 deleted or evicted. If this is the only {0}, run `sennit admin mark-bucket --region {0}`; {UNACCOUNTED}",
                self.name
            ));
        }
        for Report { node, bucket, .. } in self.reports() {
            let name = self.node_name(*node);
            if let Some((_, BucketMismatch::Behind)) = bucket.mismatch {
                problems.push(format!(
                    "the bucket that {name} sees is an old copy of {}'s, or was rolled back. Nothing is uploaded, deleted \
                     or evicted. Mount the right one, or finish copying it; {UNACCOUNTED}",
                    self.name
                ));
            } else if bucket.lacks_identity && bucket.mismatch.is_none() && !bucket.is_inherited {
                problems.push(format!(
                    "the bucket that {name} sees does not bear {0}'s identity: mount the original, not a copy, or if it was emptied, run \
                     `sennit admin mark-bucket --region {0}`",
                    self.name
                ));
            }
            if let Some(error) = bucket.error.as_ref().filter(|_| !bucket.is_set) {
                warnings.push(format!("{name} cannot read old entries: {error}"));
            } else if let Some(error) = &bucket.error {
                warnings.push(format!(
                    "{name}'s bucket has failed {} requests, lately with: {error}",
                    bucket.errors
                ));
            }
        }
        let is_unchecked = buckets().any(|it| it.is_unchecked);
        if is_unchecked {
            warnings.push(format!(
                "{}'s bucket could not be checked in time, so its backup is unverified",
                self.name
            ));
        }
        // Only a lane's head knows what it has yet to upload, and only once it has heard of the bucket.
        // Nor does a bucket that has lost something have everything.
        let is_known = !is_unchecked
            && buckets().all(|it| it.is_set && it.lost_records == 0 && !it.lacks_identity)
            && self.layout.all_lanes().all(|lane| self.waiting(lane).is_none());
        let lag_ms = if is_known { lag_ms } else { lag_ms.max(1) };
        let ages = buckets().map(|it| it.scrub_age_ms.filter(|_| is_known)).collect::<Option<Vec<_>>>();
        let scrub_age_ms = ages.and_then(|ages| ages.into_iter().max());
        let (errors, has_accepted_loss) = (buckets().map(|it| it.errors).sum(), accepted.is_some());
        is_used.then_some(BucketStatus { lag_ms, scrub_age_ms, errors, has_accepted_loss })
    }

    /// Names the first few, if there are any.
    fn name_losses<'b>(&self, losses: impl Iterator<Item = &'b Damage>) -> Option<String> {
        const NAMED: usize = 4;
        let name = |Damage { stream, first, last }: &Damage| {
            let origin = self.region_name(stream.origin);
            format!("records {first} to {last} of lane {} from {origin}", stream.lane)
        };
        let mut names = Vec::from_iter(losses.map(name));
        if names.len() > NAMED + 1 {
            let more = names.split_off(NAMED).len();
            names.push(format!("and {more} more ranges"));
        }
        (!names.is_empty()).then(|| names.join(", "))
    }

    /// Of the nodes that hear the most others, the one with the worst to say. A node is the first to know of its own loss.
    pub fn history(&self) -> Option<&'a Report> {
        self.reports().max_by_key(|it| (Reverse(it.history.unheard.len()), it.history.short_ranges))
    }

    /// The running nodes that the controller would give lanes and history to, if their disks have room.
    fn serving(&self, controller: &ControllerReport) -> impl Iterator<Item = &'a Report> {
        let has_left = |node| controller.draining.contains(node) || controller.forgotten.contains(node);
        self.reports().filter(move |report| !has_left(&report.node))
    }

    /// Whether every node that could join the lane has a full disk.
    fn lacks_room_for_replica(&self, lane: Lane, controller: &ControllerReport) -> bool {
        let members = self.route(lane).map_or(&[][..], |route| &route.replicas);
        let mut others = self.serving(controller).filter(|it| !members.contains(&it.node)).peekable();
        others.peek().is_some() && others.all(|it| it.disk.full || it.disk.is_cramped)
    }

    /// Whether full disks leave too few nodes for a full set of copies.
    fn lacks_room_for_copy(&self, controller: &ControllerReport) -> bool {
        let (full, roomy): (Vec<&Report>, Vec<_>) =
            self.serving(controller).partition(|it| it.disk.full || it.disk.is_cramped);
        !full.is_empty() && roomy.len() < controller.replicas_wanted.into()
    }

    fn describe_history(&self, controller: &ControllerReport, problems: &mut Vec<String>) {
        let Some(Report { history, .. }) = self.history() else { return };
        if history.short_ranges > 0 {
            let (count, megabytes) = (history.short_ranges, history.short_bytes.div_ceil(1_000_000));
            let (ranges, are) = if count == 1 { ("range", "is") } else { ("ranges", "are") };
            let detail = match history.unavailable_ranges {
                0 if self.lacks_room_for_copy(controller) => NO_ROOM.into(),
                0 => String::new(),
                1 if count == 1 => ", and is on no running node".into(),
                1 => ", and one of them is on no running node".into(),
                count => format!(", and {count} of them are on no running node"),
            };
            problems.push(format!(
                "{count} {ranges} of {}'s history ({megabytes} MB) {are} short of a copy{detail}",
                self.name
            ));
        }
        let is_running = |node: &&NodeId| self.report(**node).is_some() && self.has_joined(**node);
        let mut joined = self.reports().filter(|report| self.has_joined(report.node));
        if let Some((report, unheard)) = joined.find_map(|it| Some((it, it.unheard.iter().find(is_running)?)))
        {
            problems.push(format!(
                "{} does not hear from {}",
                self.node_name(report.node),
                self.node_name(*unheard)
            ));
        }
    }

    /// A node that has just lost its disk is the only one to know, and cannot tell what is short until it has a map.
    fn describe_unknown_history(&self, problems: &mut Vec<String>) {
        let nodes = self.newest.map(|report| &report.routes.nodes);
        let is_unsure = |it: &&Report| !it.history.is_complete || Some(&it.routes.nodes) != nodes;
        if let Some(report) = self.reports().filter(|it| self.has_joined(it.node)).find(is_unsure) {
            problems.push(format!("{}{UNSURE}{}'s history is", self.node_name(report.node), self.name));
        }
    }

    fn why_unfounded(&self) -> String {
        format!(
            "every node of {0} that answers has an empty data folder; mount their disks, or if {0} is new, \
             run `sennit admin found`",
            self.name
        )
    }

    /// Says where this region's history conflicts with another's. Returns whether it has lost its own.
    fn describe_histories(&self, problems: &mut Vec<String>) -> bool {
        let name = |origin| self.region_name(origin);
        let witnesses: BTreeSet<_> = self.reports().flat_map(|it| &it.controller.regions_ahead).collect();
        for witness in &witnesses {
            problems.push(format!(
                "{} has stopped, because it has lost entries that {} holds, as after a restore \
                 from a backup; see \"A restored region\" in docs/OPERATIONS.md",
                self.name,
                name(**witness)
            ));
        }
        let views = self.reports().flat_map(|report| &report.regions).filter(|view| !view.retired);
        let disagreements: BTreeSet<_> =
            views.filter_map(|view| Some((view.origin, view.disagrees_about?))).collect();
        for (other, about) in disagreements {
            problems.push(format!(
                "{} admits nothing from {}, because they hold different histories of {}; \
                 see \"A restored region\" in docs/OPERATIONS.md",
                self.name,
                name(other),
                name(about)
            ));
        }
        for Report { node, controller, .. } in self.reports().filter(|it| it.controller.is_stopped) {
            problems.push(format!(
                "{} has stopped, because it has another history of {} than {}, and may have the only copy of some \
                 entries; {TWO_HISTORIES}",
                self.node_name(*node),
                self.name,
                self.node_names(&controller.diverged).join(" and ")
            ));
        }
        !witnesses.is_empty()
    }

    fn trimmed(&self) -> BTreeMap<String, u64> {
        let in_lane = |lane, origin| {
            let trims = self.replicas(lane).flat_map(|replica| &replica.trimmed);
            trims.filter(|(of, _)| *of == origin).map(|(_, last)| last.entries).max().unwrap_or_default()
        };
        let entries = |origin| self.layout.all_lanes().map(|lane| in_lane(lane, origin)).sum();
        let trimmed =
            self.cluster.origins().map(|origin| (region_name(self.cluster, origin), entries(origin)));
        trimmed.filter(|(_, entries)| *entries > 0).collect()
    }

    fn describe_node(
        &self,
        info: &NodeInfo,
        report: Option<&Report>,
        controller: &ControllerReport,
    ) -> NodeStatus {
        let replicas = report.map_or(&[][..], |report| &report.replicas);
        let disk = report.map(|report| report.disk.clone()).unwrap_or_default();
        NodeStatus {
            name: info.name.clone(),
            region: self.name.clone(),
            up: report.is_some(),
            pid: report.map(|report| report.pid),
            version: report.map(|report| report.version),
            max_version: report.map(|report| report.max_version),
            address: info.address.clone(),
            http: info.http.clone(),
            kafka: info.kafka.clone(),
            draining: controller.draining.contains(&info.id),
            set_aside: controller.set_aside.contains(&info.id),
            weight: f64::from(report.map_or(0, |it| it.controller.weight_percent).max(100)) / 100.0,
            round_trip_ms: report.and_then(|it| it.scheduler.peer_round_trip_us).map(|us| us as f64 / 1e3),
            needed_ranges: report.map_or(0, |report| report.history.needed_ranges),
            needed_bytes: report.map_or(0, |report| report.history.needed_bytes),
            forgotten: controller.forgotten.contains(&info.id),
            excluded: controller.excluded.contains(&info.id) || controller.timed_out.contains(&info.id),
            heads: replicas.iter().filter(|replica| replica.head).count(),
            replicas: replicas.len(),
            has_diverged: report
                .is_some_and(|it| it.controller.is_stopped || !it.history.diverged_lanes.is_empty()),
            disk_full: disk.full,
            disk_read_errors: disk.read_errors,
            disk_used_bytes: disk.used_bytes,
            disk_free_bytes: disk.free_bytes,
        }
    }

    fn describe_churn(&self) -> Option<String> {
        let lanes: BTreeSet<_> = self.reports().flat_map(|it| &it.controller.churning_lanes).collect();
        let example = lanes.first()?;
        Some(format!(
            "{}'s lanes keep changing replicas ({} of them, such as lane {example}); search the logs for \"placing a lane\"",
            self.name,
            lanes.len()
        ))
    }

    fn describe_lanes(&self, controller: &ControllerReport, problems: &mut Vec<String>, status: &mut Status) {
        let layout = self.layout;
        for lane in layout.all_lanes() {
            let (described, name) = (self.describe_lane(lane, controller), self.lane_name(lane));
            let mut damaged: Vec<_> = self.replicas(lane).flat_map(|replica| &replica.damaged).collect();
            damaged.sort_by_key(|damage| (damage.stream, damage.first, damage.last));
            damaged.dedup();
            for Damage { stream, first, last } in &damaged {
                let origin = self.region_name(stream.origin);
                let remedy =
                    format!("; to go on without them, run `sennit admin accept-loss --region {origin}`");
                let remedy = if stream.origin == self.origin { &remedy } else { "" };
                problems.push(format!(
                    "{name} has lost records {first} to {last} from {origin}: they are damaged on every replica, and no region has a copy{remedy}"
                ));
            }
            if let Some(reason) = &described.waiting {
                problems.push(format!("{name}{WAITING}{reason}"));
            } else if described.under_replicated {
                let (has, wanted) = (described.replicas.len(), controller.replicas_wanted);
                let cause = if self.lacks_room_for_replica(lane, controller) { NO_ROOM } else { "" };
                problems.push(format!("{name} has {has} of {wanted} replicas{cause}"));
            } else if !described.learners.is_empty() && damaged.is_empty() {
                problems.push(format!("{name}{CATCHING_UP}{}", described.learners.join(", ")));
            }
            let list = if lane == layout.epoch_lane() { &mut status.epoch_lanes } else { &mut status.lanes };
            list.push(described);
            let slots =
                self.replicas(lane).filter(|replica| replica.head).flat_map(|head| &head.reservations);
            for slot in slots.filter(|slot| slot.age_ms >= OLD_RESERVATION_MS) {
                let (region, shard, coordinator, age_ms) =
                    (self.name.clone(), slot.shard.0, slot.coordinator.0, slot.age_ms);
                status.warnings.push(format!(
                    "readers of shard {shard} in {region} have waited {age_ms} ms for lane {coordinator} to decide an append"
                ));
                status.held_shards.push(HeldShard { region, shard, decider: coordinator, age_ms });
            }
        }
    }

    fn describe_lane(&self, lane: Lane, controller: &ControllerReport) -> LaneStatus {
        let route = self.route(lane).cloned().unwrap_or_default();
        let is_learner = |node: &NodeId| self.replica(*node, lane).is_some_and(|replica| replica.learner);
        let learners: Vec<NodeId> = route.replicas.iter().copied().filter(is_learner).collect();
        LaneStatus {
            region: self.name.clone(),
            lane: lane.0,
            shards: (self.layout.shards_of(lane))
                .filter(|shard| self.layout.lane_of(*shard) == lane)
                .map(|shard| shard.number())
                .collect(),
            generation: route.generation.0,
            head: route.replicas.first().map(|head| self.node_name(*head)),
            replicas: self.node_names(&route.replicas),
            learners: self.node_names(&learners),
            under_replicated: self.replicas(lane).count() < controller.replicas_wanted.into(),
            waiting: self.waiting(lane),
            remote_entries: self
                .replicas(lane)
                .map(|replica| replica.copies.iter().map(|copy| copy.tip.entries).sum())
                .max()
                .unwrap_or_default(),
            entries: self.replicas(lane).map(|replica| replica.tip.entries).max().unwrap_or_default(),
        }
    }
}
