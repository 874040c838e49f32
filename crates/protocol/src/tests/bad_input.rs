//! Requests that no honest client would send, straight into a server.

use std::time::Duration;

use sennit_wire::{
    Anchor, Append, AppendId, Body, Epoch, Generation, Key, Lane, NewTopic, Origin, Position, ReadAnswer,
    Receipt, Refusal, Request, Response, Selection, Sequence, Shard, SharedCutoff, Stamp, TopicId,
    WRITER_WINDOW, WriterId, put_batch_entry,
};

use super::process::Event;
use super::region::Region;
use super::requests::{WRITER, atomic, batch, payload, read};
use crate::messages::{ClockUpdate, HeadMessage, Message};

fn region() -> Region {
    Region::new(&[&[0, 1], &[2, 3]])
}

fn stamp(epoch: u64, tick: u64, lane: u16) -> Stamp {
    Stamp::new(Epoch(epoch), tick, Lane(lane), Origin(0))
}

fn batch_of(entries: &[(u32, &[u8])]) -> Append {
    let mut bytes = Vec::new();
    entries.iter().for_each(|(shard, data)| put_batch_entry(&mut bytes, Shard::from(shard), data));
    Append { body: Body::Batch(bytes.into()), ..batch(0, 0) }
}

#[test]
fn a_bad_append_is_refused_whole_on_every_retry_and_the_lane_goes_on() {
    let too_large = Refusal::TooLarge { limit_bytes: 100 };
    let spread = |shards: &[u32], key, length| {
        let body = Body::Atomic {
            tagging: None,
            shards: shards.iter().map(Shard::from).collect(),
            key,
            data: vec![0; length].into(),
        };
        Append { body, ..atomic(WRITER, 0, &[0]) }
    };
    let named = AppendId { writer: WriterId { key: 0, incarnation: 7 }, ..batch(0, 0).id };
    let cases = [
        (batch_of(&[(0, b"fine"), (4, b"lost")]), Refusal::UnknownShard(Shard(4))),
        (batch_of(&[(u32::MAX, b"an admission")]), Refusal::UnknownShard(Shard::ADMISSIONS)),
        (batch_of(&[(0, &[0; 101])]), too_large),
        (batch_of(&[(1, b"another lane's")]), Refusal::Malformed),
        (batch_of(&[]), Refusal::Malformed),
        (batch_of(&vec![(0, &[][..]); 65_537]), Refusal::Malformed),
        (run_of_one_entry(Shard(0), 2), Refusal::Malformed),
        (run_of_one_entry(Shard(1), 1), Refusal::Malformed),
        (Append { body: Body::Batch(vec![0, 9, 1].into()), ..batch(0, 0) }, Refusal::Malformed),
        (Append { confirmed: 1, ..batch(0, 0) }, Refusal::Malformed),
        (Append { id: named, ..batch(0, 0) }, Refusal::Interrupted),
        (batch(0, WRITER_WINDOW + 1), Refusal::Malformed),
        (Append { id: AppendId { sequence: Sequence::Atomics, ..named }, ..batch(0, 0) }, Refusal::Malformed),
        (spread(&[], None, 1), Refusal::BadShardList),
        (spread(&[0, 0], None, 1), Refusal::BadShardList),
        (spread(&[1, 0], None, 1), Refusal::BadShardList),
        (spread(&(0..17).collect::<Vec<_>>(), None, 1), Refusal::BadShardList),
        (spread(&[0, 4], None, 1), Refusal::UnknownShard(Shard(4))),
        (spread(&[0, 1], None, 101), too_large),
        (spread(&[1, 3], None, 1), Refusal::Malformed),
        (
            spread(&[0, 1], Some(Key { hash: (0, 0), since: Stamp::MAX, is_undated: false }), 1),
            Refusal::Malformed,
        ),
    ];
    for (append, refusal) in cases {
        let mut region = region();
        assert_eq!([region.append(&append), region.append(&append)], [Receipt::Refused(refusal); 2]);
        assert_eq!(region.truth.log(Lane(0)).last().unwrap().stream_state().entries, 0);
        region.stamp(&atomic(WRITER, 9, &[0, 1]));
    }
}

#[test]
fn a_lane_that_does_not_exist_is_answered_without_harm() {
    let (mut region, lane) = (region(), Lane(u16::MAX));
    assert_eq!(region.ask(0, Request::Append(batch(lane.0, 0))), Some(Response::Retry { lane }));
    let answer = region.ask(0, read(lane.0, Selection::All));
    assert!(matches!(answer, Some(Response::Read { answer: ReadAnswer::Elsewhere, .. })));
}

#[test]
fn a_forged_anchor_is_answered_without_harm() {
    let mut region = region();
    let extremes = [0, 1, u64::MAX];
    let positions = extremes.map(|it| extremes.map(|index| Position { generation: Generation(it), index }));
    for position in positions.concat() {
        for lane in [0, 2, u16::MAX].map(Lane) {
            for stamp in [Stamp::ZERO, Stamp::new(Epoch(0), 1, Lane(0), Origin(1)), Stamp::MAX] {
                let anchor = Anchor { lane, position };
                assert!(
                    region.ask(0, Request::Verify { id: 0, stamp, anchor, place: Some(stamp) }).is_some()
                );
            }
        }
    }
    region.stamp(&batch(0, 0));
}

#[test]
fn a_forged_stamp_is_refused_and_moves_no_clock() {
    for forged in
        [Stamp::MAX, stamp(2, 1, 0), stamp(1 << 40, 1, 1), stamp(1, 1 << 40, 1), stamp(1, 1 << 40, 900)]
    {
        let mut region = region();
        region.send(0, Request::AdvanceClock { lane: Lane(0), stamp: forged });
        assert_eq!(
            region.append(&Append { after: forged, ..batch(0, 0) }),
            Receipt::Refused(Refusal::UnknownContext)
        );
        region.wait(Duration::from_millis(100));
        assert!(region.clock(0).max(region.clock(1)) < stamp(1, 1 << 26, 0));
    }
}

#[test]
fn a_retry_below_what_its_client_has_settled_is_too_old() {
    let mut region = region();
    region.stamp(&batch(0, 0));
    region.stamp(&Append { confirmed: 1, ..batch(0, 1) });
    assert_eq!(region.append(&batch(0, 0)), Receipt::TooOld);
    region.stamp(&Append { confirmed: 5, ..atomic(WRITER, 5, &[0, 1]) });
    assert_eq!(region.append(&atomic(WRITER, 4, &[0, 1])), Receipt::TooOld);
    assert_eq!(region.truth.log(Lane(0)).last().unwrap().stream_state().entries, 3);
}

/// A client can push one lane a second ahead, have the other hear of it, and push that one further.
#[test]
fn a_clock_that_hears_of_a_very_late_tick_lends_no_further_lead() {
    let (mut region, late) = (region(), stamp(1, Stamp::MAX_TICK / 4 * 3, 1));
    let (ctx, replicas) = region.nodes[2].server.parts();
    let mut clock_update = ClockUpdate::since(ctx, replicas[1].log(), 0);
    clock_update.clock = late;
    let message = Message::Head(
        Lane(0),
        HeadMessage::ClockUpdate { from: Lane(1), clock_update, steps: Default::default() },
    );
    region.happen(0, Event::Peer(sennit_wire::NodeId(2), message));
    region.ask(0, Request::AdvanceClock { lane: Lane(0), stamp: late.plus(1 << 20) });
    assert!(region.clock(0) < late);
    assert!(region.stamp(&Append { after: late, ..batch(0, 0) }) > late);
}

#[test]
fn a_selection_that_the_lane_could_not_have_is_refused_instead_of_kept() {
    for shards in [(0..1000).collect(), vec![2, 0], vec![0, 0]] {
        let (mut region, selection) = (region(), Selection::Only(shards.iter().map(Shard::from).collect()));
        let answer = region.ask(0, read(0, selection.clone()));
        assert!(matches!(answer, Some(Response::Read { answer: ReadAnswer::Forbidden, .. })));
        let answer = region.ask(0, Request::End { id: 0, lane: Lane(0), selection });
        assert_eq!(answer, Some(Response::Refused { id: 0, refusal: Refusal::Malformed }));
    }
}

#[test]
fn a_long_shard_list_counts_against_the_room_for_waiting_appends() {
    let mut region = region();
    let append = Append { after: Stamp::MAX, ..atomic(WRITER, 0, &vec![0; 1 << 20]) };
    assert_eq!(region.ask(0, Request::Append(append.clone())), None);
    assert_eq!(region.ask(0, Request::Append(append)), Some(Response::Retry { lane: Lane(0) }));
}

#[test]
fn the_answers_to_fences_count_against_a_stalled_lane_s_room() {
    let (mut region, writer) = (Region::new(&[&[0, 1]]), WriterId { incarnation: 1, ..WRITER });
    let fence = Request::Fence { id: 1, lane: Lane(0), writer };
    region.ask(0, fence.clone());
    for serial in 0..1000 {
        region.send(0, Request::Append(Append { number: serial, ..atomic(writer, serial, &[0]) }));
    }
    region.run();
    region.paused.insert(1);
    assert!((0..1100).any(|_| region.ask(0, fence.clone()) == Some(Response::Retry { lane: Lane(0) })));
}

fn batch_to(shard: Shard) -> Append {
    let mut bytes = Vec::new();
    put_batch_entry(&mut bytes, shard, &payload(batch(0, 0).id));
    Append { body: Body::Batch(bytes.into()), ..batch(0, 0) }
}

fn assert_is_appended(region: &mut Region, shard: Shard) {
    let answer = region.ask(0, Request::Append(batch_to(shard)));
    assert!(matches!(answer, Some(Response::Receipt { receipt: Receipt::Stamped(_), .. })), "{answer:?}");
}

/// Creates `orders`, with one shard, in a region of one lane. Node 2 leads the epoch lane.
fn create_orders(region: &mut Region) -> TopicId {
    region.place(1, &[2, 1]);
    region.run();
    let topic = NewTopic::new("orders", 1);
    assert!(matches!(region.ask(1, Request::CreateTopic { id: 0, topic }), Some(Response::Topics { .. })));
    TopicId::of("orders").unwrap()
}

#[test]
fn nothing_is_appended_to_a_shard_that_no_topic_has() {
    let mut region = Region::new(&[&[0, 1]]);
    let (orders, other) = (create_orders(&mut region), TopicId::of("other").unwrap());
    for shard in [orders.shard(1), other.shard(0)] {
        let shards = [Shard(0), shard].into_iter().collect();
        let body = Body::Atomic { tagging: None, shards, key: None, data: Default::default() };
        for append in [batch_to(shard), Append { body, ..atomic(WRITER, 0, &[0]) }] {
            assert_eq!(region.ask(0, Request::Append(append)), None);
        }
    }
    region.wait(Duration::from_secs(3));
    assert_eq!(region.truth.log(Lane(0)).last().unwrap().stream_state().entries, 0);
    // The writer's first batch has been refused.
    let next = Append { id: batch(0, 1).id, ..batch_to(orders.shard(0)) };
    let answer = region.ask(0, Request::Append(next));
    assert!(matches!(answer, Some(Response::Receipt { receipt: Receipt::Stamped(_), .. })), "{answer:?}");
}

#[test]
fn an_append_that_was_refused_for_its_topic_stays_so_at_a_new_head_that_has_the_topic() {
    let (mut region, shard) = (Region::new(&[&[0, 1]]), TopicId::of("late").unwrap().shard(0));
    create_orders(&mut region);
    let spread = |serial, key| {
        let shards = [Shard(0), shard].into_iter().collect();
        let body = Body::Atomic { tagging: None, shards, key, data: Default::default() };
        Append { body, ..atomic(WRITER, serial, &[0]) }
    };
    let appends = [
        batch_to(shard),
        spread(0, None),
        spread(1, Some(Key { hash: (1, 2), since: Stamp::ZERO, is_undated: false })),
    ];
    let refusal = Receipt::Refused(Refusal::UnknownShard(shard));
    appends.iter().for_each(|append| assert_eq!(region.append(append), refusal));
    let topic = NewTopic::new("late", 1);
    assert!(matches!(region.ask(1, Request::CreateTopic { id: 0, topic }), Some(Response::Topics { .. })));
    region.place(0, &[1, 0]);
    region.run();
    appends.iter().for_each(|append| assert_eq!(region.append(append), refusal));
    assert_eq!(region.truth.log(Lane(0)).last().unwrap().stream_state().entries, 0);
}

#[test]
fn a_flood_of_absent_topics_costs_the_epoch_lane_few_records() {
    let mut region = Region::new(&[&[0, 1]]);
    let orders = create_orders(&mut region);
    let before = region.truth.log(Lane(1)).len();
    for key in 1..=5000 {
        let mut append = batch_to(TopicId::of(&format!("absent-{key}")).unwrap().shard(0));
        append.id.writer.key = WRITER.key.wrapping_add(key);
        region.send(0, Request::Append(append));
        if key % 100 == 0 {
            region.wait(Duration::from_millis(100));
        }
    }
    let records = region.truth.log(Lane(1)).len() - before;
    assert!(records <= 100, "{records} records in 5 s");
    region.wait(Duration::from_secs(2));
    region.responses.clear();
    assert_is_appended(&mut region, orders.shard(0));
}

#[test]
fn no_cutoff_is_kept_for_a_topic_that_does_not_exist() {
    let mut region = Region::new(&[&[0, 1]]);
    let (orders, other) = (create_orders(&mut region), TopicId::of("other").unwrap());
    let mut trim = |shard| {
        let cutoffs = vec![SharedCutoff { shards: vec![shard], ..Default::default() }];
        region.ask(0, Request::Trim { id: 0, lane: Lane(0), cutoffs, seen: Vec::new() })
    };
    assert_eq!(trim(other.shard(0)), Some(Response::Retry { lane: Lane(0) }));
    assert!(matches!(trim(orders.shard(7)), Some(Response::Trimmed { id: 0, .. })));
}

/// BUG-1082.
#[test]
fn a_trim_of_a_topic_that_does_not_exist_is_refused() {
    let mut region = Region::new(&[&[0, 1]]);
    create_orders(&mut region);
    let shard = TopicId::of("other").unwrap().shard(0);
    let cutoffs = vec![SharedCutoff { shards: vec![shard], ..Default::default() }];
    region.ask(0, Request::Trim { id: 7, lane: Lane(0), cutoffs, seen: Vec::new() });
    region.wait(Duration::from_secs(1));
    let refused = Response::Refused { id: 7, refusal: Refusal::UnknownShard(shard) };
    assert_eq!(region.responses, [refused], "the trim was not refused");
}

#[test]
fn a_new_head_takes_appends_to_a_topic_while_the_epoch_lane_is_silent() {
    let mut region = Region::new(&[&[0, 1]]);
    let orders = create_orders(&mut region);
    region.wait(Duration::from_millis(100));
    region.paused.insert(2);
    region.place(0, &[1, 0]);
    region.run();
    assert_is_appended(&mut region, orders.shard(0));
}

#[test]
fn an_append_to_a_shard_that_no_topic_has_is_refused() {
    let mut region = Region::new(&[&[0, 1]]);
    create_orders(&mut region);
    let append = batch_to(TopicId::of("other").unwrap().shard(0));
    let mut answers = Vec::new();
    for _ in 0..10 {
        region.send(0, Request::Append(append.clone()));
        region.wait(Duration::from_secs(3));
        answers.append(&mut region.responses);
    }
    let is_refusal = |it: &Response| matches!(it, Response::Receipt { receipt: Receipt::Refused(_), .. });
    assert!(answers.iter().any(is_refusal), "after 30 s it is still not told why: {:?}", answers.last());
}

/// Its entry is on shard 0, whatever its header says.
fn run_of_one_entry(shard: Shard, entries: u32) -> Append {
    let header = sennit_wire::RunHeader {
        shard,
        entries,
        sequence: None,
        follows_unacknowledged: false,
        has_unique_numbers: true,
        batch: Default::default(),
        answered_before: None,
    };
    Append { body: Body::Run(header, vec![0, 0].into()), ..batch(0, 0) }
}
