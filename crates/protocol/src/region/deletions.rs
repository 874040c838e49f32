//! How a deletion in the catalogue reaches every lane and every client of the region. See journal/323.
//!
//! ```text
//! the epoch lane commits it ──ShardCounts──▶ each lane logs it, and refuses the topic ──DeletedShards──▶ each client
//!                           ◀────Deleted────
//! ```
//!
//! The number of deleted shards only rises, so it serves as a version. A lane that is behind gets the whole list.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{Lane, Response};

use crate::context::NodeContext;
use crate::lane::replica::Replica;
use crate::messages::{ConnectionId, HeadMessage};
use crate::state::Catalogue;

/// At the epoch lane's head: how many deleted shards each lane has said that it has committed.
#[derive(Default)]
pub(super) struct DeletionFence(BTreeMap<Lane, u64>);

impl DeletionFence {
    pub fn lanes_behind(&self, ctx: &NodeContext, catalogue: &Catalogue) -> Vec<Lane> {
        let wanted: u64 = catalogue.deleted().map(|(_, count)| u64::from(count.deleted_shards())).sum();
        (0..ctx.setup.layout.lanes)
            .map(Lane)
            .filter(|lane| self.0.get(lane).copied().unwrap_or(0) < wanted)
            .collect()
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
            ctx.send_to_head(lane, HeadMessage::ShardCounts(all.collect()));
        }
    }
}

/// At every node: the number that its clients have been told. They look their topics up again when it rises.
#[derive(Default)]
pub(crate) struct DeletionNotice(u64);

impl DeletionNotice {
    pub fn tick(&mut self, ctx: &mut NodeContext, replicas: &[Replica], clients: &BTreeSet<ConnectionId>) {
        let shards = replicas.iter().map(|replica| replica.log().state.deleted_shards).max().unwrap_or(0);
        if shards > self.0 {
            self.0 = shards;
            clients.iter().for_each(|client| self.send(ctx, *client));
        }
    }

    pub fn send(&self, ctx: &mut NodeContext, to: ConnectionId) {
        if self.0 > 0 {
            ctx.respond(to, Response::DeletedShards(self.0));
        }
    }
}
