//! Lanes that commit nothing though all of their members are running, as when the link between two of them is cut.
//!
//! This is failure detection for a pair of nodes. The head names the members that have not answered for
//! `failure_timeout`, and one end is dropped from the lane. A member that is only slow is left to
//! [ejection](super::ejection).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sennit_wire::{Lane, NodeId, Position, Time};

use super::ejection::{Outliers, is_overloaded_without};
use super::view::ClusterView;
use crate::state::Placement;
use crate::timeouts::{REPEATED_COMPLAINT_WINDOW, STANDSTILL_TIMEOUT};

#[derive(Default)]
pub(crate) struct Standstills {
    /// The record at which each lane that is complained of was last seen, and since when.
    tips: BTreeMap<Lane, (Position, Time)>,
    /// The last complaint that was upheld in each lane: by whom, and when.
    upheld: BTreeMap<Lane, (NodeId, Time)>,
}

impl Standstills {
    /// The members to drop, so that the lane can go on.
    pub fn culprits(
        &mut self,
        view: &ClusterView,
        set_aside: &BTreeSet<NodeId>,
        lane: Lane,
        placement: &Placement,
    ) -> Vec<NodeId> {
        let (now, head) = (view.ctx.now, placement.head().node);
        let is_current = view.heartbeat(head).is_some_and(|it| it.version == view.ctx.map.version);
        let Some(status) = view.detector.status(head, lane).filter(|_| is_current) else { return Vec::new() };
        let mut named = status.laggards.clone();
        named.retain(|node| !view.is_writing_state(*node));
        if named.is_empty() {
            self.tips.remove(&lane);
            return named;
        }
        let slow_disks = view.alive.keys().filter(|node| view.is_disk_slow(**node)).count();
        // A member that has fallen silent is about to be dropped for that, and others may get their records from it.
        if named.len() == placement.replica_set.members.len()
            || 2 * slow_disks > view.alive.len()
            || placement.nodes().any(|node| view.is_falling_silent(node))
        {
            return Vec::new();
        }
        let stood_for = self.stood_for(lane, status.tip, now);
        // The head has waited for one plain timeout.
        if stood_for + view.ctx.setup.tuning.failure_timeout < view.timeout() {
            return Vec::new();
        }
        if stood_for < view.detector.stretched(STANDSTILL_TIMEOUT)
            && may_be_queueing(view, set_aside, placement, &named)
        {
            return Vec::new();
        }
        let previous = self.upheld.insert(lane, (head, now));
        let window = view.ctx.setup.tuning.scaled(REPEATED_COMPLAINT_WINDOW);
        if named.iter().any(|node| view.is_disk_slow(*node)) {
            named.retain(|node| view.is_disk_slow(*node));
        } else if named.len() > 1 || previous.is_some_and(|(by, at)| by == head && now - at < window) {
            named = vec![head];
        }
        named
    }

    /// How long ago the lane's head first complained at this tip.
    fn stood_for(&mut self, lane: Lane, tip: Position, now: Time) -> Duration {
        let seen = self.tips.entry(lane).or_insert((tip, now));
        if seen.0 != tip {
            *seen = (tip, now);
        }
        now - seen.1
    }
}

/// Whether load could be why these members have not answered.
fn may_be_queueing(
    view: &ClusterView,
    set_aside: &BTreeSet<NodeId>,
    placement: &Placement,
    named: &[NodeId],
) -> bool {
    let is_suspect = |node: &NodeId| set_aside.contains(node) || view.is_disk_slow(*node);
    let outliers = Outliers::new(view, set_aside);
    let is_busy = !set_aside.is_empty()
        || view.is_starved()
        || placement.nodes().any(|node| {
            view.is_link_full(node) || outliers.is_busy_sending(node) || outliers.is_busy_computing(node)
        })
        || outliers.is_usual(view.ctx.setup.tuning.failure_timeout);
    named.iter().all(|node| is_overloaded_without(view, *node)) || (is_busy && !named.iter().any(is_suspect))
}
