//! The nodes that are to join a lane once they have [prefetched](crate::lane::log) its large state.
//!
//! A generation commits nothing until every member has the state. So the lane goes on as it is meanwhile, or with fewer
//! members. Only one that is short of `min_replicas` takes a node at once, and waits. See journal/420.

use std::collections::BTreeMap;

use sennit_wire::{Lane, NodeId, Time};

use crate::context::NodeContext;
use crate::control::health::view::ClusterView;
use crate::messages::{PrefetchStatus, ReplicaMessage, ReplicationMessage};
use crate::state::Placement;
use crate::timeouts::{PREFETCH_INTERVAL, PREFETCH_TIMEOUT};

#[derive(Default)]
pub(crate) struct Candidates {
    /// When a plan last wanted each.
    wanted_at: BTreeMap<(NodeId, Lane), Time>,
    order_at: Time,
}

fn progress(view: &ClusterView, lane: Lane, node: NodeId) -> Option<PrefetchStatus> {
    view.detector.status(node, lane)?.prefetch
}

impl Candidates {
    /// Whether the node could be in the lane's next generation without holding it up.
    pub fn is_ready(view: &ClusterView, lane: Lane, placement: &Placement, node: NodeId) -> bool {
        let status = |node| view.detector.status(node, lane);
        let has_state = status(node).is_some_and(|it| it.tip.generation >= placement.active);
        !placement.nodes().filter_map(status).any(|it| it.has_large_state)
            || (has_state && placement.has_node(node))
            || progress(view, lane, node) == Some(PrefetchStatus::Following)
    }

    pub fn want(&mut self, now: Time, lane: Lane, node: NodeId) {
        reached!("a node had to fetch a state before it joined");
        self.wanted_at.insert((node, lane), now);
    }

    /// Lower is better. A lane keeps to the candidate that it has, and lanes that have none spread over the nodes.
    pub fn rank(&self, view: &ClusterView, lane: Lane, node: NodeId) -> usize {
        if self.wanted_at.contains_key(&(node, lane)) || progress(view, lane, node).is_some() {
            return 0;
        }
        1 + self.wanted_at.range((node, Lane(0))..=(node, Lane(u16::MAX))).count()
    }

    /// Those that are getting nowhere, or are slow while some other node could take the seat.
    pub fn laggards(&self, view: &ClusterView) -> Vec<NodeId> {
        let has_spare = view.fit.len() > usize::from(view.ctx.setup.tuning.replicas);
        let lags = |(node, lane): &&(NodeId, Lane)| match progress(view, *lane, *node) {
            Some(PrefetchStatus::Slow) => has_spare,
            status => status == Some(PrefetchStatus::Stalled),
        };
        self.wanted_at.keys().filter(lags).map(|(node, _)| *node).filter(|it| view.fit.contains(it)).collect()
    }

    pub fn send_orders(&mut self, ctx: &mut NodeContext) {
        if self.wanted_at.is_empty() || ctx.now < self.order_at {
            return;
        }
        self.order_at = ctx.now + PREFETCH_INTERVAL;
        self.wanted_at.retain(|_, at| ctx.now - *at < PREFETCH_TIMEOUT);
        // An order names the newest generation, so it must not overtake what this node has said in an earlier one (R3).
        ctx.flush_outbox();
        for &(node, lane) in self.wanted_at.keys() {
            if let Some(generation) = ctx.map.placement(lane).map(Placement::generation) {
                ctx.send_to_replica(
                    node,
                    lane,
                    ReplicaMessage { generation, body: ReplicationMessage::Prefetch },
                );
            }
        }
    }
}
