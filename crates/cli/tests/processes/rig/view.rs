//! What a region's nodes say about themselves, at about one moment.

use sennit_wire::{HistoryReport, Lane, NodeId, NodeInfo, Report, Routes};

pub struct View {
    nodes: Vec<(NodeInfo, Option<Report>)>,
    routes: Routes,
}

impl View {
    pub fn new(nodes: Vec<(NodeInfo, Option<Report>)>) -> Self {
        let routes = nodes.iter().flat_map(|(_, report)| report).map(|report| &report.routes);
        Self { routes: routes.max_by_key(|routes| routes.version).cloned().unwrap_or_default(), nodes }
    }

    pub fn reports(&self) -> impl Iterator<Item = &Report> {
        self.nodes.iter().flat_map(|(_, report)| report)
    }

    pub fn report(&self, node: &str) -> Option<&Report> {
        self.nodes.iter().find(|(info, _)| info.name == node).and_then(|(_, report)| report.as_ref())
    }

    /// The head first.
    pub fn replicas(&self, lane: Lane) -> Vec<String> {
        let replicas =
            self.routes.lanes.get(usize::from(lane.0)).into_iter().flat_map(|route| &route.replicas);
        replicas.map(|node| self.name(*node)).collect()
    }

    pub fn lanes(&self) -> impl Iterator<Item = Lane> + use<> {
        (0..self.routes.lanes.len() as u16).map(Lane)
    }

    pub fn holds_a_replica(&self, node: &str) -> bool {
        self.lanes().any(|lane| self.replicas(lane).iter().any(|replica| replica == node))
    }

    pub fn leader(&self) -> Option<String> {
        let leader = self.reports().find(|report| report.controller.leader == Some(report.node));
        leader.map(|report| self.name(report.node))
    }

    /// Whether every lane has all of its replicas, each serving, and every range of history has its copies.
    pub fn is_whole(&self) -> bool {
        let wanted = self.reports().map(|report| report.controller.replicas_wanted).max().unwrap_or(0);
        let is_whole = |lane: Lane| {
            let route = &self.routes.lanes[usize::from(lane.0)];
            let members = self.reports().filter(|report| route.replicas.contains(&report.node));
            let serving = members.flat_map(|report| &report.replicas).filter(|replica| {
                (replica.lane, replica.generation) == (lane, route.generation)
                    && replica.waiting.is_none()
                    && !replica.learner
            });
            [route.replicas.len(), serving.count()] == [usize::from(wanted); 2]
        };
        let members = || self.routes.nodes.iter().map(|node| node.id);
        let silent: Vec<_> = members().filter(|node| self.reports().all(|it| it.node != *node)).collect();
        // Until a node has noticed that another is silent, it counts that one's copies.
        let has_copies = |history: &HistoryReport| {
            history.is_complete
                && history.short_ranges == 0
                && silent.iter().all(|node| history.unheard.contains(node))
        };
        let revision = self.reports().map(|report| report.settings.revision).max();
        let mut joined = self.reports().filter(|report| members().any(|node| node == report.node));
        joined.all(|report| has_copies(&report.history) && Some(report.settings.revision) == revision)
            && self.leader().is_some()
            && self.lanes().count() > 0
            && self.lanes().all(is_whole)
    }

    fn name(&self, node: NodeId) -> String {
        let known = self.nodes.iter().map(|(info, _)| info).chain(&self.routes.nodes);
        known.into_iter().find(|info| info.id == node).expect("routes name only known nodes").name.clone()
    }
}
