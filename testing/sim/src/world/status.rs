//! What `sennit status` would print, for an operator who can reach every running node.

use sennit::Status;
use sennit_wire::{NodeId, NodeInfo, Origin};

use super::{NodeRole, World};
use crate::check::status::StatusCheck;

impl World {
    pub fn status(&self) -> Status {
        let report = |node: &NodeInfo| {
            let mut report = self.server(node.id).filter(|_| self.answers(node.id))?.report();
            // A real node reads its clocks as the request arrives, and this one did at its last step.
            let stale_ms = self.node(node.id).clocks(self.now).wall_ms.saturating_sub(report.wall_ms);
            let unshipped = report.replicas.iter_mut().flat_map(|replica| &mut replica.unshipped);
            unshipped.for_each(|entries| entries.age_ms += stale_ms);
            Some(report)
        };
        let reports = |region: Origin| {
            let nodes = self.cluster_file(region).regions.swap_remove(region.0.into()).nodes;
            (region, nodes.into_iter().map(|node| (node.clone(), report(&node))).collect())
        };
        let cluster = self.listed_cluster();
        Status::from_reports(&cluster, &Vec::from_iter(cluster.origins().map(reports)))
    }

    /// Whether the node is a member of its region, and running, and not paused.
    pub(crate) fn answers(&self, node: NodeId) -> bool {
        let node = self.node(node);
        node.role == NodeRole::Member && node.process.as_ref().is_some_and(|it| it.paused_until <= self.now)
    }

    /// From now on, holds the [status](Self::status) to the truth ten times a second.
    pub fn watch_status(&mut self) {
        self.status_check.get_or_insert_with(StatusCheck::default);
    }

    pub(super) fn judge_status_if_due(&mut self) {
        if let Some(mut check) = self.status_check.take_if(|check| self.now >= check.look_at) {
            check.judge(self);
            self.status_check = Some(check);
        }
    }
}
