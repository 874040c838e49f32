//! A token floods, and is held to its quota. `testing/kafka/test_quotas.py` does the same through Kafka's port.

use std::time::{Duration, Instant};

use futures::future::join_all;
use reqwest::Method;
use sennit::{Client, ClientOptions, Start, Until};
use sennit_node::{Quotas, TokensFile, provision};
use sennit_wire::{
    Append, AppendId, Body, Caller, Lane, Request, Response, Sequence, Shard, WriterId, put_batch_entry,
};

use crate::fixture::{Fixture, SHARDS, eventually, patiently, random_bytes};
use crate::http::{Port, answer, success, text};
use crate::raw::{Raw, hello};

const RATE: u64 = 400_000;
const ENTRY_BYTES: usize = 4000;
/// They take 5 s, after the half second's worth that may be saved up.
const ENTRIES: usize = 550;
/// Far less than a flood's last entry waits.
const TIMEOUT: Duration = Duration::from_secs(3);

async fn node_and_token(quotas: Quotas) -> (Fixture, String) {
    let fixture = Fixture::secure(&[("east", 1)]);
    let token = fixture.add_token("hog", "all", "all");
    set_quotas(&fixture, quotas);
    let fixture = fixture.started();
    Port::ready(&fixture, "east-1").await;
    (fixture, token)
}

fn appending(rate: u64) -> Quotas {
    Quotas { append_bytes_per_s: Some(rate), read_bytes_per_s: None }
}

fn set_quotas(fixture: &Fixture, quotas: Quotas) {
    TokensFile::change_quotas(&fixture.path(provision::TOKENS_FILE), "hog", |it| *it = quotas).unwrap();
}

async fn impatient_client(fixture: &Fixture, token: &str) -> Client {
    let options = ClientOptions::from_file(fixture.path(provision::CLUSTER_FILE)).unwrap();
    Client::connect(options.token(token).timeout(TIMEOUT)).await.unwrap()
}

async fn metric(fixture: &Fixture, name: &str, label: &str) -> f64 {
    let answer = Port::of(fixture, "east-1", &fixture.admin).get("/metrics").send().await.unwrap();
    let page = answer.text().await.unwrap();
    let line = page.lines().find(|it| it.starts_with(name) && it.contains("\"hog\"") && it.contains(label));
    line.unwrap().rsplit(' ').next().unwrap().parse().unwrap()
}

/// The token must have been charged for little more than these bytes, so nothing was sent twice. A busy machine may take
/// longer than the quota demands, so the time in which it was throttled is what shows that it got its rate.
async fn assert_held(fixture: &Fixture, traffic: &str, bytes: usize, began: Instant) {
    let (took, least) = (began.elapsed().as_secs_f64(), bytes as f64 / RATE as f64 - 0.5);
    let charged = metric(fixture, "sennit_token_bytes_total", traffic).await / bytes as f64;
    let throttled = metric(fixture, "sennit_token_throttled_seconds_total", traffic).await;
    eprintln!("{took:.2} s, throttled for {throttled:.2}, against {least:.2}; charged {charged:.3} times");
    assert!(took > 0.9 * least && throttled < 1.1 * least && (1.0..1.1).contains(&charged));
}

async fn submit_all(client: &Client, entries: &[Vec<u8>]) {
    let (session, mut pending) = (client.session(), Vec::new());
    for (entry, number) in entries.iter().zip(0..) {
        pending.push(match number % 10 {
            0 => session.submit_atomic([number % SHARDS, (number + 1) % SHARDS], entry).await,
            _ => session.submit(number % SHARDS, entry).await,
        });
    }
    join_all(pending).await.into_iter().for_each(|outcome| _ = outcome.unwrap());
}

/// Sorted.
async fn read_all(client: &Client) -> Vec<Vec<u8>> {
    let mut reader = client.session().read(0..SHARDS, Start::Beginning, Until::End).await.unwrap();
    let mut entries = Vec::new();
    while let Some(entry) = reader.next().await {
        entries.push(entry.unwrap().data.to_vec());
    }
    entries.sort();
    entries
}

fn sorted_entries(count: usize) -> Vec<Vec<u8>> {
    let mut entries = Vec::from_iter((0..count).map(|_| random_bytes(ENTRY_BYTES)));
    entries.sort();
    entries
}

#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn native_appends_are_slowed_past_their_timeout_and_none_fails() {
    let (fixture, hog) = node_and_token(appending(RATE)).await;
    let (clients, entries) =
        (join_all((0..5).map(|_| impatient_client(&fixture, &hog))).await, sorted_entries(ENTRIES));
    let (other, began) = (fixture.client("east", &fixture.admin).await, Instant::now());
    join_all(clients.iter().zip(entries.chunks(ENTRIES / 5)).map(|(client, part)| submit_all(client, part)))
        .await;
    assert_held(&fixture, "append", ENTRIES * ENTRY_BYTES, began).await;
    assert!(read_all(&other).await == entries);
}

#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn native_reads_are_slowed_and_no_page_is_sent_twice() {
    let (fixture, hog) = node_and_token(Quotas { read_bytes_per_s: Some(RATE), ..Quotas::default() }).await;
    let (entries, admin) = (sorted_entries(ENTRIES / 5), fixture.client("east", &fixture.admin).await);
    let session = admin.session();
    for (entry, number) in entries.iter().zip(0..) {
        session.append(number % SHARDS, entry).await.unwrap();
    }
    let (client, began) = (impatient_client(&fixture, &hog).await, Instant::now());
    assert!(join_all((0..10).map(|_| read_all(&client))).await.iter().all(|it| *it == entries));
    assert_held(&fixture, "read", 2 * ENTRIES * ENTRY_BYTES, began).await;
}

#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn a_follower_is_slowed_and_misses_nothing() {
    let (fixture, hog) = node_and_token(Quotas { read_bytes_per_s: Some(RATE), ..Quotas::default() }).await;
    let (entries, session) =
        (sorted_entries(2 * ENTRIES), fixture.client("east", &fixture.admin).await.session());
    let client = impatient_client(&fixture, &hog).await;
    let mut reader = client.session().read(0..SHARDS, Start::Beginning, Until::Forever).await.unwrap();
    let write = async {
        for (entry, number) in entries.iter().zip(0..) {
            session.append(number % SHARDS, entry).await.unwrap();
        }
    };
    let follow = async {
        for entry in &entries {
            assert!(reader.next().await.unwrap().unwrap().data[..] == entry[..]);
        }
    };
    let began = Instant::now();
    patiently(async { tokio::join!(write, follow) }).await;
    assert_held(&fixture, "read", entries.len() * ENTRY_BYTES, began).await;
}

/// The gateway's own client is not charged again.
#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn http_is_held_to_both_quotas() {
    let (fixture, hog) = node_and_token(Quotas { read_bytes_per_s: Some(RATE), ..appending(RATE) }).await;
    let (port, entries, began) =
        (Port::of(&fixture, "east-1", &hog), sorted_entries(ENTRIES), Instant::now());
    let send = async |part: &[Vec<u8>]| {
        for entry in part {
            success(port.append("shards=0", entry.clone())).await;
        }
    };
    join_all(entries.chunks(ENTRIES / 10).map(send)).await;
    assert_held(&fixture, "append", ENTRIES * ENTRY_BYTES, began).await;
    assert!(read_all(&fixture.client("east", &fixture.admin).await).await == entries);

    let began = Instant::now();
    let page = port.request(Method::GET, "/v1/read?shards=0").send().await.unwrap().bytes().await.unwrap();
    assert_held(&fixture, "read", page.len(), began).await;
    assert_eq!(
        serde_json::from_slice::<serde_json::Value>(&page).unwrap()["entries"].as_array().unwrap().len(),
        ENTRIES
    );
    assert_eq!(metric(&fixture, "sennit_token_requests_total", "").await, ENTRIES as f64 + 1.0);
}

/// BUG-5220. An append that waited could land long after its caller had died.
#[tokio::test]
async fn an_http_append_over_its_quota_is_carried_out_at_once_or_refused() {
    let (fixture, hog) = node_and_token(appending(10_000)).await;
    let (port, admin) = (Port::of(&fixture, "east-1", &hog), fixture.client("east", &fixture.admin).await);
    success(port.append("shards=0", random_bytes(250_000))).await;
    let held = port.append("shards=0", random_bytes(250_000)).send().await.unwrap();
    assert_eq!((held.status().as_u16(), read_all(&admin).await.len()), (200, 2));

    let (status, problem) = answer(port.append("shards=0", random_bytes(500_000))).await;
    let said = (status, text(&problem["error"]), text(&problem["outcome"]), problem["retryable"].as_bool());
    assert_eq!(said, (429, "throttled", "refused", Some(true)));
    set_quotas(&fixture, Quotas::default());
    let body = patiently(held.bytes()).await.unwrap();
    assert!(serde_json::from_slice::<serde_json::Value>(&body).unwrap()["stamp"].is_string());
    assert_eq!(read_all(&admin).await.len(), 2);
}

#[tokio::test]
async fn a_quota_can_be_set_and_lifted_under_a_running_client() {
    let (fixture, hog) = node_and_token(Quotas::default()).await;
    let (client, admin) = (fixture.client("east", &hog).await, fixture.client("east", &fixture.admin).await);
    let (session, throttled) =
        (client.session(), || metric(&fixture, "sennit_token_throttled_seconds", "append"));
    set_quotas(&fixture, appending(1000));
    let flood = async {
        while throttled().await == 0.0 {
            session.append(0, random_bytes(500_000)).await.unwrap();
        }
    };
    // The last append would wait for 500 s. The same connection reads meanwhile.
    let lift = async {
        eventually(async || throttled().await > 0.0).await;
        admin.session().append(1, "other").await.unwrap();
        assert!(read_all(&client).await.contains(&b"other".to_vec()));
        set_quotas(&fixture, Quotas::default());
    };
    patiently(async { tokio::join!(flood, lift) }).await;
}

/// Promise 7. The caller also claims to be a gateway, which takes a node's certificate.
#[tokio::test]
async fn the_held_appends_of_a_silent_client_are_dropped() {
    let (fixture, hog) = node_and_token(appending(1000)).await;
    fixture.client("east", &hog).await.session().append(0, random_bytes(500_000)).await.unwrap();
    let mut raw = Raw::tls(&fixture, None).await;
    raw.greet(&hello(&fixture, Caller::Gateway { token: hog, regions: Vec::new(), tests_path: false })).await;
    let id = AppendId { writer: WriterId { key: 7, incarnation: 0 }, sequence: Sequence::Batches, serial: 0 };
    let (lane, mut batch) = (Lane(0), Vec::new());
    put_batch_entry(&mut batch, Shard::from(0), b"late");
    let append = Append {
        lane,
        id,
        confirmed: 0,
        after: Default::default(),
        number: 0,
        controller_epoch: 0,
        numbering: None,
        body: Body::Batch(batch.into()),
        seen: Vec::new(),
        placing: Default::default(),
        is_synchronous: false,
    };
    raw.send(&Request::Append(append)).await;
    let held = Response::Throttled { appends: vec![(lane, id)], flows: Vec::new() };
    let mut answers = Vec::new();
    while answers.last() != Some(&Response::Retry { lane }) {
        answers.extend(raw.answer().await.filter(|it| !matches!(it, Response::TopicNews { .. })));
    }
    assert!(answers.len() < 20 && answers[..answers.len() - 1].iter().all(|it| *it == held), "{answers:?}");
    assert_eq!(metric(&fixture, "sennit_token_bytes_total", "append").await as u64 / 1000, 500);
}
