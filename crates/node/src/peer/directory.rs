//! Where the other nodes are: first from the cluster file, and then from what the server learns.

use std::collections::BTreeMap;

use parking_lot::RwLock;
use sennit_wire::{Cluster, NodeId, NodeInfo, Origin};

pub struct Directory {
    nodes: RwLock<BTreeMap<NodeId, (Origin, NodeInfo)>>,
    /// The config's `[dial]` table, which outranks both.
    detours: BTreeMap<String, String>,
}

impl Directory {
    pub fn new(cluster: &Cluster, detours: BTreeMap<String, String>) -> Self {
        let nodes = cluster.nodes().map(|(origin, node)| (node.id, (origin, node.clone()))).collect();
        Self { nodes: RwLock::new(nodes), detours }
    }

    pub fn meet(&self, origin: Origin, node: NodeInfo) {
        self.nodes.write().insert(node.id, (origin, node));
    }

    /// A node's region, and the node with the address at which to reach it from here.
    pub fn find(&self, node: NodeId) -> Option<(Origin, NodeInfo)> {
        let (origin, mut node) = self.nodes.read().get(&node)?.clone();
        if let Some(detour) = self.detours.get(&node.name) {
            node.address.clone_from(detour);
        }
        Some((origin, node))
    }

    pub fn detours(&self) -> &BTreeMap<String, String> {
        &self.detours
    }
}
