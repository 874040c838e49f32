//! Forming a controller where there is none: in a new region, after a power cut, or after most of
//! the members have been lost.
//!
//! It takes a promise from *every* node. Any one of them might be the last to remember a generation
//! that committed something, or be the last member of the old controller. So nothing that the old
//! controller decided and anyone acted on is forgotten, and nothing more that it decides is followed.
//!
//! Nodes whose disks are all empty cannot tell a new region from one whose disks are not mounted.
//! They form a controller only once an operator has told them to found the region. A disk that
//! knows of no record in any lane counts as empty, even if it has a map.
//!
//! A node that an operator has excluded is not asked. Nor, if `exclude_after` is set, is one that has
//! been silent for that long. Both rest on an assumption, which docs/PROMISES.md states.
//!
//! A promise is on disk before it is given. So whichever one disk survives, the next incarnation is
//! higher than any that a client, another region or an old copy of a disk has heard of.
//!
//! A node that loses its disk may still follow the old controller again. Promises are therefore
//! gathered until two rounds in a row are answered by the same runs. Between those rounds there was
//! a moment when all had promised, and the later round tells all that came before.

use std::collections::BTreeSet;

use sennit_wire::{NodeId, Order};

use super::consensus::Consensus;
use super::map::{Exclusion, Incarnation, Map, Member, Service, Version};
use super::{Control, ControlMessage, send};
use crate::Tuning;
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

/// Commands that an operator has given while there is no controller to take them.
#[derive(Default)]
pub(super) struct PendingCommands {
    found: bool,
    forgotten: BTreeSet<NodeId>,
    excluded: BTreeSet<NodeId>,
}

impl PendingCommands {
    pub fn add(&mut self, order: Order) {
        match order {
            Order::Found => self.found = true,
            Order::Forget(node) => _ = self.forgotten.insert(node),
            Order::Exclude(node) => _ = self.excluded.insert(node),
            Order::Enlist(node) => _ = self.excluded.remove(&node),
            Order::Drain(_) | Order::Overrule(_) | Order::Retire(_) | Order::Finalize(_) => {}
        }
    }

    /// The node is running after all.
    pub fn cancel(&mut self, node: NodeId) {
        self.forgotten.remove(&node);
        self.excluded.remove(&node);
    }
}

/// Whether a controller may be formed without so many of a region's nodes, with no operator to say
/// that they are down. They may only be cut off, so they must be too few to commit a record or to
/// form a controller by themselves.
pub(crate) fn may_exclude_automatically(tuning: &Tuning, missing: usize, nodes: usize) -> bool {
    missing < usize::from(tuning.min_replicas) && 2 * missing < nodes
}

impl Control {
    /// The nodes that must promise before there can be a new controller.
    pub(super) fn required(&self, host: &Host, map: &Map) -> BTreeSet<NodeId> {
        let mut nodes = Self::everyone(host, map);
        nodes.retain(|node| !self.pending.forgotten.contains(node));
        let count = nodes.len();
        // An excluded node that has come back may know more than the others.
        nodes.retain(|node| {
            (map.is_required(*node) && !self.pending.excluded.contains(node))
                || self.roll.alive(host, *node).is_some()
        });
        let mut answering = nodes.clone();
        answering.retain(|node| !self.roll.is_overdue(host, *node, self.roll.began));
        if may_exclude_automatically(&host.tuning, count - answering.len(), count) {
            answering
        } else {
            nodes
        }
    }

    /// The node with the lowest id asks, once every node has said that it knows of no leader.
    pub(super) fn consider_forming(&mut self, host: &mut Host) {
        if self.leader(host).is_some() || self.consensus.as_ref().is_some_and(Consensus::is_leader) {
            self.forming = None;
            return;
        }
        let is_founded = self.roll.all_alive(host).any(|(_, heartbeat)| heartbeat.founded);
        if !is_founded && !self.pending.found {
            return;
        }
        let everyone =
            self.required(host, self.forming.as_ref().map_or(&host.map, |forming| &forming.newest));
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
        if !self.required(host, &forming.newest).is_subset(&forming.nodes()) {
            self.forming = Some(forming);
        } else if forming.promised_by.is_subset(&forming.promised_before) {
            let nodes = forming.nodes();
            self.form(host, forming.newest, &nodes);
        } else {
            self.begin_round(host, forming.promised_by, forming.newest);
        }
    }

    fn form(&mut self, host: &mut Host, mut map: Map, promised_by: &BTreeSet<NodeId>) {
        if !map.births.is_known(host.origin) {
            // The one node that knew the region may have lost its disk since its heartbeat.
            if !self.pending.found {
                return;
            }
            tracing::info!("founding the region");
            map.births.0[host.origin] = host.random.u64(1..);
        }
        tracing::info!(incarnation = ?self.promised, "forming the controller");
        if map.has_history() {
            reached!("the controller was formed again");
        }
        map.version = Version { incarnation: self.promised, number: 1 };
        map.controllers = vec![host.me];
        for (_, info) in host.cluster.nodes().filter(|(origin, _)| *origin == host.origin) {
            map.nodes.entry(info.id).or_insert_with(|| (info.clone(), Service::Serving));
        }
        for (node, (info, service)) in map.nodes.iter_mut().filter(|(node, _)| !promised_by.contains(node)) {
            if self.pending.forgotten.contains(node) {
                *service = Service::Forgotten;
            } else if *service != Service::Forgotten {
                reached!("a controller was formed without a node");
                tracing::warn!(node = info.name, "going on without a node");
                let exclusion = map.excluded.entry(*node).or_insert(Exclusion::Automatic);
                if self.pending.excluded.contains(node) {
                    *exclusion = Exclusion::Manual;
                }
            }
        }
        // The disks may have been restored from a backup, which only the other regions can tell.
        map.verified_regions.clear();
        self.consensus =
            Some(Consensus::found(host.me.run, host.tuning.failure_timeout, map, host.version()));
        self.roll.stir();
    }
}
