//! What a node does when another node of its region has [another history](crate::state::Timeline).
//!
//! Each may hold the only copy of acknowledged entries, so neither follows the other, and nothing is deleted (C9):
//!
//! - Each treats the other as down, and drops its messages.
//! - A node goes on if its own controller has a leader and the other's has none. That leader writes the other node
//!   into its map, so that a power cut does not reopen the question.
//! - Any other node stops, and serves only `status`, until the nodes that it disagrees with fall silent or are replaced.
//!
//! So a region that is serving is not disturbed, and otherwise an operator chooses. See journal/174.

use std::collections::BTreeMap;

use sennit_wire::{NodeId, Time};

use crate::state::ClusterMap;
use crate::timeouts::DIVERGED_NODE_TIMEOUT;

#[derive(Default)]
pub(crate) struct Divergence {
    nodes: BTreeMap<NodeId, DivergedNode>,
    is_stopped: bool,
}

struct DivergedNode {
    heard: Time,
    has_leader: bool,
}

impl Divergence {
    /// The nodes that have lately shown another history.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.keys().copied()
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    /// Whether the node's messages are dropped, but for those that show its history.
    pub fn ignores(&self, node: NodeId) -> bool {
        self.is_stopped || self.nodes.contains_key(&node)
    }

    /// Returns whether that is news.
    pub fn add(&mut self, now: Time, node: NodeId, has_leader: bool) -> bool {
        self.nodes.insert(node, DivergedNode { heard: now, has_leader }).is_none()
    }

    pub fn remove(&mut self, node: NodeId) {
        self.nodes.remove(&node);
    }

    /// A node that has stopped stays so while it hears any other history. Otherwise two could take turns.
    pub fn update(&mut self, now: Time, map: &ClusterMap, has_leader: bool) {
        self.nodes.retain(|_, it| now - it.heard < DIVERGED_NODE_TIMEOUT);
        let is_outranked = |(node, it): (&NodeId, &DivergedNode)| {
            self.is_stopped || it.has_leader || !(has_leader || map.diverged.contains(node))
        };
        let is_stopped = self.nodes.iter().any(is_outranked);
        match (std::mem::replace(&mut self.is_stopped, is_stopped), is_stopped) {
            (false, true) => tracing::error!("stopping, because the region's nodes hold two histories"),
            (true, false) => {
                tracing::warn!("no node shows another history any more, so this one serves again")
            }
            _ => {}
        }
    }
}
