//! Trims the entries of deleted topics. More can come at any time from a region that has yet to hear, so each head goes
//! round its deleted topics for good, and compares their shards' totals with their cutoffs.

use sennit_wire::TopicId;

use super::cutoffs::raise_shards;
use super::size::place_at;
use crate::context::NodeContext;
use crate::lane::log::RecordBuilder;

/// Bounds the time that one turn takes from the protocol's thread.
const SHARDS_PER_TURN: u32 = 2048;

#[derive(Debug, Default)]
pub(super) struct DeletedSweep {
    /// The id of the topic to go on from.
    next: u64,
}

impl DeletedSweep {
    pub fn take_turn(&mut self, ctx: &NodeContext, builder: &mut RecordBuilder) {
        if builder.state.deleted_shards == 0 {
            return;
        }
        let (mut shards, mut work) = (Vec::new(), 0);
        for (topic, count) in builder.state.shard_counts.from(TopicId(std::mem::take(&mut self.next))) {
            if work >= SHARDS_PER_TURN {
                self.next = topic.0;
                break;
            }
            work += count.deleted_shards().max(1);
            shards.extend((0..count.deleted_shards()).map(|number| topic.shard(number)));
        }
        // T1: no cutoff is beyond the end.
        let (end, lane) =
            (place_at(ctx.setup.origin, builder.clock.newest(), builder.deps()), builder.stream.lane);
        for origin in ctx.setup.cluster.origins() {
            let totals = &builder.state.totals;
            let newest = |shard| totals.of(origin, shard).newest.max(totals.through(origin).uncounted);
            let own = shards.iter().filter(|shard| ctx.setup.layout.of(origin).has_held(lane, **shard));
            let cutoffs = Vec::from_iter(own.map(|shard| (*shard, newest(*shard).min(end[origin]))));
            raise_shards(ctx, builder, origin, cutoffs.into_iter());
        }
    }
}
