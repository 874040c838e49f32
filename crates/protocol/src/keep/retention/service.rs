//! Retention on one node: a [`Trimmer`] for each lane that it heads, and its answers to other nodes' trimmers.

use std::collections::BTreeMap;

use sennit_storage::{Answer, Ticket};
use sennit_wire::{Lane, NodeId, Response, SharedCutoff, Stream};

use super::grace::takes_appends;
use super::{Trimmer, measure, trim_shards};
use crate::context::{NodeContext, RemoteRegions};
use crate::lane::head::Head;
use crate::lane::log::{Log, OnCommit, undo_uncommitted_trim};
use crate::lane::replica::{Replica, WhileHead};
use crate::messages::{
    ConnectionId, Horizons, ReplicationMessage, RetentionMessage, Subject, TrimScanRequest, Usage,
};
use crate::region::head::Region;
use crate::region::settings::recover_settings;
use crate::state::Comparison;

#[derive(Default)]
pub(crate) struct Retention {
    trimmers: BTreeMap<Lane, WhileHead<Trimmer>>,
}

impl Retention {
    fn trimmer<'a>(
        &'a mut self,
        ctx: &NodeContext,
        replica: &'a mut Replica,
    ) -> Option<(&'a mut Trimmer, &'a mut Head, &'a Log)> {
        let lane = replica.log().lane;
        self.trimmers.entry(lane).or_default().get(replica, |head| Trimmer::new(ctx, lane, head.generation()))
    }

    pub fn tick(&mut self, ctx: &mut NodeContext, replicas: &mut [Replica], region: &mut Region) {
        let shipped = RemoteRegions::shipped(ctx);
        for replica in replicas {
            if replica.is_active(ctx) {
                for origin in ctx.setup.cluster.origins() {
                    let committed = replica.log().state.retention.trims.get(&origin);
                    undo_uncommitted_trim(&mut ctx.store, replica.log(), origin, committed);
                }
            }
            let Some((trimmer, head, log)) = self.trimmer(ctx, replica) else { continue };
            let is_epoch_lane = log.lane == ctx.setup.layout.epoch_lane();
            // T9: it may have been deposed, and its successor may have changed the policy.
            if is_epoch_lane && !head.is_committing(ctx) {
                continue;
            }
            trimmer.takes_appends = takes_appends(ctx, head);
            let advancer = if is_epoch_lane { region.epoch_advancer(head) } else { None };
            let Some(builder) = head.builder_if_active(ctx) else { continue };
            if is_epoch_lane {
                recover_settings(ctx, builder);
            }
            trimmer.tick(ctx, log, builder, advancer, &shipped);
        }
    }

    /// Whether this node heads the epoch lane, and the region's log is as large as its `retain_bytes`.
    pub fn has_retain_bytes(&self, ctx: &NodeContext, epoch_lane: &Replica) -> bool {
        let trimmer = self.trimmers.get(&epoch_lane.log().lane).and_then(|it| it.of(epoch_lane.as_head()?));
        trimmer
            .zip(ctx.store.settings().retain_bytes)
            .is_some_and(|(it, bytes)| it.size_horizon.has_at_least(bytes))
    }

    /// A client's trim of single shards.
    pub fn handle_trim(
        ctx: &mut NodeContext,
        head: &mut Head,
        from: ConnectionId,
        id: u64,
        cutoffs: &[SharedCutoff],
    ) {
        let retry = Response::Retry { lane: head.draft().stream.lane };
        if !head.has_room(ctx) {
            return ctx.respond(from, retry);
        }
        // Only the topic must exist: until its count of shards is settled, a trim names every shard that it could have.
        let mut topics = cutoffs.iter().flat_map(|it| &it.shards).filter_map(|shard| shard.topic());
        if let Some(topic) = topics.find(|topic| head.draft().state.shard_counts.of(*topic).shards() == 0) {
            head.query_for_trim(ctx, topic, from, id);
            return ctx.respond(from, retry);
        }
        let answer = match trim_shards(ctx, head.builder(), cutoffs) {
            Ok(()) => Response::Trimmed { id, clock: head.draft().clock.newest() },
            Err(refusal) => Response::Refused { id, refusal },
        };
        head.builder().on_commit(OnCommit::Respond(from, answer));
    }

    pub fn handle_usage(&mut self, ctx: &NodeContext, replica: &mut Replica, lane: Lane, usage: Usage) {
        if let Some((trimmer, ..)) = self.trimmer(ctx, replica) {
            trimmer.handle_usage(ctx, lane, usage);
        }
    }

    pub fn handle_horizons(&mut self, ctx: &NodeContext, replica: &mut Replica, horizons: Horizons) {
        if let Some((trimmer, ..)) = self.trimmer(ctx, replica) {
            trimmer.handle_horizons(ctx, horizons);
        }
    }

    pub fn handle_answer(
        &mut self,
        ctx: &mut NodeContext,
        epoch_lane: &mut Replica,
        ticket: Ticket,
        answer: Answer,
    ) {
        if let Some((trimmer, ..)) = self.trimmer(ctx, epoch_lane) {
            trimmer.handle_answer(ctx, ticket, answer);
        }
    }

    pub fn send_horizons(&mut self, ctx: &mut NodeContext, epoch_lane: &mut Replica) {
        if let Some((trimmer, _, log)) = self.trimmer(ctx, epoch_lane) {
            trimmer.send_horizons(ctx, log);
        }
    }

    /// A message of the replica's present generation.
    pub fn handle(
        &mut self,
        ctx: &mut NodeContext,
        replica: &mut Replica,
        from: NodeId,
        message: RetentionMessage,
    ) {
        let (is_verified, log, generation) = (replica.is_verified(ctx), replica.log(), replica.generation());
        match message {
            RetentionMessage::TrimScan(request)
                if replica.is_idle() && request.trimmed > log.trimmed_through(request.origin) =>
            {
                log.send(ctx, from, generation, ReplicationMessage::CommitQuery)
            }
            RetentionMessage::TrimScan(request)
                if is_verified && (replica.is_idle() || replica.is_follower()) =>
            {
                scan_for_head(ctx, replica, from, &request)
            }
            RetentionMessage::QuerySizes { origin, first, last } if is_verified => {
                let sizes = measure(&ctx.store, Stream { lane: log.lane, origin }, first..=last);
                log.send(
                    ctx,
                    from,
                    generation,
                    ReplicationMessage::Retention(RetentionMessage::Sizes(origin, sizes)),
                )
            }
            // A former member may have records that the lane was overruled to go on without.
            RetentionMessage::TrimScanned(origin, trim)
                if origin == ctx.setup.origin
                    && Comparison::of(
                        trim.through.position,
                        &log.state.generation_history,
                        ctx.tip(log.lane).position,
                    ) != Comparison::Prefix => {}
            message => {
                if let Some((trimmer, head, _)) = self.trimmer(ctx, replica)
                    && let Some(builder) = head.builder_unless_full()
                {
                    trimmer.handle(ctx, builder, message);
                }
            }
        }
    }
}

/// The head asks again and again, so each request is answered with the result of the one before.
fn scan_for_head(ctx: &mut NodeContext, replica: &mut Replica, head: NodeId, request: &TrimScanRequest) {
    let (generation, log) = (replica.generation(), replica.log_mut());
    request.begin(&mut ctx.store, log);
    let subject = Subject::TrimScanned(request.origin);
    if let Some(offer) = log.parts.repeat_offer(head, subject, generation) {
        return log.send(ctx, head, generation, offer);
    }
    let Some(trim) = ctx.store.take_trim_scan(Stream { lane: log.lane, origin: request.origin }) else {
        return;
    };
    reached!("a holder worked out a trim for a head that lacked history");
    let reply = ReplicationMessage::Retention(RetentionMessage::TrimScanned(request.origin, Box::new(trim)));
    let message = log.parts.begin(ctx, head, subject, generation, reply);
    log.send(ctx, head, generation, message);
}
