//! How many lanes may move for load or for heads. Each move pauses its lane and restarts its feeds, and machines can
//! change speed faster than moves pay for themselves.
//!
//! A token bucket bounds the moves, however many nodes are late. It holds enough to empty two nodes, and half of that is
//! kept for relieving late ones. A node that joins or returns brings an *allowance* for what it lacks of its share.
//! Repairs, drains, ejection and moves for zones do not wait for either. See journal/951.

use std::collections::BTreeMap;

use sennit_wire::{BootId, NodeId, Time, TokenBucket};

use crate::control::health::view::ClusterView;
use crate::state::ClusterMap;
use crate::timeouts::LANE_MOVE_PERIOD;

use super::trial;

pub(super) struct Budget {
    /// Its balance is at most zero: the moves that have been made, and not yet earned.
    bucket: TokenBucket,
    reserve: f64,
    /// For each fit node, how many more moves to it are free.
    allowances: BTreeMap<NodeId, (BootId, usize)>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    /// To take load off a node that has been late.
    Relief,
    Evenness,
}

impl Budget {
    pub fn new(now: Time, spent: u16) -> Self {
        let mut bucket = TokenBucket::FULL;
        bucket.fill(now, 0.0, -f64::from(spent));
        Self { bucket, reserve: 0.0, allowances: BTreeMap::new() }
    }

    pub fn spent(&self) -> u16 {
        -self.bucket.balance().floor() as u16
    }

    pub fn refill(&mut self, view: &ClusterView, map: &ClusterMap) {
        self.bucket.fill(view.ctx.now, trial("PERIOD", LANE_MOVE_PERIOD.as_secs_f64()).recip(), 0.0);
        let nodes = view.alive.len().max(1);
        let seats = map.lanes.len() * usize::from(view.ctx.setup.tuning.replicas);
        let share = seats.div_ceil(nodes) + map.lanes.len().div_ceil(nodes);
        self.reserve = share as f64 * trial("CAP", 1.0);
        for member in view.alive.values() {
            if self.allowances.get(&member.node).is_none_or(|(boot_id, _)| *boot_id != member.boot_id) {
                let is_empty = !map.lanes.iter().any(|it| it.includes(*member));
                self.allowances.insert(member.node, (member.boot_id, if is_empty { share } else { 0 }));
            }
        }
    }

    pub fn has_move_for(&self, purpose: Purpose) -> bool {
        let limit = if purpose == Purpose::Relief { 3.0 * self.reserve } else { self.reserve };
        f64::from(self.spent()) < limit || trial("BUDGET", 1.0) == 0.0
    }

    /// Whether a lane may go from the first replica set to the second.
    pub fn allows(&self, purpose: Purpose, present: &[NodeId], next: &[NodeId]) -> bool {
        self.has_move_for(purpose) || self.allowances.get(&gainer(present, next)).is_some_and(|it| it.1 > 0)
    }

    pub fn prepay_return(&mut self, node: NodeId) {
        self.bucket.spend(1.0);
        self.allowances.entry(node).and_modify(|(_, allowance)| *allowance += 1);
    }

    pub fn spend(&mut self, present: &[NodeId], next: &[NodeId]) {
        match self.allowances.get_mut(&gainer(present, next)) {
            Some((_, allowance @ 1..)) => *allowance -= 1,
            _ => self.bucket.spend(1.0),
        }
    }
}

/// The node that joins the lane, or else its head.
fn gainer(present: &[NodeId], next: &[NodeId]) -> NodeId {
    next.iter().copied().find(|node| !present.contains(node)).unwrap_or(next[0])
}
