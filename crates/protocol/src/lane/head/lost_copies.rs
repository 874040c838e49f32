//! A8: an overruled lane may have lost its copy of an atomic entry that other lanes still have.
//!
//! A reader of that shard alone would then get the entry's effects without it, and a guard would pass over it. So every lane
//! [remembers](crate::state::SharedEntries) with which shards it has shared entries, and tells an overruled lane in its
//! inventories. That lane's first record has a [gap](sennit_wire::Gap) on each shard whose entry is beyond its log. Being in the
//! log, the gap reaches other regions, the bucket and restores.
//!
//! Those reports are coarse, and cannot tell a lost copy from one that is still on its way. So they count only if some lane
//! has lost a record that another has heard of.
//!
//! A lane that cannot say is taken to have shared an entry with every shard. The epoch lane lists the topics, since the
//! overruled one may have lost all word of them. See journal/616.

use std::collections::BTreeSet;

use sennit_wire::{Lane, Shard, Stamp};

use crate::context::{NodeContext, RangeMap};
use crate::lane::log::RecordBuilder;
use crate::state::SharedWith;

/// Whether an overruled lane can tell which shards to mark. Until then it stays shut, since no later gap would reach
/// a reader that had passed the place.
pub(crate) fn can_mark_lost_copies(ctx: &NodeContext, lane: Lane) -> bool {
    let layout = ctx.setup.layout;
    let has_told_all =
        |other| has_told(ctx, other, lane) && reports(ctx, other, lane).all(|it| it.forgotten == Stamp::ZERO);
    lane == layout.epoch_lane()
        || has_told(ctx, layout.epoch_lane(), lane)
        || layout.data_lanes().filter(|it| *it != lane).all(has_told_all)
}

/// Marks the shards that may lack an entry, in the first record of an overruled lane.
pub(super) fn mark(ctx: &NodeContext, builder: &mut RecordBuilder) {
    let (layout, lane) = (ctx.setup.layout, builder.stream.lane);
    let (clock, watermark) = (builder.clock.newest(), builder.watermark());
    let others = || layout.data_lanes().filter(|it| *it != lane);
    let reports = Vec::from_iter(others().flat_map(|other| reports(ctx, other, lane)));

    let is_unsaid = reports.iter().any(|it| it.forgotten > watermark)
        || !others().all(|other| has_told(ctx, other, lane));
    if !is_unsaid && has_every_step(ctx, lane, watermark, &reports) {
        return;
    }

    let (mut shards, mut stamps) = (BTreeSet::<Shard>::new(), Vec::new());
    for &(shard, stamp) in reports.iter().flat_map(|it| &it.shards) {
        if stamp > if builder.agreements.has_reservation_on(shard) { watermark } else { clock } {
            shards.insert(shard);
            stamps.push(stamp);
        }
    }
    stamps.extend(reports.iter().map(|it| it.decided).filter(|stamp| *stamp > clock));
    if is_unsaid {
        shards.extend(all_shards(ctx, builder));
        let holdings = layout.all_lanes().flat_map(|lane| RangeMap::holdings(ctx, ctx.local(lane)));
        let ranges = holdings.flat_map(|(_, it)| &it.ranges).filter(|(_, state)| state.is_verified());
        stamps.push(ranges.map(|(range, _)| range.end.clock).fold(clock, Stamp::max));
    }
    if let Some(through) = stamps.into_iter().max() {
        tracing::warn!(%lane, shards = shards.len(), "the lane may have lost its copies of atomic entries");
        builder.mark_lost_copies(ctx, shards.into_iter().collect(), through);
    }
}

/// Whether every reservation, decision and copy that some lane has acted on is still in its own lane's log. The open
/// agreements then end as after any failover.
///
/// Every lane counts, and not only the overruled one: two participants hear of each other only through their coordinator.
fn has_every_step(ctx: &NodeContext, lane: Lane, watermark: Stamp, all_reports: &[&SharedWith]) -> bool {
    let is_whole = |other: Lane| {
        let last = match other == lane {
            true => ctx.store.last(lane),
            false => reports(ctx, other, lane).map(|it| it.standing.last).max().unwrap_or_default(),
        };
        // A lane that serves may have moved on since its report. If it has lost anything, that report says so.
        let has_opened = other != lane
            && RangeMap::is_serving(ctx, other)
            && ctx.map.placement(other).is_some_and(|it| it.generation() == last.generation);
        has_opened || all_reports.iter().all(|it| it.standing.follows.get(&other) <= Some(&last))
    };
    all_reports.iter().all(|it| it.standing.lost_through <= watermark)
        && ctx.setup.layout.data_lanes().all(is_whole)
}

/// The lane's numbered shards, and those of each topic that it or the epoch lane knows of.
fn all_shards(ctx: &NodeContext, builder: &RecordBuilder) -> impl Iterator<Item = Shard> {
    let (layout, lane) = (ctx.setup.layout, builder.stream.lane);
    let topics = reports(ctx, layout.epoch_lane(), lane).flat_map(|it| &it.topics);
    let listed = topics.flat_map(|&(topic, count)| (0..count).map(move |number| topic.shard(number)));
    let of_topics = listed.chain(builder.state.shard_counts.shards());
    layout.shards_of(lane).chain(of_topics.filter(move |shard| layout.has_held(lane, *shard)))
}

fn reports(ctx: &NodeContext, other: Lane, lane: Lane) -> impl Iterator<Item = &SharedWith> {
    RangeMap::holdings(ctx, ctx.local(other)).filter_map(move |(_, it)| it.shared.get(&lane))
}

/// Whether the reports cover all that the other lane can go on with: one is from an up-to-date member, or every member has spoken.
fn has_told(ctx: &NodeContext, other: Lane, lane: Lane) -> bool {
    let holdings = || RangeMap::holdings(ctx, ctx.local(other));
    let has_spoken = |node| {
        let is_live = RangeMap::live(ctx).any(|(live, _)| live == node);
        let mut own = holdings().filter(|(holder, _)| *holder == node);
        ctx.map.excluded.contains_key(&node)
            || ctx.map.is_forgotten(node)
            || (is_live && own.all(|(_, it)| it.has_diverged || it.shared.contains_key(&lane)))
    };
    holdings().any(|(_, it)| it.is_growing() && it.shared.contains_key(&lane))
        || ctx.map.placement(other).is_some_and(|it| it.nodes().all(has_spoken))
}
