//! The names of a client's calls, and of their owners.

use sennit_wire::NodeId;

/// Names the calls and the alarm of one operation or reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Mailbox(pub(super) u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub(super) u64);

/// Rendezvous hashing: whoever prefers the node of the lowest rank gathers its lanes on few nodes, which then send it
/// the pages of several in one write. Different seeds spread evenly.
pub fn rank(seed: u64, node: NodeId) -> u64 {
    fastrand::Rng::with_seed(seed ^ u64::from(node.0) << 48).u64(..)
}

impl Mailbox {
    pub(super) fn choose(self, replicas: &[NodeId]) -> usize {
        (0..replicas.len()).min_by_key(|place| rank(self.0, replicas[*place])).unwrap_or(0)
    }
}
