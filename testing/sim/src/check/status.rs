//! `status` tells the truth. It is made by the code that `sennit status` runs, from the reports that the
//! running nodes would give, and is held against the one true log, the nodes' stores and the network.
//!
//! ```text
//! lag       within TOLERANCE of the age of the oldest entry that is not admitted, and 0 if there is none
//! healthy   every node runs; every lane has its replicas, with room; every record has its copies;
//!           no entry has been missing anywhere for longer than Status::MAX_HEALTHY_LAG
//! healthy for NOTICE_WITHIN on end
//!           no head is cut from a follower, and no record has waited that long to be committed
//! drained   every record that the node holds has a full set of copies on nodes that are not drained
//! ```
//!
//! That a healed cluster is called healthy is demanded with the rest of [liveness](crate::liveness).
//!
//! See journal/78.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sennit::Status;
use sennit::status::{Lag, LaneStatus};
use sennit_protocol::Server;
use sennit_storage::Space;
use sennit_wire::{Epoch, Lane, NodeId, Origin, Record, Stream, Time};

use super::{holdings, kept};
use crate::faults::durable_records;
use crate::rng::ms;
use crate::world::{DAWN_MS, MAX_WALL_LEAD_MS, NodeRole};
use crate::{Party, World};

const LOOK_EVERY: Duration = ms(100);
/// The nodes' wall clocks differ by this much. Lag may also be too large by a twentieth.
const TOLERANCE: Duration = ms(MAX_WALL_LEAD_MS + 2);
/// How long the servers have to notice a fault that no node's own state shows.
const NOTICE_WITHIN: Duration = ms(2000);
/// How long a lost disk can pass for a whole one, if its node stays down. Its last inventory may be 3 s on its way.
const LOSS_NOTICED_WITHIN: Duration = ms(5500);

#[derive(Default)]
pub struct StatusCheck {
    pub look_at: Time,
    /// For each stream, the look that first found each record committed.
    committed_at: BTreeMap<Stream, Vec<Time>>,
    healthy_since: Option<Time>,
    /// Since which look each one-way link inside a region has been cut.
    cut_since: BTreeMap<(NodeId, NodeId), Time>,
    /// The regions in which a wall clock has jumped. Ages cannot be right there.
    pub jumped: BTreeSet<Origin>,
    pub healthy_looks: u64,
    pub lags_judged: u64,
    pub drains_judged: u64,
}

/// The true age of the oldest missing entry lies between the time since its commit and since its writing.
#[derive(Clone, Copy, Debug, Default)]
struct Age {
    since_commit: Duration,
    since_writing: Duration,
}

impl StatusCheck {
    pub fn judge(&mut self, world: &World) {
        let (status, now) = (world.status(), world.now());
        self.look_at = now + LOOK_EVERY;
        self.record_commits_and_cuts(world);
        status.lag.iter().for_each(|lag| self.judge_lag(world, &status, lag));
        world.regions().into_iter().for_each(|region| self.judge_drains(world, &status, region));
        self.healthy_since = status.healthy.then(|| self.healthy_since.unwrap_or(now));
        let Some(since) = self.healthy_since else { return };
        self.healthy_looks += 1;
        for node in world.regions().into_iter().flat_map(|region| world.nodes_of(region)) {
            assert!(world.answers(node), "status is healthy while n{node} is down or paused\n{status}");
        }
        for (region, lane) in world
            .regions()
            .into_iter()
            .flat_map(|region| world.layout().all_lanes().map(move |lane| (region, lane)))
        {
            let name = &world.cluster.regions[usize::from(region.0)].name;
            let mut lanes = status.lanes.iter().chain(&status.epoch_lanes);
            let Some(told) = lanes.find(|it| it.region == *name && it.lane == lane.0) else {
                assert!(!has_split_into(world, region, lane), "status lacks lane {lane}\n{status}");
                continue;
            };
            let replicas = replicas_of(world, region, told);
            let verdict = self.judge_replicas(world, region, lane, &replicas).and_then(|()| {
                let is_steady = now - since >= NOTICE_WITHIN;
                if is_steady { self.judge_progress(world, lane, &replicas) } else { Ok(()) }
            });
            if let Err(lie) = verdict {
                panic!("status is healthy, but in lane {lane} of region {region}, {lie}\n{status}");
            }
        }
    }

    fn record_commits_and_cuts(&mut self, world: &World) {
        for origin in world.cluster.origins() {
            for stream in world.layout().all_lanes().map(|lane| Stream { lane, origin }) {
                let count = world.checks.commits.records(stream).len();
                self.committed_at.entry(stream).or_default().resize(count, world.now());
            }
        }
        let links = world.all_nodes().flat_map(|from| world.all_nodes().map(move |to| (from, to)));
        let cuts = links.filter(|&(from, to)| {
            world.region_of(from) == world.region_of(to) && world.is_cut(Party::Node(from), Party::Node(to))
        });
        self.cut_since =
            cuts.map(|link| (link, self.cut_since.get(&link).copied().unwrap_or(world.now()))).collect();
    }

    fn oldest_missing(&self, world: &World, from: Origin, to: Origin) -> Option<Age> {
        let admitted = world.checks.admissions.admitted_by(to)[from];
        let ages = world.layout().all_lanes().filter_map(|lane| {
            let stream = Stream { lane, origin: from };
            let records = world.checks.commits.records(stream);
            let first = records.partition_point(|record| record.stream_state().newest_entry <= admitted);
            let since_writing = world.now() - written_at(records.get(first)?);
            Some(Age { since_commit: world.now() - self.committed_at[&stream][first], since_writing })
        });
        ages.reduce(|one, other| Age {
            since_commit: one.since_commit.max(other.since_commit),
            since_writing: one.since_writing.max(other.since_writing),
        })
    }

    fn judge_lag(&mut self, world: &World, status: &Status, lag: &Lag) {
        let [from, to] = [&lag.from, &lag.to].map(|name| world.cluster.origin_named(name).expect("a region"));
        let living = world.regions();
        if !living.contains(&from) || !living.contains(&to) || self.jumped.contains(&from) {
            return;
        }
        assert!(!(status.healthy && lag.estimated), "status is healthy, and only estimates {lag:?}");
        if lag.estimated {
            return;
        }
        let (told, missing) = (ms(lag.lag_ms), self.oldest_missing(world, from, to));
        let Some(age) = missing else {
            return assert!(
                (lag.lag_ms, lag.entries, lag.caught_up) == (0, 0, true),
                "status shows lag, and nothing is missing: {lag:?}"
            );
        };
        self.lags_judged += 1;
        assert!(
            !lag.caught_up
                && told + TOLERANCE >= age.since_commit
                && told <= (age.since_writing + 2 * TOLERANCE).mul_f64(1.05),
            "status shows the wrong lag: {lag:?}, and the oldest missing entry has {age:?}"
        );
        assert!(
            !status.healthy || age.since_commit <= Status::MAX_HEALTHY_LAG + TOLERANCE,
            "status is healthy, though an entry has been missing for {age:?}: {lag:?}"
        );
    }

    fn judge_drains(&mut self, world: &World, status: &Status, region: Origin) {
        if !status.nodes.iter().any(|node| node.draining) {
            return;
        }
        let (file, holdings) = (world.cluster_file(region), &world.checks.holdings);
        let is_drained =
            |node: &NodeId| file.nodes().any(|(_, it)| it.id == *node && status.is_drained(&it.name));
        let (drained, mut others): (Vec<_>, Vec<_>) =
            world.nodes_of(region).into_iter().partition(is_drained);
        self.drains_judged += drained.len() as u64;
        others.extend(world.all_nodes().filter(|node| {
            world.region_of(*node) == region
                && world.node(*node).role == NodeRole::Destroyed
                && holdings.has_lost_within(world.now(), *node, LOSS_NOTICED_WITHIN)
        }));
        for stream in holdings::streams(world).filter(|_| !drained.is_empty()) {
            let name = &world.cluster.regions[usize::from(region.0)].name;
            let mut lanes = status.lanes.iter().chain(&status.epoch_lanes);
            let Some(told) = lanes.find(|it| it.region == *name && it.lane == stream.lane.0) else {
                assert!(!has_split_into(world, region, stream.lane), "status lacks {stream:?}\n{status}");
                continue;
            };
            let members = replicas_of(world, region, told);
            for index in holdings.boundaries(world, region, stream) {
                let counts = |node: &&NodeId| {
                    let tip = world.server(**node).map(|server| server.store().tip(stream).position.index);
                    let is_copying = stream.origin != region && tip.is_some_and(|tip| tip < index);
                    let is_unnoticed = !world.answers(**node)
                        && holdings.has_lost_within(world.now(), **node, LOSS_NOTICED_WITHIN);
                    world
                        .server(**node)
                        .is_some_and(|it| holdings::has_record(world, it.store(), stream, index))
                        || is_unnoticed
                        || (members.contains(node) && (is_copying || tip.is_none()))
                };
                let mut copies: Vec<_> = others.iter().filter(counts).collect();
                if copies.len() < members.len() {
                    let is_down = |node: &&NodeId| world.server(**node).is_none() && !counts(node);
                    let has_it =
                        |node: &&NodeId| durable_records(world, **node, stream, index)[index as usize - 1];
                    copies.extend(others.iter().filter(is_down).filter(has_it));
                }
                let needed = drained.iter().find(|node| holdings.holds(world, **node, stream, index));
                if let Some(node) = needed.filter(|_| copies.len() < members.len()) {
                    panic!(
                        "status calls a node drained that is needed: \
                         n{node} has {index} of {stream:?}, and so do only {copies:?}\n{status}"
                    );
                }
            }
        }
    }

    fn judge_replicas(
        &self,
        world: &World,
        region: Origin,
        lane: Lane,
        replicas: &[NodeId],
    ) -> Result<(), String> {
        let wanted = usize::from(world.shape.tuning.replicas).min(world.nodes_of(region).len());
        if BTreeSet::from_iter(replicas).len() < wanted {
            return Err(format!("the replicas are only {replicas:?}"));
        }
        for &node in replicas {
            let store = world.server(node).ok_or_else(|| format!("n{node} is gone"))?.store();
            if store.space() != Space::Plenty {
                return Err(format!("n{node} has no room"));
            }
            let local = Stream { lane, origin: region };
            let due = self.committed_at[&local].partition_point(|at| world.now() - *at >= NOTICE_WITHIN);
            // A follower has each committed record, though it may not have heard of the commit.
            if store.last(lane).index < due as u64 {
                return Err(format!("n{node} has only {:?} of {due} records", store.last(lane)));
            }
            let admitted =
                due.checked_sub(1).map(|last| world.checks.commits.records(local)[last].stream_state().deps);
            for stream in world.cluster.origins().map(|origin| Stream { lane, origin }) {
                let admitted = admitted.map_or(Epoch(0), |links| links[stream.origin]);
                // X2: it has no entry from before its origin's split.
                let has_begun = world.layout().first_epoch(stream).is_some_and(|first| first <= admitted);
                if has_begun && store.tip(stream).closed < admitted {
                    return Err(format!("n{node} lacks admitted epochs of {stream:?}"));
                }
            }
        }
        for stream in world.cluster.origins().map(|origin| Stream { lane, origin }) {
            // An epoch is admitted once `min_replicas` members have it. The others were judged above.
            let counts = |node, server: &Server, index| {
                let is_copying = stream.origin != region && server.store().tip(stream).position.index < index;
                holdings::has_record(world, server.store(), stream, index)
                    || (is_copying && replicas.contains(&node))
            };
            if let Some(index) = kept::short_record(world, (region, replicas[0]), stream, counts) {
                return Err(format!("record {index} of {stream:?} is short of a copy"));
            }
        }
        Ok(())
    }

    /// Whether the lane would commit an append.
    fn judge_progress(&self, world: &World, lane: Lane, replicas: &[NodeId]) -> Result<(), String> {
        let head = replicas[0];
        for &follower in &replicas[1..] {
            if self
                .cut_since
                .get(&(follower, head))
                .is_some_and(|since| world.now() - *since >= NOTICE_WITHIN)
            {
                return Err(format!("n{head} cannot hear its follower n{follower}"));
            }
        }
        let oldest = world.server(head).and_then(|server| server.store().tail(lane).next());
        match oldest.filter(|_| !self.jumped.contains(&world.region_of(head))) {
            Some(record) if world.now() - written_at(record) >= NOTICE_WITHIN + TOLERANCE => {
                Err(format!("n{head} has not committed {record:?}"))
            }
            _ => Ok(()),
        }
    }
}

/// Until then, the region need not have heard of a lane that another has added.
fn has_split_into(world: &World, origin: Origin, lane: Lane) -> bool {
    world.layout().first_epoch(Stream { lane, origin }).is_some()
}

fn replicas_of(world: &World, region: Origin, lane: &LaneStatus) -> Vec<NodeId> {
    let file = world.cluster_file(region);
    let id = |name: &String| file.nodes().find(|(_, node)| node.name == *name).expect("a listed node").1.id;
    lane.replicas.iter().map(id).collect()
}

/// Late by as much as its head's wall clock leads.
fn written_at(record: &Record) -> Time {
    Time(record.stream_state().wall_ms.saturating_sub(DAWN_MS) * 1_000_000)
}
