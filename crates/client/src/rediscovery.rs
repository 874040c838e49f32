//! Finds a region again when no node is where the client last knew it.
//!
//! Routes bring new addresses, but only over a connection. A client that has none asks its URL's hosts, and every address
//! that it knows, for the cluster file. Any node of the cluster will do, whichever used to be there.
//!
//! See journal/242.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use sennit_wire::{Cluster, NodeInfo, TlsFault};
use tokio::time::sleep;

use crate::connection::{Dialer, ask_for_cluster};
use crate::shared::{ConnectionFailure, Shared};

/// Each wait is from once to twice this, so that clients do not ask in step.
const INTERVAL: Duration = Duration::from_secs(1);

pub async fn watch(shared: Arc<Shared>, dialer: Arc<Dialer>) {
    loop {
        sleep(INTERVAL.mul_f64(1.0 + fastrand::f64())).await;
        let Some(known) = shared.state.lock().machine.nodes_if_all_lost() else { continue };
        if let Some(cluster) = ask_everywhere(&dialer, &known).await {
            shared.with(|state, _| state.machine.handle_rediscovered(&cluster));
            shared.wake_driver.notify_one();
        }
    }
}

async fn ask_everywhere(dialer: &Dialer, known: &[NodeInfo]) -> Option<Cluster> {
    let nodes = known.iter().map(|node| (dialer.address_of(node).to_owned(), node.name.as_str()));
    let seeds = dialer.seeds.iter().map(|(address, host)| (address.clone(), host.as_str()));
    let places: BTreeMap<_, _> = nodes.chain(seeds).collect();
    let mut answers = FuturesUnordered::new();
    for (address, name) in &places {
        answers.push(ask(dialer, address, name, known));
    }
    while let Some(answer) = answers.next().await {
        if answer.is_some() {
            return answer;
        }
    }
    None
}

/// Under TLS, a caller must name whom it expects. If that is not `usual_name`, it may be any node.
async fn ask(dialer: &Dialer, address: &str, usual_name: &str, known: &[NodeInfo]) -> Option<Cluster> {
    let mut names = vec![usual_name];
    names.extend(known.iter().map(|node| node.name.as_str()));
    for name in names {
        match ask_for_cluster(&dialer.resolver, address, name, dialer.tls.as_ref(), dialer.token.as_deref())
            .await
        {
            Ok(description) => {
                return Cluster::parse(&description.cluster_toml)
                    .ok()
                    .filter(|it| it.id == dialer.cluster.id);
            }
            Err(ConnectionFailure::Untrusted(TlsFault::OtherName, _)) => {}
            Err(_) => break,
        }
    }
    None
}
