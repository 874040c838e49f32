//! Splitting lanes, so that a cluster can grow. [`sennit_wire::Splits`] says which shards go where, so regions need not agree
//! on that, and each splits by itself.
//!
//! ```text
//! every region opens the new lanes ──▶ open a fence, and log the split ──▶ each lane logs it as it enters the fence
//!                                                   │                                    └──▶ parents hand over to children
//!                                                   └──ships──▶ other regions log it before they admit that epoch
//! ```
//!
//! X4: every split is logged at a local fence, another region's too. So no lane, and no reader, gets past an entry of a
//! child without having heard of the split. X2: a child counts for the admission of an origin only from that origin's own split on.
//!
//! To wait for the other regions is only a courtesy. One that lacks the lanes would place them, and meanwhile admit nothing
//! from beyond the fence. See journal/670.

use sennit_wire::{Epoch, Lane, Layout, Origin, Split, Stream};

use super::cut::RemoteAdmissions;
use crate::context::{NodeContext, RangeMap, RemoteRegions};
use crate::lane::log::RecordBuilder;
use crate::messages::LaneProgress;

/// X2: the epoch through which a stream has no entry, because its origin had not split into the lane.
pub(super) fn empty_through(layout: Layout, lane: Lane, origin: Origin) -> Epoch {
    let first = layout.first_epoch(Stream { lane, origin });
    first.map_or(Epoch(u64::MAX), |first| Epoch(first.0.saturating_sub(1)))
}

/// Logs the splits in the map that the lane lacks, which it has lost in an overrule.
pub(super) fn regain_splits(ctx: &NodeContext, builder: &mut RecordBuilder) {
    let lost = Vec::from_iter(ctx.map.splits.iter().filter(|it| is_new(builder, it)));
    let own = lost.iter().filter(|it| it.origin == ctx.setup.origin).map(|it| it.epoch).max();
    if !lost.is_empty() {
        tracing::warn!(?lost, "taking back splits that were lost");
        builder.open_fence(ctx, own.unwrap_or_default());
        lost.into_iter().for_each(|split| builder.log_split(ctx, split));
    }
}

/// Logs those of another region's splits whose lanes are open here. Returns the last of its epochs that may be admitted.
pub(super) fn follow_splits(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    remote: &mut RemoteAdmissions,
) -> Epoch {
    // A region that was added later may have missed the entry, in a trim or a restore.
    let read_through = remote.known_through();
    remote
        .splits
        .extend(RemoteRegions::splits_of(ctx, remote.origin()).filter(|it| it.epoch <= read_through));
    remote.splits.retain(|it| is_new(builder, it));
    remote.splits.sort_by_key(|it| it.lanes);
    remote.splits.dedup();
    let open = remote.splits.partition_point(|it| it.lanes <= ctx.map.open_lanes());
    if open > 0 {
        reached!("a region logged another's split");
        builder.open_fence(ctx, Epoch(0));
        remote.splits.drain(..open).for_each(|split| builder.log_split(ctx, split));
    }
    remote.splits.first().map_or(Epoch(u64::MAX), |waiting| Epoch(waiting.epoch.0 - 1))
}

/// The count of lanes that the region should split into now, if any. `lanes` has the progress of each in the layout.
pub(super) fn due_split(ctx: &NodeContext, builder: &RecordBuilder, lanes: &[LaneProgress]) -> Option<u16> {
    let (layout, wanted) = (builder.layout(), ctx.map.wanted_lanes);
    if wanted <= layout.lanes_in(ctx.setup.origin) {
        return None;
    }
    let next = layout.next_step(wanted);
    let mut others = ctx.remote_origins().filter(|it| !ctx.map.retired.contains(it));
    // Any region that has gone so far has heard that from all, and this one may not reach them.
    let are_others_ready = usize::from(next) <= layout.data_lane_count()
        || others.all(|region| ctx.known.regions.open_lanes(region) >= next);
    // A parent must have had its own handover. And with a lane down, its shards could not move.
    let is_settled = (0..).map(Lane).zip(lanes).all(|(lane, it)| {
        it.epoch >= builder.fence().max(Epoch(1)) && it.is_current(&ctx.map, lane) && !it.awaits_handover
    });
    let may_write = !ctx.is_rolled_back()
        && !ctx.is_disk_full()
        && !RemoteRegions::is_home_closed(ctx)
        && builder.state.catalogue.unheard_lanes.is_empty();
    // A child that is down would stop the region's epochs from the moment that it counted.
    let are_children_up =
        ctx.map.open_lanes() >= next && (1..=next).all(|lane| RangeMap::is_serving(ctx, Lane(lane)));
    (are_children_up && are_others_ready && is_settled && may_write).then_some(next)
}

pub(super) fn split(ctx: &NodeContext, builder: &mut RecordBuilder, lanes: u16) {
    reached!("a region split its lanes");
    builder.open_fence(ctx, Epoch(0));
    let split = Split { origin: ctx.setup.origin, epoch: builder.fence(), lanes };
    tracing::info!(lanes, epoch = split.epoch.0, "splitting lanes");
    builder.log_split(ctx, split);
}

fn is_new(builder: &RecordBuilder, split: &Split) -> bool {
    builder.layout().lanes_in(split.origin) < split.lanes
}
