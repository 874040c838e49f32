//! Bandwidth: a message waits in its connection's queue until its last byte has left, and only then
//! meets the [network](super::network)'s delays and faults.
//!
//! A connection sends one turn at a time, on its own limit, its sender's and its receiver's at once.
//! Turns are served in order of arrival, so busy connections share a node's bandwidth equally, and a
//! small message on an idle connection waits for at most one turn of each. `sennit bench` emulates
//! its links in the same way.

use std::collections::{BTreeMap, VecDeque};

use sennit_protocol::Channel;
use sennit_wire::{NodeId, Time, Wire};

use super::{Event, Message, Party, World};
use crate::limits::transfer_time;

const TURN_BYTES: u64 = 16 << 10;

/// A node has one connection to a peer for each channel, but this many for bulk to another region.
const REMOTE_BULK_CONNECTIONS: u8 = 8;

/// One direction of one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Flow {
    from: Party,
    to: Party,
    channel: u8,
    number: u8,
}

#[derive(Default)]
pub(super) struct Bandwidth {
    /// Only flows with a turn under way are here.
    queues: BTreeMap<Flow, SendQueue>,
    cards: BTreeMap<NodeId, Card>,
}

#[derive(Default)]
struct SendQueue {
    messages: VecDeque<Queued>,
    bytes: u64,
}

struct Queued {
    message: Message,
    /// Not counting the turn that is under way.
    unsent_bytes: u64,
}

/// A node's network card.
#[derive(Default)]
struct Card {
    egress_free_at: Time,
    ingress_free_at: Time,
    sent_bytes: u64,
}

impl World {
    /// What the node has sent, if the shape limits the network.
    pub fn sent_bytes(&self, node: NodeId) -> u64 {
        self.bandwidth.cards.get(&node).map_or(0, |card| card.sent_bytes)
    }

    /// Sends a message as fast as the shape's limits allow, and charges a node's CPU for it.
    pub(super) fn transmit(&mut self, from: Party, to: Party, message: Message) {
        let limits = self.shape.limits;
        if !limits.limits_network() && limits.cpu.per_kib.is_zero() {
            return self.send(from, to, message);
        }
        let bytes = match &message {
            Message::Peer(message) => message.to_bytes().len(),
            Message::Request(_, request) => request.to_bytes().len(),
            Message::Response(_, response) => response.to_bytes().len(),
        };
        if let Party::Node(node) = from {
            self.charge_cpu(node, limits.cpu.per_kib * bytes as u32 / 1024);
        }
        let flow = self.choose_flow(from, to, &message);
        let is_idle = !self.bandwidth.queues.contains_key(&flow);
        let queue = self.bandwidth.queues.entry(flow).or_default();
        queue.messages.push_back(Queued { message, unsent_bytes: bytes as u64 });
        queue.bytes += bytes as u64;
        if is_idle {
            self.take_turn(flow);
        }
    }

    fn choose_flow(&self, from: Party, to: Party, message: &Message) -> Flow {
        let (Party::Node(sender), Party::Node(receiver), Message::Peer(message)) = (from, to, message) else {
            return Flow { from, to, channel: 0, number: 0 };
        };
        let channel = message.channel();
        let is_wide = channel == Channel::Bulk && self.region_of(sender) != self.region_of(receiver);
        let numbers = 0..if is_wide { REMOTE_BULK_CONNECTIONS } else { 1 };
        let flows = numbers.map(|number| Flow { from, to, channel: channel as u8, number });
        let backlog = |flow: &Flow| self.bandwidth.queues.get(flow).map(|queue| queue.bytes);
        flows.min_by_key(backlog).expect("there is at least one connection")
    }

    /// Sends on the messages that the flow's last turn finished, and begins its next turn.
    pub(super) fn take_turn(&mut self, flow: Flow) {
        let mut queue = self.bandwidth.queues.remove(&flow).expect("a flow with a turn has a queue");
        while let Some(Queued { message, .. }) = queue.messages.pop_front_if(|it| it.unsent_bytes == 0) {
            self.send(flow.from, flow.to, message);
        }
        if queue.messages.is_empty() {
            return;
        }
        let bytes = queue.bytes.min(TURN_BYTES);
        queue.bytes -= bytes;
        let mut left = bytes;
        for queued in &mut queue.messages {
            let part = left.min(queued.unsent_bytes);
            (queued.unsent_bytes, left) = (queued.unsent_bytes - part, left - part);
            if left == 0 {
                break;
            }
        }
        self.bandwidth.queues.insert(flow, queue);
        let ends = self.reserve(flow, bytes);
        self.agenda.push(ends, Event::Turn(flow));
    }

    /// Returns when the slowest of the flow's limits has carried the bytes.
    fn reserve(&mut self, flow: Flow, bytes: u64) -> Time {
        let (now, limits) = (self.now, self.shape.limits);
        let mut ends = now + transfer_time(bytes, limits.connection_bytes_per_s);
        let mut occupy = |free_at: &mut Time| {
            *free_at = now.max(*free_at) + transfer_time(bytes, limits.node_bytes_per_s);
            ends = ends.max(*free_at);
        };
        if let Party::Node(node) = flow.from {
            let card = self.bandwidth.cards.entry(node).or_default();
            card.sent_bytes += bytes;
            occupy(&mut card.egress_free_at);
        }
        if let Party::Node(node) = flow.to {
            occupy(&mut self.bandwidth.cards.entry(node).or_default().ingress_free_at);
        }
        ends
    }

    /// What a process had yet to send dies with it.
    pub(super) fn drop_unsent(&mut self, node: NodeId) {
        let queues = self.bandwidth.queues.iter_mut().filter(|(flow, _)| flow.from == Party::Node(node));
        queues.for_each(|(_, queue)| *queue = SendQueue::default());
    }
}
