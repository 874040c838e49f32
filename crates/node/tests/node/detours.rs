//! A client whose link to one node is cut reaches it through another.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use sennit::status::Status;
use sennit::{Client, ClientOptions, Shard};
use sennit_node::provision::CLUSTER_FILE;
use sennit_wire::{Caller, Greeting, NodeId, Rejection, Response};

use crate::fixture::{Fixture, PATIENCE, SHARDS, eventually};
use crate::raw::{Raw, hello};
use crate::relay::Relay;

/// Options by which a client reaches shard 0's head through the relay.
async fn relay_to_a_head(fixture: &Fixture) -> (Arc<Relay>, ClientOptions) {
    let admin = fixture.client("east", &fixture.admin).await;
    admin.session().append(0, b"before").await.unwrap();
    let head = admin.topology().replicas_of(Shard::from(0))[0];
    let (_, head) = fixture.cluster.nodes().find(|(_, node)| node.id == head).unwrap();
    let link = Relay::to(head.address.clone()).await;
    let options =
        ClientOptions::from_file(fixture.path(CLUSTER_FILE)).unwrap().dial(&head.name, &link.address);
    (link, options.timeout(PATIENCE))
}

/// BUG-3121.
#[tokio::test]
async fn a_client_that_is_cut_from_a_head_appends_by_a_detour_until_the_heal() {
    let fixture = Fixture::secure(&[("east", 3)]).started();
    let (link, options) = relay_to_a_head(&fixture).await;
    link.cut_forth.store(true, SeqCst);

    let session = Client::connect(options.token(&fixture.admin)).await.unwrap().session();
    let entry = vec![7; 200_000];
    for shard in 0..SHARDS {
        session.append(shard, entry.clone()).await.unwrap();
    }
    assert_eq!(link.forwarded_bytes.load(SeqCst), 0);

    link.cut_forth.store(false, SeqCst);
    eventually(async || link.open.load(SeqCst) == 1 && link.forwarded_bytes.load(SeqCst) > 0).await;
    session.append(0, entry).await.unwrap();
}

/// BUG-3587.
#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn a_client_whose_link_drops_large_packets_appends_by_a_detour() {
    let fixture = Fixture::plain(&[("east", 3)]).started();
    let (link, options) = relay_to_a_head(&fixture).await;
    link.drops_large_packets.store(true, SeqCst);
    let session = Client::connect(options).await.unwrap().session();
    for shard in 0..SHARDS {
        session.append(shard, vec![7; 4000]).await.unwrap();
    }
}

/// BUG-3587.
#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn status_names_a_link_that_drops_large_packets_until_it_is_mended() {
    let fixture = Fixture::plain(&[("east", 3)]);
    let link = Relay::to(fixture.node("east-2").address.clone()).await;
    fixture.configure("east-1", |config| config.dial = [("east-2".into(), link.address.clone())].into());
    let fixture = fixture.started();
    let clients = [fixture.client("east", "").await];
    eventually(async || Status::gather(&clients).await.healthy).await;
    link.drops_large_packets.store(true, SeqCst);
    link.cut_forth.store(true, SeqCst);
    let names_link = async || {
        let status = Status::gather(&clients).await;
        status.to_string().contains("east-2 does not hear from east-1")
    };
    eventually(names_link).await;

    link.cut_forth.store(false, SeqCst);
    let accepted = link.accepted.load(SeqCst);
    eventually(async || link.accepted.load(SeqCst) > accepted + 12).await;
    eventually(names_link).await;
    link.drops_large_packets.store(false, SeqCst);
    eventually(async || !names_link().await).await;
}

/// BUG-3588.
#[tokio::test]
async fn a_node_that_has_news_for_a_silent_client_says_that_it_hears_nothing() {
    let mut fixture = Fixture::plain(&[("east", 3)]).started();
    fixture.client("east", "").await.session().append(0, b"before").await.unwrap();
    let mut silent = Raw::client(&fixture, None).await.unwrap();
    silent.receive::<Response>().await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    fixture.take("east-3").serve_until(async {}).await.unwrap();
    while !matches!(silent.receive().await.unwrap(), Response::Unheard) {}
}

#[tokio::test]
async fn a_tunnel_needs_a_token_and_leads_only_to_a_node_of_the_region() {
    let fixture = Fixture::secure(&[("east", 1), ("far", 1)]).started();
    let admin = Some(fixture.admin.clone());
    for (token, to, rejection) in [
        (None, fixture.node("east-1").id, Rejection::Unauthenticated),
        (admin.clone(), fixture.node("far-1").id, Rejection::NoTunnel),
        (admin, NodeId(99), Rejection::NoTunnel),
    ] {
        let hello = hello(&fixture, Caller::Tunnel { token, to });
        assert_eq!(Raw::tls(&fixture, None).await.greet(&hello).await, Some(Greeting::Rejected(rejection)));
    }
}
