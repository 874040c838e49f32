//! Who gets in, and what each token may do.

use std::fs;

use bytes::Bytes;
use futures::future::try_join_all;
use sennit::{ReadError, Start, Until};
use sennit_wire::{
    AdminCommand, Append, AppendId, Body, Bookmark, BookmarkPart, BootId, Caller, Epoch, Grants, Greeting,
    Lane, NodeId, Origin, PEER_VERSION, Read, ReadAnswer, ReadId, Receipt, Refusal, Rejection, Request,
    Response, Retain, SNAPSHOT_SHARDS, Seek, Selection, Sequence, Shard, Stamp, Stream, Token, Wire,
    WriterId, put_batch_entry,
};

use crate::fixture::{Fixture, eventually};
use crate::http::Port;
use crate::raw::{Raw, hello};

const UNAUTHENTICATED: Option<Greeting> = Some(Greeting::Rejected(Rejection::Unauthenticated));
const WRITER: WriterId = WriterId { key: 0, incarnation: 0 };

fn append(sequence: Sequence, body: Body) -> Request {
    let id = AppendId { writer: WRITER, sequence, serial: 0 };
    Request::Append(Append {
        lane: Lane(0),
        id,
        confirmed: 0,
        after: Stamp::ZERO,
        number: 0,
        numbering: None,
        controller_epoch: 0,
        placing: Default::default(),
        is_synchronous: false,
        seen: Vec::new(),
        body,
    })
}

fn batch(shards: &[u32]) -> Request {
    let mut batch = Vec::new();
    shards.iter().for_each(|shard| put_batch_entry(&mut batch, Shard::from(shard), b"entry"));
    append(Sequence::Batches, Body::Batch(batch.into()))
}

fn atomic(shards: &[u32]) -> Request {
    let shards = shards.iter().copied().map(Shard::from).collect();
    append(Sequence::Atomics, Body::Atomic { shards, key: None, tagging: None, data: Bytes::new() })
}

fn read(selection: Selection) -> Request {
    let (id, stream) = (ReadId { cursor: 1, serial: 1 }, Stream { lane: Lane(0), origin: Origin(0) });
    Request::Read(Box::new(Read {
        id,
        stream,
        selection,
        seek: Seek::default(),
        seen: Default::default(),
        need: Stamp::ZERO,
        max_bytes: 100,
        window_bytes: 0,
        until: Stamp::MAX,
        is_tailing: false,
        keys: sennit_wire::KeyFilter::NONE,
    }))
}

async fn is_forbidden(client: &mut Raw, request: &Request) -> bool {
    client.send(request).await;
    matches!(
        client.answer().await.unwrap(),
        Response::Receipt { receipt: Receipt::Refused(Refusal::Forbidden), .. }
            | Response::Read { answer: ReadAnswer::Forbidden, .. }
            | Response::Refused { refusal: Refusal::Forbidden, .. }
            | Response::Unsubscribed { .. }
    )
}

#[tokio::test]
async fn a_subscription_needs_the_grant_to_read_its_shards() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let clerk = fixture.add_token("clerk", "none", "0,4");
    let fixture = fixture.started();
    fixture.client("east", &fixture.admin).await.session().append(0, b"the lanes are up").await.unwrap();
    let mut client = Raw::client(&fixture, Some(&clerk)).await.unwrap();
    let only = |shard| Selection::Only(vec![Shard(0), Shard(shard)]);
    for (selection, is_granted) in [(only(2), false), (Selection::All, false), (only(4), true)] {
        let changes = vec![(Stream::default(), sennit_wire::SubscriptionChange::Add(selection))];
        let request = Request::Subscribe(Box::new(sennit_wire::Subscribe {
            id: 1,
            serial: 1,
            changes,
            ..Default::default()
        }));
        assert_eq!(is_forbidden(&mut client, &request).await, !is_granted, "{request:?}");
    }
}

#[tokio::test]
async fn a_client_needs_tls_and_a_token_that_was_issued() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let modest: Token = fixture.add_token("modest", "0", "0").parse().unwrap();
    let fixture = fixture.started();
    let promoted = Token { grants: Grants::everything(), ..modest.clone() };
    for token in [None, Some(String::new()), Some("t1.nonsense".into()), Some(promoted.to_string())] {
        let greeting = Raw::tls(&fixture, None).await.greet(&hello(&fixture, Caller::Client { token })).await;
        assert_eq!(greeting, UNAUTHENTICATED);
    }
    let mut in_the_clear = Raw::plain(&fixture).await;
    in_the_clear.send(&hello(&fixture, Caller::Client { token: Some(modest.to_string()) })).await;
    in_the_clear.until_closed().await;
    assert!(Raw::client(&fixture, Some(&modest.to_string())).await.is_some());
    assert!(!fs::read_to_string(fixture.path("tokens.toml")).unwrap().contains(&modest.to_string()));
}

#[tokio::test]
async fn a_peer_must_hold_the_certificate_of_the_node_that_it_claims_to_be() {
    let (mut fixture, other) = (Fixture::secure(&[("east", 3)]), Fixture::secure(&[("east", 3)]));
    fixture.start("east-1");
    let claim = async |identity, name| {
        Raw::tls(&fixture, identity)
            .await
            .greet(&hello(&fixture, Caller::Node(fixture.node(name).id, BootId(1))))
            .await
    };
    assert_eq!(claim(Some((&fixture, "east-2")), "east-2").await, Some(Greeting::Welcome(PEER_VERSION)));
    assert_eq!(claim(Some((&fixture, "east-2")), "east-3").await, UNAUTHENTICATED);
    assert_eq!(claim(None, "east-2").await, UNAUTHENTICATED);
    assert_eq!(claim(Some((&other, "east-2")), "east-2").await, None);
}

#[tokio::test]
async fn the_node_refuses_what_a_token_does_not_grant() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let (clerk, monitor) =
        (fixture.add_token("clerk", "0-2", "0,4"), fixture.add_token("monitor", "none", "none"));
    let fixture = fixture.started();
    fixture.client("east", &fixture.admin).await.session().append(0, b"the lanes are up").await.unwrap();
    let only = |shard| Selection::Only(vec![Shard(0), Shard(shard)]);
    let end = |selection| Request::End { id: 1, lane: Lane(0), selection };
    let order = Request::Admin { id: 1, command: AdminCommand::Enlist(NodeId(1)) };
    let fence = Request::Fence { id: 1, lane: Lane(0), writer: WriterId { key: 2, incarnation: 0 } };

    let mut client = Raw::client(&fixture, Some(&clerk)).await.unwrap();
    for request in
        [batch(&[0, 4]), atomic(&[0, 3]), read(only(2)), read(Selection::All), end(only(2)), order.clone()]
    {
        assert!(is_forbidden(&mut client, &request).await, "{request:?}");
    }
    for request in [batch(&[0, 2]), atomic(&[0, 1]), read(only(4)), end(only(4)), fence.clone()] {
        assert!(!is_forbidden(&mut client, &request).await, "{request:?}");
    }
    let mut client = Raw::client(&fixture, Some(&monitor)).await.unwrap();
    assert!(is_forbidden(&mut client, &fence).await && is_forbidden(&mut client, &batch(&[0])).await);
    assert!(!is_forbidden(&mut client, &Request::Report { id: 1, checked_within_ms: None }).await);
    assert!(!is_forbidden(&mut Raw::client(&fixture, Some(&fixture.admin)).await.unwrap(), &order).await);
}

#[tokio::test]
async fn a_page_holds_nothing_of_a_shard_that_shares_its_records() {
    for cache_bytes in [0, 1 << 20] {
        let fixture = Fixture::secure(&[("east", 1)]);
        fixture.configure("east-1", |config| config.storage.cache_bytes = Some(cache_bytes));
        let token = fixture.add_token("narrow", "none", "0,4");
        let fixture = fixture.started();
        let session = fixture.client("east", &fixture.admin).await.session();
        let appends = [(0, "granted"), (2, "secret"), (4, "granted")];
        try_join_all(appends.map(|(shard, data)| session.append(shard, data))).await.unwrap();

        let mut client = Raw::client(&fixture, Some(&token)).await.unwrap();
        let Request::Read(mut request) = read(Selection::Only(vec![Shard(0), Shard(4)])) else { panic!() };
        request.max_bytes = 1 << 20;
        client.send(&Request::Read(request)).await;
        let page = String::from_utf8_lossy(&client.answer().await.unwrap().to_bytes()).into_owned();
        assert_eq!((page.matches("granted").count(), page.matches("secret").count()), (2, 0));
    }
}

#[tokio::test]
async fn a_forbidden_entry_does_not_fail_its_neighbours() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let token = fixture.add_token("clerk", "0-2", "none");
    let fixture = fixture.started();
    let client = fixture.client("east", &token).await;
    let (careful, careless) = (client.session(), client.session());
    let pending =
        (careful.submit(0, b"a").await, careless.submit(4, b"b").await, careful.submit(2, b"c").await);
    assert!(pending.0.await.is_ok() && pending.1.await.unwrap_err().is_definite() && pending.2.await.is_ok());
}

#[tokio::test]
async fn tokens_can_be_added_and_revoked_while_the_node_runs() {
    let fixture = Fixture::secure(&[("east", 1)]).started();
    let token = fixture.add_token("visitor", "all", "all");
    eventually(async || Raw::client(&fixture, Some(&token)).await.is_some()).await;
    let visitor = Raw::client(&fixture, Some(&token)).await.unwrap();
    let mut admin = Raw::client(&fixture, Some(&fixture.admin)).await.unwrap();
    fixture.revoke("visitor");
    visitor.until_closed().await;
    assert!(Raw::client(&fixture, Some(&token)).await.is_none());
    assert!(!is_forbidden(&mut admin, &Request::Report { id: 1, checked_within_ms: None }).await);
}

#[tokio::test]
async fn one_token_cannot_fence_the_writer_of_another() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let tokens = [fixture.add_token("ours", "all", "all"), fixture.add_token("theirs", "all", "all")];
    let fixture = fixture.started();
    let (ours, theirs) = (fixture.client("east", &tokens[0]).await, fixture.client("east", &tokens[1]).await);
    let writer = ours.writer("billing").await.unwrap();
    let first = writer.next_number();
    writer.append(first, [0], b"first").await.unwrap();
    assert_eq!(theirs.writer("billing").await.unwrap().next_number(), first);
    writer.append(first + 1, [0], b"second").await.unwrap();
}

/// BUG-1601.
#[tokio::test]
async fn a_writer_with_a_new_token_is_not_told_to_append_again() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let [old, new, tenant] =
        [("old", "0-1"), ("new", "1-2"), ("tenant", "3")].map(|it| fixture.add_token(it.0, it.1, "none"));
    let fixture = fixture.started();
    let open = async |token| fixture.client("east", token).await.writer("billing").await.unwrap();
    open(&old).await.append(1, [1], "invoice").await.unwrap();
    assert_eq!(open(&new).await.was_committed(1, [1]), Err(sennit::Undecided::OtherToken));
    assert_eq!(open(&old).await.was_committed(2, [1]), Ok(false));
    assert_eq!(open(&tenant).await.was_committed(1, [3]), Ok(false));

    fixture.client("east", &new).await.take_over_writer("billing", 1).await.unwrap();
    let writer = open(&new).await;
    assert_eq!([1, 2].map(|number| writer.was_committed(number, [1])), [Ok(true), Ok(false)]);
    assert_eq!(open(&old).await.was_committed(2, [1]), Err(sennit::Undecided::OtherToken));
    assert_eq!(open(&tenant).await.was_committed(1, [3]), Ok(false));

    let too_wide = Request::ClaimName {
        id: 1,
        name: 7,
        reach: sennit_wire::ShardRanges::all(),
        takeover: None,
        overrules: 0,
    };
    assert!(is_forbidden(&mut Raw::client(&fixture, Some(&tenant)).await.unwrap(), &too_wide).await);
}

#[tokio::test]
async fn a_page_of_all_numbered_shards_holds_nothing_of_a_topic() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let token = fixture.add_token("numbered", "none", &format!("0-{}", fixture.cluster.shards - 1));
    let fixture = fixture.started();
    let client = fixture.client("east", &fixture.admin).await;
    let (topic, layout) = (client.create_topic("payroll", 64).await.unwrap(), client.cluster().layout());
    let neighbour = topic.shards().find(|shard| layout.lane_of(*shard) == Lane(0)).unwrap();
    // They share a batch, and so a record.
    let session = client.session();
    let appends = [session.submit(0, "open").await, session.submit(neighbour, "secret").await];
    try_join_all(appends).await.unwrap();

    let mut raw = Raw::client(&fixture, Some(&token)).await.unwrap();
    raw.send(&read(Selection::All)).await;
    let Some(Response::Read { answer: ReadAnswer::Page(page), .. }) = raw.answer().await else {
        panic!("no page")
    };
    let text = String::from_utf8_lossy(&page.fragments.concat()).into_owned();
    assert!(text.contains("open") && !text.contains("secret"), "{text:?}");
    assert!(is_forbidden(&mut raw, &read(Selection::Only(vec![neighbour]))).await);
}

#[tokio::test]
async fn one_token_cannot_take_every_topics_name() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let [hog, other] = ["hog", "other"].map(|name| fixture.add_token(name, "all", "none"));
    let fixture = fixture.started();
    let refusals = async |token: &str, prefix: &str| {
        let client = fixture.client("east", token).await;
        let names: Vec<_> =
            (0..=sennit_wire::MAX_TOPICS_PER_TOKEN).map(|it| format!("{prefix}{it}")).collect();
        let outcomes = futures::future::join_all(names.iter().map(|name| client.create_topic(name, 1))).await;
        outcomes.into_iter().filter_map(Result::err).collect::<Vec<_>>()
    };
    for (token, prefix) in [(&hog, "hog"), (&other, "other")] {
        assert_eq!(refusals(token, prefix).await, [sennit::TopicError::Refused(Refusal::TooManyTopics)]);
    }
    assert_eq!(refusals(&fixture.admin, "admin").await, []);
}

#[tokio::test]
async fn an_administrator_has_room_in_a_catalogue_that_other_tokens_have_filled() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let tokens: Vec<_> =
        (0..11).map(|number| fixture.add_token(&format!("t{number}"), "all", "none")).collect();
    let fixture = fixture.started();
    let created = async |token: &str, prefix: usize| {
        let client = fixture.client("east", token).await;
        let names: Vec<_> =
            (0..=sennit_wire::MAX_TOPICS_PER_TOKEN).map(|it| format!("t{prefix}-{it}")).collect();
        let outcomes = futures::future::join_all(names.iter().map(|name| client.create_topic(name, 1))).await;
        let refused = sennit::TopicError::Refused(Refusal::TooManyTopics);
        assert!(outcomes.iter().all(|it| it.as_ref().err().is_none_or(|error| *error == refused)));
        outcomes.iter().flatten().count()
    };
    for (number, token) in tokens.iter().enumerate() {
        assert_eq!(created(token, number).await, if number < 10 { 1000 } else { 0 });
    }
    assert_eq!(created(&fixture.admin, 11).await, 1000);
}

/// BUG-5313.
#[tokio::test]
async fn the_grant_to_append_to_all_leaves_out_kafkas_groups() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let importer = fixture.add_token("importer", "all", "all");
    let operator = fixture.add_token("operator", sennit_wire::KAFKA_GROUPS_TOPIC, "none");
    let fixture = fixture.started();
    let admin = fixture.client("east", &fixture.admin).await;
    let topic = admin.create_topic_with(sennit_wire::KAFKA_GROUPS_TOPIC, 16, Retain::Forever).await.unwrap();
    let shard = topic.shards().find(|it| admin.cluster().layout().lane_of(*it) == Lane(0)).unwrap();
    for token in [&operator, &fixture.admin] {
        fixture.client("east", token).await.session().append(shard, "").await.unwrap();
    }
    let mut raw = Raw::client(&fixture, Some(&importer)).await.unwrap();
    for shards in [&[shard][..], &[Shard(0), shard]] {
        let mut batch = Vec::new();
        shards.iter().for_each(|shard| put_batch_entry(&mut batch, *shard, b"\0entry"));
        assert!(is_forbidden(&mut raw, &append(Sequence::Batches, Body::Batch(batch.into()))).await);
        let body = Body::Atomic { shards: shards.into(), key: None, tagging: None, data: Bytes::new() };
        assert!(is_forbidden(&mut raw, &append(Sequence::Atomics, body)).await);
    }
}

/// Whoever writes a snapshot chooses what the next trim deletes.
#[tokio::test]
async fn only_a_token_that_may_trim_a_snapshots_topic_may_append_to_it() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let token = |name, append: &str, trim: &str| {
        let (append, trim) = (append.parse().unwrap(), trim.parse().unwrap());
        fixture.add_token_with(name, Grants { append, trim, ..Grants::default() })
    };
    let forgers = [
        token("named", "0,_snapshot.state", "none"),
        token("broad", "all", "none"),
        token("neighbour", "all", "0,_snapshot.other"),
    ];
    let savers = [token("owner", "0,_snapshot.state", "_snapshot.state"), token("operator", "all", "all")];
    let fixture = fixture.started();
    let admin = fixture.client("east", &fixture.admin).await;
    let topic = admin.create_topic_with("_snapshot.state", SNAPSHOT_SHARDS, Retain::Forever).await.unwrap();
    let layout = admin.cluster().layout();
    // It can share a batch with shard 0.
    let shard = topic.shards().find(|it| layout.lane_of(*it) == Lane(0)).unwrap();
    admin.session().append(0, "the lane is up").await.unwrap();
    let in_batch = |shards: &[Shard]| {
        let mut batch = Vec::new();
        shards.iter().for_each(|shard| put_batch_entry(&mut batch, *shard, b"\0entry"));
        append(Sequence::Batches, Body::Batch(batch.into()))
    };
    let in_atomic = |shards: &[Shard]| {
        let body = Body::Atomic { shards: shards.into(), key: None, tagging: None, data: Bytes::new() };
        append(Sequence::Atomics, body)
    };

    for token in &forgers {
        let mut raw = Raw::client(&fixture, Some(token)).await.unwrap();
        for request in [in_batch(&[shard]), in_atomic(&[shard]), in_atomic(&[Shard(0), shard])] {
            assert!(is_forbidden(&mut raw, &request).await, "{request:?}");
        }
        raw.send(&in_batch(&[Shard(0), shard])).await;
        let answer = raw.answer().await;
        assert!(matches!(answer, Some(Response::Receipt { receipt: Receipt::Refused(_), .. })), "{answer:?}");
        let port = Port::of(&fixture, "east-1", token);
        for query in ["topic=_snapshot.state", "shards=_snapshot.state/0", "shards=0,_snapshot.state/1"] {
            assert_eq!(port.append(query, "forged").send().await.unwrap().status(), 403, "{query}");
        }
        // The SDK refuses it alone, where the node would refuse its whole batch.
        let client = fixture.client("east", token).await;
        let (careless, careful) = (client.session(), client.session());
        let (forged, honest) = (careless.submit(shard, "forged").await, careful.submit(0, "honest").await);
        assert!(forged.await.unwrap_err().is_definite() && honest.await.is_ok());
    }
    for token in &savers {
        let session = fixture.client("east", token).await.session();
        session.append(shard, "saved").await.unwrap();
        try_join_all([session.submit(0, "other").await, session.submit(shard, "saved").await]).await.unwrap();
    }
    let mut reader =
        admin.session().read([shard], sennit::Start::Beginning, sennit::Until::End).await.unwrap();
    while let Some(entry) = reader.next().await {
        assert_eq!(entry.unwrap().data, "saved");
    }
}

#[tokio::test]
async fn the_node_refuses_a_retention_that_would_drop_a_snapshot() {
    let fixture = Fixture::secure(&[("east", 1)]).started();
    let client = fixture.client("east", &fixture.admin).await;
    let topic =
        client.create_topic_with("_snapshot.state", SNAPSHOT_SHARDS, Retain::Forever).await.unwrap().id();
    let mut raw = Raw::client(&fixture, Some(&fixture.admin)).await.unwrap();
    raw.send(&Request::ChangeTopic {
        id: 1,
        topic,
        digest: Some(2),
        change: sennit_wire::TopicChange { retain: Some(Retain::Default), ..Default::default() },
    })
    .await;
    loop {
        match raw.receive().await.unwrap() {
            Response::Refused { refusal, .. } => return assert_eq!(refusal, Refusal::Malformed),
            Response::Topics { topics, .. } => panic!("it was changed: {topics:?}"),
            _ => {}
        }
    }
}

#[tokio::test]
async fn a_request_that_would_decode_to_many_megabytes_is_not_decoded() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let monitor = fixture.add_token("monitor", "none", "none");
    let fixture = fixture.started();
    let trim = |count| Request::Trim {
        id: 1,
        lane: Lane(0),
        cutoffs: vec![Default::default(); count],
        seen: Vec::new(),
    };
    let mut client = Raw::client(&fixture, Some(&monitor)).await.unwrap();
    assert!(is_forbidden(&mut client, &trim(1024)).await);
    for request in [trim(20_000), read(Selection::Only(vec![Shard(0); 1_000_000]))] {
        let mut client = Raw::client(&fixture, Some(&monitor)).await.unwrap();
        client.send(&request).await;
        assert_eq!(client.answer().await, None);
    }
}

/// As one request, a lane's part of it would be more than a node decodes.
#[tokio::test]
async fn a_trim_at_a_bookmark_of_thousands_of_places_is_accepted() {
    let fixture = Fixture::secure(&[("east", 1)]).started();
    let client = fixture.client("east", &fixture.admin).await;
    let (session, mut shards) = (client.session(), Vec::new());
    for number in 0..12 {
        shards.extend(client.create_topic(&format!("topic{number}"), 1024).await.unwrap().shards());
    }
    let (last, mut stamp) = (*shards.last().unwrap(), Stamp::ZERO);
    eventually(async || {
        stamp = session.append(last, "old").await.unwrap();
        stamp.epoch() > Epoch(1)
    })
    .await;
    let at_its_own_place = |(tick, shard): (u64, &Shard)| {
        let mut part = BookmarkPart { shards: vec![(*shard, *shard)], ..BookmarkPart::default() };
        part.began[Origin(0)] =
            if *shard == last { stamp } else { Stamp::new(Epoch(1), tick, Lane(0), Origin(0)) };
        Bookmark::new(session.context().cluster, part)
    };
    let before = Bookmark::join(&Vec::from_iter((1..).zip(&shards).map(at_its_own_place))).unwrap();
    session.trim(shards, &before).await.unwrap();
    let mut reader = session.read([last], Start::Beginning, Until::End).await.unwrap();
    assert!(matches!(reader.next().await, Some(Err(ReadError::Trimmed { .. }))));
}

#[tokio::test]
async fn a_recreated_topic_is_granted_only_to_tokens_for_its_name() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let tokens = ["orders", "payments"].map(|name| {
        fixture.add_token_with(name, Grants { append: name.parse().unwrap(), ..Grants::default() })
    });
    let fixture = fixture.started();
    let admin = fixture.client("east", &fixture.admin).await;
    admin.create_topic("orders", 2).await.unwrap();
    admin.delete_topic("orders").await.unwrap();
    admin.create_topic("orders", 2).await.unwrap();
    for (token, status) in tokens.iter().zip([200, 403]) {
        let answer = Port::of(&fixture, "east-1", token).append("topic=orders", "entry").send().await;
        assert_eq!(answer.unwrap().status(), status);
    }
}
