//! A lane's part: it trims erased entries, so that readers are told as after any trim.
//!
//! Shards are trimmed under a hold, whatever their order here. So each entry can still be counted, and no offset moves, in any
//! region or after any restore. A deleted topic has no offsets to keep.

use sennit_wire::{Erasure, Shard, Stamp, TopicId};

use crate::context::NodeContext;
use crate::keep::retention::{hide_shards, place_at, raise_shards};
use crate::lane::head::Head;
use crate::lane::log::Log;

/// Raises the cutoffs that it can. Returns whether all are committed, and nothing that this lane has taken can add an entry to
/// an erased topic. For that it must know those topics to be deleted, with these `counts` of shards.
pub(super) fn hide(
    ctx: &NodeContext,
    head: &mut Head,
    log: &Log,
    erasure: &Erasure,
    counts: &[(TopicId, u32)],
) -> bool {
    let is_of_topic = |shard: Shard| shard.topic().is_some_and(|it| erasure.topics.contains_key(&it));
    let deleted_shards = |topic: TopicId| log.state.shard_counts.of(topic).deleted_shards();
    let has_ended = counts.iter().all(|(topic, count)| deleted_shards(*topic) >= *count)
        && !head.is_deciding_for(is_of_topic);
    let Some(builder) = head.builder_if_active(ctx) else { return false };
    let (tip, layout) = (ctx.tip(log.lane), builder.layout());
    // T1: no cutoff is beyond the end. All that a retired region wrote has no stamp, and goes as far as is admitted.
    let end = place_at(ctx.setup.origin, tip.clock, &tip.deps);
    if erasure
        .topics
        .values()
        .chain(erasure.shards.values())
        .flat_map(|it| it.iter())
        .any(|(origin, stamp)| stamp != Stamp::MAX && stamp > end[origin])
    {
        return false;
    }
    let mut is_committed = true;
    for origin in ctx.setup.cluster.origins() {
        let committed = log.state.retention.cutoffs.get(&origin);
        let is_due = |(shard, stamp): &(Shard, Stamp)| {
            layout.of(origin).has_held(log.lane, *shard)
                && committed.map_or(Stamp::ZERO, |it| it.of(*shard)) < *stamp
        };
        let of_topics = erasure.topics.iter().flat_map(|(topic, place)| {
            (0..deleted_shards(*topic))
                .map(move |number| (topic.shard(number), place[origin].min(end[origin])))
        });
        let of_topics = Vec::from_iter(of_topics.filter(is_due));
        let shards = Vec::from_iter(
            erasure.shards.iter().map(|(shard, place)| (*shard, place[origin])).filter(is_due),
        );
        is_committed &= of_topics.is_empty() && shards.is_empty();
        raise_shards(ctx, builder, origin, of_topics.into_iter());
        hide_shards(ctx, builder, origin, shards.into_iter());
    }
    is_committed && has_ended
}
