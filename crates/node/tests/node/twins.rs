//! BUG-1611: a second process is started with a running node's files, as from a cloned image.

use std::fs;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use sennit::{Client, Status};
use sennit_node::{Node, NodeConfig};
use sennit_wire::{BootId, Caller, Greeting, PEER_VERSION};

use crate::fixture::{Fixture, SHARDS, eventually, patiently};
use crate::raw::{Raw, hello};

/// With `is_relisted`, its own cluster file has the address at which it listens.
fn start_twin(fixture: &mut Fixture, name: &str, is_relisted: bool) -> Node {
    let mut config: NodeConfig =
        toml::from_str(&fs::read_to_string(fixture.config_file(name)).unwrap()).unwrap();
    let (address, mut cluster) = (fixture.spare_address(), fixture.cluster.clone());
    for node in cluster.regions[0].nodes.iter_mut().filter(|node| is_relisted && node.name == name) {
        node.address.clone_from(&address);
    }
    (config.listen, config.http_listen) = (Some(address), Some(fixture.spare_address()));
    (config.data, config.cluster) = (fixture.path("twin-data"), fixture.path("twin-cluster.toml"));
    let file = fixture.path(name).join("twin.toml");
    fs::write(&config.cluster, cluster.to_toml()).and_then(|()| fs::write(&file, config.to_toml())).unwrap();
    Node::start(&file, false).unwrap()
}

async fn status(client: &Client) -> Status {
    Status::gather(std::slice::from_ref(client)).await
}

async fn append_to_every_shard(client: &Client) {
    for shard in 0..SHARDS {
        client.session().append(shard, "entry").await.unwrap();
    }
}

async fn a_twin_is_refused(fixture: Fixture, is_relisted: bool) {
    let mut fixture = fixture.started();
    let client = fixture.client("east", &fixture.admin).await;
    append_to_every_shard(&client).await;
    eventually(async || status(&client).await.healthy).await;
    let generations = async || Vec::from_iter(status(&client).await.lanes.iter().map(|lane| lane.generation));
    let before = generations().await;

    let mut twin = start_twin(&mut fixture, "east-2", is_relisted);
    let is_named =
        |problem: &String| problem.starts_with("a second process, at 127.0.0.1, claims to be east-2");
    eventually(async || status(&client).await.problems.iter().any(is_named)).await;
    assert_eq!(generations().await, before);

    drop(fixture.take("east-3"));
    append_to_every_shard(&client).await;
    let ending = patiently(twin.serve_until(std::future::pending())).await.unwrap_err().to_string();
    assert!(ending.contains("another process is running as east-2"), "{ending}");
}

#[tokio::test]
async fn a_second_process_with_a_nodes_name_is_refused_and_named() {
    a_twin_is_refused(Fixture::secure(&[("east", 3)]), false).await;
}

#[tokio::test]
async fn a_second_process_is_refused_even_with_an_address_of_its_own() {
    a_twin_is_refused(Fixture::plain(&[("east", 3)]), true).await;
}

#[tokio::test]
async fn a_node_takes_its_name_back_from_a_twin_that_started_while_it_was_down() {
    let mut fixture = Fixture::secure(&[("east", 3)]).started();
    let client = fixture.client("east", &fixture.admin).await;
    append_to_every_shard(&client).await;
    drop(fixture.take("east-2"));
    let _twin = start_twin(&mut fixture, "east-2", false);
    append_to_every_shard(&client).await;

    fixture.start("east-2");
    eventually(
        async || matches!(&status(&client).await.problems[..], [only] if only.contains("second process")),
    )
    .await;
    drop(fixture.take("east-3"));
    append_to_every_shard(&client).await;
}

/// The last process died in a split, so its link is silent and open. A call back is never answered here, and so costs a second.
#[tokio::test]
async fn a_restarted_node_is_greeted_at_once_if_its_last_process_has_long_been_silent() {
    let mut fixture = Fixture::plain(&[("east", 1), ("far", 1)]);
    fixture.start("east-1");
    let _unanswered = TcpListener::bind(&fixture.node("far-1").address).unwrap();
    let call = async |boot_id| {
        let (mut link, caller) =
            (Raw::plain(&fixture).await, Caller::Node(fixture.node("far-1").id, BootId(boot_id)));
        assert_eq!(link.greet(&hello(&fixture, caller)).await, Some(Greeting::Welcome(PEER_VERSION)));
        // The header of the process's first control link.
        link.send(&(0_u8, (boot_id, 1_u64))).await;
        link
    };
    let _silent = call(1).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    let began = Instant::now();
    call(2).await;
    assert!(began.elapsed() < Duration::from_secs(1), "it was called back first");
}
