//! Forming a controller where there is none: in a new region, after a power cut, or after most of
//! the members have been lost.
//!
//! It takes a promise from *every* node. Any one of them might be the last to remember a generation
//! that committed something, or be the last member of the old controller. So nothing that the old
//! controller decided and anyone acted on is forgotten, and nothing more that it decides is followed.
//!
//! A promise is on disk before it is given. So whichever one disk survives, the next incarnation is
//! higher than any that a client, another region or an old copy of a disk has heard of.
//!
//! A node that loses its disk may still follow the old controller again. Promises are therefore
//! gathered until two rounds in a row are answered by the same runs. Between those rounds there was
//! a moment when all had promised, and the later round tells all that came before.

use std::collections::BTreeSet;

use sennit_wire::NodeId;

use super::consensus::Consensus;
use super::map::{Incarnation, Map, Member, Service, Version};
use super::{Control, ControlMessage, send};
use crate::host::Host;

pub(super) struct Forming {
    promised_by: BTreeSet<Member>,
    /// Those who promised in the round before.
    promised_before: BTreeSet<Member>,
    newest: Map,
}

impl Forming {
    fn nodes(&self) -> BTreeSet<NodeId> {
        self.promised_by.iter().map(|member| member.node).collect()
    }
}

impl Control {
    /// The node with the lowest id asks, once every node has said that it knows of no leader.
    pub(super) fn consider_forming(&mut self, host: &mut Host) {
        if self.leader(host).is_some() || self.consensus.as_ref().is_some_and(Consensus::is_leader) {
            self.forming = None;
            return;
        }
        let everyone =
            self.everyone(host, self.forming.as_ref().map_or(&host.map, |forming| &forming.newest));
        let is_orphan =
            |node: &NodeId| self.roll.alive(host, *node).is_some_and(|heartbeat| heartbeat.orphan);
        if everyone.first() != Some(&host.me.node)
            || (self.forming.is_none() && !everyone.iter().all(is_orphan))
        {
            return;
        }
        if self.forming.is_none() {
            self.begin_round(host, BTreeSet::new(), Map::clone(&host.map));
        }
        // This node is asked each time, so that an answer comes even if the rest were forgotten.
        let promised_by = self.forming.as_ref().map(Forming::nodes).unwrap_or_default();
        let me = host.me.node;
        for node in everyone.into_iter().filter(|node| !promised_by.contains(node) || *node == me) {
            send(host, node, ControlMessage::Form(self.promised));
        }
    }

    fn begin_round(&mut self, host: &mut Host, promised_before: BTreeSet<Member>, newest: Map) {
        let incarnation = self.promised.next(host.random.u16(..));
        self.promise(host, incarnation);
        self.forming = Some(Forming { promised_by: BTreeSet::new(), promised_before, newest });
    }

    pub(super) fn hear_promise(
        &mut self,
        host: &mut Host,
        from: Member,
        incarnation: Incarnation,
        mut map: Map,
    ) {
        let Some(mut forming) = self.forming.take_if(|_| incarnation == self.promised) else { return };
        forming.promised_by.insert(from);
        if map.version > forming.newest.version {
            std::mem::swap(&mut forming.newest, &mut map);
        }
        forming.newest.births.fill_from(&map.births);
        if !self.everyone(host, &forming.newest).is_subset(&forming.nodes()) {
            self.forming = Some(forming);
        } else if forming.promised_by.is_subset(&forming.promised_before) {
            self.found(host, forming.newest);
        } else {
            self.begin_round(host, forming.promised_by, forming.newest);
        }
    }

    fn found(&mut self, host: &mut Host, mut map: Map) {
        tracing::info!(incarnation = ?self.promised, "forming the controller");
        if map.has_history() {
            reached!("the controller was formed again");
        }
        map.version = Version { incarnation: self.promised, number: 1 };
        map.controllers = vec![host.me];
        for (_, info) in host.cluster.nodes().filter(|(origin, _)| *origin == host.origin) {
            map.nodes.entry(info.id).or_insert_with(|| (info.clone(), Service::Serving));
        }
        for (_, (_, service)) in map.nodes.iter_mut().filter(|(node, _)| self.forgotten.contains(node)) {
            *service = Service::Forgotten;
        }
        if !map.births.is_known(host.origin) {
            map.births.0[host.origin] = host.random.u64(1..);
        }
        self.consensus = Some(Consensus::found(host.me.run, host.tuning.failure_timeout, map));
        self.roll.stir();
    }
}
