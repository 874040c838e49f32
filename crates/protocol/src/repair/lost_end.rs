//! An overruled lane may have lost the end of its copy of a retired region's stream. With no other region left, nobody can
//! send that again, and the lane's readers would wait for it for ever (BUG-3787).
//!
//! So the head ends the copy with a record that has a [gap](sennit_wire::Gap) on every shard, and closes all that is admitted.
//! The other members copy it like any record.

use sennit_storage::Archive;
use sennit_wire::{
    ChunksBuilder, Damage, Epoch, Gap, Generation, Header, Position, Record, Stamp, Stream, StreamState,
};

use crate::context::{NodeContext, RangeMap};
use crate::lane::replica::Replica;

/// The record to end the copy with, if this node heads its lane and the rest is sure to be lost.
pub(crate) fn stand_in_for_lost_end(ctx: &NodeContext, replica: &Replica, stream: Stream) -> Option<Record> {
    let Stream { lane, origin } = stream;
    let was_overruled = ctx.map.placement(lane)?.last_overruled > Generation(0);
    if !was_overruled || replica.as_head().is_none() || !ctx.committed(stream).lacks_admitted() {
        return None;
    }
    // It follows the longest copy in the region, which repair then brings here.
    let ranges = RangeMap::holdings(ctx, stream).flat_map(|(_, holding)| &holding.ranges);
    let ends = ranges.filter(|(_, state)| state.is_verified()).map(|(range, _)| range.end);
    let archived = ctx.store.archive(stream).map(Archive::end);
    let tip = ends.chain(archived).chain([*ctx.store.tip(stream)]).max_by_key(|end| end.position.index)?;
    let (admitted, index) = (ctx.tip(lane).deps[origin], tip.position.index + 1);
    let is_lost = ctx.remote_origins().all(|region| ctx.map.retired.contains(&region))
        && RangeMap::knows_all_holders(ctx, stream)
        && tip.closed < admitted;
    if !is_lost {
        return None;
    }
    tracing::warn!(%lane, %origin, after = %tip.clock, "going on without a retired region's entries that the lane has lost");
    let gap = Gap { loss: Damage { stream, first: index, last: index }, after: Stamp::end_of(tip.closed) };
    let (layout, mut marks) = (ctx.setup.layout.of(origin), ChunksBuilder::default());
    let of_topics = replica.log().state.shard_counts.shards().filter(|shard| layout.has_held(lane, *shard));
    for shard in layout.shards_of(lane).chain(of_topics) {
        marks.add_gap(shard, Stamp::new(admitted, Stamp::MAX_TICK, lane, origin), tip.latest_ms(), gap);
    }
    let stream_state = StreamState {
        position: Position { generation: tip.position.generation.max(Generation(1)), index },
        clock: tip.clock.max(Stamp::new(Epoch(admitted.0 + 1), 0, lane, origin)),
        closed: admitted,
        newest_entry: tip.newest_entry.max(admitted),
        ..tip
    };
    let header = Header { stream, stream_state, previous: tip.position.generation, ..Header::default() };
    Some(Record::build(header, &[], &mut marks))
}
