//! Takes each of shipping's messages to the part that it is for, or on to the next node of its path.

use sennit_wire::NodeId;

use super::slow_paths::SlowPaths;
use super::{Handovers, MirrorSenders, Mirrors};
use crate::context::{NodeContext, Relays, RemoteRegions};
use crate::lane::replica::Replica;
use crate::messages::{
    Batch, Message, ReplicaMessage, ReplicationMessage, RetentionMessage, ShippingMessage,
};

pub(crate) struct ShippingInputs<'a> {
    pub ctx: &'a mut NodeContext,
    pub replicas: &'a mut [Replica],
    pub mirrors: &'a mut Mirrors,
    pub senders: &'a mut MirrorSenders,
    pub handovers: &'a mut Handovers,
}

impl ShippingInputs<'_> {
    pub fn handle(&mut self, from: NodeId, message: ShippingMessage) {
        self.handle_item(from, Relays::default(), message);
    }

    pub fn handle_batch(&mut self, from: NodeId, batch: Batch) {
        let me = self.ctx.setup.me.node;
        let (from, back) = match *batch.path {
            [] => (from, Relays::default()),
            [from, relay, to] if to == me => (from, [Some(relay), None]),
            [from, first, second, to] if to == me => (from, [Some(second), Some(first)]),
            [_, relay, next] | [_, _, relay, next] | [_, relay, next, _] if relay == me => {
                return self.relay(next, batch);
            }
            _ => return,
        };
        for item in batch.items {
            self.handle_item(from, back, item);
        }
    }

    fn relay(&mut self, to: NodeId, batch: Batch) {
        reached!("a neighbour relayed between regions");
        self.ctx.send(to, Message::ShippingBatch(batch));
    }

    /// `back` is the way by which it came.
    fn handle_item(&mut self, from: NodeId, back: Relays, item: ShippingMessage) {
        let Self { ctx, replicas, mirrors, senders, handovers } = self;
        let region = if ctx.map.nodes.contains_key(&from) {
            Some(ctx.setup.origin)
        } else {
            ctx.known.regions.region_of(from)
        };
        if let ShippingMessage::FeedStatus { feed, copy_end, .. } = &item
            && let Some(region) = region.filter(|region| *region != ctx.setup.origin)
        {
            ctx.known.remote_copies.record(feed.stream.lane, region, *copy_end);
        }
        match item {
            // A source whose records may not be stored yet counts as silent.
            ShippingMessage::Sent { feed, .. } | ShippingMessage::FeedStatus { feed, .. }
                if !feed.is_backfill && !region.is_some_and(|region| ctx.may_exchange_with(region)) => {}
            ShippingMessage::Ping(ping) => RemoteRegions::handle_ping(ctx, from, back, *ping),
            ShippingMessage::Pong(answer) if back[0].is_some() => {
                RemoteRegions::handle_relayed_pong(ctx, from, *answer)
            }
            ShippingMessage::Pong(answer) => RemoteRegions::handle_pong(ctx, from, *answer),
            ShippingMessage::Pull(pull) => {
                let stream = pull.feed.stream;
                let Some(replica) = replicas.get_mut(usize::from(stream.lane.0)) else { return };
                if let Some((generation_history, committed)) =
                    pull.committed.as_ref().filter(|_| stream.origin == ctx.setup.origin)
                {
                    replica.commit_confirmed(ctx, generation_history, *committed);
                }
                if pull.region != ctx.setup.origin
                    && pull.region_uuids.is_same(&ctx.map.region_uuids, ctx.setup.origin)
                {
                    ctx.known.remote_copies.record(stream.lane, pull.region, pull.copy_end);
                }
                ctx.known.regions.paths.record_request(from, back);
                let lingers = pull.region == ctx.setup.origin && mirrors.lingers(stream);
                senders.handle_pull(ctx, from, &pull, replica, lingers);
            }
            ShippingMessage::Handover(handover) => {
                if let Some(replica) = replicas.get(usize::from(handover.pull.feed.stream.lane.0)) {
                    handovers.accept(ctx, &handover, replica);
                }
            }
            ShippingMessage::Grant(grant) => senders.handle_grant(ctx.now, from, grant),
            ShippingMessage::Records { feed, feed_id, from: index, region_uuids, records } => {
                ctx.flow.interval.record_background(ctx.now);
                mirrors.handle_records(ctx, region, (feed, feed_id, index), &region_uuids, records)
            }
            ShippingMessage::Tally(tally) => mirrors.handle_tally(ctx, from, tally),
            ShippingMessage::Sent { feed, feed_id, next } => {
                mirrors.handle_sent(ctx.now, feed, feed_id, next)
            }
            ShippingMessage::FeedStatus { feed, feed_id, status, .. } => {
                mirrors.handle_status(ctx.now, from, feed, feed_id, *status)
            }
            ShippingMessage::Probe { id } => SlowPaths::answer_probe(ctx, from, back, id),
            ShippingMessage::ProbeAnswer { id, padding } => {
                mirrors.handle_probe_answer(ctx, id, !padding.is_empty())
            }
            ShippingMessage::Head(region, lane, message) => ctx.forward_to_head(region, lane, *message),
            ShippingMessage::RestorePoints(stream, points) => {
                if let Some(placement) = ctx.map.placement(stream.lane) {
                    let (head, generation) = (placement.head().node, placement.generation());
                    let missed = RetentionMessage::MissedRestores(stream.origin, points);
                    let body = ReplicationMessage::Retention(missed);
                    ctx.send_to_replica(head, stream.lane, ReplicaMessage { generation, body });
                }
            }
        }
    }
}
