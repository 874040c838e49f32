//! Reaches a node through another, when the client's own link to it is cut.
//!
//! A region moves no lane for one client's sake, so the client must find its own way to the head. That goes for the nodes'
//! HTTP and Kafka gateways too. The other node opens a tunnel, and the connection inside it is like any other.

use std::time::Duration;

use futures::future::select_ok;
use sennit_wire::{NodeId, NodeInfo};
use tokio::time::sleep;

use crate::connection::{Dialer, Greeted, Way, open_directly};
use crate::shared::Shared;

/// Direct attempts have this long to themselves, and each search for a detour begins this long after the last.
const SEARCH_INTERVAL: Duration = Duration::from_millis(500);

/// How often a client that has a detour tries the direct link.
const RETURN_INTERVAL: Duration = Duration::from_secs(2);

/// How many are asked at once. One of them may be a gateway's own node, which is behind the same cut.
const RELAYS_PER_SEARCH: usize = 2;

/// Searches until it has a connection.
pub async fn find(shared: &Shared, dialer: &Dialer, node: NodeId) -> Greeted {
    loop {
        sleep(SEARCH_INTERVAL).await;
        let attempts =
            Vec::from_iter(ways_to(shared, node).into_iter().map(|way| Box::pin(dialer.open(way))));
        if !attempts.is_empty()
            && let Ok((greeted, _)) = select_ok(attempts).await
        {
            let relay = greeted.way.relay.as_ref().map(|relay| &relay.name);
            tracing::warn!(node = greeted.way.node.name, relay, "reaching a node by a detour");
            return greeted;
        }
    }
}

/// There are none to a node without lanes, so a dead one soon costs the others nothing. Nor is a rejection a cut.
fn ways_to(shared: &Shared, node: NodeId) -> Vec<Way> {
    let state = shared.state.lock();
    let (machine, routes) = (&state.machine, state.machine.routes());
    let rejection = state.send_queues.get(&node).and_then(|line| line.failure.as_ref()?.rejection());
    if rejection.is_some() || !routes.lanes.iter().any(|route| route.replicas.contains(&node)) {
        return Vec::new();
    }
    let relays = routes.nodes.iter().filter(|relay| machine.has_connection(relay.id));
    let way = |relay: &NodeInfo| Way {
        node: machine.node(node).clone(),
        relay: Some(relay.clone()),
        is_suspect: false,
    };
    fastrand::choose_multiple(relays, RELAYS_PER_SEARCH).into_iter().map(way).collect()
}

/// Returns once the node can be reached directly.
pub async fn await_heal(shared: &Shared, dialer: &Dialer, node: &mut NodeInfo) {
    loop {
        sleep(RETURN_INTERVAL).await;
        if open_directly(shared, dialer, node, true).await.is_ok() {
            return;
        }
    }
}
