//! How many lanes may move for load or for heads. Each move pauses its lane and restarts its feeds.
//!
//! A token bucket bounds the moves, however many nodes are late. Its size is counted in *shares*: the moves that fill or
//! empty one node. A move to a node that has an *allowance* is free. A new process brings one of a share, and a move off a
//! heavy node pays in advance for the move back, so that no empty bucket can leave the load uneven for good.
//!
//! Repairs, drains, ejection and moves for zones never wait for it. See journal/951.

use std::collections::BTreeMap;

use sennit_wire::{BootId, NodeId, Time, TokenBucket};

use crate::control::health::view::ClusterView;
use crate::state::ClusterMap;
use crate::timeouts::LANE_MOVE_PERIOD;

/// What a move is for. The number is how many shares may have been spent before it.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Evenness = 1,
    /// To take load off a node that has been late, or to use one that is nearly idle. Emptying a heavy node takes two shares.
    Relief = 3,
}

pub(super) struct Budget {
    /// It is full at zero, and its debt is the moves that have been made and not yet earned.
    bucket: TokenBucket,
    share: usize,
    allowances: BTreeMap<NodeId, Allowance>,
}

struct Allowance {
    boot_id: BootId,
    moves: usize,
}

impl Budget {
    /// A new leader goes on from what the last one had [spent](Self::spent).
    pub fn new(now: Time, spent: u16) -> Self {
        let mut bucket = TokenBucket::FULL;
        bucket.fill(now, 0.0, -f64::from(spent));
        Self { bucket, share: 0, allowances: BTreeMap::new() }
    }

    pub fn spent(&self) -> u16 {
        (-self.bucket.balance()).ceil() as u16
    }

    pub fn refill(&mut self, view: &ClusterView, map: &ClusterMap) {
        self.bucket.fill(view.ctx.now, LANE_MOVE_PERIOD.as_secs_f64().recip(), 0.0);
        let (lanes, nodes) = (map.lanes.len(), view.alive.len().max(1));
        let seats = lanes * usize::from(view.ctx.setup.tuning.replicas);
        self.share = seats.div_ceil(nodes) + lanes.div_ceil(nodes);
        for member in view.alive.values() {
            if self.allowances.get(&member.node).is_none_or(|it| it.boot_id != member.boot_id) {
                let moves = if map.lanes.iter().any(|it| it.includes(*member)) { 0 } else { self.share };
                self.allowances.insert(member.node, Allowance { boot_id: member.boot_id, moves });
            }
        }
    }

    pub fn has_move_for(&self, purpose: Purpose) -> bool {
        usize::from(self.spent()) < purpose as usize * self.share
    }

    /// Whether a lane may go from the first replica set to the second.
    pub fn allows(&self, purpose: Purpose, present: &[NodeId], next: &[NodeId]) -> bool {
        self.has_move_for(purpose)
            || self.allowances.get(&gainer(present, next)).is_some_and(|it| it.moves > 0)
    }

    pub fn spend(&mut self, present: &[NodeId], next: &[NodeId], is_heavy: impl Fn(NodeId) -> bool) {
        match self.allowances.get_mut(&gainer(present, next)).filter(|it| it.moves > 0) {
            Some(allowance) => allowance.moves -= 1,
            None => self.bucket.spend(1.0),
        }
        let loser = gainer(next, present);
        if let Some(allowance) = self.allowances.get_mut(&loser).filter(|_| is_heavy(loser)) {
            allowance.moves += 1;
            self.bucket.spend(1.0);
        }
    }
}

/// The node that joins the lane, or else its head.
fn gainer(present: &[NodeId], next: &[NodeId]) -> NodeId {
    next.iter().copied().find(|node| !present.contains(node)).unwrap_or(next[0])
}
