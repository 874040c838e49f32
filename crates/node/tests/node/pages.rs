//! How a real node sends large pages and updates, and serves those who are sent many.

use sennit_wire::{
    PageAssembler, ReadAnswer, Request, Response, Selection, Shard, Stream, Subscribe, SubscriptionChange,
    Wire, chunks,
};

use crate::door::read_all;
use crate::fixture::{Fixture, random_bytes};
use crate::http::Port;
use crate::raw::Raw;

/// The next whole answer. Nothing can overtake a frame, so none of its frames may be large.
async fn next_answer(raw: &mut Raw, assembler: &mut PageAssembler) -> Response {
    loop {
        let frame = raw.answer().await.expect("the connection was closed");
        let frame_bytes = frame.to_bytes().len();
        assert!(frame_bytes < 641 << 10, "a frame has {frame_bytes} bytes");
        match assembler.push(frame).unwrap() {
            Some(Response::Read { answer, .. }) if answer.is_warning() => {}
            Some(whole) => return whole,
            None => {}
        }
    }
}

fn entries_in(fragment: &[u8]) -> Vec<(Shard, Vec<u8>)> {
    let mut entries = Vec::new();
    for chunk in chunks(fragment).map(Result::unwrap) {
        entries.extend(chunk.entries().map(|entry| (chunk.shard, entry.unwrap().data.to_vec())));
    }
    entries
}

#[tokio::test]
async fn a_large_page_leaves_a_node_in_parts() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let entry = random_bytes(1 << 20);
    fixture.client("east", "").await.session().append(0, &entry).await.unwrap();
    let mut raw = Raw::client(&fixture, None).await.unwrap();
    raw.send(&read_all(1)).await;
    let answer = next_answer(&mut raw, &mut PageAssembler::default()).await;
    let Response::Read { answer: ReadAnswer::Page(page), .. } = answer else { panic!("{answer:?}") };
    assert!(entries_in(&page.fragments.concat()).contains(&(Shard(0), entry)));
}

#[tokio::test]
async fn a_large_update_leaves_a_node_in_parts_and_has_no_neighbour_that_was_not_asked_for() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let session = fixture.client("east", "").await.session();
    session.append(0, b"the lane is serving").await.unwrap();
    let lane = Vec::from_iter(fixture.cluster.layout().shards_of(Stream::default().lane));
    let wanted = vec![lane[0], lane[1], lane[3]];
    let (mut raw, mut assembler) = (Raw::client(&fixture, None).await.unwrap(), PageAssembler::default());
    let changes = vec![(Stream::default(), SubscriptionChange::Add(Selection::Only(wanted.clone())))];
    let window_bytes = Subscribe::MAX_WINDOW_BYTES;
    let request = Subscribe { id: 1, serial: 1, changes, window_bytes, ..Subscribe::default() };
    raw.send(&Request::Subscribe(Box::new(request))).await;
    assert!(
        matches!(next_answer(&mut raw, &mut assembler).await, Response::Update(it) if it.ended.is_empty())
    );

    // The first has fragments that each fit a frame. Those of the second do not.
    for entry in [random_bytes(250_000), random_bytes(700_000)] {
        session.append_atomic(lane.clone(), &entry).await.unwrap();
        let mut received = Vec::new();
        while received.len() < wanted.len() {
            if let Response::Update(mut update) = next_answer(&mut raw, &mut assembler).await {
                assert!(update.ended.is_empty() && update.overrun.is_empty());
                received.extend(update.fragments_mut().flat_map(|fragment| entries_in(fragment)));
            }
        }
        assert_eq!(Vec::from_iter(received.iter().map(|(shard, _)| *shard)), wanted);
        assert!(received.iter().all(|(_, data)| *data == entry));
    }
}

async fn moved_clients(fixture: &Fixture) -> u64 {
    let answer = Port::of(fixture, "east-1", &fixture.admin).get("/metrics").send().await.unwrap();
    let page = answer.text().await.unwrap();
    let line = page.lines().find(|line| line.starts_with("sennit_moved_clients_total"));
    line.unwrap().rsplit(' ').next().unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_heavy_reader_moves_to_another_thread_and_misses_nothing_and_can_still_be_revoked() {
    const READS_AT_ONCE: u64 = 8;
    let fixture = Fixture::secure(&[("east", 1)]);
    let token = fixture.add_token("reader", "none", "all");
    let fixture = fixture.started();
    let (session, entry) = (fixture.client("east", &fixture.admin).await.session(), random_bytes(1 << 20));
    session.append(0, &entry).await.unwrap();
    let mut raw = Raw::client(&fixture, Some(&token)).await.unwrap();
    let (mut assembler, mut unanswered) = (PageAssembler::default(), Vec::new());

    // Requests and pages are both under way when it moves.
    for cursor in 1..=64 {
        raw.send(&read_all(cursor)).await;
        unanswered.push(cursor);
        while unanswered.len() as u64 > READS_AT_ONCE.min(64 - cursor) {
            if let Response::Read { id, answer } = next_answer(&mut raw, &mut assembler).await {
                let ReadAnswer::Page(page) = answer else { panic!("{answer:?}") };
                assert!(entries_in(&page.fragments.concat()).iter().any(|(_, data)| *data == entry));
                unanswered.remove(unanswered.binary_search(&id.cursor).expect("it is answered once"));
            }
        }
        if cursor == 16 {
            assert_eq!(moved_clients(&fixture).await, 0);
        }
    }
    assert_eq!(moved_clients(&fixture).await, 1);
    fixture.revoke("reader");
    raw.until_closed().await;
    session.append(0, b"others are still served").await.unwrap();
}
