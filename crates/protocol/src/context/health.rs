//! Health: what a node measures of itself, for placement.
//!
//! ```text
//! roles ──measure──▶ HealthMonitor ──NodeHealth, in each heartbeat──▶ FailureDetector ──ClusterView──▶ placement
//! ```
//!
//! 1. **A role only measures.** It never moves a lane, nor decides that a node is sick.
//! 2. **Placement knows nothing of a node but its heartbeats:** whether they arrive, and the
//!    [`NodeHealth`](crate::messages::NodeHealth) in the newest. That holds for the controller's own node too.
//! 3. **Health affects only speed.** A wrong or stale report may cost a needless move, and never an entry.

use std::time::Duration;

use sennit_storage::Store;
use sennit_wire::{Lane, Layout, NodeId, Time};

use super::commit_delays::CommitDelays;
use super::state_writes::StateWrites;

pub(crate) struct HealthMonitor {
    pub commit_delays: CommitDelays,
    pub state_writes: StateWrites,
    /// When the disk was given the write that it has yet to finish.
    writing_since: Option<Time>,
    /// For each lane, how much live traffic this node has sent. The controller balances by it.
    sent_bytes: Vec<u64>,
}

impl HealthMonitor {
    pub fn new(layout: Layout) -> Self {
        Self {
            commit_delays: CommitDelays::default(),
            state_writes: StateWrites::default(),
            writing_since: None,
            sent_bytes: layout.all_lanes().map(|_| 0).collect(),
        }
    }

    pub fn record_sent(&mut self, lane: Lane, bytes: u64) {
        self.sent_bytes[usize::from(lane.0)] += bytes;
    }

    pub fn sent_bytes(&self, lane: Lane) -> u64 {
        self.sent_bytes[usize::from(lane.0)]
    }

    pub fn record_writing(&mut self, now: Time) {
        self.writing_since.get_or_insert(now);
    }

    /// For each job that the disk finishes. Returns how long the write took, if this ended one.
    pub fn handle_disk_job(
        &mut self,
        now: Time,
        me: NodeId,
        store: &Store,
        has_synced: bool,
    ) -> Option<Duration> {
        self.state_writes.handle_synced(now, store.durable());
        if store.is_writing() && !has_synced {
            return None;
        }
        let took = now - self.writing_since.take()?;
        self.commit_delays.record(now, me, took);
        Some(took)
    }

    /// How long the present write has taken so far.
    pub fn disk_busy_ms(&self, now: Time) -> u64 {
        self.writing_since.map_or(0, |since| (now - since).as_millis() as u64)
    }
}
