//! The link: what a role may rely on between this node and another.
//!
//! | | Through | The contract |
//! |---|---|---|
//! | Sending | [`NodeContext::send`] | It never waits or fails. The message's kind gives its [`Channel`], and no channel queues behind another. A message to this node itself arrives in the same round. Inside a region, most go [round a cut link](super::detours). |
//! | Room | [`Scheduler::may_send`](crate::flow::Scheduler::may_send) | Background work asks before it sends. Everything else is bounded by its own window. |
//! | Progress | [`Links::silent_since`] | A role that waits for an answer counts its wait from when a slow message last moved. |
//! | Order | [`LinkEvent::Reset`] | Each channel delivers in order, or both ends hear that it was reset. A full queue drops no single message. |
//!
//! That is for speed. A role still repeats what it needs an answer to, and no promise rests on a link: the simulator
//! loses, repeats and reorders messages with no reset.
//!
//! A large message can take longer than `failure_timeout` to cross. Its receiver hears of each part, and once the message
//! has taken [`SLOW_MESSAGE_DELAY`] it tells the sender of them too. So fast links send nothing more.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use sennit_link::meter::{Meter, OwnQueues};
use sennit_wire::{Generation, Lane, NodeId, Request, Response, Time};

use super::NodeContext;
use super::outbox::Outbox;
#[cfg(doc)]
use crate::messages::LinkEvent;
use crate::messages::{
    Channel, ConnectionId, HeadMessage, HeadTime, LaneMessage, LinkBacklog, Message, Output, PART_BYTES,
    PeerMessage, ReplicaMessage, Replicate, ReplicationMessage, Timing, Vitals,
};
use crate::state::ClusterMap;
use crate::timeouts::{CLIENT_SILENCE_TIMEOUT, FULL_LINK_HOLD_DOWN, MAX_TRANSFER_WAIT, SLOW_MESSAGE_DELAY};

/// This node's end of its links to other nodes and to clients.
#[derive(Default)]
pub(crate) struct Links {
    peers: FxHashMap<NodeId, Peer>,
    clients: FxHashMap<ConnectionId, Client>,
    /// When a slow message last moved toward this node, and away from it.
    receiving_at: Option<Time>,
    sending_at: Option<Time>,
    /// From nodes and clients. The bytes leave out small requests.
    pub(super) received_bytes: u64,
    pub(super) received_messages: u64,
    /// Messages from this node to itself.
    loopback: VecDeque<Message>,
    pub(super) outbox: Outbox,
}

#[derive(Default)]
struct Peer {
    meter: Meter,
    /// When the first part of its unfinished bulk message came.
    bulk_began: Option<Time>,
    /// When a slow message last moved, to it or from it.
    moved_at: Option<Time>,
    /// When a whole part of some lane's [state](crate::lane::log::CatchUpParts) last did.
    state_moved_at: Option<Time>,
}

struct Client {
    heard_at: Time,
    /// When the first part of its unfinished request came.
    request_began: Option<Time>,
    /// What it must echo before it may change anything.
    challenge: Option<u64>,
    /// The last that came while it had no challenge. The handshake counts as the first.
    ping: PingTimes,
}

/// Each is by the clock of its own end.
#[derive(Clone, Copy)]
struct PingTimes {
    sent: Time,
    arrived: Time,
}

impl Client {
    /// A live client pings every second. After a longer silence, its bytes may have waited in a kernel or a proxy for a link to
    /// heal, while it died and its successor went on. A round trip shows that it is still there (promise 7).
    fn record_heard(&mut self, now: Time) {
        if now - self.heard_at >= CLIENT_SILENCE_TIMEOUT {
            self.challenge = Some(now.0);
        }
        self.heard_at = now;
    }

    /// A ping that has crossed as quickly as the last shows that the silence was the client's own pause.
    fn handle_ping(&mut self, ping: PingTimes) {
        let delay_since = |last: PingTimes| {
            (ping.arrived - last.arrived).saturating_sub(ping.sent.max(last.sent) - last.sent)
        };
        if self.challenge.is_none() || delay_since(self.ping) < SLOW_MESSAGE_DELAY {
            (self.challenge, self.ping) = (None, ping);
        }
    }
}

impl Links {
    pub fn has_loopback(&self) -> bool {
        !self.loopback.is_empty()
    }

    pub fn take_loopback(&mut self) -> Option<Message> {
        self.loopback.pop_front()
    }

    pub fn handle_message(&mut self, now: Time, from: NodeId, message: &PeerMessage) {
        let mut new_bytes = message.wire_bytes.into();
        if let Some(stamp) = message.stamp {
            let meter = &mut self.peers.entry(from).or_default().meter;
            meter.handle_stamp(now, stamp);
            if message.channel() == Channel::Data {
                new_bytes = meter.handle_whole(now, stamp, new_bytes);
            }
        }
        if message.channel() == Channel::Bulk {
            self.peers.entry(from).and_modify(|peer| peer.bulk_began = None);
        }
        self.received_bytes += new_bytes;
        self.received_messages += 1;
    }

    /// Returns whether the message is slow, so that its sender should be told that it is arriving.
    pub fn handle_data_part(&mut self, now: Time, from: NodeId, arrived_bytes: usize) -> bool {
        let peer = self.peers.entry(from).or_default();
        self.received_bytes += peer.meter.handle_part(now, arrived_bytes as u64);
        let is_slow = peer.meter.arriving_for(now) >= SLOW_MESSAGE_DELAY;
        if is_slow {
            (peer.moved_at, self.receiving_at) = (Some(now), Some(now));
        }
        is_slow
    }

    pub fn handle_bulk_part(&mut self, now: Time, from: NodeId) {
        let began = *self.peers.entry(from).or_default().bulk_began.get_or_insert(now);
        if now - began >= SLOW_MESSAGE_DELAY {
            self.receiving_at = Some(now);
        }
    }

    /// The node says that a slow message from this one is arriving.
    pub fn handle_receiving(&mut self, now: Time, node: NodeId) {
        self.sending_at = Some(now);
        self.record_progress(now, node);
    }

    /// The peer may be a new process, with another clock.
    pub fn handle_reset(&mut self, node: NodeId) {
        self.peers.entry(node).and_modify(|peer| peer.meter = Meter::default());
    }

    pub fn handle_connected(&mut self, now: Time, client: ConnectionId) {
        self.clients.insert(
            client,
            Client {
                heard_at: now,
                request_began: None,
                challenge: None,
                ping: PingTimes { sent: Time(0), arrived: now },
            },
        );
    }

    pub fn handle_request(&mut self, now: Time, client: ConnectionId, request: &Request) {
        self.received_messages += 1;
        let Some(client) = self.clients.get_mut(&client) else { return };
        client.record_heard(now);
        client.request_began = None;
        match *request {
            Request::Ping { sent_nanos } => {
                client.handle_ping(PingTimes { sent: Time(sent_nanos), arrived: now })
            }
            Request::Echo(number) if client.challenge == Some(number) => client.challenge = None,
            _ => {}
        }
    }

    pub fn challenge(&self, client: ConnectionId) -> Option<u64> {
        self.clients.get(&client)?.challenge
    }

    pub fn handle_request_part(&mut self, now: Time, client: ConnectionId) {
        let Some(client) = self.clients.get_mut(&client) else { return };
        let began = *client.request_began.get_or_insert(now);
        client.record_heard(now);
        self.received_bytes += PART_BYTES as u64;
        if now - began >= SLOW_MESSAGE_DELAY {
            self.receiving_at = Some(now);
        }
    }

    pub fn handle_disconnected(&mut self, client: ConnectionId) {
        self.clients.remove(&client);
    }

    /// None if it has gone.
    pub fn last_heard(&self, client: ConnectionId) -> Option<Time> {
        self.clients.get(&client).map(|it| it.heard_at)
    }

    pub fn record_progress(&mut self, now: Time, node: NodeId) {
        self.peers.entry(node).or_default().moved_at = Some(now);
    }

    /// When a wait for the node that began at `since` should count from. It is put off by [`MAX_TRANSFER_WAIT`] at most.
    pub fn silent_since(&self, node: NodeId, since: Time) -> Time {
        let moved_at = self.peers.get(&node).and_then(|peer| peer.moved_at);
        moved_at.map_or(since, |at| at.clamp(since, since + MAX_TRANSFER_WAIT))
    }

    /// Whether a slow message to or from any node has moved within this time.
    pub fn is_any_under_way(&self, now: Time, within: Duration) -> bool {
        self.peers.values().filter_map(|peer| peer.moved_at).any(|at| now - at < within)
    }

    pub fn record_state_part(&mut self, now: Time, node: NodeId) {
        let peer = self.peers.entry(node).or_default();
        (peer.moved_at, peer.state_moved_at) = (Some(now), Some(now));
    }

    /// When a part of some lane's state last went to the node or came from it, unless that was before `since`.
    pub fn last_state_part(&self, node: NodeId, since: Time) -> Time {
        self.peers.get(&node).and_then(|peer| peer.state_moved_at).map_or(since, |at| since.max(at))
    }

    /// Whether parts of some lane's state may still have been queued on the link at this time.
    pub fn has_moved_state(&self, node: NodeId, since: Time) -> bool {
        let moved_at = self.peers.get(&node).and_then(|peer| peer.state_moved_at);
        moved_at.is_some_and(|at| at + MAX_TRANSFER_WAIT > since)
    }

    /// The same as [`Self::silent_since`], for a part of a state, which waits behind those of all other lanes.
    pub fn stalled_since(&self, node: NodeId, since: Time) -> Time {
        self.silent_since(node, self.last_state_part(node, since))
    }

    /// Whether the node's last message had waited in a queue, or this node's own link is so full that all do.
    pub fn may_be_queued(&self, now: Time, node: NodeId) -> bool {
        let is_on_time = |peer: &Peer| peer.meter.is_late(now) == Some(false);
        self.peers.get(&node).is_some_and(|peer| peer.meter.was_late())
            || (self.own_queues(now).is_receiving && !self.peers.values().any(is_on_time))
    }

    /// The median over the peers in its region, so that one slow peer does not make this node seem slow.
    pub fn mean_round_trip(&self, now: Time) -> Option<Duration> {
        let mut means = Vec::from_iter(self.peers.values().filter_map(|it| it.meter.mean_round_trip(now)));
        means.sort_unstable();
        means.get(means.len().checked_sub(1)? / 2).copied()
    }

    /// The links' part of this node's vitals.
    pub(super) fn vitals(&self, now: Time, map: &ClusterMap) -> Vitals {
        let meters = || map.nodes.keys().filter_map(|node| Some((*node, &self.peers.get(node)?.meter)));
        let own = self.own_queues(now);
        let round_trips = || meters().filter_map(|(_, meter)| meter.round_trip(now, own));
        let backlog = |(from, meter): (NodeId, &Meter)| {
            let backlog = meter.backlog(now)?;
            let lasted_ms = backlog.lasted.as_millis() as u64;
            Some(LinkBacklog { from, lasted_ms, bytes_per_s: backlog.carried.bytes_per_s() })
        };
        // With one peer, either end could be the slow one.
        let round_trip = round_trips().min().filter(|_| round_trips().count() > 1);
        Vitals {
            round_trip_us: round_trip.map(|it| it.as_micros() as u64),
            mean_round_trip_us: self.mean_round_trip(now).map(|it| it.as_micros() as u64),
            link_bytes_per_s: meters().filter_map(|(_, meter)| meter.usual_bytes_per_s()).max(),
            backlogs: meters().filter_map(backlog).collect(),
            late_senders: meters()
                .filter(|(_, it)| it.is_late(now) == Some(true))
                .map(|(node, _)| node)
                .collect(),
            hears_any_on_time: meters().any(|(_, it)| it.is_late(now) == Some(false)),
            is_link_full: own.is_receiving || own.is_sending,
            ..Vitals::default()
        }
    }

    fn own_queues(&self, now: Time) -> OwnQueues {
        let is_recent = |at: Option<Time>| at.is_some_and(|at| now - at < FULL_LINK_HOLD_DOWN);
        OwnQueues { is_receiving: is_recent(self.receiving_at), is_sending: is_recent(self.sending_at) }
    }
}

impl NodeContext {
    pub fn send(&mut self, to: NodeId, message: Message) {
        if to == self.setup.me.node {
            self.flow.links.loopback.push_back(message);
        } else {
            let (to, message) = self.route(to, message);
            let timing = match self.map.nodes.contains_key(&to) {
                true => self.flow.scheduler.timing_for(self.now, to, message.channel() == Channel::Data),
                false => Timing::default(),
            };
            let own = self.flow.links.own_queues(self.now);
            let is_local = self.map.nodes.contains_key(&to);
            let stamp =
                is_local.then(|| self.flow.links.peers.entry(to).or_default().meter.stamp(self.now, own));
            let message = PeerMessage {
                version: self.peer_version(),
                region_uuid: self.region_uuid(),
                timing,
                stamp,
                wire_bytes: 0,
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

    pub fn respond(&mut self, to: ConnectionId, mut response: Response) {
        if let Response::Receipt { lag_ms, .. } = &mut response {
            *lag_ms = self.flow.scheduler.input_lag.millis();
            self.flow.interval.record_receipt(to);
        }
        self.outputs.push_back(Output::Response { to, response });
    }
}
