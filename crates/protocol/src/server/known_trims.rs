//! H5: a process that may have missed a lane's trims gives readers nothing of it until another holder has confirmed that it has not.
//!
//! An old copy of a disk has a true prefix of the entries, so it looks whole. But it may have entries that have been trimmed since,
//! or whose topic has been deleted. So may a process that wakes from a pause. Other nodes' inventories show that, and need no
//! controller. A former member may have been stopped before the trim, so its word counts only if most of the region is running.
//!
//! A process that has kept running needs none. It cannot tell whether it is cut off or is the last survivor, which must serve.

use std::collections::BTreeSet;

use sennit_wire::{Index, InventoryVersion, Lane, NodeId, Stream, Time};

use crate::context::{NodeContext, RangeMap};
use crate::keep::history::HistoryKeeper;
use crate::lane::replica::Replica;
use crate::timeouts::MAX_PAUSE_WITH_KNOWN_TRIMS;

#[derive(Default)]
pub(super) struct KnownTrims {
    /// The lanes that have passed the check since the process started, or last woke.
    confirmed: BTreeSet<Lane>,
    ticked_at: Option<Time>,
    /// This node's first inventory after its last pause. A node's word from before it had that one may have waited in a socket.
    woken: Option<InventoryVersion>,
    /// Each lane's last record here at that time.
    ends_when_woken: Vec<Index>,
}

impl KnownTrims {
    pub fn tick(&mut self, ctx: &mut NodeContext, replicas: &[Replica], history: &mut HistoryKeeper) {
        if self.has_just_woken(ctx.now) {
            self.confirmed.clear();
            self.ends_when_woken = replicas.iter().map(|it| ctx.store.last(it.log().lane).index).collect();
            self.woken = Some(history.ask_for_inventories(ctx));
        }
        self.ticked_at = Some(ctx.now);
        for replica in replicas {
            let lane = replica.log().lane;
            if !self.confirmed.contains(&lane)
                && replica.is_verified(ctx)
                && (self.has_caught_up(ctx, replica) || self.has_witness(ctx, replica, history))
            {
                self.confirmed.insert(lane);
            }
        }
    }

    /// Whether the replica may give readers what it has.
    pub fn may_serve(&self, ctx: &NodeContext, replica: &Replica) -> bool {
        let is_confirmed = self.confirmed.contains(&replica.log().lane) && replica.is_verified(ctx);
        !self.has_just_woken(ctx.now) && (is_confirmed || self.has_caught_up(ctx, replica))
    }

    fn has_just_woken(&self, now: Time) -> bool {
        self.ticked_at.is_some_and(|at| now - at > MAX_PAUSE_WITH_KNOWN_TRIMS)
    }

    /// After a pause, a replica may only believe that it is still a member. A head knows once it has committed a new record.
    fn has_caught_up(&self, ctx: &NodeContext, replica: &Replica) -> bool {
        let lane = replica.log().lane;
        let has_led_since = |end: &Index| {
            replica.as_head().is_some() && replica.is_active(ctx) && ctx.tip(lane).position.index > *end
        };
        replica.serves_reads() && self.ends_when_woken.get(usize::from(lane.0)).is_none_or(has_led_since)
    }

    fn has_witness(&self, ctx: &NodeContext, replica: &Replica, history: &HistoryKeeper) -> bool {
        let (log, me) = (replica.log(), ctx.setup.me.node);
        let Some(placement) = ctx.map.placement(log.lane) else { return false };
        let is_recent = |node| self.woken.is_none_or(|version| history.has_heard(node, version));
        let serving = || ctx.map.present_nodes().filter(|node| ctx.map.is_serving(*node));
        let is_running =
            |node: &NodeId| *node == me || is_recent(*node) && RangeMap::live(ctx).any(|(it, _)| it == *node);
        let has_majority = 2 * serving().filter(is_running).count() > serving().count();
        let has_heard = RangeMap::holdings(ctx, ctx.local(log.lane)).any(|(node, it)| {
            node != me && (has_majority || placement.has_node(node)) && !it.has_diverged && is_recent(node)
        });
        let is_behind = |origin| {
            let stream = Stream { lane: log.lane, origin };
            RangeMap::has_newer_cutoffs(ctx, stream)
                || RangeMap::trimmed(ctx, stream) > log.trimmed_through(origin)
        };
        (placement.nodes().eq([me]) || has_heard) && !ctx.setup.cluster.origins().any(is_behind)
    }
}
