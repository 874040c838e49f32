//! One token, or a stranger, takes all that it can of something. Another token is still served.

use std::io::ErrorKind;

use futures::future::join_all;
use reqwest::Method;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sennit_wire::frame::Framer;
use sennit_wire::{Request, Response};
use tokio::net::TcpSocket;

use crate::fixture::{Fixture, eventually, patiently};
use crate::http::{Port, success};
use crate::raw::Raw;

const MIB: usize = 1 << 20;
const MAX_FOLLOWERS: usize = 600;

/// A node, and a token with these grants that is about to misbehave.
async fn node_and_hog(append: &str, read: &str) -> (Fixture, String) {
    let maximum = getrlimit(Resource::Nofile).maximum.map_or(10_000, |maximum| maximum.min(20_000));
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(maximum), ..limit }).unwrap();
    let fixture = Fixture::secure(&[("east", 1)]);
    fixture.configure("east-1", |config| config.max_clients = Some(400));
    fixture.configure("east-1", |config| config.max_followers = Some(MAX_FOLLOWERS));
    // It is then no broker. One would take a connection of its own after 10 s.
    let address = &fixture.cluster.regions[0].nodes[0].address;
    fixture.configure("east-1", |config| config.listen = Some(address.clone()));
    let hog = fixture.add_token("hog", append, read);
    let fixture = fixture.started();
    Port::ready(&fixture, "east-1").await;
    (fixture, hog)
}

/// On new connections, and over HTTP, which uses the native port too.
async fn assert_others_are_served(fixture: &Fixture) {
    let port = || Port::of(fixture, "east-1", &fixture.admin);
    success(port().append("shards=7", vec![b'a'; MIB])).await;
    assert!(success(port().get("/v1/read?shards=7&limit=1")).await["entries"][0]["data"].is_string());
    success(port().get("/healthz")).await;
}

pub async fn metric(fixture: &Fixture, name: &str, pool: &str) -> usize {
    let answer = Port::of(fixture, "east-1", &fixture.admin).get("/metrics").send().await.unwrap();
    let page = answer.error_for_status().unwrap().text().await.unwrap();
    let line = page.lines().find(|line| line.starts_with(name) && line.contains(&format!("\"{pool}\"")));
    line.unwrap().rsplit(' ').next().unwrap().parse().unwrap()
}

async fn until_full(fixture: &Fixture, pool: &str) {
    eventually(async || metric(fixture, "sennit_pool_used", pool).await >= 254 * MIB).await;
}

async fn hold_until_refused(fixture: &Fixture, token: &str, request: &str) -> Vec<Raw> {
    let open = async || {
        let mut raw = Raw::http(fixture, token, request, 0).await;
        let status = raw.status().await;
        assert!([200, 429].contains(&status), "{request} got {status}");
        (status == 200).then_some(raw)
    };
    // Many at a time, since the node closes those that have idled for 15 s.
    patiently(async {
        let mut held = Vec::new();
        loop {
            let before = held.len();
            held.extend(join_all((0..50).map(|_| open())).await.into_iter().flatten());
            if held.len() < before + 50 {
                return held;
            }
        }
    })
    .await
}

#[tokio::test]
async fn idle_http_connections_give_way_and_metrics_stay_reachable() {
    let (fixture, hog) = node_and_hog("none", "none").await;
    let _held = hold_until_refused(&fixture, &hog, "POST /v1/keys").await;
    assert_eq!(Raw::http(&fixture, &hog, "GET /metrics", 0).await.status().await, 200);
    assert_others_are_served(&fixture).await;
}

#[tokio::test]
async fn followers_may_have_every_place_until_another_token_wants_one() {
    let (fixture, hog) = node_and_hog("none", "all").await;
    let held = hold_until_refused(&fixture, &hog, "GET /v1/follow?shards=0").await;
    assert_eq!(held.len(), MAX_FOLLOWERS);
    assert_others_are_served(&fixture).await;
    assert_eq!(Raw::http(&fixture, &fixture.admin, "GET /v1/follow?shards=0", 0).await.status().await, 200);
}

/// A bookmark in a URL takes over a hundred times its length in memory, and a topic's name stands for 1,024 shards.
#[tokio::test]
async fn requests_that_expand_in_memory_are_bounded_and_give_way() {
    let (fixture, hog) = node_and_hog("none", "all").await;
    let (admin, names) = (Port::of(&fixture, "east-1", &fixture.admin), (0..17).map(|it| format!("t{it}")));
    let names: Vec<_> = names.collect();
    let create = |name| success(admin.request(Method::PUT, &format!("/v1/topics/{name}?shards=1024")));
    join_all(names.iter().map(create)).await;
    let held = hold_until_refused(&fixture, &hog, &format!("GET /v1/follow?topic={}", names.join(","))).await;
    assert_eq!(held.len(), 32);
    assert_others_are_served(&fixture).await;
    drop(held);

    let (long, mut held) = (format!("GET /v1/follow?shards=0{}", "+".repeat(60_000)), Vec::new());
    for _ in 0..34 {
        held.push(Raw::http(&fixture, &hog, &long, 0).await);
        assert_eq!(held.last_mut().unwrap().status().await, 200);
    }
    assert!(metric(&fixture, "sennit_pool_used", "http_body_bytes").await > 248 * MIB);
}

#[tokio::test]
async fn a_member_that_gives_way_to_another_token_leaves_its_group() {
    let (fixture, hog) = node_and_hog("all", "all").await;
    let port = Port::of(&fixture, "east-1", &hog);
    success(port.request(Method::PUT, "/v1/topics/orders?shards=1")).await;
    // It is the newest that gives way, so the member must have the last slot.
    let join =
        |_| success(port.request(Method::POST, "/v1/groups/other/members?topic=orders&max_idle_ms=300000"));
    for _ in 0..5 {
        join_all((0..51).map(join)).await;
    }
    success(port.request(Method::POST, "/v1/groups/billing/members?topic=orders&max_idle_ms=300000")).await;
    let admin = Port::of(&fixture, "east-1", &fixture.admin);
    eventually(async || success(admin.get("/v1/groups/billing")).await["members"][0].is_null()).await;
}

/// BUG-3026 and 3614. The second member was used later than the first, so its leaving shows that the first has waited long
/// enough. That one's commit waits for an entry that never comes.
#[tokio::test]
async fn a_member_is_idle_while_its_commit_awaits_its_own_body_but_not_while_it_awaits_its_context() {
    let fixture = Fixture::secure(&[("east", 1), ("far", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    success(port.request(Method::PUT, "/v1/topics/orders?shards=1")).await;
    let mut context: sennit::Context = success(Port::ready(&fixture, "far-1").await.append("shards=0", ""))
        .await["context"]
        .as_str()
        .unwrap()
        .parse()
        .unwrap();
    let far = sennit::Origin(1);
    context.seen[far] = sennit::Stamp::new(sennit::Epoch(1 << 30), 1, sennit_wire::Lane(0), far);
    let join = async |group| {
        let joined =
            success(port.request(Method::POST, &format!("/v1/groups/{group}/members?topic=orders"))).await;
        format!(
            "POST /v1/groups/{group}/members/{}/commit?batch=7&shards=0",
            joined["member"].as_str().unwrap()
        )
    };
    let _waiting =
        Raw::http(&fixture, &fixture.admin, &format!("{}&context={context}", join("billing").await), 0).await;
    let mut paused = Raw::http(&fixture, &fixture.admin, &join("paused").await, 1).await;
    eventually(async || success(port.get("/v1/groups/paused")).await["members"][0].is_null()).await;
    assert!(success(port.get("/v1/groups/billing")).await["members"][0].is_object());
    paused.write(b"x").await;
    assert_eq!(paused.status().await, 404);
}

#[tokio::test]
async fn grants_are_checked_before_a_body_is_read() {
    let (fixture, hog) = node_and_hog("1", "all").await;
    assert_eq!(Raw::http(&fixture, &hog, "POST /v1/append?shards=0-1", MIB).await.status().await, 403);
}

#[tokio::test]
async fn slow_bodies_are_bounded_and_give_way() {
    let (fixture, hog) = node_and_hog("all", "none").await;
    let mut held = Vec::new();
    for _ in 0..300 {
        held.push(Raw::http(&fixture, &hog, "POST /v1/append?shards=0", MIB).await);
    }
    until_full(&fixture, "http_body_bytes").await;
    assert_eq!(metric(&fixture, "sennit_pool_used", "http_body_bytes").await, 256 * MIB);
    assert_others_are_served(&fixture).await;
    assert!(metric(&fixture, "sennit_pool_evictions", "http_body_bytes").await > 0);
}

#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn pages_that_are_never_taken_are_counted_and_give_way() {
    let (fixture, hog) = node_and_hog("none", "all").await;
    // JSON spells each of these bytes with six, so the kernel cannot take a whole page.
    for _ in 0..4 {
        success(Port::of(&fixture, "east-1", &fixture.admin).append("shards=0", vec![1; MIB])).await;
    }
    let mut held = Vec::new();
    // Ten pages fit, and the next is cut short.
    for _ in 0..11 {
        held.push(Raw::http(&fixture, &hog, "GET /v1/read?shards=0", 0).await);
        assert_eq!(held.last_mut().unwrap().status().await, 200);
    }
    let used = metric(&fixture, "sennit_pool_used", "http_body_bytes").await;
    assert!((256 * MIB..270 * MIB).contains(&used), "{used} bytes are counted");

    // BUG-3134. Any other large answer needs room too.
    let client = fixture.client("east", &fixture.admin).await;
    let topic = client.create_topic(&"t".repeat(240), 1024).await.unwrap();
    client.session().join_group("wide", &topic, Default::default()).await.unwrap().leave().await;
    assert_eq!(Raw::http(&fixture, &hog, "GET /v1/groups/wide", 0).await.status().await, 429);
    assert_others_are_served(&fixture).await;
}

#[tokio::test]
async fn native_connections_give_way() {
    let (fixture, hog) = node_and_hog("none", "none").await;
    let mut held = Vec::new();
    while let Some(client) = Raw::client(&fixture, Some(&hog)).await {
        held.push(client);
    }
    assert_eq!(held.len(), 400);
    assert_others_are_served(&fixture).await;
    held.pop().unwrap().until_closed().await;
}

#[tokio::test]
async fn unfinished_requests_are_bounded_and_give_way() {
    let (fixture, hog) = node_and_hog("none", "none").await;
    let mut held = Vec::new();
    for _ in 0..300 {
        let mut client = Raw::client(&fixture, Some(&hog)).await.unwrap();
        client.write(&[(MIB as u32).to_le_bytes(), [0; 4]].concat()).await;
        held.push(client);
    }
    until_full(&fixture, "partial_request_bytes").await;
    assert_others_are_served(&fixture).await;
    assert!(metric(&fixture, "sennit_pool_used", "partial_request_bytes").await <= 256 * MIB);
    assert!(metric(&fixture, "sennit_pool_evictions", "partial_request_bytes").await > 0);
}

#[tokio::test]
async fn a_flood_of_report_requests_takes_turns_with_other_tokens() {
    const FLOOD: u64 = 20_000;
    let (fixture, hog) = node_and_hog("none", "none").await;
    let session = fixture.client("east", &fixture.admin).await.session();
    session.append(0, "before").await.unwrap();
    let (mut client, mut requests) = (Raw::client(&fixture, Some(&hog)).await.unwrap(), Framer::default());
    for id in 0..FLOOD {
        requests
            .push_at(sennit_wire::CLIENT_VERSION, &Request::Report { id, checked_within_ms: None })
            .unwrap();
    }
    client.write(&requests.drain().collect::<Vec<_>>().concat()).await;

    // The reports themselves say whether the append had been made when they were.
    session.append(0, "meanwhile").await.unwrap();
    loop {
        let Some(Response::Report { id, report }) = client.answer().await else { panic!("no report") };
        if report.totals.entries == 2 {
            break;
        }
        assert!(id < FLOOD - 1, "the append waited for every report");
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn strangers_from_one_address_are_closed_and_do_not_hold_up_the_listen_queue() {
    let (fixture, _) = node_and_hog("none", "none").await;
    let port = fixture.node("east-1").http.as_ref().unwrap().parse().unwrap();
    let mut first = TcpSocket::new_v4().unwrap().connect(port).await.unwrap();
    let mut idlers = Vec::new();
    for _ in 0..1500 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        idlers.push(patiently(socket.connect(port)).await.unwrap());
    }
    assert_others_are_served(&fixture).await;
    // The oldest stranger of all is from another address, and has kept its place.
    let mut byte = [0];
    let peeked = futures::poll!(std::pin::pin!(tokio::io::AsyncReadExt::read(&mut first, &mut byte)));
    assert!(peeked.is_pending(), "{peeked:?}");
    let is_open = |idler: &&tokio::net::TcpStream| {
        idler.try_read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    assert!(idlers.iter().filter(is_open).count() <= 1024);
}

#[tokio::test]
async fn a_follower_that_does_not_read_is_closed_when_its_token_is_revoked() {
    let (fixture, hog) = node_and_hog("none", "all").await;
    // JSON spells each of these bytes with six, so the kernel cannot take them all.
    for _ in 0..12 {
        success(Port::of(&fixture, "east-1", &fixture.admin).append("shards=0", vec![1; MIB])).await;
    }
    let mut follower = Raw::http(&fixture, &hog, "GET /v1/follow?shards=0", 0).await;
    assert_eq!(follower.status().await, 200);
    eventually(async || metric(&fixture, "sennit_pool_used", "http_body_bytes").await > 0).await;
    fixture.revoke("hog");
    eventually(async || metric(&fixture, "sennit_pool_used", "http_connections").await <= 1).await;
    for pool in ["http_follower_bytes", "http_stream_buffers", "http_body_bytes"] {
        eventually(async || metric(&fixture, "sennit_pool_used", pool).await == 0).await;
    }
}
