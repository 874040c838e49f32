//! Callers who get it wrong. Each is told why or is closed, and the node goes on.

use bytes::Bytes;
use sennit::{Start, Until};
use sennit_wire::frame::Framer;
use sennit_wire::{
    BootId, CLIENT_VERSION, Caller, ClusterId, Greeting, Hello, Layout, MIN_CLIENT_VERSION, NodeId, Read,
    ReadId, Rejection, Request, Response, Seek, Selection, Shard, Stamp, Stream, VersionRange,
};

use crate::fixture::{Fixture, eventually, random_bytes};
use crate::raw::{Raw, hello};

async fn assert_serving(fixture: &Fixture) {
    fixture.client("east", "").await.session().append(0, b"still here").await.unwrap();
}

pub fn read_all(cursor: u64) -> Request {
    Request::Read(Box::new(Read {
        id: ReadId { cursor, serial: 1 },
        stream: Stream::default(),
        selection: Selection::All,
        seek: Seek::default(),
        seen: Default::default(),
        need: Stamp::ZERO,
        max_bytes: 1 << 20,
        window_bytes: 0,
        until: Stamp::MAX,
        is_tailing: false,
        keys: sennit_wire::KeyFilter::NONE,
    }))
}

#[tokio::test]
async fn a_mistaken_hello_is_told_what_is_wrong() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let good = hello(&fixture, Caller::Client { token: None });
    for (hello, rejection) in [
        (Hello { cluster: ClusterId(7), ..good.clone() }, Rejection::OtherCluster),
        (
            Hello { layout: Layout::new(good.layout.shards, 3, good.layout.max_entry_bytes), ..good.clone() },
            Rejection::OtherLayout,
        ),
        (Hello { callee: NodeId(99), ..good.clone() }, Rejection::OtherNode(good.callee)),
    ] {
        assert_eq!(Raw::plain(&fixture).await.greet(&hello).await, Some(Greeting::Rejected(rejection)));
    }
    let future = (CLIENT_VERSION + 1, "a hello of some other shape".to_owned());
    let greeting = Raw::plain(&fixture).await.greet(&future).await;
    assert_eq!(greeting, Some(Greeting::Rejected(Rejection::Version(CLIENT_VERSION))));

    // Release 0.2 speaks version 3, and can read this answer: see `greeting-1` among the recorded formats.
    let old = ((3u32, good.cluster), (good.layout, (good.callee, good.caller.clone())));
    let greeting = Raw::plain(&fixture).await.greet(&old).await;
    assert_eq!(greeting, Some(Greeting::Rejected(Rejection::Version(MIN_CLIENT_VERSION))));
    let newer = Hello { versions: VersionRange { max: CLIENT_VERSION + 2, min: CLIENT_VERSION }, ..good };
    assert_eq!(Raw::plain(&fixture).await.greet(&newer).await, Some(Greeting::Welcome(CLIENT_VERSION)));

    let mut browser = Raw::plain(&fixture).await;
    browser.write(b"GET / HTTP/1.1\r\nHost: sennit\r\n\r\n").await;
    assert_eq!(browser.receive().await, Some(Greeting::Rejected(Rejection::Malformed)));
    assert_serving(&fixture).await;
}

#[tokio::test]
async fn a_bad_frame_closes_only_its_own_connection() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let mut bystander = Raw::client(&fixture, None).await.unwrap();
    let (oversized, damaged) = ([0, 0, 0, 1, 0, 0, 0, 0], [1, 0, 0, 0, 9, 9, 9, 9, 0]);
    for bytes in [&oversized[..], &damaged, &[0; 8]] {
        let mut client = Raw::client(&fixture, None).await.unwrap();
        client.write(bytes).await;
        client.until_closed().await;
    }

    // A node that the cluster file does not list is let in, and then held to the same rules.
    let mut peer = Raw::plain(&fixture).await;
    assert_eq!(
        peer.greet(&hello(&fixture, Caller::Node(NodeId(99), BootId(1)))).await,
        Some(Greeting::Welcome(CLIENT_VERSION))
    );
    peer.send(&(0_u8, (1_u64, 1_u64))).await;
    peer.send(&Bytes::from_static(b"not a message")).await;
    peer.until_closed().await;

    bystander.send(&Request::Report { id: 1, checked_within_ms: None }).await;
    let Some(Response::Report { report, .. }) = bystander.answer().await else { panic!("no report") };
    assert_eq!(report.pid, std::process::id());
    assert_serving(&fixture).await;
}

#[tokio::test]
async fn clients_beyond_the_limit_are_told_so_and_peers_still_get_in() {
    let fixture = Fixture::plain(&[("east", 1)]);
    fixture.configure("east-1", |config| config.max_clients = Some(1));
    let fixture = fixture.started();
    // The client that founded the region has hung up, but the node may not have noticed yet.
    let mut first = None;
    eventually(async || {
        first = Raw::client(&fixture, None).await;
        first.is_some()
    })
    .await;
    let second = Raw::plain(&fixture).await.greet(&hello(&fixture, Caller::Client { token: None })).await;
    assert_eq!(second, Some(Greeting::Rejected(Rejection::Crowded)));
    let peer = Raw::plain(&fixture).await.greet(&hello(&fixture, Caller::Node(NodeId(99), BootId(1)))).await;
    assert_eq!(peer, Some(Greeting::Welcome(sennit_wire::PEER_VERSION)));
    drop(first);
    eventually(async || Raw::client(&fixture, None).await.is_some()).await;
}

#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn a_caller_that_says_nothing_is_closed() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let idler = Raw::plain(&fixture).await;
    assert_serving(&fixture).await;
    idler.until_closed().await;
}

#[tokio::test]
async fn a_client_that_asks_for_much_and_takes_nothing_is_closed() {
    let fixture = Fixture::plain(&[("east", 1)]);
    fixture.configure("east-1", |config| config.max_clients = Some(2));
    let fixture = fixture.started();
    let session = fixture.client("east", "").await.session();
    session.append(0, random_bytes(1 << 20)).await.unwrap();

    let (mut stuck, mut requests) = (Raw::client(&fixture, None).await.unwrap(), Framer::default());
    for cursor in 0..1000 {
        requests.push(&read_all(cursor));
    }
    stuck.write(&requests.drain().collect::<Vec<_>>().concat()).await;
    session.append(0, b"meanwhile").await.unwrap();
    eventually(async || Raw::client(&fixture, None).await.is_some()).await;
}

#[tokio::test]
async fn entries_of_the_largest_size_pass_through_tls_and_replication() {
    let fixture = Fixture::secure(&[("east", 3)]).started();
    let session = fixture.client("east", &fixture.admin).await.session();
    let entry: Vec<u8> = (0..fixture.cluster.max_entry_bytes).map(|_| fastrand::u8(..)).collect();
    let appends = (0..24).map(|_| session.append_atomic([0, 1], &entry));
    futures::future::try_join_all(appends).await.unwrap();
    let (mut reader, mut count) = (session.read([1], Start::Oldest, Until::End).await.unwrap(), 0);
    while let Some(read) = reader.next().await {
        assert!(read.unwrap().data == entry);
        count += 1;
    }
    assert_eq!(count, 24);
}

const PAGES: u64 = 14;

/// How many of a slow client's large pages reach it before the answer to a request that it sends once they are queued.
async fn pages_ahead_of(request: Request) -> u64 {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let client = fixture.client("east", "").await;
    let session = client.session();
    session.append(0, random_bytes(1 << 20)).await.unwrap();

    let mut slow = Raw::client(&fixture, None).await.unwrap();
    for cursor in 0..PAGES {
        slow.send(&read_all(cursor)).await;
    }
    // Replays are paced, and a page that has yet to be made is ahead of nothing.
    let read_bytes = async || client.reports().await[0].1.as_ref().map_or(0, |it| it.totals.read_bytes);
    eventually(async || read_bytes().await >= PAGES << 20).await;
    // Each append gives the node time to answer all that came before it.
    session.append(0, b"the pages are queued").await.unwrap();
    slow.send(&request).await;
    // The node takes a connection's requests in order, so one more page shows that it has had that one.
    slow.send(&read_all(PAGES + 1)).await;
    eventually(async || read_bytes().await >= (PAGES + 1) << 20).await;
    session.append(0, b"the answer is queued").await.unwrap();
    // A page has 1 MiB, and may come in parts.
    let mut bytes_ahead = 0;
    loop {
        match slow.answer().await.unwrap() {
            Response::PagePart { cursor, bytes, .. } if cursor != PAGES => bytes_ahead += bytes.len() as u64,
            Response::Read { answer, .. } if answer.is_warning() => {}
            Response::Read { id, .. } if id.cursor != PAGES => bytes_ahead += 1 << 20,
            _ => return bytes_ahead >> 20,
        }
    }
}

#[tokio::test]
async fn an_answer_overtakes_the_pages_that_wait_for_the_same_client() {
    let pages_ahead = pages_ahead_of(Request::Report { id: 1, checked_within_ms: None }).await;
    assert!(pages_ahead < PAGES / 2, "{pages_ahead} pages came first");
}

#[tokio::test]
async fn a_small_page_overtakes_the_large_pages_of_the_same_clients_other_reads() {
    let Request::Read(mut read) = read_all(PAGES) else { unreachable!() };
    read.selection = Selection::Only(vec![Shard::ADMISSIONS]);
    read.is_tailing = true;
    let pages_ahead = pages_ahead_of(Request::Read(read)).await;
    assert!(pages_ahead < PAGES / 2, "{pages_ahead} pages came first");
}
