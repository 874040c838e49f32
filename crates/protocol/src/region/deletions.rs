//! How a deletion in the catalogue reaches every lane and every client of the region. See journal/323.
//!
//! ```text
//! the epoch lane commits it ──ShardCounts──▶ each lane logs it, and refuses the topic ──TopicNews──▶ each client
//!                           ◀────Deleted────
//! ```
//!
//! The number of deleted shards only rises, so it serves as a version. A lane that is behind gets the whole list.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{Epoch, Lane, Response};

use crate::context::NodeContext;
use crate::lane::replica::Replica;
use crate::messages::{ConnectionId, HeadMessage, LaneTopics};
use crate::state::Catalogue;

/// At the epoch lane's head: how many deleted shards each lane has said that it has committed.
#[derive(Default)]
pub(super) struct DeletionFence(BTreeMap<Lane, u64>);

impl DeletionFence {
    pub fn lanes_behind(&self, ctx: &NodeContext, catalogue: &Catalogue) -> Vec<Lane> {
        let wanted: u64 = catalogue.deleted().map(|(_, count)| u64::from(count.deleted_shards())).sum();
        ctx.setup.layout.data_lanes().filter(|lane| self.0.get(lane).copied().unwrap_or(0) < wanted).collect()
    }

    pub fn query(&self, ctx: &mut NodeContext, committed: &Catalogue) {
        for lane in self.lanes_behind(ctx, committed) {
            ctx.send_to_head(lane, HeadMessage::DeletedQuery);
        }
    }

    pub fn handle_answer(&mut self, ctx: &mut NodeContext, committed: &Catalogue, lane: Lane, shards: u64) {
        self.0.insert(lane, shards);
        if self.lanes_behind(ctx, committed).contains(&lane) {
            let all = committed.deleted().map(|(topic, count)| (topic, count.0));
            ctx.send_to_head(
                lane,
                HeadMessage::ShardCounts(LaneTopics { counts: all.collect(), raised: Vec::new() }),
            );
        }
    }
}

/// At every node: what its clients have been told of deletions and [raises](super::epoch). They then look their topics up again.
#[derive(Default, PartialEq)]
pub(crate) struct TopicNotice {
    deleted_shards: u64,
    fence: Epoch,
}

impl TopicNotice {
    pub fn tick(&mut self, ctx: &mut NodeContext, replicas: &[Replica], clients: &BTreeSet<ConnectionId>) {
        let logs = || replicas.iter().map(Replica::log);
        let deleted_shards = logs().map(|log| log.state.deleted_shards).fold(self.deleted_shards, u64::max);
        let news = Self {
            deleted_shards,
            fence: logs().map(|log| ctx.tip(log.lane).fence).fold(self.fence, Epoch::max),
        };
        if news != *self {
            *self = news;
            clients.iter().for_each(|client| self.send(ctx, *client));
        }
    }

    pub fn send(&self, ctx: &mut NodeContext, to: ConnectionId) {
        if *self != Self::default() {
            ctx.respond(to, Response::TopicNews { deleted_shards: self.deleted_shards, fence: self.fence });
        }
    }
}
