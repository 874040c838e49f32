//! H5: a process gives readers nothing of a lane until a second disk has confirmed that it knows of the lane's trims.
//!
//! An old copy of a disk has a true prefix of the entries, so it looks whole. But it may have entries that have been trimmed since,
//! or whose topic has been deleted. Other nodes' inventories show that, and need no controller. The check is made once, since a
//! running node hears of each trim within about a second.

use std::collections::BTreeSet;

use sennit_wire::{Lane, Stream};

use crate::context::{NodeContext, RangeMap};
use crate::lane::replica::Replica;

/// The lanes that have passed the check.
#[derive(Default)]
pub(super) struct KnownTrims(BTreeSet<Lane>);

impl KnownTrims {
    pub fn tick(&mut self, ctx: &NodeContext, replicas: &[Replica]) {
        for replica in replicas {
            if !self.0.contains(&replica.log().lane) && replica.is_verified(ctx) && is_confirmed(ctx, replica)
            {
                self.0.insert(replica.log().lane);
            }
        }
    }

    /// Whether a replica that has not caught up may give readers what it has.
    pub fn may_serve_history(&self, ctx: &NodeContext, replica: &Replica) -> bool {
        replica.is_verified(ctx) && self.0.contains(&replica.log().lane)
    }
}

fn is_confirmed(ctx: &NodeContext, replica: &Replica) -> bool {
    let (log, me) = (replica.log(), ctx.setup.me.node);
    let mut holdings = RangeMap::holdings(ctx, ctx.local(log.lane));
    let is_alone = ctx.map.placement(log.lane).is_some_and(|it| it.nodes().eq([me]));
    let has_witness = is_alone || holdings.any(|(node, it)| node != me && !it.has_diverged);
    let is_behind = |origin| {
        let stream = Stream { lane: log.lane, origin };
        RangeMap::has_newer_cutoffs(ctx, stream)
            || RangeMap::trimmed(ctx, stream) > log.trimmed_through(origin)
    };
    replica.serves_reads() || has_witness && !ctx.setup.cluster.origins().any(is_behind)
}
