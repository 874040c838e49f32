//! The link: what a role may rely on between this node and another.
//!
//! | | Through | The contract |
//! |---|---|---|
//! | Sending | [`NodeContext::send`] | It never waits or fails. The message's kind gives its [`Channel`], and no channel queues behind another. A message to this node itself arrives in the same round. |
//! | Room | [`Scheduler::may_send`](crate::flow::Scheduler::may_send) | Background work asks before it sends. Everything else is bounded by its own window. |
//! | Progress | [`LinkEvent::Progress`], [`Transfers`] | Bytes of an unfinished message are arriving. A role that waits for an answer counts its wait from the last progress. |
//! | Reset | [`LinkEvent::Opened`], [`LinkEvent::Closed`] | Whatever was sent before may be lost. |
//!
//! A message may also be lost, repeated or overtaken with no reset, as when a queue is full. So a role repeats what it
//! needs an answer to, and no promise rests on a link.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use sennit_wire::{Generation, Lane, NodeId, Origin, Response, Time};

use super::NodeContext;
use super::outbox::Outbox;
use super::transfers::{Sender, Transfers};
#[cfg(doc)]
use crate::messages::LinkEvent;
use crate::messages::{
    Channel, ConnectionId, HeadMessage, HeadTime, LaneMessage, Message, Output, PeerMessage, ReplicaMessage,
    Replicate, ReplicationMessage, Timing,
};

/// This node's end of its links to other nodes and to clients.
#[derive(Default)]
pub(crate) struct Links {
    pub transfers: Transfers,
    /// When each connected client was last heard from.
    clients: FxHashMap<ConnectionId, Time>,
    /// Messages from this node to itself.
    loopback: VecDeque<Message>,
    pub(super) outbox: Outbox,
}

impl Links {
    pub fn has_loopback(&self) -> bool {
        !self.loopback.is_empty()
    }

    pub fn take_loopback(&mut self) -> Option<Message> {
        self.loopback.pop_front()
    }

    pub fn handle_data_message(&mut self, from: NodeId) {
        self.transfers.handle_whole(Sender::Node(from));
    }

    /// Returns whether the message is slow, so that its sender should be told that it is arriving.
    pub fn handle_data_part(&mut self, now: Time, from: NodeId, failure_timeout: Duration) -> bool {
        let is_slow = self.transfers.handle_part(now, Sender::Node(from), failure_timeout);
        if is_slow {
            self.transfers.record_progress(now, from);
        }
        is_slow
    }

    pub fn handle_connected(&mut self, now: Time, client: ConnectionId) {
        self.clients.insert(client, now);
    }

    pub fn handle_request(&mut self, now: Time, client: ConnectionId) {
        self.transfers.handle_whole(Sender::Client(client));
        self.clients.entry(client).and_modify(|heard| *heard = now);
    }

    pub fn handle_request_part(&mut self, now: Time, client: ConnectionId, failure_timeout: Duration) {
        self.clients.entry(client).and_modify(|heard| *heard = now);
        self.transfers.handle_part(now, Sender::Client(client), failure_timeout);
    }

    pub fn handle_disconnected(&mut self, client: ConnectionId) {
        self.transfers.handle_whole(Sender::Client(client));
        self.clients.remove(&client);
    }

    /// None if it has gone.
    pub fn last_heard(&self, client: ConnectionId) -> Option<Time> {
        self.clients.get(&client).copied()
    }
}

impl NodeContext {
    pub fn send(&mut self, to: NodeId, message: Message) {
        if to == self.me.node {
            self.links.loopback.push_back(message);
        } else {
            let timing = match self.map.nodes.contains_key(&to) {
                true => self.scheduler.timing_for(self.now, to, message.channel() == Channel::Data),
                false => Timing::default(),
            };
            let message = PeerMessage {
                version: self.peer_version(),
                region_uuid: self.region_uuid(),
                timing,
                message,
            };
            self.outputs.push_back(Output::Peer { to, message });
        }
    }

    pub fn send_to_replica(&mut self, to: NodeId, lane: Lane, message: ReplicaMessage) {
        if let ReplicationMessage::Replicate(Replicate { record: Some(record), .. }) = &message.body {
            self.health.record_sent(lane, record.bytes().len() as u64);
        }
        self.gather(to, LaneMessage::Replica(lane, message));
    }

    /// The time, for the head of this generation to know again in an answer.
    pub fn head_time(&self, generation: Generation) -> HeadTime {
        HeadTime { generation, nanos: self.now.0 }
    }

    pub fn send_to_head(&mut self, lane: Lane, message: HeadMessage) {
        if let Some(placement) = self.map.placement(lane) {
            self.gather(placement.head().node, LaneMessage::Head(lane, message));
        }
    }

    pub fn send_to_remote_head(&mut self, origin: Origin, lane: Lane, message: HeadMessage) {
        if let Some(&head) = self.regions.replicas(origin, lane).first()
            && self.regions.is_reachable(self.now, origin)
        {
            self.send(head, Message::Head(lane, message));
        }
    }

    pub fn respond(&mut self, to: ConnectionId, response: Response) {
        if matches!(response, Response::Receipt { .. }) {
            self.interval.record_receipt(to);
        }
        self.outputs.push_back(Output::Response { to, response });
    }
}
