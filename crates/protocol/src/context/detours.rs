//! Routing round a cut link between two nodes of a region, by one hop through a third, as in RON (Andersen et al., 2001).
//!
//! Any two heads must talk, for atomic appends and for epochs, and a new controller needs every node. The controller cannot
//! see to that, since it hears both ends of a cut link. So each node watches its own links. Every neighbour sends it an
//! inventory twice a second, or heartbeats while there is no controller, so silence means a dead node or a cut.
//!
//! ```text
//! b hears nothing from a:   b ──Unheard──▶ c ──Unheard──▶ a
//! for as long as b asks:    b ◀─────────── c ◀─────────── a
//! ```
//!
//! `b` asks only through a node that it hears, and `c` passes that on only if it hears `a`. So the path back works, even if
//! links are cut in one direction, and nothing is sent on to a dead node.
//!
//! Only the control channel is never quiet. If another is cut alone, its sender's driver notices, and the sender tells the
//! receiver, which then counts the link as silent.
//!
//! A detour can only delay, lose or reorder a message, as any link may. A node takes nothing by a detour unless it has asked
//! for one, so a second process of a neighbour that it hears cannot reach it that way.

use std::collections::BTreeMap;

use sennit_wire::{NodeId, Time};

use super::NodeContext;
use crate::diagnostics::DIAGNOSTICS;
use crate::messages::{Detour, DetourMessage, Message};
use crate::timeouts::{
    DETOUR_INTERVAL, DETOUR_LEASE, DETOUR_TRANSIT_TIMEOUT, INVENTORY_TIMEOUT, LINK_SILENCE_TIMEOUT,
    OWN_PAUSE_THRESHOLD,
};

#[derive(Default)]
pub(crate) struct Detours {
    inbound: BTreeMap<NodeId, Inbound>,
    /// The way to each neighbour that has asked for a detour.
    outbound: BTreeMap<NodeId, Relay>,
    checked_at: Time,
    /// Chooses which neighbour to try as a relay.
    turn: usize,
}

/// The link from one neighbour.
struct Inbound {
    /// When its control channel last brought a message, and since when it has had no silence.
    heard_at: Time,
    heard_since: Time,
    /// When it last said that its other channels do not get through.
    blocked_at: Option<Time>,
    asked_at: Option<Time>,
    /// The last that brought one of its messages.
    relay: Option<Relay>,
}

impl Inbound {
    fn is_silent(&self, now: Time) -> bool {
        now - self.heard_at >= LINK_SILENCE_TIMEOUT
    }

    fn is_blocked(&self, now: Time) -> bool {
        self.blocked_at.is_some_and(|at| now - at < LINK_SILENCE_TIMEOUT)
    }
}

#[derive(Clone, Copy)]
struct Relay {
    node: NodeId,
    used_at: Time,
}

impl Relay {
    fn if_current(self, now: Time) -> Option<NodeId> {
        (now - self.used_at < DETOUR_LEASE).then_some(self.node)
    }
}

impl Detours {
    pub fn record_heard(&mut self, now: Time, node: NodeId) {
        let Some(link) = self.inbound.get_mut(&node) else { return };
        if link.is_silent(now) {
            link.heard_since = now;
        }
        link.heard_at = now;
    }

    fn hears(&self, now: Time, node: NodeId) -> bool {
        self.inbound.get(&node).is_some_and(|link| !link.is_silent(now) && !link.is_blocked(now))
    }

    /// The neighbours whose direct links have been down for long enough that the controller and the operator should know.
    pub fn lasting_cuts(&self, now: Time) -> impl Iterator<Item = NodeId> {
        let has_lasted =
            move |link: &Inbound| now - link.heard_at >= INVENTORY_TIMEOUT || link.is_blocked(now);
        self.inbound.iter().filter(move |(_, link)| has_lasted(link)).map(|(node, _)| *node)
    }

    /// Whether the node is running, though the link to it or from it is cut.
    pub fn is_behind_cut(&self, now: Time, node: NodeId) -> bool {
        self.relay_to(now, node).is_some() || (!self.hears(now, node) && self.relay_from(now, node).is_some())
    }

    fn relay_from(&self, now: Time, node: NodeId) -> Option<NodeId> {
        self.inbound.get(&node)?.relay?.if_current(now)
    }

    fn relay_to(&self, now: Time, node: NodeId) -> Option<NodeId> {
        self.outbound.get(&node)?.if_current(now)
    }
}

impl NodeContext {
    /// Asks each silent neighbour for a detour.
    pub fn tick_detours(&mut self) {
        if !self.is_period_start(DETOUR_INTERVAL) {
            return;
        }
        let (now, mut neighbours) = (self.now, self.region_nodes(&self.map));
        neighbours.remove(&self.setup.me.node);
        let detours = &mut self.flow.detours;
        let own_pause = (now - detours.checked_at).saturating_sub(OWN_PAUSE_THRESHOLD);
        (detours.checked_at, detours.turn) = (now, detours.turn + 1);
        detours.inbound.retain(|node, _| neighbours.contains(node));
        for node in &neighbours {
            let link = detours.inbound.entry(*node).or_insert(Inbound {
                heard_at: now,
                heard_since: now,
                blocked_at: None,
                asked_at: None,
                relay: None,
            });
            link.heard_at = now.min(link.heard_at + own_pause);
        }
        let (heard, silent): (Vec<_>, Vec<_>) =
            neighbours.into_iter().partition(|it| detours.hears(now, *it));
        let candidate = detours.turn.checked_rem(heard.len()).map(|place| heard[place]);
        for node in silent {
            let detours = &mut self.flow.detours;
            detours.inbound.entry(node).and_modify(|link| link.asked_at = Some(now));
            let present = detours.relay_from(now, node).filter(|it| Some(*it) != candidate);
            for relay in present.into_iter().chain(candidate) {
                self.send(relay, self.detour(node, DetourMessage::Unheard));
            }
        }
    }

    /// A node that has only just been heard again is not told, since its channels connect one after another. One that is heard
    /// only by a detour is told, since it may still hear this one's control channel (BUG-4764).
    pub fn report_blockage(&mut self, to: NodeId) {
        let (now, detours) = (self.now, &self.flow.detours);
        let is_steady = |link: &Inbound| match link.is_silent(now) {
            true => detours.relay_from(now, to).is_some(),
            false => now - link.heard_since >= LINK_SILENCE_TIMEOUT,
        };
        if detours.inbound.get(&to).is_some_and(is_steady) {
            self.send(to, self.detour(to, DetourMessage::Blocked));
        }
    }

    /// The first hop of a message, and the form in which it goes there.
    pub(super) fn route(&self, to: NodeId, message: Message) -> (NodeId, Message) {
        if let Some(relay) = self.flow.detours.relay_to(self.now, to)
            && let Some(body) = DetourMessage::of(&message)
        {
            return (relay, self.detour(to, body));
        }
        (to, message)
    }

    fn detour(&self, to: NodeId, body: DetourMessage) -> Message {
        Message::Detour(Box::new(Detour { from: self.setup.me.node, to, body }))
    }

    /// Returns the message and its first sender, if it is for one of this node's roles.
    pub fn handle_detour(&mut self, hop: NodeId, detour: Box<Detour>) -> Option<(NodeId, Message)> {
        let (now, from) = (self.now, detour.from);
        if detour.to != self.setup.me.node {
            if hop == from && self.flow.detours.hears(now, detour.to) {
                self.send(detour.to, Message::Detour(detour));
            }
            return None;
        }
        let link = self.flow.detours.inbound.get_mut(&from)?;
        if hop == from {
            if matches!(detour.body, DetourMessage::Blocked) {
                link.blocked_at = Some(now);
            }
            return None;
        }
        if !matches!(detour.body, DetourMessage::Unheard) {
            link.asked_at.filter(|at| now - *at < DETOUR_TRANSIT_TIMEOUT)?;
            link.relay = Some(Relay { node: hop, used_at: now });
        }
        let message = match detour.body {
            DetourMessage::Unheard => {
                self.grant_detour(from, hop);
                return None;
            }
            DetourMessage::Hello | DetourMessage::Blocked => return None,
            DetourMessage::Control(message) => Message::Control(message),
            DetourMessage::Lanes(parts) => Message::Lanes(parts),
            DetourMessage::Archive(message) => Message::Archive(message),
            DetourMessage::Settings(message) => Message::Settings(message),
            DetourMessage::History(message) => Message::History(message),
            DetourMessage::Shipping(message) => Message::Shipping(message),
            DetourMessage::ShippingBatch(batch) => Message::ShippingBatch(batch),
        };
        Some((from, message))
    }

    /// A relay is kept until it has missed two requests, so that messages stay in order.
    fn grant_detour(&mut self, to: NodeId, relay: NodeId) {
        let (now, present) = (self.now, self.flow.detours.outbound.get(&to));
        if present.is_some_and(|it| it.node != relay && now - it.used_at < DETOUR_LEASE / 2) {
            return;
        }
        if self.flow.detours.relay_to(now, to) != Some(relay) {
            let (node, relay) = (self.node_name(to), self.node_name(relay));
            tracing::warn!(target: DIAGNOSTICS, node, relay, "sending by a detour to a node that does not hear this one");
        }
        self.flow.detours.outbound.insert(to, Relay { node: relay, used_at: now });
        for hop in [relay, to] {
            self.send(hop, self.detour(to, DetourMessage::Hello));
        }
    }
}
