//! Raising a topic's count of shards, which moves keys (K4). Each region does it by itself when it hears, so a split is safe.
//!
//! ```text
//! log the count, and open a fence ──▶ every lane commits the fence ──▶ log a `Raise`: clients now use the new count
//! ```
//!
//! A **fence** is an epoch that every later record of the region names. A lane refuses what was placed before its newest
//! fence, and a reader that meets one looks its topics up again. See journal/410.

use sennit_wire::{Epoch, MAX_GROUP_SHARDS, Origin, Raise, Refusal, Response, TopicDefinition, TopicId};

use super::catalogue::log;
use crate::context::NodeContext;
use crate::lane::log::RecordBuilder;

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
    after.options.raised_to > 0 && !after.options.is_deleted && before.map(counts) != Some(counts(after))
}

/// A restored catalogue may have raises that came after the region's last restored record, and so lack their fences.
pub(super) fn fence_restored_raises(ctx: &NodeContext, builder: &mut RecordBuilder) {
    let (here, fence) = (ctx.setup.origin, builder.fence());
    let wanted = |topic: &TopicDefinition| {
        let last = topic.raises_in(here).next_back().map_or(Epoch(0), |raise| raise.epoch);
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
