//! The table of paths: which nodes answer this one, through which neighbours, and what they have to ship.
//!
//! Signal: each node's answers to pings. An answer also lists the nodes that it reaches, as in a distance-vector protocol.
//! Action: messages for a silent node of another region go through a neighbour of either end, or of both. A relay keeps no
//!         state: a batch names its whole path, and answers come back along it.
//! Gauge:  `sennit status` names each node that cannot reach a region directly.
//!
//! A third region usually serves its own copy, and relays no record. But a region that is added must hear from each older
//! one what it has trimmed, which no other can say. So a third region's node is its last way to an older region.
//! Nor can any other answer a head's question, so a third region passes those on too.
//!
//! See journal/292.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{Lane, NodeId, Origin, Stream, Time};

use super::NodeContext;
use crate::messages::{Advert, Batch, HeadMessage, Message, Offer, ShippingMessage};
use crate::timeouts::{
    PATH_SILENCE_TIMEOUT, REGION_PING_INTERVAL, REGION_UNREACHABLE_TIMEOUT, SOURCE_SILENCE_TIMEOUT,
};

/// The nodes between the two ends of a path, in order.
pub(crate) type Relays = [Option<NodeId>; 2];

#[derive(Default)]
pub(crate) struct Paths {
    peers: BTreeMap<NodeId, Peer>,
    /// What this node has to ship, as of its last tick. It is sorted.
    pub offers: Vec<Offer>,
    /// The ways round direct paths that answer, but are slow.
    pub detours: BTreeMap<NodeId, Relays>,
    /// The way by which each receiver's last pull came.
    back: BTreeMap<NodeId, Relays>,
    /// This round's small messages.
    outbox: BTreeMap<(NodeId, Relays), Vec<ShippingMessage>>,
}

struct Peer {
    region: Origin,
    is_neighbour: bool,
    pinged: Time,
    /// When it last answered, or else when it was first pinged.
    heard: Time,
    has_answered: bool,
    /// When part of a large message last came from it. Its answers may be queued behind the rest.
    delivered: Time,
    /// The shortest, and the latest.
    round_trips: Option<(Duration, Duration)>,
    reaches: Vec<(NodeId, Option<NodeId>)>,
    reaches_sought: Vec<NodeId>,
    offers: Option<Vec<Offer>>,
    is_busy: bool,
    /// When its offers last came through relays.
    relayed: Option<Time>,
}

impl Peer {
    /// A node whose answers have been queueing, as when processors are short, gets longer.
    fn is_silent(&self, now: Time) -> bool {
        let queued = self.round_trips.map_or(Duration::ZERO, |(shortest, latest)| latest - shortest);
        now - self.heard.max(self.delivered)
            >= (PATH_SILENCE_TIMEOUT + 2 * queued).min(REGION_UNREACHABLE_TIMEOUT)
    }

    fn answers(&self, now: Time) -> bool {
        self.has_answered && !self.is_silent(now)
    }

    fn is_fresh(&self, now: Time) -> bool {
        self.has_answered && now - self.heard < REGION_PING_INTERVAL * 3 / 2
    }
}

/// What a node is known to have of a stream.
#[derive(Clone, Copy)]
pub(crate) enum Stock {
    Unknown,
    Nothing,
    Has(Offer),
}

impl Paths {
    pub fn record_ping(&mut self, now: Time, node: NodeId, region: Origin, is_neighbour: bool) {
        let (round_trips, reaches, reaches_sought, offers) = Default::default();
        let new = Peer {
            region,
            is_neighbour,
            pinged: now,
            heard: now,
            has_answered: false,
            delivered: now,
            round_trips,
            reaches,
            reaches_sought,
            offers,
            is_busy: false,
            relayed: None,
        };
        self.peers.entry(node).or_insert(new).pinged = now;
    }

    /// Forgets the nodes that are no longer pinged.
    pub fn expire(&mut self, now: Time) {
        self.peers.retain(|_, peer| now - peer.pinged < REGION_UNREACHABLE_TIMEOUT);
    }

    pub fn handle_advert(&mut self, now: Time, from: NodeId, advert: Advert) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let took = now - Time(advert.ping_nanos).min(now);
        peer.round_trips = Some((peer.round_trips.map_or(took, |(shortest, _)| shortest.min(took)), took));
        (peer.heard, peer.has_answered) = (now, true);
        (peer.reaches, peer.offers) = (advert.reaches, Some(advert.offers));
        (peer.reaches_sought, peer.is_busy) = (advert.reaches_sought, advert.is_busy);
    }

    /// It says nothing of the direct path.
    pub fn handle_relayed_advert(&mut self, now: Time, from: NodeId, advert: Advert) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        (peer.offers, peer.relayed) = (Some(advert.offers), Some(now));
    }

    /// A new connection shows a node to be back, a round trip before it can answer a ping.
    pub fn handle_up(&mut self, now: Time, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| !peer.answers(now)) {
            (peer.heard, peer.has_answered, peer.offers) = (now, true, None);
            peer.reaches.clear();
            peer.reaches_sought.clear();
        }
    }

    pub fn handle_bulk(&mut self, now: Time, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.delivered = now;
        }
    }

    pub fn last_part(&self, node: NodeId) -> Time {
        self.peers.get(&node).map_or(Time::default(), |peer| peer.delivered)
    }

    pub fn handle_down(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            (peer.has_answered, peer.heard, peer.delivered) = Default::default();
        }
    }

    pub fn answers(&self, now: Time, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.answers(now))
    }

    /// Whether it last said that it has no room to send another backlog.
    pub fn is_busy(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.is_busy)
    }

    pub fn round_trip(&self, node: NodeId) -> Duration {
        self.peers.get(&node).and_then(|peer| peer.round_trips).map_or(REGION_PING_INTERVAL, |it| it.0)
    }

    /// How long a source may say nothing. Its first answer takes a round trip, and perhaps one more for a connection.
    pub fn silence_timeout(&self, source: NodeId) -> Duration {
        SOURCE_SILENCE_TIMEOUT.max(2 * self.round_trip(source) + REGION_PING_INTERVAL)
    }

    /// The shortest path that works. A node that has yet to be tried is taken to answer.
    pub fn relays_to(&self, now: Time, node: NodeId) -> Option<Relays> {
        self.near_relays_to(now, node).or_else(|| {
            let is_open = |peer: &Peer| peer.answers(now) && peer.reaches_sought.contains(&node);
            self.peers.iter().find(|(_, peer)| is_open(peer)).map(|(relay, _)| [Some(*relay), None])
        })
    }

    /// The same, with no relay in a third region.
    pub fn near_relays_to(&self, now: Time, node: NodeId) -> Option<Relays> {
        let Some(target) = self.peers.get(&node) else { return Some(Relays::default()) };
        if !target.is_silent(now) {
            return Some(self.detours.get(&node).copied().unwrap_or_default());
        }
        let through = |(relay, peer): (&NodeId, &Peer)| {
            let is_near = peer.is_neighbour || peer.region == target.region;
            let (_, second) = peer.reaches.iter().find(|(reached, _)| *reached == node)?;
            let is_open = is_near && peer.answers(now) && (peer.is_neighbour || second.is_none());
            (is_open && !target.is_neighbour).then_some([Some(*relay), *second])
        };
        self.peers.iter().filter_map(through).min_by_key(|relays| relays[1].is_some())
    }

    /// The paths to a node that share the least with the direct one.
    pub fn other_ways(&self, now: Time, node: NodeId) -> Vec<Relays> {
        let region = self.peers.get(&node).map(|peer| peer.region);
        let is_beside =
            |other: &NodeId| *other != node && self.peers.get(other).map(|peer| peer.region) == region;
        let (mut long, mut short) = (Vec::new(), Vec::new());
        for (relay, peer) in self.peers.iter().filter(|(_, peer)| peer.answers(now)) {
            let direct = peer.reaches.iter().filter(|(_, second)| second.is_none()).map(|it| it.0);
            for reached in direct {
                if peer.is_neighbour && is_beside(&reached) {
                    long.push([Some(*relay), Some(reached)]);
                } else if reached == node && (peer.is_neighbour || is_beside(relay)) {
                    short.push([Some(*relay), None]);
                }
            }
        }
        if long.is_empty() { short } else { long }
    }

    pub fn stock(&self, now: Time, node: NodeId, stream: Stream) -> Stock {
        let is_relayed = |peer: &Peer| peer.relayed.is_some_and(|at| now - at < REGION_UNREACHABLE_TIMEOUT);
        let peer = self.peers.get(&node).filter(|peer| !peer.is_silent(now) || is_relayed(peer));
        let Some(offers) = peer.and_then(|peer| peer.offers.as_ref()) else { return Stock::Unknown };
        offers
            .binary_search_by_key(&stream, |it| it.stream)
            .map_or(Stock::Nothing, |it| Stock::Has(offers[it]))
    }

    /// The nodes that have answered this one's last ping. A neighbour is also told of those that they reach in their regions.
    pub fn reaches(&self, now: Time, is_for_neighbour: bool) -> Vec<(NodeId, Option<NodeId>)> {
        let fresh =
            || self.peers.iter().filter(|(_, it)| it.is_fresh(now) && it.is_neighbour != is_for_neighbour);
        let mut reaches = BTreeMap::from_iter(fresh().map(|(node, _)| (*node, None)));
        if is_for_neighbour {
            for (relay, peer) in fresh() {
                for (node, _) in &peer.reaches {
                    reaches.entry(*node).or_insert(Some(*relay));
                }
            }
        }
        reaches.into_iter().collect()
    }

    /// The nodes of these regions that have answered this one's last ping.
    pub fn reaches_in(&self, now: Time, regions: &[Origin]) -> Vec<NodeId> {
        let reached = self.peers.iter().filter(|(_, it)| it.is_fresh(now) && regions.contains(&it.region));
        reached.map(|(node, _)| *node).collect()
    }

    pub fn record_request(&mut self, receiver: NodeId, back: Relays) {
        self.back.insert(receiver, back);
    }

    pub fn relays_back(&self, receiver: NodeId) -> Relays {
        self.back.get(&receiver).copied().unwrap_or_default()
    }
}

impl NodeContext {
    /// Sends to a head in another region: by the shortest path, or else through any node that reaches that region.
    pub fn send_to_remote_head(&mut self, region: Origin, lane: Lane, message: HeadMessage) {
        match self.known.regions.referrer(self.now, region) {
            Some(referrer) if self.path_to_remote_head(region, lane).is_none() => {
                reached!("a head's message to another region went through a node that reaches it");
                self.send(referrer, Message::Shipping(ShippingMessage::Head(region, lane, Box::new(message))))
            }
            _ => self.forward_to_head(region, lane, message),
        }
    }

    /// It asks no further node to find a path, so a message cannot go round in circles.
    pub fn forward_to_head(&mut self, region: Origin, lane: Lane, message: HeadMessage) {
        if region == self.setup.origin {
            return self.send(self.setup.me.node, Message::Head(lane, message));
        }
        match self.path_to_remote_head(region, lane) {
            Some((head, [None, _])) => self.send(head, Message::Head(lane, message)),
            Some((head, relays)) => {
                self.send_batch(head, relays, vec![ShippingMessage::Head(region, lane, Box::new(message))])
            }
            None => {}
        }
    }

    fn path_to_remote_head(&self, region: Origin, lane: Lane) -> Option<(NodeId, Relays)> {
        let regions = &self.known.regions;
        let head = *regions.replicas(region, lane).first()?;
        if !regions.paths.answers(self.now, head)
            && let Some(relays @ [Some(_), _]) = regions.paths.relays_to(self.now, head)
        {
            return Some((head, relays));
        }
        regions.is_reachable(self.now, region).then_some((head, Relays::default()))
    }

    /// Sends a small message at the end of the round, along the best path.
    pub fn ask_source(&mut self, source: NodeId, message: ShippingMessage) {
        let paths = &mut self.known.regions.paths;
        let relays = paths.relays_to(self.now, source).unwrap_or_default();
        paths.outbox.entry((source, relays)).or_default().push(message);
    }

    /// The same, along the path that the receiver last used.
    pub fn answer_receiver(&mut self, receiver: NodeId, message: ShippingMessage) {
        let paths = &mut self.known.regions.paths;
        paths.outbox.entry((receiver, paths.relays_back(receiver))).or_default().push(message);
    }

    pub fn send_batches(&mut self) {
        while let Some(((to, relays), items)) = self.known.regions.paths.outbox.pop_first() {
            self.send_batch(to, relays, items);
        }
    }

    pub fn send_batch(&mut self, to: NodeId, [first, second]: Relays, items: Vec<ShippingMessage>) {
        let path = match first {
            Some(_) => [Some(self.setup.me.node), first, second, Some(to)].into_iter().flatten().collect(),
            None => Vec::new(),
        };
        self.send(first.unwrap_or(to), Message::ShippingBatch(Batch { path, items }));
    }
}
