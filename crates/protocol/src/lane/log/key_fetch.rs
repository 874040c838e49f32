//! Fetches the runs of keys that a member lacks, after it has joined or has lost a file.
//!
//! It asks for one run at a time, and for the next once that is on disk. Until it has them all, the
//! replica is a learner. It replicates as usual, but as a head it can take no new key.
//!
//! A former member's state stands still, so its runs never expire. It keeps them for its successors to
//! fetch, and lets them go once the lane has long gone on without it.

use sennit_wire::{Lane, NodeId, Time};

use crate::context::NodeContext;
use crate::state::{KeyTable, RunName};
use crate::timeouts::KEY_RUN_FETCH_TIMEOUT;

#[derive(Debug, Default)]
pub(crate) struct RunFetcher {
    /// How many requests have failed, which chooses the next node and run to try.
    failures: usize,
    /// When the request in flight will have failed.
    deadline: Option<Time>,
    /// A run has been fetched, and may not be on disk yet.
    is_writing: bool,
    /// Since when this node has been no member of any generation that still matters.
    outside_since: Option<Time>,
}

impl RunFetcher {
    /// Whether every run is here, and would be after a power cut.
    pub fn is_done(&self, keys: &KeyTable) -> bool {
        !self.is_writing && keys.missing_runs().next().is_none()
    }

    /// Whether this node has been out of the lane for so long that all of its keys must have expired there.
    pub fn is_obsolete(&mut self, ctx: &NodeContext, lane: Lane) -> bool {
        let is_outside = ctx.map.placement(lane).is_some_and(|placement| {
            let mut replica_sets = placement.earlier.iter().chain([&placement.replica_set]);
            replica_sets.all(|replica_set| replica_set.nodes().all(|node| node != ctx.setup.me.node))
        });
        self.outside_since = is_outside.then(|| self.outside_since.unwrap_or(ctx.now));
        self.outside_since.is_some_and(|since| ctx.now - since > 2 * ctx.setup.tuning.key_window)
    }

    /// Whom to ask for which run, if it is time to.
    pub fn tick(&mut self, ctx: &NodeContext, lane: Lane, keys: &KeyTable) -> Option<(NodeId, RunName)> {
        self.is_writing = self.is_writing && !ctx.store.has_written_attachments(lane);
        if self.deadline.take_if(|deadline| ctx.now >= *deadline).is_some() {
            self.failures += 1;
        }
        let missing: Vec<_> = keys.missing_runs().collect();
        if missing.is_empty() || self.is_writing || self.deadline.is_some() {
            return None;
        }
        // Members come first, but a former member may have what none of them has.
        let placement = ctx.map.placement(lane).filter(|placement| placement.includes(ctx.setup.me))?;
        let others = ctx.map.nodes.keys().copied().filter(|node| !placement.has_node(*node));
        let nodes: Vec<_> =
            placement.nodes().chain(others).filter(|node| *node != ctx.setup.me.node).collect();
        let node = nodes[self.failures.checked_rem(nodes.len())?];
        self.deadline = Some(ctx.now + KEY_RUN_FETCH_TIMEOUT);
        Some((node, missing[self.failures / nodes.len() % missing.len()]))
    }

    pub fn handle_answer(&mut self, was_useful: bool) {
        self.deadline = None;
        self.is_writing |= was_useful;
        self.failures += usize::from(!was_useful);
    }
}
