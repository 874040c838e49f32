//! What `sennit status` would print, for an operator who can reach every running node.

use std::time::Duration;

use sennit::Status;
use sennit_wire::{NodeId, NodeInfo, Origin, Report, Request};

use super::{NodeRole, World};
use crate::check::status::StatusCheck;

type Reports = Vec<(NodeInfo, Option<Report>)>;

impl World {
    pub fn status(&self) -> Status {
        Status::from_reports(&self.listed_cluster(), &self.status_reports(None))
    }

    /// As `sennit status` does it: has the heads check the bucket, and asks again until they have. Time passes.
    pub fn checked_status(&mut self) -> Status {
        self.status_checked_for(Status::CHECK_TIMEOUT)
    }

    /// The same, with `--bucket-wait`.
    pub fn status_checked_for(&mut self, timeout: Duration) -> Status {
        let began = self.now;
        loop {
            let waited = self.now - began;
            let checked_within_ms = Some(waited.as_millis() as u64);
            let reports = self.status_reports(checked_within_ms);
            let nodes = reports.iter().flat_map(|(_, nodes)| nodes).filter(|(_, report)| report.is_some());
            nodes.for_each(|(node, _)| {
                self.give_request(node.id, Request::Report { id: 0, checked_within_ms })
            });
            match Status::pause_for_check(&reports, waited, timeout) {
                Some(pause) => self.run_for(pause),
                None => return Status::from_reports(&self.listed_cluster(), &reports),
            }
        }
    }

    fn status_reports(&self, checked_within_ms: Option<u64>) -> Vec<(Origin, Reports)> {
        let report = |node: &NodeInfo| {
            let mut report =
                self.server(node.id).filter(|_| self.answers(node.id))?.checked_report(checked_within_ms);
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
        self.listed_cluster().origins().map(reports).collect()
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
