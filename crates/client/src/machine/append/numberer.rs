//! Works out what a named writer's appends must tell their lanes about the numbers before them (D7).
//!
//! One opening's batches to a lane commit in order, and none after a failure. So a lane need only be told of numbers that
//! the opening passed over, and a writer that counts up by one tells it nothing.

use std::collections::VecDeque;

use sennit_wire::{Epoch, Lane, Numbering, PerLane, WRITER_WINDOW, WriterState};

use super::{NamedWriter, Pending};

/// A lane hears how far all atomic appends are committed this often, which is well before it forgets one.
const ATOMICS_REPORT_INTERVAL: u64 = WRITER_WINDOW / 8;

pub struct Numberer {
    /// The last number that was submitted.
    pub last: u64,
    /// The first and last that were neither submitted nor known to be committed.
    skipped: Option<(u64, u64)>,
    /// The appends to several keys or shards, from the oldest that is not known to be committed.
    atomics: VecDeque<(u64, Pending)>,
    lanes: PerLane<Told>,
    /// The fence as of which it places keys. See [`sennit_wire::Era`].
    pub era: Epoch,
}

/// What a lane has been told.
#[derive(Clone, Default)]
struct Told {
    era: Epoch,
    batched_through: u64,
    atomics_through: u64,
}

impl Numberer {
    pub fn new(lanes: &PerLane<WriterState>) -> Self {
        let told =
            |it: &WriterState| Told { era: it.era, batched_through: it.batched_through, atomics_through: 0 };
        let era = lanes.values().map(|it| it.era).max().unwrap_or_default();
        Self {
            last: 0,
            skipped: None,
            atomics: VecDeque::new(),
            lanes: lanes.iter().map(|(lane, state)| (lane, told(state))).collect(),
            era,
        }
    }

    /// Notes an entry of a batch, and adds to that batch's numbering.
    pub fn add_batched(&mut self, number: u64, lane: Lane, batch: &mut Option<Box<Numbering>>) {
        let told = self.lanes.get_or_insert_with(lane, Told::default);
        if told.era < self.era {
            (told.era, told.batched_through) = (self.era, 0);
            batch.get_or_insert_default().era = self.era;
        }
        let previous = told.batched_through;
        told.batched_through = number.max(previous);
        if number <= previous {
            batch.get_or_insert_default().filled.push(number);
        } else if number > previous + 1 && self.skipped.is_some_and(|(_, last)| last > previous) {
            batch.get_or_insert_default().skipped.push((previous + 1, number - 1));
        }
    }

    /// Notes an append to several keys or shards. If its keys share a shard it is batched, but under another count it
    /// would be atomic, and a later opening cannot tell which it was.
    pub fn add_multiple(&mut self, number: u64, pending: Pending) {
        while self.atomics.front().is_some_and(|(_, it)| matches!(it.try_result(), Some(Ok(_)))) {
            self.atomics.pop_front();
        }
        self.atomics
            .insert(self.atomics.partition_point(|(earlier, _)| *earlier < number), (number, pending));
    }

    /// The numbering of an atomic append, which has been [noted](Self::add_multiple).
    pub fn number_atomic(&mut self, lane: Lane) -> Option<Box<Numbering>> {
        let first_in_doubt = self.skipped.map_or(u64::MAX, |(first, _)| first).min(self.atomics[0].0);
        let (told, atomics_through) =
            (self.lanes.get_or_insert_with(lane, Told::default), first_in_doubt - 1);
        if atomics_through.saturating_sub(told.atomics_through) < ATOMICS_REPORT_INTERVAL {
            return None;
        }
        told.atomics_through = atomics_through;
        Some(Box::new(Numbering { atomics_through, ..Numbering::default() }))
    }

    /// Notes a number, before it is first added to a lane.
    pub fn add(&mut self, named: &NamedWriter, number: u64) {
        let accounted = named.account_through(number);
        if accounted < number - 1 {
            self.skipped = Some((self.skipped.map_or(accounted + 1, |(first, _)| first), number - 1));
        }
        self.last = number;
    }
}
