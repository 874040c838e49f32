//! Links between nodes: through cuts, deaths and departures.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use sennit::{Client, Start, Until};
use sennit_wire::NodeId;

use crate::fixture::{Fixture, SHARDS, eventually, patiently, random_bytes};
use crate::relay::Relay;

/// Two regions of one node. All that east sends to far crosses the relay.
async fn relayed_regions() -> (Fixture, Arc<Relay>) {
    regions_with_setup_of(0).await
}

async fn regions_with_setup_of(setup_ms: u64) -> (Fixture, Arc<Relay>) {
    let fixture = Fixture::secure(&[("east", 1), ("far", 1)]);
    let relay = Relay::to(fixture.node("far-1").address.clone()).await;
    relay.setup_ms.store(setup_ms, SeqCst);
    fixture.configure("east-1", |config| config.dial = [("far-1".into(), relay.address.clone())].into());
    (fixture.started(), relay)
}

async fn holds_a_lane(client: &Client, node: NodeId) -> bool {
    let reports = client.reports().await;
    let mut routes = reports.iter().flat_map(|(_, report)| report).flat_map(|report| &report.routes.lanes);
    routes.any(|route| route.replicas.contains(&node))
}

#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn a_link_that_is_cut_either_way_is_dialled_afresh() {
    let (fixture, relay) = relayed_regions().await;
    let east = fixture.client("east", &fixture.admin).await.session();
    let far = fixture.client("far", &fixture.admin).await.session();
    let mut reader = far.read([0], Start::Oldest, Until::Forever).await.unwrap();
    for cut in [&relay.cut_forth, &relay.cut_back] {
        let before = east.append(0, b"before").await.unwrap();
        assert_eq!(patiently(reader.next()).await.unwrap().unwrap().stamp, before);

        cut.store(true, SeqCst);
        let accepted = relay.accepted.load(SeqCst);
        let during = east.append(0, b"during").await.unwrap();
        eventually(async || relay.accepted.load(SeqCst) > accepted + 20).await;
        cut.store(false, SeqCst);
        assert_eq!(patiently(reader.next()).await.unwrap().unwrap().stamp, during);
    }
}

#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn a_quiet_link_is_dialled_afresh_before_it_is_needed() {
    let (fixture, relay) = relayed_regions().await;
    let east = fixture.client("east", &fixture.admin).await.session();
    let far = fixture.client("far", &fixture.admin).await.session();
    let mut reader = far.read([0], Start::Oldest, Until::Forever).await.unwrap();
    for cut in [&relay.cut_forth, &relay.cut_back] {
        let before = east.append(0, b"before").await.unwrap();
        assert_eq!(patiently(reader.next()).await.unwrap().unwrap().stamp, before);
        // Time for the bulk link to fall quiet.
        tokio::time::sleep(Duration::from_millis(1500)).await;

        let accepted = relay.accepted.load(SeqCst);
        cut.store(true, SeqCst);
        eventually(async || relay.serials.lock().unwrap().range(..accepted).next().is_none()).await;
        cut.store(false, SeqCst);
    }
}

/// BUG-5403. A busy machine makes fewer dials, and the count is judged by the time that really passed.
#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn a_nodes_dials_to_a_region_do_not_grow_with_its_links() {
    let (fixture, mut relays) = (Fixture::secure(&[("east", 3), ("far", 5)]), BTreeMap::new());
    for name in (1..=5).map(|number| format!("far-{number}")) {
        let relay = Relay::to(fixture.node(&name).address.clone()).await;
        relays.insert(name, relay);
    }
    let addresses = BTreeMap::from_iter(relays.iter().map(|(name, it)| (name.clone(), it.address.clone())));
    for name in ["east-1", "east-2", "east-3"] {
        fixture.configure(name, |config| config.dial = addresses.clone());
    }
    let fixture = fixture.started();
    let east = fixture.client("east", &fixture.admin).await.session();
    let far = fixture.client("far", &fixture.admin).await.session();
    let mut reader = far.read([0], Start::Oldest, Until::Forever).await.unwrap();
    let before = east.append(0, b"before").await.unwrap();
    assert_eq!(patiently(reader.next()).await.unwrap().unwrap().stamp, before);

    let cut = |is_cut| relays.values().for_each(|it| it.cut_forth.store(is_cut, SeqCst));
    let dials = || relays.values().map(|it| it.accepted.load(SeqCst)).sum::<u64>();
    cut(true);
    let during = east.append(0, b"during").await.unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    let (began, earlier) = (Instant::now(), dials());
    eventually(async || dials() > earlier + 400).await;
    let rate = (dials() - earlier) as f64 / began.elapsed().as_secs_f64();
    assert!(rate < 80.0, "east dialled {rate:.0} times a second");
    cut(false);
    assert_eq!(patiently(reader.next()).await.unwrap().unwrap().stamp, during);
}

/// BUG-3586.
#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn entries_cross_a_link_whose_connections_take_over_two_seconds_to_open() {
    let (fixture, _relay) = regions_with_setup_of(2600).await;
    let stamp = fixture.client("east", &fixture.admin).await.session().append(0, b"far away").await.unwrap();
    let far = fixture.client("far", &fixture.admin).await.session();
    let mut reader = far.read([0], Start::Oldest, Until::Forever).await.unwrap();
    assert_eq!(patiently(reader.next()).await.unwrap().unwrap().stamp, stamp);
}

#[tokio::test]
async fn entries_that_compress_cross_between_regions_compressed() {
    let (fixture, relay) = relayed_regions().await;
    let east = fixture.client("east", &fixture.admin).await.session();
    let far = fixture.client("far", &fixture.admin).await.session();
    let mut reader = far.read([0], Start::Oldest, Until::Forever).await.unwrap();
    let entry = "sold 1 lamp; ".repeat(40_000);
    for _ in 0..20 {
        east.append(0, &entry).await.unwrap();
        assert!(patiently(reader.next()).await.unwrap().unwrap().data == entry);
    }
    assert!(relay.forwarded_bytes.load(SeqCst) < 10 * entry.len() as u64);
}

#[tokio::test]
async fn a_closed_connection_causes_a_failover_without_waiting_for_silence() {
    let fixture = Fixture::plain(&[("east", 3)]);
    for name in fixture.names() {
        fixture.configure(&name, |config| config.tuning.failure_timeout = crate::fixture::PATIENCE);
    }
    let mut fixture = fixture.started();
    let session = fixture.client("east", "").await.session();
    session.append(0, b"before").await.unwrap();
    drop(fixture.take("east-3"));
    for shard in 0..SHARDS {
        tokio::time::timeout(crate::fixture::PATIENCE / 2, session.append(shard, b"after"))
            .await
            .unwrap()
            .unwrap();
    }
}

#[tokio::test]
async fn a_node_added_later_is_trusted_and_takes_over_from_one_that_leaves() {
    let mut fixture = Fixture::secure(&[("east", 3)]).started();
    let client = fixture.client("east", &fixture.admin).await;
    client.session().append(0, b"before").await.unwrap();
    let newcomer = fixture.add_node("east");
    fixture.start(&newcomer.name);
    fixture.take("east-2").serve_until(async {}).await.unwrap();
    eventually(async || holds_a_lane(&client, newcomer.id).await).await;
    client.session().append(0, b"after").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn an_entry_that_takes_several_failure_timeouts_to_cross_sets_no_node_aside() {
    const FAILURE_TIMEOUT: Duration = Duration::from_secs(2);
    let (fixture, mut relays) = (Fixture::plain(&[("east", 2)]), Vec::new());
    for (from, to) in [("east-1", "east-2"), ("east-2", "east-1")] {
        let relay = Relay::to(fixture.node(to).address.clone()).await;
        relay.is_slow.store(true, SeqCst);
        fixture.configure(from, |config| {
            config.dial = [(to.into(), relay.address.clone())].into();
            config.tuning.failure_timeout = FAILURE_TIMEOUT;
        });
        relays.push(relay);
    }
    let fixture = fixture.started();
    let client = fixture.client("east", "").await;
    client.session().append(0, b"before").await.unwrap();

    // At most 200 kB/s on each connection.
    relays.iter().for_each(|relay| relay.extra_pause_ms.store(15, SeqCst));
    let (session, began) = (client.session(), std::time::Instant::now());
    let mut append = std::pin::pin!(session.append(0, random_bytes(1 << 20)));
    while tokio::time::timeout(FAILURE_TIMEOUT / 8, &mut append).await.map(Result::unwrap).is_err() {
        for report in client.reports().await.into_iter().flat_map(|(_, report)| report) {
            assert_eq!(report.controller.set_aside, []);
        }
    }
    assert!(began.elapsed() > 2 * FAILURE_TIMEOUT, "the entry crossed too soon to show anything");
}
