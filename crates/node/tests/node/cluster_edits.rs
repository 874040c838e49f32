//! BUG-1612: an edit of the cluster file takes effect by a rolling restart, or is refused.

use sennit::{Client, ClientOptions, Refusal, Start, Status, Until};
use sennit_node::Node;

use crate::fixture::{Fixture, SHARDS, eventually, patiently};
use crate::http::{Port, answer};

async fn roll(fixture: &mut Fixture, client: &Client, limit: u32) {
    fixture.edit_cluster(|cluster| cluster.max_entry_bytes = limit);
    for name in fixture.names() {
        fixture.take(&name).serve_until(async {}).await.unwrap();
        fixture.start(&name);
        eventually(async || {
            let mut status = Status::gather(std::slice::from_ref(client)).await;
            let differs = status.problems.iter().any(|problem| problem.contains("in max_entry_bytes"));
            status.excuse_differing_files();
            status.healthy && differs == (name != "east-3")
        })
        .await;
        for shard in 1..SHARDS {
            client.session().append(shard, "small").await.unwrap();
        }
    }
}

#[tokio::test]
async fn the_limit_on_entries_is_raised_and_lowered_by_a_rolling_restart() {
    let mut fixture = Fixture::secure(&[("east", 3)]).started();
    let client = fixture.client("east", &fixture.admin).await;
    let (session, large) = (client.session(), "x".repeat(1_500_000));
    let mut follower = session.read([0], Start::Beginning, Until::Forever).await.unwrap();
    let refusal = async || session.append(0, &large).await.unwrap_err().refusal();
    assert_eq!(refusal().await, Some(Refusal::TooLarge { limit_bytes: 1 << 20 }));

    roll(&mut fixture, &client, 2 << 20).await;
    session.append(0, &large).await.unwrap();
    assert!(patiently(follower.next()).await.unwrap().unwrap().data == large);

    roll(&mut fixture, &client, 1000).await;
    // An entry that is too large must not take the rest of its batch with it.
    let (small, too_large) = (session.submit(1, "small").await, session.submit(1, [0; 1001]).await);
    assert_eq!(too_large.await.unwrap_err().refusal(), Some(Refusal::TooLarge { limit_bytes: 1000 }));
    small.await.unwrap();
    let port = Port::ready(&fixture, "east-1").await;
    assert_eq!(answer(port.append("shards=1", "").body(vec![0; 1001])).await.0, 413);
    let mut replay = session.read([0], Start::Beginning, Until::End).await.unwrap();
    assert!(replay.next().await.unwrap().unwrap().data == large);
}

#[tokio::test]
async fn a_region_that_has_been_met_can_be_renamed_but_neither_removed_nor_moved() {
    let mut fixture = Fixture::plain(&[("east", 1), ("central", 1), ("far", 1), ("unfounded", 1)]);
    ["east-1", "central-1", "far-1"].into_iter().for_each(|name| fixture.start(name));
    let (east, far) = (fixture.client("east", "").await.session(), fixture.client("far", "").await.session());
    far.append(0, "from far").await.unwrap();
    east.follow(&far.context()).await.unwrap();
    fixture.take("east-1").serve_until(async {}).await.unwrap();

    let regions = fixture.cluster.regions.clone();
    let in_order = |places: &[usize]| Vec::from_iter(places.iter().map(|place| regions[*place].clone()));
    for places in [&[0, 1][..], &[0, 2, 3], &[0, 2, 1, 3]] {
        fixture.edit_cluster(|cluster| cluster.regions = in_order(places));
        let refusal =
            Node::start(&fixture.config_file("east-1"), false).err().expect("it started").to_string();
        assert!(refusal.contains("written with the regions east, central, far"), "{refusal}");
    }
    let refusal =
        Client::connect(ClientOptions::new(fixture.cluster.clone()).region("far")).await.unwrap_err();
    assert!(refusal.to_string().contains("the order of regions"), "{refusal}");

    fixture.edit_cluster(|cluster| {
        cluster.regions = in_order(&[0, 1, 2]);
        cluster.regions[2].name = "west".into();
    });
    fixture.start("east-1");
    let mut replay = east.read([0], Start::Beginning, Until::End).await.unwrap();
    assert_eq!(replay.next().await.unwrap().unwrap().data, "from far");
}

#[tokio::test]
async fn a_node_that_alone_turns_tls_off_is_named_and_its_region_goes_on() {
    let mut fixture = Fixture::secure(&[("east", 3)]).started();
    let clients = [fixture.client("east", &fixture.admin).await];
    clients[0].session().append(0, "before").await.unwrap();
    fixture.edit_cluster(|cluster| cluster.authority = None);
    fixture.names().iter().for_each(|name| fixture.configure(name, |config| config.tls = None));
    fixture.take("east-1").serve_until(async {}).await.unwrap();
    fixture.start("east-1");
    let is_named =
        |problem: &String| problem.starts_with("east-1 is running") && problem.contains("not speak TLS");
    eventually(async || Status::gather(&clients).await.problems.iter().any(is_named)).await;
    clients[0].session().append(0, "meanwhile").await.unwrap();

    drop([fixture.take("east-2"), fixture.take("east-3")]);
    ["east-2", "east-3"].into_iter().for_each(|name| fixture.start(name));
    fixture.client("east", &fixture.admin).await.session().append(0, "after").await.unwrap();
}
