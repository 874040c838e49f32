//! The one rule that takes a very slow node out of the append path, as in Envoy's outlier detection.
//!
//! Signal: three times that nodes measure for themselves: a sync, a round trip, and a MiB over a backlogged link.
//! Rule:   a node is an outlier if one of them is over three times what is usual in the region, and some slack, unless its own
//!         load explains that. A sync that has taken `failure_timeout` has no such excuse.
//! Action: it is *set aside*, and loses its lanes until it has passed [probes](super::probes). At most a quarter of a
//!         region are.
//! Gauge:  `status` names it, and `SennitSlowNode` fires.
//!
//! See journal/281.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sennit_wire::{Lane, NodeId};

use super::view::ClusterView;
use crate::messages::{LinkBacklog, Vitals, Work};
use crate::state::Placement;
use crate::timeouts::{MAX_PUNCTUAL_LAG, MIN_BACKLOG_AGE, SLOW_DISK_SLACK, SLOW_LINK_SLACK};

const OUTLIER_FACTOR: u32 = 3;

/// A sync or a round trip passes between threads, and may wait for a core this many times.
const WAITS_FOR_A_CORE: u32 = 6;

/// Load explains a slow sync if the node has this many times the work of any node whose syncs are quick.
const OVERLOAD_FACTOR: f64 = 1.25;

/// Less work than this overloads no machine.
const LIGHT_WORK: Work = Work { received: 1 << 20, sent: 1 << 20, written: 1 << 20, messages: 5000 };

/// The reports of the nodes that are in good standing.
pub(crate) struct Outliers<'a> {
    view: &'a ClusterView<'a>,
    nodes: BTreeMap<NodeId, &'a Vitals>,
}

impl<'a> Outliers<'a> {
    pub fn new(view: &'a ClusterView<'a>, set_aside: &BTreeSet<NodeId>) -> Self {
        let judged = view.alive.keys().filter(|node| !set_aside.contains(node));
        let nodes = judged.filter_map(|node| Some((*node, &view.heartbeat(*node)?.health.vitals))).collect();
        Self { view, nodes }
    }

    /// Each node to set aside, and why.
    pub fn find(&self) -> Vec<(NodeId, &'static str)> {
        let mut found = Vec::new();
        found.extend(self.by_sync().into_iter().map(|node| (node, "its syncs are slow")));
        found.extend(self.by_round_trip().into_iter().map(|node| (node, "its round trips are long")));
        // With no node to take its lanes, it would keep them, and have probes on its link as well.
        if self.view.alive.len() > usize::from(self.view.ctx.setup.tuning.replicas) {
            found.extend(self.by_rate().into_iter().map(|node| (node, "its link is slow")));
        }
        found
    }

    /// Those of them whose disks hang, which no load explains.
    pub fn find_hung(&self) -> Vec<(NodeId, &'static str)> {
        let is_hung = |node: &NodeId| self.view.disk_busy_for(*node) >= self.view.timeout();
        self.by_sync().into_iter().filter(is_hung).map(|node| (node, "its syncs are slow")).collect()
    }

    /// Whether the whole region syncs so slowly that a wait of this length marks out no node.
    pub fn is_usual(&self, wait: Duration) -> bool {
        self.usual_sync().is_some_and(|usual| !self.is_outlier(wait, usual, SLOW_DISK_SLACK))
    }

    /// Whether the node sends much, as to many readers, and its messages are seen to queue behind that.
    pub fn is_busy_sending(&self, node: NodeId) -> bool {
        let ctx = self.view.ctx;
        let is_seen_late = ctx.flow.links.may_be_queued(ctx.now, node)
            || self.nodes.values().any(|it| it.late_senders.contains(&node));
        let is_near = |vitals: &Vitals| {
            vitals.round_trip_us.is_some_and(|us| Duration::from_micros(us) < SLOW_LINK_SLACK)
        };
        self.nodes
            .get(&node)
            .is_some_and(|it| it.work.sent > LIGHT_WORK.sent && (is_seen_late || !is_near(it)))
    }

    /// Whether the node has much work, and too little CPU for it.
    pub fn is_busy_computing(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| is_short_of_cpu(it) && it.work.exceeds(1.0, LIGHT_WORK))
    }

    fn is_outlier(&self, took: Duration, usual: Duration, slack: Duration) -> bool {
        took > OUTLIER_FACTOR * usual + slack + WAITS_FOR_A_CORE * self.view.detector.region_lag
    }

    /// When all slow down at once, some node's floor is the first to rise. By then the latest syncs all have. Some node's
    /// is also the last to fall, so the others' count for a moment after theirs have.
    fn usual_sync(&self) -> Option<Duration> {
        let longest = |(node, vitals): (&NodeId, &&Vitals)| {
            let ended = vitals.sync.map(|it| {
                Duration::from_micros(it.floor_us.max(it.latest_us))
                    .max(self.view.detector.recent_sync(*node))
            });
            ended.max(Some(self.view.disk_busy_for(*node)).filter(|it| !it.is_zero()))
        };
        upper_quartile(self.nodes.iter().filter_map(longest))
    }

    fn by_sync(&self) -> Vec<NodeId> {
        let Some(usual) = self.usual_sync() else { return Vec::new() };
        let hung_for = |node| Some(self.view.disk_busy_for(node)).filter(|it| *it >= self.view.timeout());
        let is_slow = |node: &NodeId| {
            // A burst that has just ended is still in the floor, and no longer in the work.
            let floor = self.nodes[node].sync.map(|it| Duration::from_micros(it.floor_us.min(it.latest_us)));
            floor.max(hung_for(*node)).is_some_and(|took| self.is_outlier(took, usual, SLOW_DISK_SLACK))
        };
        let (mut slow, quick): (Vec<_>, Vec<_>) = self.nodes.keys().copied().partition(is_slow);
        let proven = quick.iter().map(|node| self.nodes[node].work).fold(LIGHT_WORK, Work::highest);
        let latest = quick.iter().map(|node| self.nodes[node].latest_work).fold(LIGHT_WORK, Work::highest);

        let waits_for_cpu = |it: &Vitals| it.sync.is_some_and(|sync| sync.floor_us <= 2 * it.lag_us);
        let is_overloaded = |node| {
            let vitals = self.nodes[&node];
            // As an overload ends, the busiest disk is the last to get through its queue.
            let is_busiest = vitals.work.written.max(vitals.latest_work.written) > proven.written;
            let is_draining = vitals.latest_work.written as f64 > OVERLOAD_FACTOR * latest.written as f64;
            (waits_for_cpu(vitals) && (self.view.is_starved() || vitals.work.exceeds(1.0, LIGHT_WORK)))
                || vitals.work.exceeds(OVERLOAD_FACTOR, proven)
                || is_overloaded_without(self.view, node)
                || (is_busiest && (is_draining || crowded_lanes(self.view).any(|it| it.has_node(node))))
        };
        slow.retain(|node| {
            !self.view.is_writing_state(*node) && (hung_for(*node).is_some() || !is_overloaded(*node))
        });
        slow
    }

    fn by_round_trip(&self) -> Vec<NodeId> {
        let round_trip = |vitals: &Vitals| vitals.round_trip_us.map(Duration::from_micros);
        let Some(usual) = upper_quartile(self.nodes.values().filter_map(|it| round_trip(it))) else {
            return Vec::new();
        };
        let usual_rate = self.usual_rate();
        let is_slow = |vitals: &Vitals| {
            // A node that is short of CPU is late to see its messages, and as late to see its syncs end.
            let own_wait =
                Duration::from_micros(vitals.sync.map_or(0, |it| 2 * it.floor_us.max(it.latest_us)));
            let traffic = vitals.work.received.max(vitals.work.sent);
            round_trip(vitals)
                .is_some_and(|it| self.is_outlier(it.saturating_sub(own_wait), usual, SLOW_LINK_SLACK))
                && traffic < usual_rate.map_or(LIGHT_WORK.sent, |usual| usual / u64::from(OUTLIER_FACTOR))
        };
        self.nodes.iter().filter(|(_, vitals)| is_slow(vitals)).map(|(node, _)| *node).collect()
    }

    fn usual_rate(&self) -> Option<u64> {
        let mut rates: Vec<_> = self.nodes.values().filter_map(|it| it.link_bytes_per_s).collect();
        rates.sort_unstable();
        rates.get(rates.len() / 2).copied()
    }

    /// A slow link is the fault of the end whose other messages queue too, though it moves few bytes in all. If neither
    /// end's do, it is the receiver's.
    fn by_rate(&self) -> Vec<NodeId> {
        let Some(usual) = self.usual_rate().map(time_for_a_mib) else { return Vec::new() };
        let is_slow = |bytes_per_s| self.is_outlier(time_for_a_mib(bytes_per_s), usual, SLOW_LINK_SLACK);
        let mut by_sender: BTreeMap<NodeId, Vec<(NodeId, &LinkBacklog)>> = BTreeMap::new();
        let is_punctual = |node: &NodeId| self.nodes.get(node).is_some_and(|it| !is_short_of_cpu(it));
        for (receiver, vitals) in self.nodes.iter().filter(|(node, _)| is_punctual(node)) {
            for link in vitals.backlogs.iter().filter(|link| is_punctual(&link.from)) {
                by_sender.entry(link.from).or_default().push((*receiver, link));
            }
        }
        let mut slow = Vec::new();
        for (sender, links) in by_sender {
            let has_lasted = |link: &LinkBacklog| Duration::from_millis(link.lasted_ms) >= MIN_BACKLOG_AGE;
            for (receiver, link) in links.iter().filter(|(_, it)| has_lasted(it) && is_slow(it.bytes_per_s)) {
                let sent = self.nodes[&sender]
                    .latest_work
                    .sent
                    .max(links.iter().map(|(_, it)| it.bytes_per_s).sum());
                let mut others = self.nodes.iter().filter(|(node, _)| *node != receiver);
                let is_sender_queueing =
                    links.len() > 1 || others.any(|(_, it)| it.late_senders.contains(&sender));
                let vitals = self.nodes[receiver];
                // A slow sender's other messages are not seen to be late until they arrive.
                let is_sender_cleared =
                    !is_sender_queueing && Duration::from_millis(link.lasted_ms) >= 2 * MIN_BACKLOG_AGE;
                let hears_others_late = vitals.late_senders.iter().any(|it| *it != sender);
                let hears_others_slowly = (vitals.backlogs.iter()).any(|it| {
                    it.from != sender && is_punctual(&it.from) && has_lasted(it) && is_slow(it.bytes_per_s)
                });
                // Its acks from TCP queue behind what it is receiving.
                if is_sender_queueing && is_slow(sent.max(self.nodes[&sender].latest_work.received)) {
                    slow.push(sender);
                } else if (!vitals.hears_any_on_time || hears_others_slowly || is_sender_cleared)
                    && is_slow(vitals.latest_work.received)
                    && (hears_others_late || !self.view.is_falling_silent(sender))
                {
                    slow.push(*receiver);
                }
            }
        }
        slow.retain(|node| !is_overloaded_without(self.view, *node));
        slow
    }
}

/// Such a node is late to send and to read, so its messages say nothing of its links.
fn is_short_of_cpu(vitals: &Vitals) -> bool {
    Duration::from_micros(vitals.lag_us) > MAX_PUNCTUAL_LAG
}

/// The longest that is left once the slowest quarter, or the slowest one, is taken away.
fn upper_quartile(times: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut times: Vec<_> = times.collect();
    let place = times.len().checked_sub(1 + (times.len() / 4).max(1))?;
    Some(*times.select_nth_unstable(place).1)
}

fn time_for_a_mib(bytes_per_s: u64) -> Duration {
    Duration::from_micros((1_000_000 << 20) / bytes_per_s.max(1))
}

/// Whether half of the other nodes hold lanes in which appends queue, and in which this node has no part. Some node is
/// always the first to fill in an overloaded region, and the others have no room for its work.
pub(crate) fn is_overloaded_without(view: &ClusterView, node: NodeId) -> bool {
    let others = crowded_lanes(view).filter(|placement| !placement.has_node(node));
    let full: BTreeSet<_> = others.flat_map(Placement::nodes).collect();
    2 * full.len() >= view.alive.len()
}

/// The lanes in which appends queue.
fn crowded_lanes<'a>(view: &'a ClusterView) -> impl Iterator<Item = &'a Placement> {
    let is_crowded = |(lane, placement): &(Lane, &Placement)| {
        view.status(*lane, placement, placement.head().node).is_some_and(|status| status.is_crowded)
    };
    view.ctx.map.placements().filter(is_crowded).map(|(_, placement)| placement)
}
