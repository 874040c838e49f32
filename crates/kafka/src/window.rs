//! A stretch of one partition, encoded as batches, and the places of the consumers that are reading it.

use std::collections::{BTreeMap, VecDeque};
use std::task::Waker;
use std::time::{Duration, Instant};

use bytes::Bytes;
use sennit::{Bookmark, Shard, Stamp};

use crate::batch::BatchWriter;
use crate::failure::Failure;

#[derive(Default)]
pub struct Window {
    batches: VecDeque<(Boundary, Batch)>,
    /// Where the next batch will begin.
    next: Boundary,
    places: BTreeMap<ConsumerId, Place>,
    /// Why no more batches will come.
    pub ending: Option<Ending>,
}

struct Batch {
    bytes: Bytes,
    firsts: Firsts,
    made_at: Instant,
}

/// A batch's first entry from each shard and origin. A trim that takes any of its records takes one of these.
#[derive(Default)]
pub struct Firsts(Vec<(Shard, Stamp)>);

impl Firsts {
    pub fn note(&mut self, shard: Shard, stamp: Stamp) {
        if !self.0.iter().rev().any(|(known, first)| *known == shard && first.origin() == stamp.origin()) {
            self.0.push((shard, stamp));
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Boundary {
    offset: u64,
    bytes_before: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConsumerId(u64);

struct Place {
    offset: u64,
    waker: Option<Waker>,
}

pub enum Ending {
    /// Others needed its memory, a trim took some of its records, a lane was overruled, or its topic's configs changed.
    /// Its consumers find their places again.
    Displaced,
    /// Each consumer is told once it has had every batch.
    Failed(Failure),
}

impl Window {
    pub fn starting_at(offset: u64) -> Self {
        Self { next: Boundary { offset, bytes_before: 0 }, ..Self::default() }
    }

    pub fn next_offset(&self) -> u64 {
        self.next.offset
    }

    pub fn bytes(&self) -> usize {
        self.bytes_from(0)
    }

    pub fn bytes_from(&self, offset: u64) -> usize {
        self.next.bytes_before - self.boundary_from(offset).bytes_before
    }

    /// What no consumer has had yet.
    pub fn unsent_bytes(&self) -> usize {
        self.bytes_from(self.offsets().max().unwrap_or(0))
    }

    /// Whether a batch begins there, or may yet, or a failure is due there.
    pub fn serves(&self, offset: u64) -> bool {
        self.boundary_from(offset).offset == offset && !self.is_displaced()
    }

    pub fn is_displaced(&self) -> bool {
        matches!(self.ending, Some(Ending::Displaced))
    }

    /// How long the batch at this offset has waited.
    pub fn age_from(&self, offset: u64) -> Duration {
        self.batches.get(self.index_from(offset)).map_or(Duration::ZERO, |(_, batch)| batch.made_at.elapsed())
    }

    /// Whether the bookmark covers any record from this offset on.
    pub fn has_any_of(&self, offset: u64, bookmark: &Bookmark) -> bool {
        let mut firsts = self.batches.range(self.index_from(offset)..).flat_map(|(_, batch)| &batch.firsts.0);
        firsts.any(|(shard, stamp)| bookmark.place_on(*shard, stamp.origin()) >= Some(*stamp))
    }

    pub fn push(&mut self, batch: BatchWriter, firsts: Firsts) {
        let (offset, batch) = (batch.next_offset(), Bytes::from(batch.finish()));
        let next = Boundary { offset, bytes_before: self.next.bytes_before + batch.len() };
        self.batches.push_back((self.next, Batch { bytes: batch, firsts, made_at: Instant::now() }));
        self.next = next;
        self.wake_consumers();
    }

    pub fn end(&mut self, ending: Ending) {
        if matches!(ending, Ending::Displaced) {
            self.batches = VecDeque::new();
        }
        if !self.is_displaced() {
            self.ending = Some(ending);
        }
        self.wake_consumers();
    }

    /// Drops batches that every consumer has had, while it is larger than `max_bytes`.
    pub fn drop_finished(&mut self, max_bytes: usize) {
        self.drop_before(self.offsets().min().unwrap_or(0), max_bytes);
    }

    /// The same for those that any consumer has had. The slower ones lose their places.
    pub fn drop_sent(&mut self, max_bytes: usize) {
        self.drop_before(self.offsets().max().unwrap_or(0), max_bytes);
    }

    pub fn add_consumer(&mut self, offset: u64) -> ConsumerId {
        let id = ConsumerId(self.places.last_key_value().map_or(0, |(last, _)| last.0 + 1));
        self.places.insert(id, Place { offset, waker: None });
        id
    }

    pub fn remove_consumer(&mut self, id: ConsumerId) {
        self.places.remove(&id);
    }

    pub fn wake_on_change(&mut self, id: ConsumerId, waker: &Waker) {
        self.place(id).waker = Some(waker.clone());
    }

    /// The consumer's next batches, up to `max_bytes`, and its offset after them. With `needs_one`, the first goes
    /// whatever its size (KIP-74).
    pub fn take(&mut self, id: ConsumerId, max_bytes: usize, needs_one: bool) -> (Vec<Bytes>, u64) {
        let offset = self.place(id).offset;
        if !self.serves(offset) {
            return (Vec::new(), offset);
        }
        let (mut taken, mut bytes, mut after) = (Vec::new(), 0, self.next.offset);
        for (start, batch) in self.batches.range(self.index_from(offset)..) {
            bytes += batch.bytes.len();
            if bytes > max_bytes && !(needs_one && taken.is_empty()) {
                after = start.offset;
                break;
            }
            taken.push(batch.bytes.clone());
        }
        self.place(id).offset = after;
        (taken, after)
    }

    fn place(&mut self, id: ConsumerId) -> &mut Place {
        self.places.get_mut(&id).expect("a consumer has a place until it is removed")
    }

    fn offsets(&self) -> impl Iterator<Item = u64> {
        self.places.values().map(|place| place.offset)
    }

    fn index_from(&self, offset: u64) -> usize {
        self.batches.partition_point(|(start, _)| start.offset < offset)
    }

    fn boundary_from(&self, offset: u64) -> Boundary {
        self.batches.get(self.index_from(offset)).map_or(self.next, |(start, _)| *start)
    }

    fn drop_before(&mut self, offset: u64, max_bytes: usize) {
        while let Some((start, _)) = self.batches.front()
            && start.offset < offset
            && self.next.bytes_before - start.bytes_before > max_bytes
        {
            self.batches.pop_front();
        }
    }

    fn wake_consumers(&mut self) {
        self.places.values_mut().filter_map(|place| place.waker.take()).for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::batch::Record;

    fn push_two_records(window: &mut Window) {
        let mut batch = BatchWriter::new(window.next_offset(), 0);
        (0..2).for_each(|_| batch.push(&Record::default()));
        window.push(batch, Firsts::default());
    }

    #[test]
    fn a_consumer_whose_batches_were_dropped_gets_no_later_ones() {
        let mut window = Window::starting_at(10);
        let [quick, slow] = [10, 10].map(|offset| window.add_consumer(offset));
        (0..3).for_each(|_| push_two_records(&mut window));
        let each = window.bytes() / 3;
        assert_eq!(window.take(quick, 2 * each + 1, false).1, 14);
        assert_eq!([false, true].map(|needs_one| window.take(slow, 1, needs_one).1), [10, 12]);

        window.drop_finished(0);
        assert_eq!((window.bytes(), window.unsent_bytes()), (2 * each, each));
        assert_eq!([10, 12, 13, 16, 17].map(|at| window.serves(at)), [false, true, false, true, false]);
        window.drop_sent(0);
        assert_eq!(window.take(slow, usize::MAX, true), (Vec::new(), 12));
        assert_eq!(window.take(quick, usize::MAX, true).1, 16);
    }
}
