//! One principal fills a table that all clients share, and another is still served.

use std::time::Duration;

use sennit_wire::{
    Anchor, Append, ChunksBuilder, Epoch, Generation, Header, Lane, Origin, Position, Read, ReadAnswer,
    ReadId, Record, Request, Response, Selection, Shard, Stamp, Stream, StreamState, Subscribe,
    SubscriptionChange, TopicId,
};

use super::process::Event;
use super::region::Region;
use super::requests::{batch, read};

const HOG: u64 = 1;
const OTHER: u64 = 2;
/// The connection or cursor of the other principal's request.
const MARKED: u64 = u64::MAX;

fn end_round(region: &mut Region) {
    region.happen(0, Event::Wait(Duration::ZERO));
    region.run();
}

fn read_as(cursor: u64, need: Stamp) -> Request {
    let Request::Read(read) = read(0, Selection::All) else { unreachable!() };
    Request::Read(Box::new(Read { id: ReadId { cursor, serial: 1 }, need, ..*read }))
}

/// The cursors that were sent pages, in order.
fn paged(region: &Region) -> Vec<u64> {
    let cursor = |response: &Response| match response {
        Response::Read { id, answer: ReadAnswer::Page(_) } => Some(id.cursor),
        _ => None,
    };
    region.responses.iter().filter_map(cursor).collect()
}

#[test]
fn waiting_reads() {
    let mut region = Region::new(&[&[0, 1]]);
    (0..20_000).for_each(|cursor| region.nodes[0].request_as(HOG, HOG, read_as(cursor, Stamp::MAX)));
    region.nodes[0].request_as(OTHER, OTHER, read_as(MARKED, Stamp::MAX));
    region.stamp(&batch(0, 0));
    assert!(paged(&region).contains(&MARKED));
    (0..20).for_each(|_| end_round(&mut region));
    assert_eq!(paged(&region).len(), (1 << 14) + 1);
}

/// A short renewal keeps a read waiting, however many shards it was opened with.
#[test]
fn waiting_reads_of_many_shards() {
    let mut region = Region::new(&[&[0, 1]]);
    let topics = (0..16).flat_map(|topic| (0..1024).map(move |number| TopicId(topic).shard(number)));
    let selection = Selection::Only([Shard(0)].into_iter().chain(topics).collect());
    for cursor in 0..200 {
        let Request::Read(read) = read_as(cursor, Stamp::MAX) else { unreachable!() };
        let read = Read { selection: selection.clone(), ..*read };
        region.nodes[0].request_as(HOG, HOG, Request::Read(Box::new(read)));
    }
    region.nodes[0].request_as(OTHER, OTHER, read_as(MARKED, Stamp::MAX));
    region.stamp(&batch(0, 0));
    assert!(paged(&region).contains(&MARKED));
    (0..20).for_each(|_| end_round(&mut region));
    assert_eq!(paged(&region).len(), 128 + 1);
}

/// BUG-384: each of these reads is a few bytes long, needs no grant, and looks through 500 records.
#[test]
fn the_time_of_a_round() {
    const RECORDS: u64 = 500;
    let mut region = Region::new(&[&[0, 1]]);
    (0..RECORDS).for_each(|serial| _ = region.stamp(&Append { confirmed: serial, ..batch(0, serial) }));
    let Request::Read(read) = read(0, Selection::Only(vec![Shard::ADMISSIONS])) else { unreachable!() };
    let read_as =
        |cursor| Request::Read(Box::new(Read { id: ReadId { cursor, serial: 1 }, ..(*read).clone() }));
    (0..5000).for_each(|cursor| region.nodes[0].request_as(HOG, HOG, read_as(cursor)));
    region.nodes[0].request_as(OTHER, OTHER, read_as(MARKED));
    region.happen(0, Event::Wait(Duration::ZERO));
    assert!(paged(&region).len() < 150, "one round answered {} reads", paged(&region).len());
    assert!(paged(&region).contains(&MARKED));
    (0..100).for_each(|_| region.happen(0, Event::Wait(Duration::ZERO)));
    assert_eq!(paged(&region).len(), 5001);
}

/// BUG-384: no time passes here, so the flood gets only what it may have saved up.
#[test]
fn the_time_of_many_rounds_while_another_appends() {
    let mut region = Region::new(&[&[0, 1]]);
    (0..500).for_each(|serial| _ = region.stamp(&Append { confirmed: serial, ..batch(0, serial) }));
    let Request::Read(read) = read(0, Selection::Only(vec![Shard::ADMISSIONS])) else { unreachable!() };
    let read_as =
        |cursor| Request::Read(Box::new(Read { id: ReadId { cursor, serial: 1 }, ..(*read).clone() }));
    (0..15_000).for_each(|cursor| region.nodes[0].request_as(HOG, HOG, read_as(cursor)));
    (0..400).for_each(|_| region.happen(0, Event::Wait(Duration::ZERO)));
    assert!(paged(&region).len() < 10_000, "{} reads were answered without a pause", paged(&region).len());
    region.nodes[0].request_as(OTHER, OTHER, read_as(MARKED));
    region.happen(0, Event::Wait(Duration::ZERO));
    assert!(paged(&region).contains(&MARKED));
    (0..100).for_each(|_| region.happen(0, Event::Wait(Duration::from_millis(20))));
    assert_eq!(paged(&region).len(), 15_001);
}

/// BUG-384.
#[test]
fn reads_that_wait_for_an_allowance() {
    let mut region = Region::new(&[&[0, 1]]);
    (0..500).for_each(|serial| _ = region.stamp(&Append { confirmed: serial, ..batch(0, serial) }));
    let Request::Read(read) = read(0, Selection::Only(vec![Shard::ADMISSIONS])) else { unreachable!() };
    for cursor in 0..20_000 {
        let read = Read { id: ReadId { cursor, serial: 1 }, ..(*read).clone() };
        region.nodes[0].request_as(HOG, HOG, Request::Read(Box::new(read)));
        region.happen(0, Event::Wait(Duration::ZERO));
    }
    let answers = region.responses.iter().filter(|it| matches!(it, Response::Read { .. }));
    assert_eq!(answers.count(), 20_000 - 4096);
}

fn subscribe(id: u64) -> Request {
    let changes =
        vec![(Stream { lane: Lane(0), origin: Origin(0) }, SubscriptionChange::Add(Selection::All))];
    Request::Subscribe(Box::new(Subscribe {
        id,
        serial: 1,
        changes,
        window_bytes: 1 << 20,
        ..Subscribe::default()
    }))
}

/// The subscriptions that were sent entries.
fn updated(region: &Region) -> Vec<u64> {
    let id = |response: &Response| match response {
        Response::Update(update) if update.bytes() > 0 => Some(update.id),
        _ => None,
    };
    region.responses.iter().filter_map(id).collect()
}

#[test]
fn the_updates_of_a_second() {
    let mut region = Region::new(&[&[0, 1]]);
    (100..1100).for_each(|connection| region.nodes[0].request_as(HOG, connection, subscribe(1)));
    region.nodes[0].request_as(OTHER, OTHER, subscribe(MARKED));
    region.happen(0, Event::Wait(Duration::from_millis(50)));
    region.stamp(&batch(0, 0));
    region.happen(0, Event::Wait(Duration::from_millis(5)));
    assert_eq!(updated(&region), [MARKED]);
    region.happen(0, Event::Wait(Duration::from_millis(50)));
    assert_eq!(updated(&region).len(), 1001);
}

#[test]
fn the_work_of_subscriptions() {
    let mut region = Region::new(&[&[0, 1]]);
    (1..400_000).for_each(|id| region.nodes[0].request_as(HOG, HOG, subscribe(id)));
    region.nodes[0].request_as(OTHER, OTHER, subscribe(MARKED));
    region.stamp(&batch(0, 0));
    region.happen(0, Event::Wait(Duration::from_millis(5)));
    assert_eq!(updated(&region), [MARKED]);
}

#[test]
fn requests_for_the_end() {
    let mut region = Region::new(&[&[0, 1]]);
    let end = || Request::End { id: 0, lane: Lane(0), selection: Selection::All };
    (0..20_000).for_each(|_| region.nodes[0].request_as(HOG, HOG, end()));
    region.nodes[0].request_as(OTHER, OTHER, end());
    end_round(&mut region);
    let ends = region.responses.iter().filter(|response| matches!(response, Response::End { .. }));
    assert_eq!(ends.count(), (1 << 14) + 1);
}

#[test]
fn the_wait_queue_of_a_head() {
    let mut region = Region::new(&[&[0, 1]]);
    let retries = |region: &mut Region| {
        end_round(region);
        region.responses.drain(..).filter(|response| matches!(response, Response::Retry { .. })).count()
    };
    // A writer's second batch waits for its first, which never comes.
    let early = || Request::Append(batch(0, 1));
    (0..40_000).for_each(|connection| region.nodes[0].request_as(HOG, connection, early()));
    assert_eq!(retries(&mut region), 40_000 - (1 << 15));
    region.nodes[0].request_as(OTHER, MARKED, early());
    assert_eq!(retries(&mut region), 0);
}

#[test]
fn disk_reads() {
    [false, true].into_iter().for_each(share_disk_reads);
}

fn share_disk_reads(is_tailing: bool) {
    let read_as = |cursor, need| match read_as(cursor, need) {
        Request::Read(read) => Request::Read(Box::new(Read { is_tailing, ..*read })),
        _ => unreachable!(),
    };
    let mut region = Region::new(&[&[0, 1]]);
    region.stamp(&batch(0, 0));
    // The second restart finds the entry behind a checkpoint, so it is not in memory.
    for _ in 0..2 {
        region.wait(Duration::from_secs(1));
        region.restart(0);
        region.place(0, &[0, 1]);
    }
    region.wait(Duration::from_secs(1));
    (0..2000).for_each(|cursor| region.nodes[0].request_as(HOG, HOG, read_as(cursor, Stamp::ZERO)));
    region.nodes[0].request_as(OTHER, OTHER, read_as(MARKED, Stamp::ZERO));
    region.happen(0, Event::Wait(Duration::ZERO));
    assert_eq!(paged(&region), [0; 0], "the reads were answered from memory");
    region.run();
    assert!(paged(&region)[..65].contains(&MARKED));
    assert_eq!(paged(&region).len(), 2001);
}

#[test]
fn disk_reads_to_verify_a_context() {
    let mut region = Region::new(&[&[0, 1]]);
    let stream = Stream { lane: Lane(0), origin: Origin(1) };
    // A copy with one record from each of two incarnations. Only the disk knows the first one's generation.
    let at = |index| Position { generation: Generation(index << Generation::COUNT_BITS), index };
    for index in [1, 2] {
        let stream_state = StreamState {
            position: at(index),
            clock: Stamp::end_of(Epoch(index)),
            closed: Epoch(index),
            ..StreamState::default()
        };
        let header = Header { stream, stream_state, previous: at(index - 1).generation, ..Header::default() };
        region.nodes[0].server.parts().0.store.add(Record::build(header, &[], &mut ChunksBuilder::default()));
    }
    for _ in 0..2 {
        region.wait(Duration::from_secs(1));
        region.restart(0);
        region.place(0, &[0, 1]);
    }
    region.wait(Duration::from_secs(1));
    let stamp = Stamp::new(Epoch(1), 1, stream.lane, stream.origin);
    let verify = |id| Request::Verify {
        id,
        stamp,
        anchor: Anchor { lane: stream.lane, position: at(1) },
        place: None,
    };
    (0..2000).for_each(|id| region.nodes[0].request_as(HOG, HOG, verify(id)));
    region.nodes[0].request_as(OTHER, OTHER, verify(MARKED));
    end_round(&mut region);
    assert!(region.responses.contains(&Response::Verified { id: MARKED, has_diverged: false }));
    assert_eq!(region.responses.iter().filter(|it| matches!(it, Response::Verified { .. })).count(), 17);
}
