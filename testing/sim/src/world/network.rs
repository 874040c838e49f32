//! The network: how long a message takes, and whether it gets there.
//!
//! In fair network faults each channel between two parties keeps its order, as a TCP connection would.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use sennit_protocol::{Channel, ConnectionId, Input, LinkEvent, PeerMessage};
use sennit_wire::{CLIENT_VERSION, NodeId, Origin, Request, Response, Route, Time, Wire};

use super::{ClientId, Event, Fate, Trigger, World};
use crate::rng::{RngExt, ms};

/// How often a node that dials a dead process is refused.
const REFUSED_EVERY: Duration = ms(125);
/// One message in this many travels as bytes.
const ENCODE_ONE_IN: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    Node(NodeId),
    Client(ClientId),
}

#[derive(Clone, Debug)]
pub enum Message {
    Peer(PeerMessage),
    Request(ConnectionId, Request),
    Response(ConnectionId, Response),
}

#[derive(Clone, Debug)]
pub struct Envelope {
    pub from: Party,
    pub to: Party,
    pub message: Message,
}

/// The links that share their network faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    Inside(Origin),
    BetweenRegions,
}

/// What happens to each hundred messages.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkFaults {
    pub lost: u8,
    pub repeated: u8,
    /// Others overtake these.
    pub delayed: u8,
    pub longest_delay: Duration,
}

pub(super) struct Network {
    /// How many cuts each one-way link has.
    cuts: BTreeMap<(Party, Party), u32>,
    faults: BTreeMap<Scope, NetworkFaults>,
    /// For each sender and receiver among the nodes.
    links: Vec<Link>,
    held: Vec<Envelope>,
    pub last_connection: u64,
    stalled_until: Time,
}

#[derive(Clone, Default)]
struct Link {
    /// For each channel, the time before which nothing more can arrive.
    arrivals: [Time; 3],
    refuse_at: Time,
}

impl Network {
    pub fn new(nodes: usize) -> Self {
        let (cuts, faults, links) = (BTreeMap::new(), BTreeMap::new(), vec![Link::default(); nodes * nodes]);
        Self { cuts, faults, links, held: Vec::new(), last_connection: 0, stalled_until: Time::default() }
    }

    pub fn is_cut(&self, from: Party, to: Party) -> bool {
        self.cuts.contains_key(&(from, to))
    }
}

impl World {
    /// Silently loses what `from` sends to `to`, until each such cut has been mended.
    #[track_caller]
    pub fn cut(&mut self, from: Party, to: Party) {
        self.script.arm(Trigger::Cut { from, to });
        *self.network.cuts.entry((from, to)).or_default() += 1;
    }

    pub(crate) fn is_cut(&self, from: Party, to: Party) -> bool {
        self.network.is_cut(from, to)
    }

    pub fn mend(&mut self, from: Party, to: Party) {
        if let Some(cuts @ 2..) = self.network.cuts.remove(&(from, to)) {
            self.network.cuts.insert((from, to), cuts - 1);
        }
    }

    /// Holds up one connection for so long, as TCP does while it retransmits.
    pub fn stall(&mut self, from: NodeId, to: NodeId, channel: Channel, duration: Duration) {
        trace!("stall: n{from} > n{to} {channel:?} for {duration:?}");
        let until = self.now + duration;
        let latest = &mut self.link(from, to).arrivals[channel as usize];
        *latest = until.max(*latest);
        self.network.stalled_until = until.max(self.network.stalled_until);
    }

    /// Whether a connection is still held up. No heal ends that early, since its messages are on their way.
    pub(crate) fn has_stall(&self) -> bool {
        self.now < self.network.stalled_until
    }

    /// The one-way links between regions that are cut.
    pub(crate) fn remote_cuts(&self) -> Vec<(Party, Party)> {
        let cuts = self.network.cuts.keys().copied();
        cuts.filter(|(from, to)| self.place_of(*from) != self.place_of(*to)).collect()
    }

    /// The pairs of regions in which some lane has no whole link from any of its replicas in one to any in the other,
    /// the lower first.
    pub(crate) fn split_regions(&self) -> Vec<(Origin, Origin)> {
        let pairs = self.remote_cuts().into_iter().map(|(from, to)| (self.place_of(from), self.place_of(to)));
        let mut pairs: Vec<_> = pairs.map(|(from, to)| (from.min(to), from.max(to))).collect();
        pairs.sort_unstable();
        pairs.dedup();
        let is_whole = |one, other| !self.is_cut(one, other) && !self.is_cut(other, one);
        let routes = |region| {
            let servers = self.nodes_of(region).into_iter().filter_map(|node| self.server(node));
            servers.map(|it| it.report().routes).max_by_key(|it| it.version).unwrap_or_default().lanes
        };
        pairs.retain(|(one, other)| {
            let (near, far) = (routes(*one), routes(*other));
            let is_joined = |(near, far): (&Route, &Route)| {
                let reaches = |from| far.replicas.iter().any(|to| is_whole(from, Party::Node(*to)));
                near.replicas.iter().copied().map(Party::Node).any(reaches)
            };
            near.is_empty() || far.is_empty() || !near.iter().zip(&far).all(is_joined)
        });
        pairs
    }

    /// Loses what other nodes have sent to this one, as a reboot does by ending its connections. Otherwise a
    /// delayed message can reach the next process, and give an empty disk a map from long ago.
    pub(crate) fn discard_messages_to(&mut self, node: NodeId) {
        let is_for_node = |it: &Envelope| it.to == Party::Node(node) && it.peer().is_some();
        self.agenda.retain(|event| !matches!(event, Event::Arrival(envelope) if is_for_node(envelope)));
    }

    pub fn mend_all(&mut self) {
        self.network.cuts.clear();
    }

    pub fn set_faults(&mut self, scope: Scope, faults: Option<NetworkFaults>) {
        trace!("weather {scope:?}: {faults:?}");
        match faults {
            Some(faults) => self.network.faults.insert(scope, faults),
            None => self.network.faults.remove(&scope),
        };
    }

    /// The messages that filters have kept, oldest first.
    pub fn held(&self) -> &[Envelope] {
        &self.network.held
    }

    pub fn take_held(&mut self) -> Vec<Envelope> {
        std::mem::take(&mut self.network.held)
    }

    /// Delivers a message at once, past any filter.
    pub fn deliver(&mut self, envelope: Envelope) {
        self.schedule(Duration::ZERO, Event::Arrival(Box::new(envelope)));
    }

    fn place_of(&self, party: Party) -> Origin {
        match party {
            Party::Node(node) => self.region_of(node),
            Party::Client(client) => self.clients[client.0].region,
        }
    }

    fn scope(&self, from: Party, to: Party) -> Scope {
        let region = self.place_of(from);
        if region == self.place_of(to) { Scope::Inside(region) } else { Scope::BetweenRegions }
    }

    pub(super) fn hop(&mut self, from: Party, to: Party) -> Duration {
        let delay = |party| match party {
            Party::Node(node) => {
                self.node(node).link_delay + self.shape.limits.noise.delay_of(node, self.now)
            }
            Party::Client(_) => Duration::ZERO,
        };
        let least = self.shape.local_hop / 2 + delay(from) + delay(to);
        let local = least + self.random.up_to(self.shape.local_hop / 2);
        if self.scope(from, to) == Scope::BetweenRegions { self.shape.remote_hop + local } else { local }
    }

    pub(super) fn send(&mut self, from: Party, to: Party, mut message: Message) {
        if let Some(parts) = self.script.split_batch(&mut message) {
            return parts.into_iter().for_each(|part| self.send(from, to, part));
        }
        let message = if self.random.one_in(ENCODE_ONE_IN) { through_bytes(message) } else { message };
        let envelope = Box::new(Envelope { from, to, message });
        let fate = self.script.judge(&envelope);
        let mut arrival = self.now + self.hop(from, to);
        if let Some(latest) = self.latest_arrival(&envelope) {
            arrival = arrival.max(*latest);
            *latest = arrival;
        }
        match fate {
            Fate::Deliver => {}
            Fate::Lose => return self.lose(&envelope),
            Fate::Hold => return self.network.held.push(*envelope),
            Fate::Delay(delay) => arrival = arrival + delay,
        }
        if let Some(&faults) = self.network.faults.get(&self.scope(from, to)) {
            if self.random.u8(..100) < faults.lost {
                return self.lose(&envelope);
            }
            if self.random.u8(..100) < faults.repeated {
                self.agenda.push(
                    arrival + self.random.any_scale(faults.longest_delay),
                    Event::Arrival(envelope.clone()),
                );
            }
            if self.random.u8(..100) < faults.delayed {
                arrival = arrival + self.random.any_scale(faults.longest_delay);
            }
        }
        self.agenda.push(arrival, Event::Arrival(envelope));
    }

    /// Tells of an unfinished message, after the same delay as a whole one and in order with those.
    pub(super) fn send_part(&mut self, from: NodeId, to: NodeId, channel: Channel, arrived_bytes: usize) {
        let arrival = self.now + self.hop(Party::Node(from), Party::Node(to));
        let latest = &mut self.link(from, to).arrivals[channel as usize];
        *latest = arrival.max(*latest);
        let (arrival, event) = (*latest, LinkEvent::Progress { channel, arrived_bytes });
        self.agenda.push(arrival, Event::Link { hearer: to, peer: from, event });
    }

    fn link(&mut self, from: NodeId, to: NodeId) -> &mut Link {
        &mut self.network.links[usize::from(from.0) * self.nodes.len() + usize::from(to.0)]
    }

    /// When the last message that this one must follow will arrive.
    fn latest_arrival(&mut self, envelope: &Envelope) -> Option<&mut Time> {
        match (envelope.from, envelope.to, &envelope.message) {
            (Party::Node(from), Party::Node(to), Message::Peer(message)) => {
                Some(&mut self.link(from, to).arrivals[message.channel() as usize])
            }
            (Party::Client(client), Party::Node(node), _) => Some(&mut self.line(client, node).arrivals[0]),
            (Party::Node(node), Party::Client(client), _) => Some(&mut self.line(client, node).arrivals[1]),
            _ => None,
        }
    }

    /// Routes are never asked for, so a connection that loses them must end, as a real one would.
    fn lose(&mut self, envelope: &Envelope) {
        trace!("lost: {envelope}");
        if let (Party::Node(node), Party::Client(client)) = (envelope.from, envelope.to)
            && let Message::Response(connection, Response::Routes(_)) = envelope.message
        {
            self.schedule_reset(client, node, connection);
        }
    }

    pub(super) fn arrive(&mut self, envelope: Envelope) {
        if self.network.is_cut(envelope.from, envelope.to) {
            self.script.fire(Trigger::Cut { from: envelope.from, to: envelope.to });
            return self.lose(&envelope);
        }
        trace!("{envelope}");
        match (envelope.from, envelope.to, envelope.message) {
            (Party::Node(from), Party::Node(to), Message::Peer(message)) => match self.server(to) {
                Some(_) => self.give(to, Input::Peer { from, message }),
                None => self.refuse(from, to),
            },
            (Party::Client(client), Party::Node(node), Message::Request(connection, request)) => {
                self.receive_request(client, node, connection, request);
            }
            (Party::Node(node), Party::Client(client), Message::Response(connection, response)) => {
                self.receive_response(client, node, connection, response);
            }
            (from, to, message) => panic!("{from} cannot send {to} {message:?}"),
        }
    }

    /// A machine whose process is gone says so, unless the machine is gone too.
    pub(super) fn refuse(&mut self, hearer: NodeId, gone: NodeId) {
        let (now, from, to) = (self.now, Party::Node(gone), Party::Node(hearer));
        if !self.node(gone).is_silent
            && !self.network.is_cut(from, to)
            && now >= self.link(hearer, gone).refuse_at
        {
            self.link(hearer, gone).refuse_at = now + REFUSED_EVERY;
            let hop = self.hop(from, to);
            self.schedule(hop, Event::Link { hearer, peer: gone, event: LinkEvent::Closed });
        }
    }
}

fn through_bytes(message: Message) -> Message {
    fn round_trip<T: Wire>(value: &T) -> T {
        let bytes = value.to_versioned_bytes(CLIENT_VERSION);
        let decoded = T::from_versioned_bytes(bytes.clone()).expect("a message decodes");
        assert_eq!(decoded.to_versioned_bytes(CLIENT_VERSION), bytes, "a message changed on the wire");
        decoded
    }
    match message {
        Message::Peer(message) => Message::Peer(round_trip(&message)),
        Message::Request(connection, request) => Message::Request(connection, round_trip(&request)),
        Message::Response(connection, response) => Message::Response(connection, round_trip(&response)),
    }
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node) => write!(f, "n{node}"),
            Self::Client(client) => write!(f, "c{}", client.0),
        }
    }
}

impl fmt::Display for Envelope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} > {} ", self.from, self.to)?;
        match &self.message {
            Message::Peer(message) => write!(f, "{message:?}"),
            Message::Request(_, request) => write!(f, "{request:?}"),
            Message::Response(_, response) => write!(f, "{response:?}"),
        }
    }
}
