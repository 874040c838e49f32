//! How a head knows which topics exist, so that it keeps nothing for a shard that no topic has.
//!
//! ```text
//! the epoch lane commits a topic ──ShardCounts──▶ every lane logs its count
//! a request names a shard that the lane lacks ──TopicQuery──▶ the epoch lane
//! an append still waits for it ──ShardQuery──▶ every region's epoch lane ──ShardUnknown──▶ the lane
//! ```
//!
//! Only committed counts are sent, and counts only rise, so a late or repeated message does no harm. The lane's copy
//! survives a failover, and serves while the epoch lane is down. It may be behind, and so may the region's catalogue. So an
//! append that names an unknown shard is refused only if every region that is not retired has denied the shard since
//! the append came. Otherwise it is told to retry. A trim is told that at once, and refused later in the same way.
//! See journal/192 and journal/bug-1082.

use sennit_wire::{Lane, Origin, Refusal, Response, Shard, Time, TopicId};

use super::Head;
use super::append::BlockedOn;
use crate::context::NodeContext;
use crate::messages::{ConnectionId, HeadMessage, HeadTime, LaneTopics};
use crate::state::{Change, LaneState, bit};
use crate::timeouts::{SHARD_QUERY_DELAY, SHARD_QUERY_TIMEOUT};

/// Each costs every region a record. An append that finds no room for its own is only told to retry.
const MAX_SHARD_QUERIES: usize = 16;

/// The question whether any region has a shard that an append has named.
#[derive(Debug)]
pub(super) struct ShardQuery {
    shard: Shard,
    began_at: Time,
    asked_at: Option<Time>,
    /// A [`bit`] for each region that has denied the shard.
    denials: u16,
    /// The last trim that named the shard before the question was sent.
    trim: Option<(ConnectionId, u64)>,
}

impl ShardQuery {
    fn is_denied(&self, ctx: &NodeContext) -> bool {
        living_regions(ctx).all(|region| self.denials & bit(region) != 0)
    }
}

impl Head {
    /// Has a trim refused if no region has the topic.
    pub fn query_for_trim(&mut self, ctx: &mut NodeContext, topic: TopicId, from: ConnectionId, id: u64) {
        self.query_shard(ctx, topic.shard(0));
        let unsent =
            self.shard_queries.iter_mut().find(|it| it.shard == topic.shard(0) && it.asked_at.is_none());
        if let Some(query) = unsent {
            query.trim = Some((from, id));
        }
    }

    fn query_topic(&self, ctx: &mut NodeContext, topic: TopicId) {
        ctx.send_to_head(ctx.setup.layout.epoch_lane(), HeadMessage::TopicQuery(self.lane, topic));
    }

    pub(super) fn query_shard(&mut self, ctx: &mut NodeContext, shard: Shard) {
        let Some(topic) = shard.topic() else { return };
        self.query_topic(ctx, topic);
        let serves = |it: &ShardQuery| it.shard == shard && it.asked_at.is_none();
        if self.shard_queries.len() < MAX_SHARD_QUERIES && !self.shard_queries.iter().any(serves) {
            self.shard_queries.push(ShardQuery {
                shard,
                began_at: ctx.now,
                asked_at: None,
                denials: 0,
                trim: None,
            });
        }
    }

    pub(super) fn tick_shard_queries(&mut self, ctx: &mut NodeContext) {
        let known = &self.builder.state.shard_counts;
        self.shard_queries.retain(|it| known.lacks(it.shard) && ctx.now - it.began_at < SHARD_QUERY_TIMEOUT);
        let (region, lane, asked) = (ctx.setup.origin, self.lane, ctx.head_time(self.builder.generation));
        for query in &mut self.shard_queries {
            if let Some((to, id)) = query.trim.filter(|_| query.is_denied(ctx)) {
                query.trim = None;
                ctx.respond(to, Response::Refused { id, refusal: Refusal::UnknownShard(query.shard) });
            }
            if query.asked_at.is_none() && ctx.now - query.began_at >= SHARD_QUERY_DELAY {
                query.asked_at = Some(ctx.now);
                for to in Vec::from_iter(living_regions(ctx)) {
                    let message = HeadMessage::ShardQuery { region, lane, shard: query.shard, asked };
                    send_to_region(ctx, to, ctx.setup.layout.epoch_lane(), message);
                }
            }
        }
    }

    pub(super) fn handle_shard_unknown(&mut self, region: Origin, shard: Shard, asked: HeadTime) {
        if asked.generation != self.builder.generation || !self.builder.state.shard_counts.lacks(shard) {
            return;
        }
        for query in &mut self.shard_queries {
            if query.shard == shard && query.asked_at == Some(Time(asked.nanos)) {
                query.denials |= bit(region);
            }
        }
    }

    /// The shards that every region has denied, when asked at `since` or later.
    pub(super) fn denied_since(&self, ctx: &NodeContext, since: Time) -> impl Iterator<Item = Shard> {
        self.shard_queries
            .iter()
            .filter(move |it| it.asked_at >= Some(since) && it.is_denied(ctx))
            .map(|it| it.shard)
    }

    /// Logs those that are news. There are no more of them than the catalogue has, even if the head cannot commit.
    pub(super) fn send_known_topics(&self, ctx: &mut NodeContext) {
        let topics = known_topics(&self.builder.state);
        ctx.send_to_head(ctx.setup.layout.epoch_lane(), HeadMessage::KnownTopics(self.lane, topics));
    }

    pub(super) fn handle_shard_counts(&mut self, ctx: &NodeContext, topics: LaneTopics) {
        for (id, topic) in topics.raised {
            let known = self.builder.state.raised_topics.get(&id);
            if known.is_none_or(|it| it.definition.shards < topic.definition.shards) {
                self.builder.change(ctx, Change::RaisedTopic(id, topic.into()));
                self.builder.finish_if_full(ctx);
            }
        }
        for (topic, shards) in topics.counts {
            if shards > self.builder.state.shard_counts.of(topic).0 {
                self.builder.change(ctx, Change::ShardCount(topic, shards));
                self.wait_queue.wake(BlockedOn::Lane);
            }
        }
    }
}

pub(super) fn known_topics(state: &LaneState) -> LaneTopics {
    let counts = state.shard_counts.from(TopicId(0)).map(|(topic, count)| (topic, count.0)).collect();
    LaneTopics { counts, raised: state.raised_topics.clone().into_iter().collect() }
}

fn living_regions(ctx: &NodeContext) -> impl Iterator<Item = Origin> {
    ctx.remote_origins().filter(|it| !ctx.map.retired.contains(it)).chain([ctx.setup.origin])
}

pub(crate) fn send_to_region(ctx: &mut NodeContext, region: Origin, lane: Lane, message: HeadMessage) {
    if region == ctx.setup.origin {
        ctx.send_to_head(lane, message)
    } else {
        ctx.send_to_remote_head(region, lane, message)
    }
}
