//! Passing on the nodes' word for what this client has seen (C10).
//!
//! An append brings the furthest record that its client has seen in each lane, so that its own record names its causes.
//! A region whose disks then have an effect and not its cause can tell.

use std::collections::BTreeMap;

use sennit_wire::{Anchor, Lane, NodeId, SignedCommit};

#[derive(Default)]
pub struct SignedCommits {
    /// How many times a lane's furthest record has changed.
    changes: u64,
    /// Each lane's furthest record, and the change that brought it.
    furthest: BTreeMap<Lane, (SignedCommit, u64)>,
    /// How many of the changes each node has been sent. A connection keeps its requests in order.
    sent: BTreeMap<NodeId, u64>,
}

impl SignedCommits {
    pub fn see(&mut self, record: Anchor, signature: Option<u64>) {
        let Some(signature) = signature else { return };
        if self.furthest(record.lane).is_none_or(|known| record.position > known.record.position) {
            self.changes += 1;
            self.furthest.insert(record.lane, (SignedCommit { record, signature }, self.changes));
        }
    }

    pub fn furthest(&self, lane: Lane) -> Option<SignedCommit> {
        self.furthest.get(&lane).map(|(commit, _)| *commit)
    }

    pub fn all(&self) -> Vec<SignedCommit> {
        self.since(0)
    }

    /// Those that the node has not been sent. They must go with the next request to it.
    pub fn take_unsent(&mut self, node: NodeId) -> Vec<SignedCommit> {
        let sent = self.sent.insert(node, self.changes).unwrap_or(0);
        if sent == self.changes { Vec::new() } else { self.since(sent) }
    }

    /// Some request to the node may have been lost.
    pub fn resend(&mut self, node: NodeId) {
        self.sent.remove(&node);
    }

    fn since(&self, sent: u64) -> Vec<SignedCommit> {
        self.furthest.values().filter(|(_, change)| *change > sent).map(|(commit, _)| *commit).collect()
    }
}
