//! Trimming single shards: on an application's order, or because topics have retentions of their own.
//!
//! ```text
//! a client's trim ─────────────────────────────▶ the lane's head commits higher cutoffs
//! the epoch lane's head ──each topic's horizon──▶
//! ```
//!
//! Whole records are trimmed only behind the lowest horizon of any topic in the region, on every lane. A reader takes
//! the admissions that place its remote entries from any one of its lanes, so all lanes must keep them. Beyond that
//! point cutoffs do retention's work. See journal/114 and 115.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sennit_wire::{
    Cutoffs, EpochVector, Expired, Lane, Layout, MAX_ORIGINS, Origin, Refusal, Retain, Selection, Shard,
    ShardStamps, SharedCutoff, Stamp, Stream,
};

use super::grace::{grace_horizon, has_grace};
use super::size::place_at;
use crate::context::NodeContext;
use crate::lane::log::{Log, RecordBuilder};
use crate::messages::TopicHorizons;
use crate::state::legacy::SUSPENSION_AGE_MS;
use crate::state::{Ages, Change, GRACE_AGE_MS, LaneState, OrderPlace, RetentionChange, age_ms};

impl TopicHorizons {
    /// One for each data lane, or none if every topic may go as far as the region's horizon, `default`.
    pub fn for_each_lane(
        ctx: &NodeContext,
        state: &LaneState,
        default: &OrderPlace,
    ) -> Option<BTreeMap<Lane, Self>> {
        let (layout, mut lowest) = (ctx.setup.layout, None::<OrderPlace>);
        let mut topics = BTreeMap::<Lane, Vec<_>>::new();
        let grace = grace_horizon(ctx, state);
        let is_grace_binding = !grace.covers(default);
        for (&topic, entry) in state.catalogue.topics.iter().filter(|(_, it)| !it.is_deleted()) {
            let place = match entry.definition.retain() {
                Retain::Default if is_grace_binding && has_grace(entry) => *default,
                Retain::Default => continue,
                Retain::Forever => OrderPlace::default(),
                Retain::For(age) => {
                    let expired = state.retention.topic_ages.get(&age_ms(age)).map(|it| it.expired);
                    // Topics share the samples of an age. Only one that was taken after a topic's change counts for it.
                    let expired = expired.filter(|it| it.stamp.epoch() >= entry.retain_since);
                    expired.map_or(OrderPlace::default(), |it| place_at(ctx.setup.origin, it.stamp, &it.deps))
                }
            };
            let place = if has_grace(entry) { place.lowest(&grace) } else { place };
            lowest = Some(lowest.map_or(place, |lowest| lowest.lowest(&place)));
            let lanes = |origin| layout.of(origin).lanes_of_topic(topic, entry.definition.shards);
            for lane in ctx.setup.cluster.origins().flat_map(lanes).collect::<BTreeSet<_>>() {
                topics.entry(lane).or_default().push((topic, place));
            }
        }
        let lowest = lowest?;
        let horizons = |lane| (lane, Self { lowest, topics: topics.remove(&lane).unwrap_or_default() });
        Some(layout.data_lanes().map(horizons).collect())
    }

    /// Raises the lane's cutoffs to these horizons, and the others' to `default`, as far as is `shipped`.
    pub fn commit(
        &self,
        ctx: &NodeContext,
        builder: &mut RecordBuilder,
        default: &OrderPlace,
        shipped: &EpochVector,
    ) {
        let (none, mut has_raised) = (Cutoffs::default(), false);
        for origin in ctx.setup.cluster.origins() {
            let limit = |place: &OrderPlace| place[origin].min(Stamp::end_of(shipped[origin]));
            let before = builder.state.retention.cutoffs.get(&origin).unwrap_or(&none);
            // A topic that has gone back to the cluster's retention follows the default from now on.
            let mut topics: BTreeMap<_, _> =
                before.topics.keys().map(|topic| (*topic, limit(default))).collect();
            topics.extend(self.topics.iter().map(|(topic, place)| (*topic, limit(place))));
            topics.retain(|topic, stamp| before.topics.get(topic).is_none_or(|before| before < stamp));
            if !topics.is_empty() || limit(default) > before.default {
                reached!("a lane raised its cutoffs for retention");
                has_raised = true;
                raise(
                    ctx,
                    builder,
                    origin,
                    Cutoffs { default: limit(default), topics, ..Cutoffs::default() },
                );
            }
        }
        if has_raised {
            let logged = &builder.state.retention.expired.topics;
            let topics = self.topics.iter().map(|(topic, place)| (*topic, within(place, shipped)));
            let topics =
                topics.filter(|(topic, place)| !logged.get(topic).copied().unwrap_or_default().covers(place));
            let expired =
                Expired { default: within(default, shipped), topics: topics.collect(), ..Expired::default() };
            log_expired(ctx, builder, expired);
        }
    }
}

/// As much of a horizon as every region has admitted.
pub(super) fn within(horizon: &OrderPlace, shipped: &EpochVector) -> OrderPlace {
    let mut place = OrderPlace::default();
    for (origin, epoch) in shipped.iter() {
        place[origin] = horizon[origin].min(Stamp::end_of(epoch));
    }
    place
}

pub(super) fn log_expired(ctx: &NodeContext, builder: &mut RecordBuilder, expired: Expired) {
    if expired != Expired::default() {
        builder.change(ctx, Change::Retention(Box::new(RetentionChange::Expired(expired.into()))));
    }
}

/// What the lane has logged of its horizons, with only the selection's topics. They are as new as the store's cutoffs, which a node
/// outside the lane may have had from a member.
pub(crate) fn expired_of(ctx: &NodeContext, log: &Log, selection: &Selection) -> Expired {
    let (logged, heard) = (&log.state.retention.expired, &log.heard_expired);
    let cutoffs =
        || ctx.setup.cluster.origins().map(|origin| ctx.store.cutoffs(Stream { lane: log.lane, origin }));
    let shards = if let Selection::Only(shards) = selection { &shards[..] } else { &[] };
    let topics = shards.iter().filter_map(|shard| shard.topic());
    let own = topics.filter(|topic| cutoffs().any(|it| it.topics.contains_key(topic)));
    let own = BTreeSet::from_iter(own);
    let [mut expired, heard] = [logged, heard].map(|all| {
        let topics = own.iter().map(|topic| (*topic, all.topics.get(topic).copied().unwrap_or_default()));
        Expired { topics: topics.collect(), ..*all }
    });
    expired.merge(&heard);
    expired
}

/// The ages that topics are kept for.
pub(super) fn topic_ages(state: &LaneState) -> BTreeSet<Duration> {
    let age = |(_, _, retain)| if let Retain::For(age) = retain { Some(age) } else { None };
    state.catalogue.own_retentions().filter_map(age).collect()
}

/// Stops counting the ages that no topic has any more.
pub(super) fn drop_unused_ages(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    used: &BTreeSet<Duration>,
    counts_grace: bool,
) {
    let is_age = |ms: &u64| *ms != SUSPENSION_AGE_MS && (*ms != GRACE_AGE_MS || !counts_grace);
    let counted = builder.state.retention.topic_ages.keys().copied().filter(is_age);
    for age_ms in counted.filter(|ms| !used.contains(&Duration::from_millis(*ms))).collect::<Vec<_>>() {
        builder.change(ctx, Change::Retention(Box::new(RetentionChange::TopicAge(age_ms, Ages::default()))));
    }
}

/// Carries out a client's trim, unless any of it is mistaken. The answer must wait for the draft's commit.
pub(crate) fn trim_shards(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    wanted: &[SharedCutoff],
) -> Result<(), Refusal> {
    let lane = builder.stream.lane;
    check_shards(ctx.setup.layout, lane, wanted)?;
    // A cutoff beyond the end would take entries that have yet to be appended.
    let end = place_at(ctx.setup.origin, builder.clock.newest(), builder.deps());
    if !wanted.iter().all(|it| end.covers(&it.place)) {
        return Err(Refusal::BeyondEnd);
    }
    reached!("a lane committed an explicit trim");
    // O5: the client has brought this lane up to the region's end, so all that came before the trim is in this epoch at most.
    // It is done even without a bucket, of which this node may have yet to learn.
    builder.count_as_entry();
    for origin in ctx.setup.cluster.origins() {
        assert!(wanted.iter().all(|it| it.place[origin] <= end[origin]), "T1: a cutoff is beyond the end");
        let (held, erased): (Vec<_>, Vec<_>) = wanted.iter().partition(|it| it.is_held);
        let [held, erased] = [held, erased].map(|some| {
            let shards =
                some.into_iter().flat_map(|it| it.shards.iter().map(|shard| (*shard, it.place[origin])));
            shards.filter(|(shard, _)| ctx.setup.layout.of(origin).has_held(lane, *shard))
        });
        raise_shards(ctx, builder, origin, erased);
        hide_shards(ctx, builder, origin, held);
    }
    Ok(())
}

/// Raises cutoffs, and puts a hold on the entries that they pass.
pub(crate) fn hide_shards(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    origin: Origin,
    shards: impl Iterator<Item = (Shard, Stamp)>,
) {
    let before = builder.state.retention.cutoffs.get(&origin);
    let shards: ShardStamps =
        shards.filter(|(shard, stamp)| before.map_or(Stamp::ZERO, |it| it.of(*shard)) < *stamp).collect();
    if !shards.is_empty() {
        builder.change(ctx, Change::Retention(Box::new(RetentionChange::HeldCutoffs(origin, shards))));
    }
}

/// Raises cutoffs, and ends the holds below them.
pub(crate) fn raise_shards(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    origin: Origin,
    shards: impl Iterator<Item = (Shard, Stamp)>,
) {
    let before = builder.state.retention.cutoffs.get(&origin);
    let holds = builder.state.retention.holds.get(&origin).cloned().unwrap_or_default();
    let shards: ShardStamps = shards
        .filter(|(shard, stamp)| *stamp > before.map_or(Stamp::ZERO, |it| it.erasable(*shard, &holds)))
        .collect();
    if !shards.is_empty() {
        reached!("a head began to trim shards");
        tracing::debug!(lane = %builder.stream.lane, %origin, shards = shards.len(), "trimming shards");
        raise(ctx, builder, origin, Cutoffs { shards, ..Cutoffs::default() });
    }
}

/// Takes over the cutoffs of entries that were trimmed before this region could copy them.
pub(super) fn raise_missed(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    origin: Origin,
    shards: ShardStamps,
) {
    let newest = shards.iter().map(|(_, stamp)| stamp).max().unwrap_or_default();
    if newest > builder.state.retention.missed[origin] {
        builder.change(ctx, Change::Retention(Box::new(RetentionChange::Missed(origin, newest))));
    }
    raise_shards(ctx, builder, origin, shards.into_iter());
}

/// The selected shards' cutoffs that were taken over so, and that no trim of the region's own has passed.
pub(crate) fn missed_of(state: &LaneState, stream: Stream, selection: &Selection) -> Vec<SharedCutoff> {
    let Some(cutoffs) = state.retention.cutoffs.get(&stream.origin) else { return Vec::new() };
    let newest = state.retention.missed[stream.origin];
    if newest == Stamp::ZERO {
        return Vec::new();
    }
    let missed =
        cutoffs.shards.iter().filter(|(shard, stamp)| *stamp <= newest && selection.contains(*shard));
    SharedCutoff::group(missed.map(|(shard, stamp)| {
        let mut place = OrderPlace::default();
        place[stream.origin] = stamp;
        (shard, place)
    }))
}

/// The shards must be those of one stream. That may be of a region which only the client has heard of yet.
fn check_shards(layout: Layout, lane: Lane, wanted: &[SharedCutoff]) -> Result<(), Refusal> {
    let mut shards: Vec<_> = wanted.iter().flat_map(|it| it.shards.iter().copied()).collect();
    shards.sort_unstable();
    // One may be both erased and held.
    shards.dedup();
    shards.iter().try_for_each(|shard| layout.check_entry(*shard, &[]))?;
    let is_on_lane = |origin| shards.iter().all(|shard| layout.of(origin).has_held(lane, *shard));
    let is_sound = (0..MAX_ORIGINS as u8).map(Origin).any(is_on_lane) && Selection::Only(shards).fits(layout);
    if is_sound { Ok(()) } else { Err(Refusal::Malformed) }
}

fn raise(ctx: &NodeContext, builder: &mut RecordBuilder, origin: Origin, change: Cutoffs) {
    let version =
        |builder: &RecordBuilder| builder.state.retention.cutoffs.get(&origin).map_or(0, |it| it.version);
    let before = version(builder);
    builder.change(ctx, Change::Retention(Box::new(RetentionChange::Cutoffs(origin, change))));
    assert!(version(builder) > before, "T1: cutoffs changed, and their version did not");
}

/// Where a reader of what is left of the selected shards begins, as far as this node knows.
pub(crate) fn cutoffs_of(
    ctx: &NodeContext,
    stream: Stream,
    selection: Selection,
    only_trims: bool,
) -> Vec<SharedCutoff> {
    if ctx.setup.cluster.region(stream.origin).is_none() {
        return Vec::new();
    }
    let cutoffs = ctx.store.cutoffs(stream);
    let shards = match selection {
        _ if cutoffs.version == 0 => Vec::new(),
        Selection::All => ctx.setup.layout.of(stream.origin).shards_of(stream.lane).collect(),
        Selection::Only(shards) => shards,
    };
    SharedCutoff::group(shards.into_iter().map(|shard| {
        let mut place = OrderPlace::default();
        place[stream.origin] =
            if only_trims { cutoffs.shards.get(shard).unwrap_or_default() } else { cutoffs.of(shard) };
        (shard, place)
    }))
}
