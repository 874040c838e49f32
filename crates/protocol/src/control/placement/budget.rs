//! How many lanes may move for load or for heads. Each move pauses its lane and restarts its feeds, and machines can
//! change speed faster than moves pay for themselves.
//!
//! A token bucket bounds the moves, however many nodes are late. It holds enough to empty two nodes, and half of that is
//! kept for relieving late ones. A node that joins or returns brings an *allowance* for what it lacks of its share.
//! Repairs, drains, ejection and moves for zones do not wait for either. See journal/951.

use std::collections::BTreeMap;

use sennit_wire::{NodeId, TokenBucket};

use crate::control::health::view::ClusterView;
use crate::state::ClusterMap;
use crate::timeouts::LANE_MOVE_PERIOD;

use super::trial;

pub(super) struct Budget {
    saved: TokenBucket,
    reserve: f64,
    /// For each fit node, how many more moves to it are free.
    allowances: BTreeMap<NodeId, usize>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    /// To take load off a node that has been late.
    Relief,
    Evenness,
}

impl Budget {
    pub fn new() -> Self {
        Self { saved: TokenBucket::FULL, reserve: 0.0, allowances: BTreeMap::new() }
    }

    pub fn refill(&mut self, view: &ClusterView, map: &ClusterMap) {
        if map.lanes.is_empty() {
            return;
        }
        let nodes = view.fit.len().max(1);
        let seats = map.lanes.iter().map(|it| it.nodes().count()).sum::<usize>().div_ceil(nodes);
        let heads = map.lanes.len().div_ceil(nodes);
        self.reserve = (seats + heads) as f64 * trial("CAP", 1.0);
        self.saved.fill(view.ctx.now, trial("PERIOD", LANE_MOVE_PERIOD.as_secs_f64()).recip(), 2.0 * self.reserve);
        self.allowances.retain(|node, _| view.fit.contains(node));
        for &node in &view.fit {
            self.allowances.entry(node).or_insert_with(|| {
                let has = map.lanes.iter().filter(|it| it.has_node(node)).count();
                let leads = map.lanes.iter().filter(|it| it.head().node == node).count();
                seats.saturating_sub(has) + heads.saturating_sub(leads)
            });
        }
    }

    pub fn has_move_for(&self, purpose: Purpose) -> bool {
        let kept = if purpose == Purpose::Relief { 0.0 } else { self.reserve * trial("RESERVE", 1.0) };
        self.saved.balance() >= kept + 1.0 || trial("BUDGET", 1.0) == 0.0
    }

    /// Whether a lane may go from the first replica set to the second.
    pub fn allows(&self, purpose: Purpose, present: &[NodeId], next: &[NodeId]) -> bool {
        self.has_move_for(purpose) || self.allowances.get(&gainer(present, next)).is_some_and(|it| *it > 0)
    }

    pub fn spend(&mut self, present: &[NodeId], next: &[NodeId]) {
        match self.allowances.get_mut(&gainer(present, next)) {
            Some(allowance @ 1..) => *allowance -= 1,
            _ => self.saved.spend(1.0),
        }
    }
}

/// The node that joins the lane, or else its head.
fn gainer(present: &[NodeId], next: &[NodeId]) -> NodeId {
    next.iter().copied().find(|node| !present.contains(node)).unwrap_or(next[0])
}
