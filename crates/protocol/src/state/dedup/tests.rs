use std::iter::repeat_n;

use bytes::Bytes;
use sennit_wire::{
    Append, AppendId, Body, Epoch, Key, Lane, Origin, Principal, Receipt, Refusal, Sequence, Shards, Stamp,
    WRITER_WINDOW, Wire, WriterId,
};

use super::{AppendOutcome, DedupStatus, DedupTable, MAX_NAMES, MAX_RECEIPTS, OWN_NAMES};
use crate::state::paged_map::{Found, MAX_OPEN_WEIGHT};

const ME: Principal = Principal(1);
const TOO_OLD: DedupStatus = DedupStatus::Duplicate(Receipt::TooOld);

fn stamp(tick: u64) -> Stamp {
    Stamp::new(Epoch(1), tick, Lane(0), Origin(0))
}

fn stamped(tick: u64) -> DedupStatus {
    DedupStatus::Duplicate(Receipt::Stamped(stamp(tick)))
}

fn batch(key: u64, serial: u64) -> Append {
    let id = AppendId { writer: WriterId { key, incarnation: 0 }, sequence: Sequence::Batches, serial };
    Append {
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
        body: Body::Batch(Bytes::new()),
    }
}

fn atomic(writer: u64, serial: u64, key: Option<Key>) -> Append {
    let id = AppendId { sequence: Sequence::Atomics, ..batch(writer, serial).id };
    Append {
        id,
        body: Body::Atomic { shards: Shards::new(), key, tagging: None, data: Bytes::new() },
        ..batch(0, 0)
    }
}

fn named(incarnation: u64, number: u64, mut append: Append) -> Append {
    (append.id.writer.incarnation, append.number) = (incarnation, number);
    append
}

fn record(writers: &mut DedupTable, append: &Append, tick: u64, remembered: usize) {
    writers.record(&AppendOutcome::new(ME, append, stamp(tick), None), remembered);
}

#[test]
fn batches_wait_for_a_gap_and_atomic_appends_do_not() {
    let mut writers = DedupTable::default();
    record(&mut writers, &batch(1, 0), 10, 9);
    record(&mut writers, &atomic(1, 6, None), 11, 9);
    let batches = [0, 1, 2].map(|serial| writers.lookup(ME, &batch(1, serial)));
    assert_eq!(batches, [stamped(10), DedupStatus::New, DedupStatus::OutOfOrder]);
    let atomics = [5, 6, 8].map(|serial| writers.lookup(ME, &atomic(1, serial, None)));
    assert_eq!(atomics, [DedupStatus::New, stamped(11), DedupStatus::New]);
    assert_eq!(writers.lookup(Principal(2), &batch(1, 0)), DedupStatus::New);
}

#[test]
fn a_serial_that_its_client_gave_up_is_barred() {
    let mut writers = DedupTable::default();
    let leap = Append { confirmed: 3, ..batch(1, 3) };
    assert_eq!(writers.lookup(ME, &leap), DedupStatus::New);
    record(&mut writers, &leap, 10, 9);
    assert_eq!(writers.lookup(ME, &batch(1, 2)), TOO_OLD);
}

#[test]
fn a_forgotten_writer_s_retry_is_too_old_even_after_the_writer_returns() {
    let mut writers = DedupTable::default();
    record(&mut writers, &atomic(1, 0, None), 10, 1);
    record(&mut writers, &batch(2, 0), 11, 1);
    assert_eq!(writers.lookup(ME, &atomic(1, 0, None)), TOO_OLD);
    let fresh = Append { after: stamp(10), ..atomic(1, 1, None) };
    assert_eq!(writers.lookup(ME, &fresh), DedupStatus::New);
    record(&mut writers, &fresh, 12, 1);
    assert_eq!(writers.lookup(ME, &atomic(1, 0, None)), TOO_OLD);
}

#[test]
fn a_named_writer_stops_at_a_refused_batch_and_learns_where_when_it_opens_again() {
    let (mut writers, writer) = (DedupTable::default(), |incarnation| (ME, WriterId { key: 1, incarnation }));
    writers.fence((ME, 1), 1);
    record(&mut writers, &named(1, 40, batch(1, 0)), 10, 9);
    record(&mut writers, &named(1, 41, atomic(1, 0, None)), 11, 9);
    writers
        .record(&AppendOutcome::new(ME, &named(1, 42, batch(1, 1)), stamp(12), Some(Refusal::DiskFull)), 9);
    writers.fence((ME, 1), 1);
    assert_eq!(writers.check_fence(writer(1)), Err(Refusal::Interrupted));
    writers.fence((ME, 1), 2);
    writers.fence((ME, 1), 1);
    let verdicts = [1, 2, 3].map(|incarnation| writers.check_fence(writer(incarnation)));
    assert_eq!(verdicts, [Err(Refusal::Fenced), Ok(()), Err(Refusal::Interrupted)]);
    let writer_state = writers.writer_state((ME, 1), Stamp::ZERO);
    assert_eq!((writer_state.batched_through, writer_state.atomics), (40, vec![41]));
}

#[test]
fn writers_that_never_settle_cannot_fill_the_lane_s_memory() {
    let (mut writers, count) = (DedupTable::default(), 2 * MAX_RECEIPTS as u64);
    let append = |number| batch(number / WRITER_WINDOW, number % WRITER_WINDOW);
    (0..count).for_each(|number| record(&mut writers, &append(number), number + 1, 1 << 16));
    assert!(writers.survey().iter().map(|(_, receipts, _)| receipts).sum::<usize>() <= MAX_RECEIPTS);
    assert_eq!([0, count - 1].map(|number| writers.lookup(ME, &append(number))), [TOO_OLD, stamped(count)]);
}

#[test]
fn however_little_is_remembered_no_retry_looks_new() {
    for seed in 0..200 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (mut writers, mut serials, mut done) = (DedupTable::default(), [0; 6], Vec::new());
        for tick in 1..60 {
            let writer = random.usize(..6);
            serials[writer] += 1;
            let (confirmed, after) = (random.u64(..=serials[writer]), stamp(random.u64(..tick)));
            let append = Append { confirmed, after, ..atomic(writer as u64, serials[writer], None) };
            if writers.lookup(ME, &append) == DedupStatus::New {
                record(&mut writers, &append, tick, 1 + seed as usize % 4);
                done.push((append, tick));
            }
            writers = DedupTable::from_bytes(writers.to_bytes()).unwrap();
            assert!(
                done.iter()
                    .all(|(append, tick)| [stamped(*tick), TOO_OLD].contains(&writers.lookup(ME, append)))
            );
        }
    }
}

#[test]
fn an_interrupted_writer_s_batch_does_not_wait_for_a_forgotten_refusal() {
    let mut writers = DedupTable::default();
    let second = Append { after: stamp(10), ..named(1, 2, batch(1, 1)) };
    writers.fence((ME, 1), 1);
    assert_eq!(writers.lookup(ME, &second), DedupStatus::OutOfOrder);
    writers.record(&AppendOutcome::new(ME, &named(1, 1, batch(1, 0)), stamp(10), Some(Refusal::DiskFull)), 1);
    record(&mut writers, &batch(2, 0), 11, 1);
    assert_eq!(writers.lookup(ME, &second), DedupStatus::New);
    assert_eq!(writers.check_fence((ME, second.id.writer)), Err(Refusal::Interrupted));
}

#[test]
fn nor_does_a_fenced_writer_s() {
    let mut writers = DedupTable::default();
    let second = Append { after: stamp(10), ..named(1, 2, batch(1, 1)) };
    writers.fence((ME, 1), 2);
    writers.record(&AppendOutcome::new(ME, &named(1, 1, batch(1, 0)), stamp(10), Some(Refusal::Fenced)), 1);
    record(&mut writers, &batch(2, 0), 11, 1);
    assert_eq!(writers.lookup(ME, &second), DedupStatus::New);
}

#[test]
fn a_principal_that_takes_every_name_leaves_the_others_their_own() {
    let mut writers = DedupTable::default();
    for (principal, share) in [(ME, MAX_NAMES), (Principal(2), OWN_NAMES)] {
        for key in 0..share as u64 {
            assert!(writers.has_room_for((principal, key)));
            writers.fence((principal, key), 1);
        }
        assert!(writers.has_room_for((principal, 0)) && !writers.has_room_for((principal, u64::MAX)));
    }
}

/// Each append has a writer of its own.
fn lone(tick: u64) -> Append {
    atomic(tick, 0, None)
}

/// Records one append for each of the principals in turn, in a table of 640.
fn settled_by(principals: impl Iterator<Item = Principal>) -> DedupTable {
    let mut writers = DedupTable::default();
    for (principal, tick) in principals.zip(1..) {
        writers.record(&AppendOutcome::new(principal, &lone(tick), stamp(tick), None), 640);
        assert!(writers.writers.len() <= 800);
    }
    writers
}

#[test]
fn a_flood_from_one_principal_leaves_another_its_newest_writers() {
    let flooder = Principal(2);
    let writers = settled_by(repeat_n(ME, 15).chain(repeat_n(flooder, 5000)));
    for tick in 1..=15 {
        let expected = if tick > 5 { stamped(tick) } else { TOO_OLD };
        assert_eq!(writers.lookup(ME, &lone(tick)), expected);
    }
    assert_eq!(writers.lookup(flooder, &lone(16)), TOO_OLD);
}

#[test]
fn many_quiet_principals_share_what_is_spared_and_take_nothing_from_a_busy_one() {
    let quiet = (10..50).flat_map(|principal| repeat_n(Principal(principal), 10));
    let writers = settled_by(quiet.chain(repeat_n(ME, 5000)));
    for tick in 1..=400 {
        let expected = if (tick - 1) % 10 >= 8 { stamped(tick) } else { TOO_OLD };
        assert_eq!(writers.lookup(Principal(10 + (tick - 1) / 10), &lone(tick)), expected);
    }
    assert!((5400 - 639..=5400).all(|tick| writers.lookup(ME, &lone(tick)) == stamped(tick)));
}

#[test]
fn lanes_that_fill_together_do_not_forget_in_one_step() {
    let first_pass = |lane| {
        let mut writers = DedupTable::default();
        (1..).find(|tick| {
            let stamp = Stamp::new(Epoch(1), *tick, Lane(lane), Origin(0));
            writers.record(&AppendOutcome::new(ME, &lone(*tick), stamp, None), 1024);
            assert!(writers.writers.len() as u64 >= 1024.min(*tick));
            writers.writers_forgotten > Stamp::ZERO
        })
    };
    assert_eq!(std::collections::BTreeSet::from_iter((0..16).map(first_pass)).len(), 16);
}

/// BUG-521. Every one of these appends decoded one writer's receipts, and encoded another's.
#[test]
fn writers_with_many_receipts_that_take_turns_stay_open_until_they_are_quiet() {
    let (mut table, mut tick) = (DedupTable::default(), 0);
    let is_closed = |table: &DedupTable, key| {
        let row = table.writers.get(&(ME, WriterId { key, incarnation: 0 }));
        matches!(row, Some(Found::Closed(_)))
    };
    let mut append = |table: &mut DedupTable, key, serial, confirmed| {
        let id = AppendId { writer: WriterId { key, incarnation: 0 }, sequence: Sequence::Atomics, serial };
        let append = Append { id, confirmed, ..lone(1) };
        tick += 1;
        let stamp = Stamp::new(Epoch(1), tick, Lane(0), Origin(0));
        table.prepare_for((ME, id.writer));
        table.record(&AppendOutcome::new(ME, &append, stamp, None), 1 << 16);
        assert_eq!(table.lookup(ME, &append), DedupStatus::Duplicate(Receipt::Stamped(stamp)));
    };
    (0..40).for_each(|key| (0..4000).for_each(|serial| append(&mut table, key, serial, 0)));
    let mut opened = 0;
    for (serial, key) in (4000..4050).flat_map(|serial| (0..40).map(move |key| (serial, key))) {
        opened += usize::from(is_closed(&table, key));
        append(&mut table, key, serial, 0);
    }
    assert!(opened <= 200, "{opened} of 2,000 appends had to open a row");
    (0..1000).for_each(|serial| append(&mut table, 40, serial, serial));
    assert!((0..40).filter(|key| !is_closed(&table, *key)).count() <= MAX_OPEN_WEIGHT / 4000);
}
