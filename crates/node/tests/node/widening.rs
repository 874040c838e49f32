//! Links and clients add connections when one is too slow, and only their own callers can.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::join_all;
use sennit::{Client, ClientOptions, Reader, Session, Start, Until};
use sennit_link::stripe::{MAX_CONNECTIONS, Reassembler, Signal, Striper};
use sennit_node::provision::CLUSTER_FILE;
use sennit_wire::{CLIENT_VERSION, Caller, Greeting, JoinTicket, NodeId, Rejection};

use crate::fixture::{Fixture, PATIENCE, eventually, patiently};
use crate::http::Port;
use crate::raw::{Raw, hello};
use crate::relay::Relay;

const WIDE: u64 = MAX_CONNECTIONS as u64;

async fn slow_relay_to(fixture: &Fixture, node: &str) -> Arc<Relay> {
    let relay = Relay::to(fixture.node(node).address.clone()).await;
    relay.is_slow.store(true, SeqCst);
    relay
}

async fn client_through(fixture: &Fixture, relay: &Relay) -> Session {
    let options = ClientOptions::from_file(fixture.path(CLUSTER_FILE)).unwrap();
    let options = options.region("east").token(&fixture.admin).timeout(PATIENCE);
    Client::connect(options.dial("east-1", &relay.address)).await.unwrap().session()
}

/// Appends a megabyte that does not compress, and checks that the reader gets just that, in order.
async fn transfer(writer: &Session, reader: &mut Reader) {
    let entries = Vec::from_iter((0..100).map(|_| Vec::from_iter((0..10_000).map(|_| fastrand::u8(..)))));
    let stamps = patiently(join_all(entries.iter().map(|entry| writer.append(0, entry)))).await;
    let mut appended = Vec::from_iter(stamps.into_iter().map(Result::unwrap).zip(entries));
    appended.sort();
    for (stamp, data) in appended {
        let entry = patiently(reader.next()).await.unwrap().unwrap();
        assert!(entry.stamp == stamp && entry.data == data);
    }
}

/// Transfers until added connections carry data. Then loses them, silently, and transfers again.
async fn assert_widens_and_recovers(relay: &Relay, writer: &Session, reader: &Session) {
    let mut reader = reader.read([0], Start::Oldest, Until::Forever).await.unwrap();
    eventually(async || {
        transfer(writer, &mut reader).await;
        relay.busy.load(SeqCst) >= 4
    })
    .await;
    // Retries would hide a stream that broke whenever it widened.
    transfer(writer, &mut reader).await;
    assert_eq!(relay.busy_closed.load(SeqCst), 0);
    relay.cut_added.store(true, SeqCst);
    eventually(async || {
        transfer(writer, &mut reader).await;
        !relay.cut_added.load(SeqCst)
    })
    .await;
    eventually(async || relay.busy_closed.load(SeqCst) > 0).await;
    transfer(writer, &mut reader).await;
}

async fn metric(fixture: &Fixture, name: &str, label: &str) -> u64 {
    let answer = Port::of(fixture, "east-1", &fixture.admin).get("/metrics").send().await.unwrap();
    let page = answer.text().await.unwrap();
    let line = page.lines().find(|line| line.starts_with(name) && line.contains(&format!("\"{label}\"")));
    line.map_or(0, |line| line.rsplit(' ').next().unwrap().parse().unwrap())
}

#[tokio::test]
async fn a_slow_link_between_regions_widens_and_survives_losing_one_connection() {
    let fixture = Fixture::secure(&[("east", 1), ("far", 1)]);
    let relay = slow_relay_to(&fixture, "far-1").await;
    fixture.configure("east-1", |config| config.dial = [("far-1".into(), relay.address.clone())].into());
    let fixture = fixture.started();
    let east = fixture.client("east", &fixture.admin).await.session();
    let far = fixture.client("far", &fixture.admin).await.session();
    assert_widens_and_recovers(&relay, &east, &far).await;
    assert!(metric(&fixture, "sennit_link_connection_bytes_per_second", "bulk").await > 0);
    eventually(async || metric(&fixture, "sennit_link_connections", "control").await == 1).await;
}

#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn a_slow_writer_widens_and_survives_losing_one_connection() {
    let fixture = Fixture::secure(&[("east", 1)]).started();
    let relay = slow_relay_to(&fixture, "east-1").await;
    let reader = fixture.client("east", &fixture.admin).await.session();
    assert_widens_and_recovers(&relay, &client_through(&fixture, &relay).await, &reader).await;
}

#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn a_slow_reader_widens_and_survives_losing_one_connection() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let relay = slow_relay_to(&fixture, "east-1").await;
    let writer = fixture.client("east", "").await.session();
    assert_widens_and_recovers(&relay, &writer, &client_through(&fixture, &relay).await).await;
}

/// The client goes on hearing from the node, so silence cannot tell it that its requests are stuck.
#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn a_writer_that_also_reads_survives_losing_one_connection_one_way() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let relay = slow_relay_to(&fixture, "east-1").await;
    let (writer, other) =
        (client_through(&fixture, &relay).await, fixture.client("east", "").await.session());
    let mut tail = writer.read([1], Start::Oldest, Until::Forever).await.unwrap();
    let chatter = async {
        loop {
            other.append(1, b"still here").await.unwrap();
            tail.next().await.unwrap().unwrap();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        () = assert_widens_and_recovers(&relay, &writer, &other) => {}
        () = chatter => {}
    }
}

#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn an_idle_client_narrows_without_losing_its_first_connection() {
    let fixture = Fixture::secure(&[("east", 1)]).started();
    let relay = slow_relay_to(&fixture, "east-1").await;
    let session = client_through(&fixture, &relay).await;
    let mut reader = session.read([0], Start::Oldest, Until::Forever).await.unwrap();
    eventually(async || {
        transfer(&session, &mut reader).await;
        relay.open.load(SeqCst) == WIDE
    })
    .await;
    let accepted = relay.accepted.load(SeqCst);
    eventually(async || relay.open.load(SeqCst) == 1).await;
    session.append(0, b"after").await.unwrap();
    assert_eq!(relay.accepted.load(SeqCst), accepted);
}

/// Claims that the connection is congested, and returns the ticket that the node answers with.
async fn ask_for_ticket(raw: &mut Raw) -> JoinTicket {
    let (mut striper, mut reassembler, mut signals) = (Striper::default(), Reassembler::default(), vec![]);
    striper.send_signal(Signal::Congested { bytes_per_s: 1 });
    raw.write(striper.unsent(0)).await;
    loop {
        reassembler.push(0, &raw.read().await, &mut Vec::new(), &mut signals).unwrap();
        if let Some(Signal::Invitation(ticket)) = signals.pop() {
            return ticket;
        }
    }
}

#[tokio::test]
async fn an_added_connection_needs_the_ticket_and_the_token_and_a_spare_permit() {
    let fixture = Fixture::secure(&[("east", 1)]);
    fixture.configure("east-1", |config| config.max_clients = Some(100));
    let (owner, other) = (fixture.add_token("owner", "0", "0"), fixture.add_token("other", "0", "0"));
    let fixture = fixture.started();
    let mut first = Raw::client(&fixture, Some(&owner)).await.unwrap();
    let ticket = ask_for_ticket(&mut first).await;
    let join = async |caller, identity| {
        let mut raw = Raw::tls(&fixture, identity).await;
        (raw.greet(&hello(&fixture, caller)).await.unwrap(), raw)
    };
    let client = |token: &str, ticket| Caller::JoiningClient { token: Some(token.into()), ticket };
    let node = |node| Caller::JoiningNode { node, ticket };
    for (caller, identity, rejection) in [
        (client("", ticket), None, Rejection::Unauthenticated),
        (client(&other, ticket), None, Rejection::UnknownTicket),
        (client(&owner, JoinTicket(ticket.0, !ticket.1)), None, Rejection::UnknownTicket),
        (node(NodeId(99)), None, Rejection::Unauthenticated),
        (node(fixture.node("east-1").id), Some((&fixture, "east-1")), Rejection::UnknownTicket),
    ] {
        assert_eq!(join(caller, identity).await.0, Greeting::Rejected(rejection));
    }

    // With half the permits taken, first connections are let in and added ones are not.
    let mut held = Vec::new();
    for _ in 1..50 {
        held.push(Raw::client(&fixture, Some(&other)).await.unwrap());
    }
    assert_eq!(join(client(&owner, ticket), None).await.0, Greeting::Rejected(Rejection::Crowded));
    Raw::client(&fixture, Some(&owner)).await.unwrap();
    held.pop();
    eventually(async || {
        let (greeting, added) = join(client(&owner, ticket), None).await;
        held.push(added);
        greeting == Greeting::Welcome(CLIENT_VERSION)
    })
    .await;

    drop(first);
    held.pop().unwrap().until_closed().await;
    let ended = Greeting::Rejected(Rejection::UnknownTicket);
    eventually(async || join(client(&owner, ticket), None).await.0 == ended).await;
}
