//! K6: an epoch lane that has lost records takes back the raises and deletions that the other lanes remember.
//!
//! Without a raise, readers would miss the entries of its shards, and keys would go back to shards that lack their tags.
//! So the region answers nothing about topics until every lane has said what it knows.

use sennit_wire::{Lane, TopicDefinition};

use super::catalogue::{change, log};
use super::raises::fence_restored_raises;
use crate::context::NodeContext;
use crate::lane::log::RecordBuilder;
use crate::messages::{HeadMessage, LaneTopics};
use crate::state::{CatalogueChange, RaisedTopic, ShardCount};

pub(crate) fn ask_lanes(ctx: &mut NodeContext, builder: &RecordBuilder) {
    for lane in &builder.state.catalogue.unheard_lanes {
        ctx.send_to_head(
            *lane,
            HeadMessage::KnownTopicsQuery { admissions: builder.state.admissions.count() },
        );
    }
}

pub(crate) fn regain_topics(ctx: &NodeContext, builder: &mut RecordBuilder, lane: Lane, topics: &LaneTopics) {
    let mut unheard = builder.state.catalogue.unheard_lanes.clone();
    if !unheard.remove(&lane) {
        return;
    }
    let known =
        |builder: &RecordBuilder, id| Some(builder.state.catalogue.topics.get(id)?.definition.clone());
    for (id, RaisedTopic { first_shards, definition }) in &topics.raised {
        if known(builder, id).is_none() {
            let mut first = TopicDefinition { shards: *first_shards, ..definition.clone() };
            (first.options.raised_to, first.options.raises, first.loose_periods) = Default::default();
            log(ctx, builder, if first.validate().is_ok() { first } else { definition.clone() });
        }
        if let Some(ours) = known(builder, id).filter(|ours| ours.merged(definition) != *ours) {
            tracing::warn!(name = ours.name, shards = definition.shards, "taking back a raise that was lost");
            log(ctx, builder, ours.merged(definition));
        }
    }
    for (id, _) in topics.counts.iter().filter(|(_, count)| ShardCount(*count).deleted_shards() > 0) {
        if let Some(mut ours) = known(builder, id).filter(|ours| !ours.options.is_deleted) {
            tracing::warn!(name = ours.name, "taking back a deletion that was lost");
            ours.options.is_deleted = true;
            log(ctx, builder, ours);
        }
    }
    // E1: until then, another lane may have admitted something in the epoch that a fence would open.
    if unheard.is_empty() {
        fence_restored_raises(ctx, builder);
    }
    change(ctx, builder, CatalogueChange::UnheardLanes(unheard));
}
