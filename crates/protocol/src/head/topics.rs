//! How a head knows which topics exist, so that it keeps nothing for a shard that no topic has.
//!
//! ```text
//! the epoch lane commits a topic ──ShardCounts──▶ every lane logs its count
//! a request names a shard that the lane lacks ──TopicQuery──▶ the epoch lane
//! ```
//!
//! Only committed counts are sent, and counts only rise, so a late or repeated message does no harm. The lane's copy
//! survives a failover, and serves while the epoch lane is down. It may be behind, so a request that names an unknown
//! shard is never refused: it is told to retry. See journal/192.

use std::ops::RangeBounds;

use sennit_wire::{Lane, Tagging, TopicId};

use super::Head;
use super::append::BlockedOn;
use crate::context::NodeContext;
use crate::log::Log;
use crate::messages::HeadMessage;
use crate::state::Change;

impl Head {
    pub(super) fn query_topic(&self, ctx: &mut NodeContext, topic: TopicId) {
        ctx.send_to_head(ctx.layout.epoch_lane(), HeadMessage::TopicQuery(self.lane, topic));
    }

    /// Logs those that are news. There are no more of them than the catalogue has, even if the head cannot commit.
    pub(super) fn handle_shard_counts(&mut self, ctx: &NodeContext, counts: Vec<(TopicId, u32)>) {
        for (topic, shards) in counts {
            if shards > self.builder.state.shard_counts.of(topic) {
                self.builder.change(ctx, Change::ShardCount(topic, shards));
                self.wait_queue.wake(BlockedOn::Lane);
            }
        }
    }

    pub(super) fn handle_rival_topics(&mut self, ctx: &NodeContext, topics: Vec<TopicId>) {
        for topic in topics {
            if !self.builder.state.rival_topics.contains(&topic) {
                self.builder.change(ctx, Change::RivalTopic(topic));
            }
        }
    }

    /// K2: a guard on such a topic may rest on only one of its key's shards, and only its client can tell.
    pub(super) fn guards_a_rival_topic(&self, tagging: &Tagging) -> bool {
        let mut topics = tagging.guards.iter().filter_map(|guard| guard.tag.shard.topic());
        topics.any(|topic| self.builder.state.rival_topics.contains(&topic))
    }
}

/// Only the epoch lane's `log` has any to send. No append waits for this, so it is repeated in case it is lost.
pub(super) fn send_rival_topics(ctx: &mut NodeContext, log: &Log, topics: impl RangeBounds<TopicId>) {
    let rivals = log.state.catalogue.topics.range(topics).filter(|(_, it)| it.definition.key_stride != 0);
    let rivals: Vec<_> = rivals.map(|(topic, _)| *topic).collect();
    if !rivals.is_empty() && ctx.version() >= 5 {
        for lane in (0..ctx.layout.lanes).map(Lane) {
            ctx.send_to_head(lane, HeadMessage::RivalTopics(rivals.clone()));
        }
    }
}

/// Only the epoch lane's `log` has any to send.
pub(super) fn send_shard_counts(
    ctx: &mut NodeContext,
    log: &Log,
    to: Lane,
    topics: impl RangeBounds<TopicId>,
) {
    let topics = log.state.catalogue.topics.range(topics);
    let counts: Vec<_> = topics.map(|(topic, it)| (*topic, it.definition.shards)).collect();
    if !counts.is_empty() {
        ctx.send_to_head(to, HeadMessage::ShardCounts(counts));
    }
}
