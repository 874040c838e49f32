//! Each lane's **broker**: the node that Kafka's clients are told leads its partitions, if a change could reorder their records.
//!
//! librdkafka sends to a new leader while its last batch is still with the old one, and without idempotence nothing orders the
//! two. So **a lane keeps its broker for as long as that node runs,** wherever its head goes. See journal/980.

use sennit_wire::{Lane, NodeId, Time};

use crate::control::health::view::ClusterView;
use crate::state::{ClusterMap, Member, legacy};
use crate::timeouts::BROKER_TIMEOUT;

/// Gives a broker to each lane that has none, or whose own has gone. `began` is when this leader began to listen.
pub(super) fn assign(view: &ClusterView, map: &mut ClusterMap, began: Time) {
    if !legacy::has_brokers(view.ctx.store.version()) {
        return;
    }
    let is_running = |node: NodeId| view.alive.contains_key(&node) && has_port(map, node);
    let has_gone = |node: NodeId| {
        let silence = view.ctx.now - view.detector.last_heard(node).unwrap_or(began);
        !has_port(map, node)
            || view.detector.is_down(node)
            || silence >= view.detector.stretched(BROKER_TIMEOUT)
    };
    let mut brokers = map.brokers.clone();
    for (lane, placement) in map.placements() {
        let (index, Member { node: head, .. }) = (usize::from(lane.0), placement.head());
        let rank = |node: &NodeId| {
            let lanes = brokers.iter().filter(|it| *it == node).count();
            (view.is_leaving(*node), !view.fit.contains(node), lanes, *node != head)
        };
        let least_busy = || view.alive.keys().copied().filter(|it| is_running(*it)).min_by_key(rank);
        match brokers.get(index) {
            Some(&broker) if has_gone(broker) => brokers[index] = least_busy().unwrap_or(broker),
            Some(_) => {}
            None => {
                // An added lane takes its shards from its parent.
                let inherited = view.ctx.setup.layout.parent(lane).map(|Lane(it)| brokers[usize::from(it)]);
                match inherited.or(is_running(head).then_some(head)).or_else(least_busy) {
                    Some(first) => brokers.push(first),
                    None => break,
                }
            }
        }
    }
    map.brokers = brokers;
}

fn has_port(map: &ClusterMap, node: NodeId) -> bool {
    !map.is_forgotten(node) && map.nodes.get(&node).is_some_and(|(info, _)| info.kafka.is_some())
}
