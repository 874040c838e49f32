//! An operator's errands: asking every node for its report, and giving the controller an order.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{NodeId, NodeInfo, Order, Refusal, Report, Request, Response, Time};

use super::calls::{CallId, Target};
use super::{Desk, Errand};
use crate::OrderError;

/// A node that takes longer than this to report is as good as down.
const REPORT_TIMEOUT: Duration = Duration::from_millis(1500);

const REPEAT_ORDER_EVERY: Duration = Duration::from_millis(200);

/// Gives each node of the region with its report, or with none if it did not answer.
#[derive(Default)]
pub struct GatherReports {
    asked: BTreeMap<NodeId, CallId>,
    answers: BTreeMap<NodeId, Option<Report>>,
}

impl Errand for GatherReports {
    type Output = Vec<(NodeInfo, Option<Report>)>;

    fn poll(&mut self, desk: &mut Desk) -> Option<Self::Output> {
        let nodes: Vec<NodeId> = desk.view.nodes.keys().copied().collect();
        for &node in &nodes {
            let ask = || desk.ask(Target::Node(node), |id| Request::Report { id });
            let call = *self.asked.entry(node).or_insert_with(ask);
            match desk.calls.take(call) {
                Some(Response::Report { report, .. }) => self.answers.insert(node, Some(*report)),
                Some(_) => self.answers.insert(node, None),
                None => None,
            };
        }
        let done = |node: &NodeId| self.answers.contains_key(node) || desk.view.reach(*node).is_lost();
        nodes.iter().all(done).then(|| self.give_up(desk))
    }

    fn give_up(&mut self, desk: &mut Desk) -> Self::Output {
        let nodes = desk.view.nodes.values();
        nodes.map(|(node, _)| (node.clone(), self.answers.remove(&node.id).flatten())).collect()
    }

    fn time_allowed(&self, timeout: Duration) -> Duration {
        timeout.min(REPORT_TIMEOUT)
    }
}

/// Repeats an order to every node until a report shows that it has taken effect.
pub struct GiveOrder {
    order: Order,
    /// Each node is given the order, and once it has heard is asked for its report.
    asked: BTreeMap<NodeId, CallId>,
    repeat_at: Time,
}

impl GiveOrder {
    pub fn new(order: Order) -> Self {
        Self { order, asked: BTreeMap::new(), repeat_at: Time::default() }
    }

    /// Refuses an order that the nodes would ignore, going by their reports.
    pub fn check(order: Order, reports: &[(NodeInfo, Option<Report>)]) -> Result<(), OrderError> {
        let reports = || reports.iter().filter_map(|(_, report)| report.as_ref());
        let is_forgotten = |node| reports().any(|report| report.controller.forgotten.contains(&node));
        match order {
            Order::Drain(node) | Order::Enlist(node) | Order::Exclude(node) if is_forgotten(node) => {
                Err(OrderError::NodeIsForgotten)
            }
            Order::Forget(node) | Order::Exclude(node)
                if !is_forgotten(node) && reports().any(|report| report.node == node) =>
            {
                Err(OrderError::NodeIsRunning)
            }
            _ => Ok(()),
        }
    }

    fn is_shown_by(&self, report: &Report) -> bool {
        let controller = &report.controller;
        match self.order {
            Order::Drain(node) => controller.draining.contains(&node),
            Order::Enlist(node) => {
                controller.leader.is_some()
                    && !controller.draining.contains(&node)
                    && !controller.excluded.contains(&node)
            }
            Order::Exclude(node) => controller.excluded.contains(&node),
            // Until a lane has committed a record, a power cut could undo the founding.
            Order::Found => report.replicas.iter().any(|replica| replica.tip.position.index > 0),
            Order::Finalize(version) => report.version >= version,
            Order::Forget(node) => controller.forgotten.contains(&node),
            Order::Retire(origin) => {
                report.regions.iter().any(|region| region.origin == origin && region.retired)
            }
            Order::Overrule(lane) => report
                .replicas
                .iter()
                .any(|replica| replica.lane == lane && replica.head && replica.waiting.is_none()),
        }
    }

    fn take_answers(&mut self, desk: &mut Desk) -> Result<bool, Refusal> {
        for (node, call) in self.asked.clone() {
            match desk.calls.take(call) {
                Some(Response::Refused { refusal, .. }) => return Err(refusal),
                Some(Response::Report { report, .. }) if self.is_shown_by(&report) => return Ok(true),
                Some(Response::Report { .. }) => self.asked.remove(&node),
                Some(_) => self.asked.insert(node, desk.ask(Target::Node(node), |id| Request::Report { id })),
                None => None,
            };
        }
        Ok(false)
    }
}

impl Errand for GiveOrder {
    type Output = Result<(), OrderError>;

    fn poll(&mut self, desk: &mut Desk) -> Option<Self::Output> {
        match self.take_answers(desk) {
            Ok(true) => return Some(Ok(())),
            Ok(false) => {}
            Err(refusal) => return Some(Err(OrderError::Refused(refusal))),
        }
        if desk.now >= self.repeat_at {
            self.repeat_at = desk.now + REPEAT_ORDER_EVERY;
            for node in desk.view.nodes.keys().copied().collect::<Vec<_>>() {
                let give = || desk.ask(Target::Node(node), |id| Request::Order { id, order: self.order });
                self.asked.entry(node).or_insert_with(give);
            }
        }
        desk.wake_at(self.repeat_at);
        None
    }

    fn give_up(&mut self, _: &mut Desk) -> Self::Output {
        Err(OrderError::Unconfirmed)
    }
}
