//! Bandwidth: a message waits in its flow's queue until its last byte has left, and only then
//! meets the [network](super::network)'s delays and faults.
//!
//! A connection sends one turn at a time, on its own limit, its sender's and its receiver's at once.
//! Turns are served in order of arrival, so busy connections share a node's bandwidth equally, and a
//! small message on an idle connection waits for at most one turn of each. `sennit bench` emulates
//! its links in the same way.
//!
//! A flow of control or data uses as many connections as a real link has. Any other uses one until the real
//! [`CongestionDetector`] finds that congested, and eight soon after. Its messages stay in order, except that a node's pages wait in the
//! real [`FairQueue`], where its other responses overtake them, as in a real node's outbox.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use sennit_link::stripe::{CongestionDetector, MAX_CONNECTIONS, chunk_bytes, unpaced_connections};
use sennit_protocol::{Channel, Input, PART_BYTES};
use sennit_wire::{FairQueue, NodeId, Response, Time, Wire};

use super::{Event, Message, Party, World};
use crate::limits::transfer_time;

const TURN_BYTES: u64 = 16 << 10;

/// A real outbox lets a page take its place in the order only while less than this is ahead of it.
const MAX_AHEAD_BYTES: u64 = 256 << 10;

/// A turn that fits in one packet arrives whole, so the receiver never waits in the middle of it.
const PACKET_BYTES: u64 = 1448;

/// For the invitation, TCP's handshake, TLS's, and the greeting.
const WIDENING_ROUND_TRIPS: u32 = 4;

/// About how long a real stream keeps its added connections after the last congestion.
const WIDE_FOR: Duration = Duration::from_secs(30);

/// One direction of one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Flow {
    from: Party,
    to: Party,
    /// A client's stream has none.
    channel: Option<Channel>,
}

#[derive(Default)]
pub(super) struct Bandwidth {
    queues: BTreeMap<Flow, SendQueue>,
    cards: BTreeMap<NodeId, Card>,
    /// The limit on each connection from a client, if it is not the shape's.
    uplink_bytes_per_s: Option<u64>,
    /// Flows with a limit for all of their connections together.
    thin_flows: BTreeMap<Flow, Card>,
}

#[derive(Default)]
struct SendQueue {
    messages: VecDeque<Queued>,
    /// Pages that have yet to take their place among the messages.
    bulk: FairQueue<Queued>,
    /// The bytes of the messages that no turn has taken yet.
    waiting_bytes: u64,
    /// The bytes of each turn that is under way, oldest first.
    turns: VecDeque<u64>,
    last_turn_ends: Time,
    detector: CongestionDetector,
    /// What each connection carried when the flow was last found congested.
    connection_bytes_per_s: u64,
    /// When it has its added connections.
    wide: Range<Time>,
}

impl SendQueue {
    /// A turn ends before a message that needs several. The small ones ahead of that would arrive in the first packets,
    /// and must not wait for the rest of the turn.
    fn next_turn_bytes(&self) -> u64 {
        let (taken, mut start) = (self.turns.iter().sum::<u64>(), 0);
        let mut whole_turn = self.waiting_bytes.min(TURN_BYTES);
        if self.connection_bytes_per_s > 0 {
            whole_turn = whole_turn.min(chunk_bytes(self.connection_bytes_per_s) as u64);
        }
        for queued in &self.messages {
            if start >= taken + whole_turn {
                break;
            } else if start > taken && queued.bytes > TURN_BYTES {
                return start - taken;
            }
            start += queued.unsent_bytes;
        }
        whole_turn
    }

    fn push(&mut self, queued: Queued) {
        let Some(Message::Response(_, response)) = &queued.message else { return self.admit(queued) };
        let Some(flow) = response.bulk_flow() else { return self.admit(queued) };
        let parts = if response.goes_in_parts() { response.clone().take_parts() } else { Vec::new() };
        let mut rest = queued.bytes;
        for part in parts {
            let Response::PagePart { bytes, .. } = part else { unreachable!("only parts are taken") };
            let bytes = bytes.len() as u64;
            rest -= bytes;
            self.bulk.push(flow, bytes as usize, Queued { message: None, bytes, unsent_bytes: bytes });
        }
        self.bulk.push(flow, rest as usize, Queued { bytes: rest, unsent_bytes: rest, ..queued });
    }

    fn admit(&mut self, queued: Queued) {
        self.waiting_bytes += queued.bytes;
        self.messages.push_back(queued);
    }

    /// Returns whether any bytes wait for a turn.
    fn admit_bulk(&mut self) -> bool {
        while self.waiting_bytes < MAX_AHEAD_BYTES
            && let Some(page) = self.bulk.pop()
        {
            self.admit(page);
        }
        self.waiting_bytes > 0
    }
}

struct Queued {
    /// Of a page that goes in parts, only the last part has it.
    message: Option<Message>,
    bytes: u64,
    /// Those in turns that are under way included.
    unsent_bytes: u64,
}

/// A node's network card.
#[derive(Default)]
struct Card {
    /// If it is not the shape's.
    bytes_per_s: Option<u64>,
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
    pub(super) fn transmit(&mut self, from: Party, to: Party, mut message: Message) {
        let limits = self.shape.limits;
        if !limits.limits_network() && limits.cpu.per_kib.is_zero() {
            return self.send(from, to, message);
        }
        let bytes = match &message {
            Message::Peer(message) => message.to_bytes().len(),
            Message::Request(_, request) => request.to_bytes().len(),
            Message::Response(_, response) => response.to_bytes().len(),
        };
        if let Message::Peer(message) = &mut message {
            message.set_wire_bytes(bytes);
        }
        if let Party::Node(node) = from {
            self.charge_cpu(node, limits.cpu.per_kib * bytes as u32 / 1024);
        }
        let channel = if let Message::Peer(message) = &message { Some(message.channel()) } else { None };
        let flow = Flow { from, to, channel };
        let queue = self.bandwidth.queues.entry(flow).or_default();
        queue.push(Queued { message: Some(message), bytes: bytes as u64, unsent_bytes: bytes as u64 });
        self.begin_turns(flow);
    }

    /// Gives a turn to each of the flow's connections that has none, while there are bytes for it.
    fn begin_turns(&mut self, flow: Flow) {
        let mut queue = std::mem::take(self.bandwidth.queues.entry(flow).or_default());
        let connections = match (flow.from, flow.to, flow.channel) {
            (Party::Node(from), Party::Node(to), Some(channel @ (Channel::Control | Channel::Data))) => {
                channel
                    .connections(self.region_of(from) != self.region_of(to))
                    .min(unpaced_connections(queue.connection_bytes_per_s))
            }
            _ if queue.wide.contains(&self.now) => MAX_CONNECTIONS,
            _ => 1,
        };
        while queue.admit_bulk() && queue.turns.len() < connections {
            let bytes = queue.next_turn_bytes();
            queue.waiting_bytes -= bytes;
            queue.turns.push_back(bytes);
            if bytes > PACKET_BYTES {
                queue.detector.handle_wait(self.now);
            }
            // The receiver restores the order, so no turn counts before those ahead of it.
            queue.last_turn_ends = queue.last_turn_ends.max(self.reserve(flow, bytes));
            self.agenda.push(queue.last_turn_ends, Event::Turn(flow));
        }
        self.bandwidth.queues.insert(flow, queue);
    }

    /// Sends on the messages that the flow's oldest turn has finished.
    pub(super) fn end_turn(&mut self, flow: Flow) {
        let mut queue = self.bandwidth.queues.remove(&flow).expect("a flow with a turn has a queue");
        let (now, mut bytes) = (self.now, queue.turns.pop_front().expect("a turn ends once"));
        if let Some(bytes_per_s) = queue.detector.handle_bytes(bytes as usize, || now) {
            queue.connection_bytes_per_s = bytes_per_s / (queue.turns.len() as u64 + 1);
            if now >= queue.wide.end {
                // A link between nodes has its connections already, and the sender need only hear the report.
                let hops = if flow.channel.is_some() { 1 } else { 2 * WIDENING_ROUND_TRIPS };
                queue.wide.start = now + hops * self.hop(flow.from, flow.to);
            }
            queue.wide.end = now + WIDE_FOR;
        }
        while let Some(Queued { message, unsent_bytes, .. }) =
            queue.messages.pop_front_if(|first| first.unsent_bytes <= bytes)
        {
            bytes -= unsent_bytes;
            message.into_iter().for_each(|message| self.send(flow.from, flow.to, message));
        }
        if let Some(first) = queue.messages.front_mut() {
            let parts = |it: &Queued| (it.bytes - it.unsent_bytes) / PART_BYTES as u64;
            let before = parts(first);
            first.unsent_bytes -= bytes;
            if let Some(message) = first.message.as_ref().filter(|_| parts(first) > before) {
                self.report_part(flow, message, (first.bytes - first.unsent_bytes) as usize);
            }
        }
        self.bandwidth.queues.insert(flow, queue);
        self.begin_turns(flow);
    }

    /// Tells the receiver, as a real node's link does. Only a cut hides a part: other faults meet whole messages.
    fn report_part(&mut self, flow: Flow, message: &Message, arrived_bytes: usize) {
        let Party::Node(to) = flow.to else { return };
        match (flow.from, message) {
            _ if self.is_cut(flow.from, flow.to) => {}
            (Party::Node(from), Message::Peer(message)) => {
                self.send_part(from, to, message.channel(), arrived_bytes)
            }
            (_, &Message::Request(from, _)) if self.is_connected(to, from) => {
                self.give(to, Input::RequestPart(from))
            }
            _ => {}
        }
    }

    /// Gives one node's card another speed than the shape's, which must limit the network.
    pub fn limit_card(&mut self, node: NodeId, bytes_per_s: u64) {
        assert!(self.shape.limits.limits_network(), "messages take no time in this world");
        self.bandwidth.cards.entry(node).or_default().bytes_per_s = Some(bytes_per_s);
    }

    /// Slows one node's bulk channel to another. The shape must limit the network.
    pub fn limit_bulk(&mut self, from: NodeId, to: NodeId, bytes_per_s: u64) {
        assert!(self.shape.limits.limits_network(), "messages take no time in this world");
        let flow = Flow { from: Party::Node(from), to: Party::Node(to), channel: Some(Channel::Bulk) };
        self.bandwidth.thin_flows.entry(flow).or_default().bytes_per_s = Some(bytes_per_s);
    }

    /// Slows what clients send on each connection. The shape must limit the network.
    pub fn limit_uplinks(&mut self, bytes_per_s: u64) {
        self.bandwidth.uplink_bytes_per_s = Some(bytes_per_s);
    }

    /// Returns when the slowest of the flow's limits has carried the bytes.
    fn reserve(&mut self, flow: Flow, bytes: u64) -> Time {
        let (now, limits) = (self.now, self.shape.limits);
        let uplink = self.bandwidth.uplink_bytes_per_s.filter(|_| matches!(flow.from, Party::Client(_)));
        let mut ends = now + transfer_time(bytes, uplink.or(limits.connection_bytes_per_s));
        let mut occupy = |free_at: &mut Time, bytes_per_s: Option<u64>| {
            *free_at = now.max(*free_at) + transfer_time(bytes, bytes_per_s.or(limits.node_bytes_per_s));
            ends = ends.max(*free_at);
        };
        if let Some(link) = self.bandwidth.thin_flows.get_mut(&flow) {
            occupy(&mut link.egress_free_at, link.bytes_per_s);
        }
        if let Party::Node(node) = flow.from {
            let card = self.bandwidth.cards.entry(node).or_default();
            card.sent_bytes += bytes;
            occupy(&mut card.egress_free_at, card.bytes_per_s);
        }
        if let Party::Node(node) = flow.to {
            let card = self.bandwidth.cards.entry(node).or_default();
            occupy(&mut card.ingress_free_at, card.bytes_per_s);
        }
        ends
    }

    /// What a process had yet to send dies with it.
    pub(super) fn drop_unsent(&mut self, node: NodeId) {
        let queues = self.bandwidth.queues.iter_mut().filter(|(flow, _)| flow.from == Party::Node(node));
        for (_, queue) in queues {
            // Its turns still end, and finish nothing.
            let (turns, last_turn_ends) = (vec![0; queue.turns.len()].into(), queue.last_turn_ends);
            *queue = SendQueue { turns, last_turn_ends, ..SendQueue::default() };
        }
    }
}
