//! A client whose link to one node is cut reaches it through another.

use std::sync::atomic::Ordering::SeqCst;

use sennit::{Client, ClientOptions, Shard};
use sennit_node::provision::CLUSTER_FILE;
use sennit_wire::{Caller, Greeting, NodeId, Rejection};

use crate::fixture::{Fixture, PATIENCE, SHARDS, eventually};
use crate::raw::{Raw, hello};
use crate::relay::Relay;

/// BUG-3121.
#[tokio::test]
async fn a_client_that_is_cut_from_a_head_appends_by_a_detour_until_the_heal() {
    let fixture = Fixture::secure(&[("east", 3)]).started();
    let admin = fixture.client("east", &fixture.admin).await;
    admin.session().append(0, b"before").await.unwrap();
    let head = admin.topology().replicas_of(Shard::from(0))[0];
    let (_, head) = fixture.cluster.nodes().find(|(_, node)| node.id == head).unwrap();
    let link = Relay::to(head.address.clone()).await;
    link.cut_forth.store(true, SeqCst);

    let options =
        ClientOptions::from_file(fixture.path(CLUSTER_FILE)).unwrap().dial(&head.name, &link.address);
    let session = Client::connect(options.token(&fixture.admin).timeout(PATIENCE)).await.unwrap().session();
    let entry = vec![7; 200_000];
    for shard in 0..SHARDS {
        session.append(shard, entry.clone()).await.unwrap();
    }
    assert_eq!(link.forwarded_bytes.load(SeqCst), 0);

    link.cut_forth.store(false, SeqCst);
    eventually(async || link.open.load(SeqCst) == 1 && link.forwarded_bytes.load(SeqCst) > 0).await;
    session.append(0, entry).await.unwrap();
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
