//! Raising a topic's count of shards, which moves keys (K4). Each region does it by itself when it hears, so a split is safe.
//!
//! ```text
//! log the count, and open a fence ──▶ every lane commits the fence ──▶ log a `Raise`: clients now use the new count
//! ```
//!
//! A **fence** is an epoch that every later record of the region names. A lane refuses what was placed before its newest
//! fence, and a reader that meets one looks its topics up again. See journal/410.
//!
//! Kafka's producers go on placing keys by an older count. Their records are stored only in a [`LoosePeriod`], which a
//! fence begins and another ends. Groups keep those keys' shards with one member until they have passed its end (G6).

use sennit_wire::{
    Epoch, LoosePeriod, MAX_GROUP_SHARDS, Origin, Raise, Refusal, Response, Shard, Time, TopicDefinition,
    TopicId,
};

use super::catalogue::log;
use crate::context::NodeContext;
use crate::lane::log::RecordBuilder;
use crate::timeouts::LOOSE_PERIOD;

/// Begins a raise, unless the topic cannot have this count. The answer must wait for the draft's commit.
pub(crate) fn resize_topic(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    id: u64,
    (topic, shards): (TopicId, u32),
    is_disk_full: bool,
) -> Result<Response, Refusal> {
    let known = builder.state.catalogue.topics.get(&topic).filter(|it| !it.is_deleted());
    if let Some(known) = known.filter(|it| it.definition.shards != shards)
        && let Ok(raised) = known.definition.raised_to(shards)
    {
        if is_disk_full {
            return Err(Refusal::DiskFull);
        } else if widest_group_on(builder, topic) + shards - known.definition.shards > MAX_GROUP_SHARDS {
            return Err(Refusal::TooManyForGroup);
        }
        tracing::info!(name = raised.name, shards, "raising a topic's count of shards");
        builder.open_fence(ctx, Epoch(0));
        log(ctx, builder, raised);
    }
    Ok(builder.answer_lookup(ctx, id, topic))
}

/// The most shards that any group of the topic has, over all of its topics.
fn widest_group_on(builder: &RecordBuilder, topic: TopicId) -> u32 {
    let topics = &builder.state.catalogue.topics;
    let shards =
        |id: &TopicId| topics.get(id).filter(|it| !it.is_deleted()).map_or(0, |it| it.definition.shards);
    let live = topics.values().filter(|it| !it.is_deleted());
    let groups = live.filter_map(|it| it.definition.options.group_topics.as_ref());
    groups.filter(|ids| ids.contains(&topic)).map(|ids| ids.iter().map(shards).sum()).max().unwrap_or(0)
}

/// Whether readers or groups must hear of the change before they go on.
pub(super) fn needs_fence(before: Option<&TopicDefinition>, after: &TopicDefinition) -> bool {
    let counts = |it: &TopicDefinition| (it.shards, it.options.raised_to, it.options.raises.len());
    let has_changed =
        before.is_none_or(|it| counts(it) != counts(after) || it.loose_periods != after.loose_periods);
    // A reader that has yet to hear of a deletion would go on without the new shards (BUG-4487).
    let has_grown = before.is_some_and(|it| it.shards < after.shards);
    after.options.raised_to > 0 && if after.options.is_deleted { has_grown } else { has_changed }
}

/// A restored catalogue may have raises that came after the region's last restored record, and so lack their fences.
pub(super) fn fence_restored_raises(ctx: &NodeContext, builder: &mut RecordBuilder) {
    let (here, fence) = (ctx.setup.origin, builder.fence());
    let wanted = |topic: &TopicDefinition| {
        let last = topic.raises_in(here).next_back().map_or(Epoch(0), |raise| raise.epoch);
        let last =
            topic.loose_periods_in(here).map(|(_, it)| it.ended.unwrap_or(it.began)).fold(last, Epoch::max);
        (last > fence || topic.is_being_raised_in(here)).then_some(last)
    };
    if let Some(earliest) =
        builder.state.catalogue.topics.values().filter_map(|it| wanted(&it.definition)).max()
    {
        builder.open_fence(ctx, earliest);
    }
}

/// Logs that `origin` places no key by an older count from `epoch` on.
pub(super) fn finish_raises(ctx: &NodeContext, builder: &mut RecordBuilder, origin: Origin, epoch: Epoch) {
    let topics = builder.state.catalogue.topics.values().map(|it| &it.definition);
    let due = Vec::from_iter(topics.filter(|it| it.is_being_raised_in(origin)).cloned());
    if !due.is_empty() && origin != ctx.setup.origin {
        builder.open_fence(ctx, Epoch(0));
    }
    for mut definition in due {
        reached!("a region began to place keys by a raised count");
        definition.options.raises.insert(Raise { origin, epoch, modulus: definition.shards });
        log(ctx, builder, definition);
    }
}

/// Begins a loose period, unless one that will do is open. The answer must wait for the draft's commit.
pub(crate) fn loosen_keys(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    id: u64,
    shard: Shard,
    stride: u32,
) -> Result<Response, Refusal> {
    let (here, topic) = (ctx.setup.origin, shard.topic().ok_or(Refusal::Malformed)?);
    let known = builder.state.catalogue.topics.get(&topic).ok_or(Refusal::UnknownShard(shard))?;
    let is_wanted = !known.is_deleted()
        && known.definition.raises_in(here).any(|raise| raise.modulus.is_multiple_of(stride))
        && !known.definition.is_loose_in(here, stride);
    if is_wanted {
        let mut definition = known.definition.clone();
        tracing::info!(name = definition.name, stride, "taking keys that were placed by an older count");
        builder.open_fence(ctx, Epoch(0));
        definition.loose_periods.insert((here, stride), LoosePeriod { began: builder.fence(), ended: None });
        log(ctx, builder, definition);
    }
    Ok(builder.answer_lookup(ctx, id, topic))
}

/// Ends the loose periods that `origin` had begun by an epoch. They end at a new fence, unless `end` is given.
pub(super) fn end_loose_periods(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    origin: Origin,
    begun_by: Epoch,
    end: Option<Epoch>,
) {
    let is_due = |(_, period): &(u32, LoosePeriod)| period.ended.is_none() && period.began <= begun_by;
    let live = builder.state.catalogue.topics.values().filter(|it| !it.is_deleted()).map(|it| &it.definition);
    let due = Vec::from_iter(live.filter(|it| it.loose_periods_in(origin).any(|it| is_due(&it))).cloned());
    if !due.is_empty() {
        builder.open_fence(ctx, Epoch(0));
    }
    let ended = end.or(Some(builder.fence()));
    for mut definition in due {
        tracing::info!(name = definition.name, %origin, "no longer taking keys that were placed by an older count");
        for (stride, period) in Vec::from_iter(definition.loose_periods_in(origin).filter(is_due)) {
            definition.loose_periods.insert((origin, stride), LoosePeriod { ended, ..period });
        }
        log(ctx, builder, definition);
    }
}

/// Ends each of the region's loose periods after one to two times [`LOOSE_PERIOD`], so that many share a fence.
#[derive(Debug, Default)]
pub(crate) struct LoosePeriodTimer {
    /// When to end those that had begun by this fence.
    due: Option<(Time, Epoch)>,
}

impl LoosePeriodTimer {
    pub fn tick(&mut self, ctx: &NodeContext, builder: &mut RecordBuilder) {
        let (at, begun_by) = *self.due.get_or_insert((ctx.now + LOOSE_PERIOD, builder.fence()));
        if ctx.now >= at {
            end_loose_periods(ctx, builder, ctx.setup.origin, begun_by, None);
            self.due = None;
        }
    }
}
