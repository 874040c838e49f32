//! Where the other nodes are, when the cluster file does not say or is out of date.
//!
//! Addresses come from maps, heartbeats, pings and their answers. They are kept on disk, because after
//! a restart they may be this node's only way to reach a region whose machines have all been replaced.
//!
//! See journal/76.

use sennit_wire::{Cluster, NodeId, NodeInfo, Origin};

use super::NodeContext;
use crate::messages::Output;
use crate::state::{LearnedAddress, LearnedAddresses};

fn listed(cluster: &Cluster, node: NodeId) -> Option<&NodeInfo> {
    cluster.nodes().map(|(_, info)| info).find(|info| info.id == node)
}

impl NodeContext {
    /// Takes up the addresses that an earlier process saved, and any others that are in its map.
    pub fn restore_addresses(&mut self, saved: LearnedAddresses) {
        for LearnedAddress { origin, info, listed: listed_then } in saved.into_values() {
            if listed(&self.setup.cluster, info.id) == listed_then.as_ref() {
                self.learn_address(origin, &info);
            }
        }
        let map = self.map.clone();
        map.nodes.values().for_each(|(info, _)| self.learn_address_if_unknown(self.setup.origin, info));
        self.known.remembered.is_stale = false;
    }

    pub fn address_of(&self, node: NodeId) -> Option<&NodeInfo> {
        self.known
            .remembered
            .addresses
            .get(&node)
            .map(|it| &it.info)
            .or_else(|| listed(&self.setup.cluster, node))
    }

    /// For the log. The node may be of any region.
    pub fn node_name(&self, node: NodeId) -> String {
        self.address_of(node).map_or_else(|| self.map.name_of(node), |info| info.name.clone())
    }

    pub fn region_name(&self, origin: Origin) -> String {
        self.setup.cluster.region(origin).map_or_else(|| format!("region {origin}"), |it| it.name.clone())
    }

    /// Every node of the region whose address is known.
    pub fn known_nodes(&self, origin: Origin) -> impl Iterator<Item = &NodeInfo> {
        let learned = &self.known.remembered.addresses;
        let listed = self.setup.cluster.region(origin).into_iter().flat_map(|region| &region.nodes);
        let of_origin = learned.values().filter(move |it| it.origin == origin).map(|it| &it.info);
        of_origin.chain(listed.filter(|info| !learned.contains_key(&info.id)))
    }

    /// Records a node's present address, in place of any other.
    pub fn learn_address(&mut self, origin: Origin, info: &NodeInfo) {
        if self.address_of(info.id) == Some(info)
            || info.id == self.setup.me.node
            || self.map.is_forgotten(info.id)
            || self.setup.cluster.region(origin).is_none()
        {
            return;
        }
        tracing::info!(node = info.name, address = info.address, "learned an address");
        let listed = listed(&self.setup.cluster, info.id).cloned();
        if listed.as_ref() == Some(info) {
            self.known.remembered.addresses.remove(&info.id);
        } else {
            self.known
                .remembered
                .addresses
                .insert(info.id, LearnedAddress { origin, info: info.clone(), listed });
        }
        self.known.remembered.is_stale = true;
        self.outputs.push_back(Output::Meet(origin, info.clone()));
    }

    /// Records an address that may be out of date, unless the node already has one.
    pub fn learn_address_if_unknown(&mut self, origin: Origin, info: &NodeInfo) {
        if self.address_of(info.id).is_none() {
            self.learn_address(origin, info);
        }
    }

    /// Records all of a region's nodes, and drops those that it no longer has.
    pub fn learn_region(&mut self, origin: Origin, nodes: &[NodeInfo]) {
        let learned = &mut self.known.remembered.addresses;
        let before = learned.len();
        learned.retain(|id, it| it.origin != origin || nodes.iter().any(|node| node.id == *id));
        self.known.remembered.is_stale |= learned.len() < before;
        nodes.iter().for_each(|info| self.learn_address(origin, info));
    }
}
