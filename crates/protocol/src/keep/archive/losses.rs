//! The head's part for lost records that no disk of the region has: it seeks them in other regions (O6), and if none
//! has them, an operator may accept their loss (O14).
//!
//! Accepting deletes nothing. A read still tries the bucket, and only then is its reader told "damaged". If the records
//! turn up in the bucket, on a disk or in another region, the head takes the acceptance back.

use std::ops::RangeInclusive;

use sennit_storage::RangeSet;
use sennit_wire::{Damage, Index, Stream, Time};

use crate::context::{NodeContext, RangeMap};
use crate::lane::log::RecordBuilder;
use crate::state::Change;
use crate::timeouts::{ACCEPTED_SEEK_INTERVAL, ACCEPTED_SEEK_TIME};

/// Has every such record copied to this node, so that one which no region has holds up no other. `led_since` is when it
/// became the head, and it cannot know what the last one had found.
pub(super) fn seek(ctx: &mut NodeContext, stream: Stream, led_since: Time) {
    let mut records = lost_in_region(ctx, stream);
    // Another region may get them back, as when its own objects are put back.
    let is_due = ctx.clocks.wall_ms % (ACCEPTED_SEEK_INTERVAL.as_millis() as u64)
        < ACCEPTED_SEEK_TIME.as_millis() as u64;
    let is_new = ctx.now - led_since < ACCEPTED_SEEK_TIME;
    if is_due
        || is_new
        || ctx.known.ranges.sought.get(&stream).is_some_and(|it| ctx.now < it.seeks_accepted_until)
    {
        ctx.store.accepted_losses(stream).for_each(|accepted| records.insert(accepted));
    }
    let has_room = ctx.store.used_bytes() < ctx.store.room_bytes() / 8 * 7;
    let has_source = ctx.remote_origins().any(|origin| ctx.known.regions.is_reachable(ctx.now, origin));
    if has_source && has_room && records.iter().next().is_some() {
        reached!("records that the bucket had lost were asked of other regions");
        ctx.known.ranges.sought.entry(stream).or_default().records = records;
    } else {
        ctx.known.ranges.sought.remove(&stream);
    }
}

/// Whether some accepted records are being sought, and another region may have them, if only in part.
pub(super) fn may_get_back(ctx: &NodeContext, stream: Stream) -> bool {
    ctx.known.ranges.sought.get(&stream).is_some_and(|sought| {
        let mut accepted = ctx.store.accepted_losses(stream).flat_map(|it| sought.records.within(it));
        accepted.any(|records| sought.gone.gaps(records).next().is_some())
    })
}

/// The lost records that no node of any living region has whole. Silence says nothing, so there are none while one is down.
pub(super) fn unrepairable(ctx: &NodeContext, stream: Stream) -> RangeSet {
    let lost = lost_in_region(ctx, stream);
    if lost.iter().next().is_none() || !RangeMap::knows_all_holders(ctx, stream) {
        return RangeSet::default();
    } else if ctx.remote_origins().all(|origin| ctx.map.retired.contains(&origin)) {
        return lost;
    }
    let nowhere = ctx.known.ranges.sought.get(&stream).into_iter().flat_map(|it| it.nowhere.iter());
    nowhere.flat_map(|records| lost.within(records)).collect()
}

/// Carries out the orders that are for this stream, and takes back what has turned up. Returns whether anything changed.
pub(super) fn update_accepted(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    stream: Stream,
    orders: &[Damage],
) -> bool {
    let archive = builder.state.archives.get(&stream.origin);
    let Some(before) = archive.map(|it| it.accepted()) else { return false };
    let mut accepted = before.clone();
    for &Damage { first, last, .. } in orders.iter().filter(|it| it.stream == stream) {
        for records in unrepairable(ctx, stream).within(first..=last.max(first)) {
            tracing::warn!(lane = %stream.lane, origin = %stream.origin, ?records, "an operator accepts this loss");
            accepted.insert(records);
        }
    }
    if accepted.iter().next().is_some() {
        on_disks(ctx, stream).chain(ctx.store.recovered_losses(stream)).for_each(|it| accepted.remove(it));
    }
    let has_changed = accepted != *before;
    if has_changed {
        builder.change(ctx, Change::AcceptedLosses(stream.origin, accepted));
    }
    has_changed
}

fn lost_in_region(ctx: &NodeContext, stream: Stream) -> RangeSet {
    let mut lost = RangeSet::from_iter(ctx.store.lost_in_bucket(stream));
    if lost.iter().next().is_some() {
        on_disks(ctx, stream).chain(ctx.store.stand_ins(stream)).for_each(|records| lost.remove(records));
    }
    lost
}

/// This node's own inventory may not show what it has just been sent.
fn on_disks(ctx: &NodeContext, stream: Stream) -> impl Iterator<Item = RangeInclusive<Index>> {
    let ranges = RangeMap::holdings(ctx, stream).flat_map(|(_, holding)| &holding.ranges);
    let held = ranges.filter(|(_, state)| state.is_verified()).map(|(range, _)| range.indexes());
    held.chain(ctx.store.held(stream)).filter(|records| !records.is_empty())
}
