//! Gives each item its place in the log, and gathers items into batches: one write and one sync.

use std::collections::VecDeque;

use bytes::Bytes;
use sennit_wire::{Encoder, Record, Wire};

use crate::format::BLOCK_BYTES;
use crate::format::index::{Outline, Row, Spot};
use crate::format::item::{Fact, Kind};
use crate::format::names::SegmentId;
use crate::tail::Placed;

/// A batch is closed at this size, so that a backlog becomes durable in steps.
const FULL_BATCH_BYTES: u64 = 8 << 20;

const SMALL_BATCH_BYTES: u64 = 12 << 10;

/// A place in the order of writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Mark(u64);

#[derive(Debug)]
pub enum Body {
    Record(Kind, Record, Outline),
    Fact(Vec<Bytes>),
}

#[derive(Debug)]
pub struct Batch {
    pub segment: SegmentId,
    /// The batch at offset zero creates its segment, and holds all of its checkpoint.
    pub offset: u64,
    pub end: u64,
    pub bodies: Vec<Body>,
    /// How many of the bodies belong to the checkpoint.
    pub checkpoint_items: usize,
    pub mark: Mark,
    /// How many zeros to write after its last block.
    pub clear_bytes: u64,
}

#[derive(Debug, Default)]
pub struct Writer {
    segment: Option<SegmentId>,
    end: u64,
    /// How many items follow the open segment's checkpoint.
    pub segment_items: u64,
    in_checkpoint: bool,
    /// The caller bounds this, by watching `unsynced_bytes`.
    waiting: VecDeque<Batch>,
    /// Whether the last waiting batch takes more items.
    gathering: bool,
    /// The segment and offset that writes have reached, zeros included.
    cleared: (u64, u64),
    /// The size of all the items so far.
    pub item_bytes: u64,
    pub written: Mark,
    pub durable: Mark,
    /// The segment and offset that `durable` has reached.
    pub durable_place: (u64, u64),
    pub unsynced_bytes: u64,
    pub in_flight: bool,
}

impl Writer {
    /// A writer for a folder whose segments up to `newest` are durable.
    pub fn after(newest: u64) -> Self {
        Self { durable_place: (newest, u64::MAX), ..Self::default() }
    }

    pub fn open_segment(&self) -> Option<u64> {
        self.segment.map(|id| id.number)
    }

    /// How long the open segment will be once everything is written.
    pub fn segment_bytes(&self) -> u64 {
        self.end.next_multiple_of(BLOCK_BYTES)
    }

    pub fn begin_checkpoint(&mut self, segment: SegmentId) {
        (self.segment, self.end, self.gathering, self.in_checkpoint) = (Some(segment), 0, false, true);
    }

    pub fn end_checkpoint(&mut self) {
        self.put_fact(&Fact::Opened);
        (self.in_checkpoint, self.segment_items) = (false, 0);
    }

    pub fn put_record(&mut self, kind: Kind, record: Record) -> Placed {
        let outline = Outline::default();
        let (segment, spot) =
            self.put(record.bytes().len(), Body::Record(kind, record.clone(), outline.clone()));
        Placed { record, segment, row: Row { spot, outline }, mark: self.written }
    }

    pub fn put_fact(&mut self, fact: &Fact) {
        let mut encoder = Encoder::default();
        fact.encode(&mut encoder);
        let chunks: Vec<_> = encoder.drain().collect();
        self.put(chunks.iter().map(Bytes::len).sum(), Body::Fact(chunks));
    }

    fn put(&mut self, length: usize, body: Body) -> (u64, Spot) {
        let segment = self.segment.expect("a store is checkpointed before anything else is written");
        if !self.gathering {
            let offset = self.segment_bytes();
            let (bodies, mark) = (Vec::new(), self.written);
            self.waiting.push_back(Batch {
                segment,
                offset,
                end: offset,
                bodies,
                checkpoint_items: 0,
                mark,
                clear_bytes: 0,
            });
        }
        let batch = self.waiting.back_mut().expect("a batch is being gathered");
        let spot = Spot { offset: batch.end, body_bytes: length.try_into().expect("an item is under 4 GiB") };
        self.written.0 += 1;
        self.item_bytes += length as u64;
        self.segment_items += 1;
        self.end = spot.end();
        self.unsynced_bytes += spot.end() - spot.offset;
        (batch.end, batch.mark) = (self.end, self.written);
        batch.bodies.push(body);
        batch.checkpoint_items += usize::from(self.in_checkpoint);
        self.gathering = self.in_checkpoint || batch.end - batch.offset < FULL_BATCH_BYTES;
        (segment.number, spot)
    }

    /// The next batch, unless one is in flight.
    ///
    /// A small batch that would grow the file clears some bytes beyond itself. The next few then
    /// overwrite those, and their syncs take half as long.
    pub fn cut(&mut self, clear_bytes: u64) -> Option<Batch> {
        if self.in_flight {
            return None;
        }
        let mut batch = self.waiting.pop_front()?;
        let is_due =
            (batch.segment.number, batch.end) > self.cleared && batch.end - batch.offset <= SMALL_BATCH_BYTES;
        batch.clear_bytes = if is_due { clear_bytes } else { 0 };
        self.cleared = self
            .cleared
            .max((batch.segment.number, batch.end.next_multiple_of(BLOCK_BYTES) + batch.clear_bytes));
        self.gathering &= !self.waiting.is_empty();
        self.in_flight = true;
        Some(batch)
    }

    pub fn handle_synced(&mut self, batch: &Batch) {
        (self.durable, self.durable_place) = (batch.mark, (batch.segment.number, batch.end));
        self.unsynced_bytes -= batch.end - batch.offset;
        self.in_flight = false;
    }

    /// Takes back a batch that did not fit, to be written at the same place later.
    pub fn handle_refused(&mut self, batch: Batch) {
        self.waiting.push_front(batch);
        self.in_flight = false;
    }
}
