//! What a lane's state costs with a table filled to its limit. These count bytes, and never time.
//!
//! The *work* of an encoding is the bytes that it makes afresh. Those that it shares cost the protocol thread nothing.

use std::collections::BTreeSet;

use bytes::Bytes;
use sennit_wire::{
    Append, AppendId, Encoder, Epoch, Lane, Origin, PROTOCOL_VERSION, Principal, Sequence, Stamp,
    WRITER_WINDOW, Wire, WriterId,
};

use super::requests::batch;
use crate::config::Tuning;
use crate::state::{AppendOutcome, Change, LaneState};

const ME: Principal = Principal(0x1234_5678_9abc_def0);

/// Sixteen lanes then take a few tens of milliseconds.
const MAX_WORK_BYTES: usize = 1 << 20;

struct Filler {
    state: LaneState,
    ticks: u64,
    random: fastrand::Rng,
}

impl Filler {
    fn new() -> Self {
        Self { state: LaneState::default(), ticks: 0, random: fastrand::Rng::with_seed(1) }
    }

    fn apply(&mut self, change: Change) {
        self.state.apply(change, &Tuning::default());
    }

    fn stamp(&mut self) -> Stamp {
        self.ticks += 1;
        Stamp::new(Epoch(1 << 24), self.ticks, Lane(0), Origin(0))
    }

    fn append(&mut self, writer: WriterId, serial: u64, confirmed: u64, number: u64) {
        let id = AppendId { writer, sequence: Sequence::Atomics, serial };
        let (append, stamp) = (Append { id, confirmed, number, ..batch(0, 0) }, self.stamp());
        self.apply(Change::RecordOutcome(AppendOutcome::new(ME, &append, stamp, None)));
    }

    /// Each leaves so many receipts unconfirmed.
    fn writers(mut self, count: usize, receipts: u64) -> Self {
        for _ in 0..count {
            let writer = WriterId { key: self.random.u64(..), incarnation: 0 };
            (0..receipts).for_each(|serial| self.append(writer, serial, 0, 0));
        }
        self
    }

    /// Each makes so many atomic appends. Their numbers begin at a time in nanoseconds, and rise by up to `gap`.
    fn names(mut self, count: usize, atomics: u64, gap: u64) -> Self {
        for _ in 0..count {
            let (writer, mut number) = (WriterId { key: self.random.u64(..), incarnation: 1 }, 1 << 60);
            self.apply(Change::Fence { name: (ME, writer.key), incarnation: 1 });
            for serial in 0..atomics {
                number += self.random.u64(1..=gap);
                self.append(writer, serial, serial, number);
            }
        }
        self
    }
}

fn pieces(state: &LaneState) -> Vec<Bytes> {
    let mut out = Encoder::default();
    out.versioned(PROTOCOL_VERSION, |out| state.encode(out));
    out.drain().collect()
}

/// The most that it takes to encode the state, to clone it, or to decode it.
fn work(state: &LaneState) -> usize {
    let first = pieces(state);
    let known: BTreeSet<_> = first.iter().map(|piece| piece.as_ptr()).collect();
    let afresh = pieces(&state.clone()).into_iter().filter(|piece| !known.contains(&piece.as_ptr()));

    let whole = Bytes::from(first.concat());
    let decoded = pieces(&LaneState::from_versioned_bytes(whole.clone()).unwrap());
    let unpacked = decoded.iter().filter(|piece| !whole.as_ptr_range().contains(&piece.as_ptr()));
    afresh.map(|piece| piece.len()).sum::<usize>().max(unpacked.map(Bytes::len).sum())
}

/// Also as an upgraded node finds it.
fn assert_is_little_work(state: &LaneState) {
    let old = state.to_bytes();
    let upgraded = LaneState::from_bytes(old.clone()).unwrap();
    assert!(upgraded.to_bytes() == old);
    for work in [work(state), work(&upgraded)] {
        assert!(work <= MAX_WORK_BYTES, "it takes {work} bytes of work");
    }
}

#[test]
fn a_full_table_of_writers_is_little_work() {
    assert_is_little_work(&Filler::new().writers(81_920, 1).state);
}

#[test]
fn a_full_table_of_receipts_is_little_work() {
    assert_is_little_work(&Filler::new().writers(319, WRITER_WINDOW).state);
    assert_is_little_work(&Filler::new().writers(81_000, 16).state);
}

#[test]
fn a_full_table_of_names_is_little_work() {
    assert_is_little_work(&Filler::new().names(65_536, 3, 1000).state);
}

#[test]
fn many_names_with_all_of_their_numbers_are_little_work() {
    assert_is_little_work(&Filler::new().names(600, WRITER_WINDOW, 1000).state);
}

#[test]
fn numbers_that_rise_evenly_take_no_room() {
    let bytes = Filler::new().names(100, WRITER_WINDOW, 1).state.to_versioned_bytes(PROTOCOL_VERSION).len();
    assert!(bytes <= 100 * 200, "{bytes} bytes");
}
