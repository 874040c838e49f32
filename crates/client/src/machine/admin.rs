//! An operator's operations: asking every node for its report, giving the controller an order, and changing settings.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{AdminCommand, NodeId, NodeInfo, Refusal, RegionSettings, Report, Request, Response, Time};

use super::calls::{CallId, Target};
use super::{OpContext, Operation};
use crate::OrderError;

/// A node that takes longer than this to report is as good as down.
const REPORT_TIMEOUT: Duration = Duration::from_millis(1500);

const REPEAT_COMMAND_EVERY: Duration = Duration::from_millis(200);

/// Gives each node of the region with its report, or with none if it did not answer.
#[derive(Default)]
pub struct GatherReports {
    checked_within_ms: Option<u64>,
    asked: BTreeMap<NodeId, CallId>,
    answers: BTreeMap<NodeId, Option<Report>>,
}

impl GatherReports {
    /// Also has each head check the bucket, unless it has done so within this time.
    pub fn checked_within(within: Duration) -> Self {
        Self { checked_within_ms: Some(within.as_millis() as u64), ..Self::default() }
    }
}

impl Operation for GatherReports {
    type Output = Vec<(NodeInfo, Option<Report>)>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        let nodes: Vec<NodeId> = ctx.view.nodes.keys().copied().collect();
        for &node in &nodes {
            let checked_within_ms = self.checked_within_ms;
            let ask = || ctx.ask(Target::Node(node), |id| Request::Report { id, checked_within_ms });
            let call = *self.asked.entry(node).or_insert_with(ask);
            match ctx.calls.take(call) {
                Some(Response::Report { report, .. }) => self.answers.insert(node, Some(*report)),
                Some(_) => self.answers.insert(node, None),
                None => None,
            };
        }
        let done = |node: &NodeId| self.answers.contains_key(node) || ctx.view.reach(*node).is_lost();
        nodes.iter().all(done).then(|| self.timeout_error(ctx))
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        let nodes = ctx.view.nodes.values();
        nodes.map(|(node, _)| (node.clone(), self.answers.remove(&node.id).flatten())).collect()
    }

    fn time_allowed(&self, timeout: Duration) -> Duration {
        timeout.min(REPORT_TIMEOUT)
    }
}

/// Repeats an order to every node until a report shows that it has taken effect.
pub struct RunAdminCommand {
    command: AdminCommand,
    /// Each node is given the order, and once it has heard is asked for its report.
    asked: BTreeMap<NodeId, CallId>,
    repeat_at: Time,
}

impl RunAdminCommand {
    pub fn new(command: AdminCommand) -> Self {
        Self { command, asked: BTreeMap::new(), repeat_at: Time::default() }
    }

    /// Refuses an order that the nodes would ignore, going by their reports.
    pub fn check(command: AdminCommand, reports: &[(NodeInfo, Option<Report>)]) -> Result<(), OrderError> {
        let reports = || reports.iter().filter_map(|(_, report)| report.as_ref());
        let is_forgotten = |node| reports().any(|report| report.controller.forgotten.contains(&node));
        match command {
            AdminCommand::Drain(node) | AdminCommand::Enlist(node) | AdminCommand::Exclude(node)
                if is_forgotten(node) =>
            {
                Err(OrderError::NodeIsForgotten)
            }
            AdminCommand::Exclude(node) if reports().any(|it| it.node == node && it.is_disk_hung()) => Ok(()),
            AdminCommand::Forget(node) | AdminCommand::Exclude(node)
                if !is_forgotten(node) && reports().any(|report| report.node == node) =>
            {
                Err(OrderError::NodeIsRunning)
            }
            _ => Ok(()),
        }
    }

    fn is_shown_by(&self, report: &Report) -> bool {
        let controller = &report.controller;
        match self.command {
            AdminCommand::Drain(node) => controller.draining.contains(&node),
            AdminCommand::Enlist(node) => {
                controller.leader.is_some()
                    && !controller.draining.contains(&node)
                    && !controller.excluded.contains(&node)
            }
            AdminCommand::Exclude(node) => controller.excluded.contains(&node),
            // Until a lane has committed a record, a power cut could undo the founding.
            AdminCommand::Found | AdminCommand::Join { .. } => {
                report.replicas.iter().any(|replica| replica.tip.position.index > 0)
            }
            AdminCommand::Finalize(version) => report.version >= version,
            AdminCommand::AcceptLoss(loss) => {
                let mut in_bucket = report.bucket.accepted.iter();
                in_bucket.any(|it| it.stream == loss.stream && it.first <= loss.last && loss.last <= it.last)
                    || report.replicas.iter().any(|it| it.last_accepted == Some(loss))
            }
            AdminCommand::Forget(node) => controller.forgotten.contains(&node),
            AdminCommand::Retire(origin) => {
                report.regions.iter().any(|region| region.origin == origin && region.retired)
            }
            AdminCommand::StopAppends => controller.is_retiring,
            // What a node has taken shows in its next reports.
            AdminCommand::ReadRegions => true,
            AdminCommand::Grow { lanes } => report.routes.wanted_lanes >= lanes,
            AdminCommand::AdoptBucket => {
                controller.leader == Some(report.node) && !report.bucket.is_inherited
            }
            AdminCommand::Overrule(lane) => report
                .replicas
                .iter()
                .any(|replica| replica.lane == lane && replica.head && replica.waiting.is_none()),
        }
    }

    fn take_answers(&mut self, ctx: &mut OpContext) -> Result<bool, Refusal> {
        for (node, call) in self.asked.clone() {
            match ctx.calls.take(call) {
                Some(Response::Refused { refusal, .. }) => return Err(refusal),
                Some(Response::Report { report, .. }) if self.is_shown_by(&report) => return Ok(true),
                Some(Response::Report { .. }) => self.asked.remove(&node),
                Some(_) => self.asked.insert(
                    node,
                    ctx.ask(Target::Node(node), |id| Request::Report { id, checked_within_ms: None }),
                ),
                None => None,
            };
        }
        Ok(false)
    }
}

impl Operation for RunAdminCommand {
    type Output = Result<(), OrderError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        if let Some(outage) = ctx.view.lockout() {
            return Some(Err(OrderError::Outage(outage)));
        }
        match self.take_answers(ctx) {
            Ok(true) => return Some(Ok(())),
            Ok(false) => {}
            Err(refusal) => return Some(Err(OrderError::Refused(refusal))),
        }
        if ctx.now >= self.repeat_at {
            self.repeat_at = ctx.now + REPEAT_COMMAND_EVERY;
            for node in ctx.view.nodes.keys().copied().collect::<Vec<_>>() {
                let give = || ctx.ask(Target::Node(node), |id| Request::Admin { id, command: self.command });
                self.asked.entry(node).or_insert_with(give);
            }
        }
        ctx.wake_at(self.repeat_at);
        None
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(OrderError::Unconfirmed)
    }
}

/// Sends the epoch lane's head a request about the region's settings, and gives the present ones.
pub struct SettingsCall {
    order: SettingsOrder,
    call: Option<CallId>,
}

enum SettingsOrder {
    Set { settings: Box<RegionSettings>, is_bucket_copied: bool },
    MarkBucket,
}

impl SettingsCall {
    /// Commits the settings if these are their next revision. Revision 0 only asks.
    pub fn set(settings: RegionSettings, is_bucket_copied: bool) -> Self {
        Self { order: SettingsOrder::Set { settings: settings.into(), is_bucket_copied }, call: None }
    }

    pub fn mark_bucket() -> Self {
        Self { order: SettingsOrder::MarkBucket, call: None }
    }
}

impl Operation for SettingsCall {
    type Output = Result<RegionSettings, OrderError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        if let Some(outage) = ctx.view.outage {
            return Some(Err(OrderError::Outage(outage)));
        }
        let lane = ctx.view.layout.epoch_lane();
        let request = |id| match &self.order {
            SettingsOrder::Set { settings, is_bucket_copied } => {
                Request::SetSettings { id, settings: settings.clone(), is_bucket_copied: *is_bucket_copied }
            }
            SettingsOrder::MarkBucket => Request::MarkBucket { id },
        };
        let call = *self.call.get_or_insert_with(|| ctx.ask(Target::Head(lane), request));
        Some(match ctx.calls.take(call)? {
            Response::Settings { refusal: Some(refusal), .. } => Err(OrderError::Settings(refusal)),
            Response::Settings { settings, .. } => Ok(*settings),
            Response::Refused { refusal, .. } => Err(OrderError::Refused(refusal)),
            _ => unreachable!("a call takes only answers that fit it"),
        })
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(OrderError::Unconfirmed)
    }
}
