//! BUG-1614: nodes keep their names and disks, and come back at other addresses, under running clients.

use sennit::{Client, ClientOptions, Start, Until};

use crate::fixture::{Fixture, SHARDS, patiently};
use crate::http::{Port, success};

/// Stops the nodes together, and starts each at its new address.
fn relocate(fixture: &mut Fixture, moves: &[(&str, String)]) {
    moves.iter().for_each(|(name, _)| drop(fixture.take(name)));
    fixture.edit_cluster(|cluster| {
        for (name, address) in moves {
            let node = cluster.regions[0].nodes.iter_mut().find(|node| node.name == *name);
            node.unwrap().address.clone_from(address);
        }
    });
    moves.iter().for_each(|(name, _)| fixture.start(name));
}

async fn reaches_every_node_and_shard(client: &Client) {
    crate::fixture::eventually(async || client.reports().await.iter().all(|(_, it)| it.is_some())).await;
    for shard in 0..SHARDS {
        client.session().append(shard, "entry").await.unwrap();
    }
}

fn addresses(fixture: &Fixture) -> [String; 3] {
    ["east-1", "east-2", "east-3"].map(|name| fixture.node(name).address.clone())
}

#[tokio::test]
async fn clients_and_http_follow_two_nodes_that_swap_addresses() {
    let mut fixture = Fixture::secure(&[("east", 3)]).started();
    let old_file = ClientOptions::from_file(fixture.path("cluster.toml")).unwrap().token(&fixture.admin);
    let (client, port) =
        (fixture.client("east", &fixture.admin).await, Port::ready(&fixture, "east-1").await);
    success(port.append("shards=0", "before")).await;
    let mut follower = client.session().read(0..SHARDS, Start::End, Until::Forever).await.unwrap();
    // So every lane's head will be a node that has moved.
    client.order(sennit_wire::AdminCommand::Drain(fixture.node("east-1").id)).await.unwrap();

    let [_, second, third] = addresses(&fixture);
    relocate(&mut fixture, &[("east-2", third), ("east-3", second)]);
    reaches_every_node_and_shard(&client).await;
    for shard in 0..SHARDS {
        assert_eq!(patiently(follower.next()).await.unwrap().unwrap().data, "entry");
        success(port.append(&format!("shards={shard}"), "after")).await;
    }
    reaches_every_node_and_shard(&Client::connect(old_file).await.unwrap()).await;
}

#[tokio::test]
async fn a_client_finds_its_region_when_every_node_moves_at_once() {
    for fixture in [Fixture::secure(&[("east", 3)]), Fixture::plain(&[("east", 3)])] {
        let mut fixture = fixture.started();
        let client = fixture.client("east", &fixture.admin).await;
        reaches_every_node_and_shard(&client).await;
        let ([first, ..], new) = (addresses(&fixture), [(); 2].map(|()| fixture.spare_address()));
        relocate(&mut fixture, &[("east-1", new[0].clone()), ("east-2", new[1].clone()), ("east-3", first)]);
        reaches_every_node_and_shard(&client).await;
    }
}
