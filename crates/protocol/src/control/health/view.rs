//! The nodes that can be given work, at one moment. Planning and balancing both begin from this.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sennit_wire::{Lane, NodeId};

use super::failure_detector::FailureDetector;
use crate::config::Tuning;
use crate::context::NodeContext;
use crate::messages::{BucketAccess, Heartbeat, ReplicaStatus};
use crate::state::{ClusterMap, Member, Placement, ReplicaSet};

pub(crate) struct ClusterView<'a> {
    pub ctx: &'a NodeContext,
    pub detector: &'a FailureDetector,
    /// Those that are running, and that hear the controller.
    pub alive: BTreeMap<NodeId, Member>,
    /// Those of them that have no mark against them.
    pub fit: BTreeSet<NodeId>,
}

impl ClusterView<'_> {
    pub fn heartbeat(&self, node: NodeId) -> Option<&Heartbeat> {
        self.detector.alive(self.ctx, node)
    }

    /// `failure_timeout`, [stretched](FailureDetector::stretched).
    pub fn timeout(&self) -> Duration {
        self.detector.timeout(self.ctx)
    }

    /// Whether most nodes keep waiting for a core.
    pub fn is_starved(&self) -> bool {
        !self.detector.region_lag.is_zero()
    }

    /// Whether the region has a backlog to receive, or another that is within reach has one from it.
    pub fn is_behind(&self) -> bool {
        self.alive.keys().filter_map(|it| self.heartbeat(*it)).any(|it| it.health.is_behind)
    }

    pub fn is_running(&self, member: Member) -> bool {
        self.alive.get(&member.node) == Some(&member)
    }

    pub fn is_leaving(&self, node: NodeId) -> bool {
        self.heartbeat(node).is_some_and(|heartbeat| heartbeat.health.leaving)
    }

    /// Whether it cannot use the bucket, though most nodes can. If the bucket itself is down, no lane moves.
    pub fn lacks_bucket(&self, node: NodeId) -> bool {
        let access = |node| self.heartbeat(node).map(|it| it.health.bucket);
        let working = self.alive.keys().filter(|it| access(**it) == Some(BucketAccess::Working));
        access(node) == Some(BucketAccess::Lacking) && 2 * working.count() > self.alive.len()
    }

    pub fn is_disk_full(&self, node: NodeId) -> bool {
        self.heartbeat(node).is_some_and(|heartbeat| heartbeat.health.disk_full)
    }

    pub fn is_cramped(&self, node: NodeId) -> bool {
        self.heartbeat(node).is_some_and(|heartbeat| heartbeat.health.is_cramped)
    }

    /// How long its present write has taken, less what it may have waited for the CPU.
    pub fn disk_busy_for(&self, node: NodeId) -> Duration {
        let busy_ms = |it: &Heartbeat| it.health.disk_busy_ms.saturating_sub(it.health.vitals.lag_us / 1000);
        Duration::from_millis(self.heartbeat(node).map_or(0, busy_ms))
    }

    pub fn is_disk_slow(&self, node: NodeId) -> bool {
        self.disk_busy_for(node) > self.timeout() / 4
    }

    /// Whether messages to it or from it may be queued behind others that are moving.
    pub fn is_link_full(&self, node: NodeId) -> bool {
        let health = self.heartbeat(node).map(|heartbeat| &heartbeat.health);
        health
            .is_some_and(|it| it.is_transferring || it.vitals.is_link_full || !it.vitals.backlogs.is_empty())
    }

    /// Whether either of these nodes does not hear the other.
    pub fn is_link_down(&self, one: NodeId, other: NodeId) -> bool {
        let misses = |node, peer| self.heartbeat(node).is_some_and(|it| it.health.unheard.contains(&peer));
        misses(one, other) || misses(other, one)
    }

    /// Whether it is half way to being taken for dead.
    pub fn is_falling_silent(&self, node: NodeId) -> bool {
        let heard = self.detector.last_heard(node);
        heard.is_none_or(|heard| self.ctx.now - heard > self.timeout() / 2)
    }

    pub fn is_writing_state(&self, node: NodeId) -> bool {
        self.heartbeat(node).is_some_and(|heartbeat| heartbeat.health.is_writing_state)
    }

    /// The member's status, if it is of the lane's present generation.
    pub fn status(&self, lane: Lane, placement: &Placement, node: NodeId) -> Option<&ReplicaStatus> {
        self.detector.status(node, lane).filter(|status| status.tip.generation == placement.generation())
    }

    pub fn is_whole(&self, lane: Lane, placement: &Placement, node: NodeId) -> bool {
        self.status(lane, placement, node).is_some_and(|status| status.whole)
    }

    pub fn is_full(&self, placement: &Placement) -> bool {
        placement.replica_set.members.len() >= usize::from(self.ctx.setup.tuning.replicas)
    }

    /// Whether the lane is not in the middle of a move or a repair.
    pub fn is_stable(&self, lane: Lane, placement: &Placement) -> bool {
        self.is_full(placement) && placement.nodes().all(|node| self.is_whole(lane, placement, node))
    }

    /// Whether a head could account for the generation with the nodes that are running.
    pub fn can_account_for(&self, map: &ClusterMap, replica_set: &ReplicaSet) -> bool {
        replica_set.members.iter().any(|member| self.is_running(*member))
            || replica_set.nodes().all(|node| {
                self.alive.contains_key(&node) || map.is_forgotten(node) || map.excluded.contains_key(&node)
            })
    }
}

/// The fewest members that a generation may have. Only the simulator has regions that are smaller than `min_replicas`,
/// since a real node does not start in one.
///
/// Forgotten nodes count, so that forgetting one never lets a lane acknowledge on fewer disks than before.
pub(crate) fn min_members(tuning: &Tuning, map: &ClusterMap) -> usize {
    usize::from(tuning.min_replicas).min(map.nodes.len().max(1))
}
