//! Where the other nodes are: first from the cluster file, and then from what the server learns.

use std::collections::BTreeMap;

use parking_lot::RwLock;
use sennit_wire::{Cluster, NodeId, NodeInfo, Origin};

pub struct NodeDirectory {
    nodes: RwLock<BTreeMap<NodeId, (Origin, NodeInfo)>>,
    /// The config's `[dial]` table, which outranks both.
    dial_overrides: BTreeMap<String, String>,
    /// What each node speaks that shares no version with this one.
    other_versions: RwLock<BTreeMap<NodeId, u32>>,
}

impl NodeDirectory {
    pub fn new(cluster: &Cluster, dial_overrides: BTreeMap<String, String>) -> Self {
        let nodes = cluster.nodes().map(|(origin, node)| (node.id, (origin, node.clone()))).collect();
        Self { nodes: RwLock::new(nodes), dial_overrides, other_versions: RwLock::default() }
    }

    pub fn insert(&self, origin: Origin, node: NodeInfo) {
        self.nodes.write().insert(node.id, (origin, node));
    }

    /// The node has turned this one away, since it speaks `version`. None if it has since done anything else.
    pub fn set_other_version(&self, node: NodeId, version: Option<u32>) {
        match version {
            Some(version) => self.other_versions.write().insert(node, version),
            None => self.other_versions.write().remove(&node),
        };
    }

    pub fn other_versions(&self) -> Vec<(Origin, u32)> {
        let versions = self.other_versions.read();
        versions.iter().filter_map(|(node, version)| Some((self.find(*node)?.0, *version))).collect()
    }

    /// A node's region, and the node with the address at which to reach it from here.
    pub fn find(&self, node: NodeId) -> Option<(Origin, NodeInfo)> {
        let (origin, mut node) = self.nodes.read().get(&node)?.clone();
        if let Some(dial_override) = self.dial_overrides.get(&node.name) {
            node.address.clone_from(dial_override);
        }
        Some((origin, node))
    }

    pub fn name(&self, node: NodeId) -> String {
        self.find(node).map_or_else(|| node.to_string(), |(_, node)| node.name)
    }

    /// The cluster file, brought up to date with the nodes that have been added or moved since it was
    /// read. Regions that it lacks stay out, since nodes do not tell each other their regions' names.
    pub fn update(&self, mut cluster: Cluster) -> Cluster {
        let is_listed = |node: &NodeInfo| cluster.nodes().any(|(_, listed)| listed == node);
        let learned: Vec<_> =
            self.nodes.read().values().filter(|(_, node)| !is_listed(node)).cloned().collect();
        for (origin, node) in learned {
            if cluster.region(origin).is_none() {
                continue;
            }
            for region in &mut cluster.regions {
                region
                    .nodes
                    .retain(|old| old.id != node.id && old.name != node.name && old.address != node.address);
            }
            cluster.regions[usize::from(origin.0)].nodes.push(node);
        }
        cluster
    }

    pub fn dial_overrides(&self) -> &BTreeMap<String, String> {
        &self.dial_overrides
    }
}
