//! BUG-1615: a client that the cluster will never accept gets an error that says why, and is not told to retry.

use std::fs;
use std::time::Duration;

use sennit::{Client, ClientOptions, GroupOptions, Start, Status, Until};
use sennit_node::provision;
use sennit_wire::{Cluster, ClusterId};

use crate::fixture::{Fixture, PATIENCE, SHARDS, eventually, patiently};
use crate::http::{Port, answer};

macro_rules! assert_lasting {
    ($outcome:expr, $reason:expr) => {
        let error = patiently($outcome).await.err().expect("it was accepted");
        assert!(!error.is_retryable() && error.to_string().contains($reason), "not {:?}: {error}", $reason);
    };
}

#[tokio::test]
async fn every_call_of_a_client_with_a_mistaken_file_names_the_mistake() {
    let (fixture, other) = (Fixture::secure(&[("east", 1)]).started(), Fixture::secure(&[("east", 1)]));
    let stamp = fixture.client("east", &fixture.admin).await.session().append(0, "x").await.unwrap();
    let good = Cluster { authority: Some(fixture.path("authority.pem")), ..fixture.cluster.clone() };
    let mut http_port = good.clone();
    http_port.regions[0].nodes[0].address = fixture.node("east-1").http.clone().unwrap();
    let mistakes = [
        (Cluster { id: ClusterId(1), ..good.clone() }, "another cluster"),
        (Cluster { shards: 9, ..good.clone() }, "shards, lanes"),
        (Cluster { authority: Some(other.path("authority.pem")), ..good.clone() }, "authority"),
        (Cluster { authority: None, ..good }, "speaks only TLS"),
        (http_port, "HTTP port"),
    ];
    let check = async |(cluster, reason): (Cluster, &str)| {
        let options = ClientOptions::new(cluster).token(&fixture.admin).timeout(2 * PATIENCE);
        assert_lasting!(Client::connect(options.clone()), reason);
        let client = Client::start(options).unwrap();
        assert_lasting!(client.session().append(0, "x"), reason);
        assert_lasting!(client.session().read([0], Start::End, Until::Forever), reason);
        assert_lasting!(client.topic("orders"), reason);
        assert_lasting!(client.writer("billing"), reason);
        assert_lasting!(client.links(stamp), reason);
        let status = Status::gather(&[client]).await;
        assert!(status.problems.iter().any(|problem| problem.contains(reason)), "{status}");
    };
    futures::future::join_all(mistakes.map(check)).await;
}

#[tokio::test]
async fn a_running_client_is_told_that_its_cluster_was_replaced_and_goes_on_if_it_returns() {
    let mut fixture = Fixture::plain(&[("east", 1)]).started();
    let client = fixture.client("east", "").await;
    let (session, topic) = (client.session(), client.create_topic("orders", 1).await.unwrap());
    let mut follower = session.read([0], Start::End, Until::Forever).await.unwrap();
    let mut member = session.join_group("billing", &topic, GroupOptions::default()).await.unwrap();
    session.append(&topic, "first").await.unwrap();
    patiently(member.next()).await.unwrap().unwrap();

    let (id, data, kept) = (fixture.cluster.id, fixture.path("east-1/data"), fixture.path("kept"));
    drop(fixture.take("east-1"));
    fs::rename(&data, &kept).unwrap();
    fixture.edit_cluster(|cluster| cluster.id = ClusterId(1));
    fixture.start("east-1");
    assert_lasting!(async { follower.next().await.unwrap() }, "another cluster");
    assert_lasting!(async { member.next().await.unwrap() }, "another cluster");
    assert_lasting!(session.append(0, "x"), "another cluster");

    drop(fixture.take("east-1"));
    fs::remove_dir_all(&data).and_then(|()| fs::rename(&kept, &data)).unwrap();
    fixture.edit_cluster(|cluster| cluster.id = id);
    fixture.start("east-1");
    eventually(async || session.append(0, "x").await.is_ok()).await;
}

fn impatient(fixture: &Fixture, token: &str) -> ClientOptions {
    let options = ClientOptions::from_file(fixture.path(provision::CLUSTER_FILE)).unwrap();
    options.token(token).timeout(Duration::from_secs(3))
}

#[tokio::test]
async fn a_follower_is_told_when_only_a_node_without_its_lanes_still_accepts_it() {
    let fixture = Fixture::secure(&[("east", 4)]);
    let token = fixture.add_token("shop", "all", "all");
    fs::copy(fixture.path(provision::TOKENS_FILE), fixture.path("old-tokens.toml")).unwrap();
    fixture.configure("east-4", |config| config.tokens = Some("../old-tokens.toml".into()));
    let fixture = fixture.started();
    let admin = [fixture.client("east", &fixture.admin).await];
    admin[0].order(sennit::AdminCommand::Drain(fixture.node("east-4").id)).await.unwrap();
    eventually(async || Status::gather(&admin).await.is_drained("east-4")).await;

    let session = Client::connect(impatient(&fixture, &token)).await.unwrap().session();
    let mut follower = session.read(0..SHARDS, Start::End, Until::Forever).await.unwrap();
    fixture.revoke("shop");
    assert_lasting!(async { follower.next().await.unwrap() }, "does not accept the token");
}

#[tokio::test]
async fn an_append_to_a_region_that_was_founded_anew_is_not_retryable() {
    let mut fixture = Fixture::plain(&[("east", 1)]).started();
    fixture.client("east", "").await.session().append(0, "x").await.unwrap();
    let session = Client::connect(impatient(&fixture, "")).await.unwrap().session();
    drop(fixture.take("east-1"));
    fs::remove_dir_all(fixture.path("east-1/data")).unwrap();
    fixture.start("east-1");

    let (status, problem) = answer(Port::of(&fixture, "east-1", "").append("shards=0", "x")).await;
    assert!(
        status == 503 && problem["retryable"] == false && problem.to_string().contains("admin found"),
        "{problem}"
    );

    provision::found(impatient(&fixture, "").timeout(PATIENCE), Default::default()).unwrap();
    eventually(async || {
        let error = session.append(0, "x").await.unwrap_err();
        !error.is_retryable() && error.to_string().contains("connect again")
    })
    .await;
}
