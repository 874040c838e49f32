//! The newest committed records of one stream, for readers that keep up.
//!
//! Only a record that advances the tip gets in, so replaying old history evicts nothing.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use sennit_wire::{Epoch, Index, Record, Seek, Shard, Stamp, StreamState};

use crate::Lsn;
use crate::admission_cache::AdmissionCache;
use crate::shard_masks::{self, ShardMasks};

/// About what a parsed header and the allocations around it take.
const OVERHEAD_BYTES: u64 = 448;

/// A stream that no one has asked for in this long keeps only so much.
const UNREAD_AFTER_MS: u64 = 5000;
const UNREAD_BYTES: u64 = 1 << 20;

/// Consecutive records that end at the tip.
#[derive(Debug, Default)]
pub struct Cache {
    records: VecDeque<Slot>,
    /// The record before the first, if it is known.
    before: Option<StreamState>,
    bytes: u64,
    /// How many records have left. Counting those too, the records fall into blocks.
    dropped: usize,
    /// For the blocks that a reader of few shards has passed through.
    masks: RefCell<BTreeMap<usize, ShardMasks>>,
    /// Only a local stream's is filled. It has a budget of its own.
    pub admissions: AdmissionCache,
    /// When the stream was last asked for, by the wall clock.
    pub read_ms: u64,
}

/// It repeats what searches need of the record's header, since each step would otherwise miss the processor's cache twice.
#[derive(Debug)]
struct Slot {
    record: Record,
    lsn: Lsn,
    index: Index,
    clock: Stamp,
    closed: Epoch,
}

fn cost(record: &Record) -> u64 {
    (record.bytes().len() + size_of_val(record.outline())) as u64 + OVERHEAD_BYTES
}

impl Cache {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Adds the record that is about to replace `tip`.
    pub fn push(&mut self, tip: &StreamState, record: Record, lsn: Lsn) {
        if record.first_index() != tip.position.index + 1 {
            *self = Self { read_ms: self.read_ms, ..Self::default() };
        } else if self.records.is_empty() {
            self.before = Some(*tip);
        }
        self.bytes += cost(&record);
        let StreamState { clock, closed, .. } = *record.stream_state();
        self.records.push_back(Slot { index: record.index(), record, lsn, clock, closed });
    }

    /// A follower's streams are seldom read. Letting their records go at once leaves the budget to
    /// the others, and has their memory used again while the processor still has it cached.
    pub fn shed_if_unread(&mut self, wall_ms: u64, durable: Lsn) {
        if wall_ms.abs_diff(self.read_ms) > UNREAD_AFTER_MS {
            self.shed_to(UNREAD_BYTES, durable);
        }
    }

    pub fn shed_to(&mut self, bytes: u64, durable: Lsn) {
        self.evict(self.bytes.saturating_sub(bytes), durable);
    }

    /// Drops every record that begins at or before `index`, whether or not it is on disk yet.
    pub fn drop_through(&mut self, index: Index) {
        self.admissions = AdmissionCache::default();
        while let Some(Slot { record, .. }) =
            self.records.pop_front_if(|slot| slot.record.first_index() <= index)
        {
            self.forget(&record);
        }
    }

    fn forget(&mut self, oldest: &Record) {
        self.bytes -= cost(oldest);
        self.before = Some(*oldest.stream_state());
        self.masks.get_mut().remove(&(self.dropped / shard_masks::RECORDS));
        self.dropped += 1;
    }

    pub fn oldest(&self) -> Option<Lsn> {
        self.records.front().map(|slot| slot.lsn)
    }

    pub fn can_evict(&self, durable: Lsn) -> bool {
        self.oldest().is_some_and(|lsn| lsn <= durable)
    }

    /// Drops the oldest records until `bytes` are freed, or the next is not on disk yet.
    pub fn evict(&mut self, bytes: u64, durable: Lsn) {
        let target = self.bytes.saturating_sub(bytes);
        while self.bytes > target
            && self.can_evict(durable)
            && let Some(Slot { record, .. }) = self.records.pop_front()
        {
            self.forget(&record);
        }
        if self.records.capacity() > 4 * self.records.len().max(64) {
            self.records.shrink_to(2 * self.records.len());
        }
    }

    /// For a seek that the tip reaches: the records from there on, or else the last index that the
    /// disk needs to be asked about.
    pub fn seek(&self, seek: &Seek) -> Result<impl Iterator<Item = &Record> + use<'_>, Index> {
        Ok(self.in_slots(self.slots_from(seek)?))
    }

    pub fn in_slots(&self, slots: Range<usize>) -> impl ExactSizeIterator<Item = &Record> + Clone {
        self.records.range(slots).map(|slot| &slot.record)
    }

    /// The slots up to the first whose record has closed an epoch that `is_last`, which all later ones must be too.
    pub fn slots_through(&self, slots: Range<usize>, is_last: impl Fn(Epoch) -> bool) -> Range<usize> {
        let last = self.records.partition_point(|slot| !is_last(slot.closed));
        slots.start..slots.end.min(last.max(slots.start) + 1)
    }

    /// The last record of these slots, and before it at least those that have any of the shards.
    pub fn holding(&self, slots: Range<usize>, shards: &[Shard]) -> Vec<&Record> {
        let (mut found, last) = (Vec::new(), slots.end - 1);
        let numbers = self.dropped + slots.start..self.dropped + last;
        for block in numbers.start / shard_masks::RECORDS..numbers.end.div_ceil(shard_masks::RECORDS) {
            let mut mask = self.mask(block, shards);
            while mask != 0 {
                let number = block * shard_masks::RECORDS + mask.trailing_zeros() as usize;
                if numbers.contains(&number) {
                    found.push(&self.records[number - self.dropped].record);
                }
                mask &= mask - 1;
            }
        }
        found.push(&self.records[last].record);
        found
    }

    fn mask(&self, block: usize, shards: &[Shard]) -> u64 {
        let Some(start) = (block * shard_masks::RECORDS).checked_sub(self.dropped) else { return u64::MAX };
        let records = self.in_slots(start..self.records.len().min(start + shard_masks::RECORDS));
        let mut blocks = self.masks.borrow_mut();
        let masks = blocks.entry(block).or_default();
        masks.cover(records);
        masks.of_any(shards)
    }

    /// Like [`Self::seek`], for where those records are.
    pub fn slots_from(&self, seek: &Seek) -> Result<Range<usize>, Index> {
        let oldest = &self.records.front().ok_or(Index::MAX)?.record;
        let is_plain = seek.depending_on.iter().next().is_none();
        let reaches = |slot: &Slot| {
            slot.index >= seek.from
                && slot.clock > seek.after
                && (is_plain || seek.is_reached_by(slot.record.stream_state()))
        };
        // A reader that keeps up names the very record that it wants.
        let mut slot = seek.from.saturating_sub(self.records[0].index) as usize;
        if !self.records.get(slot).is_some_and(|cached| cached.index == seek.from && reaches(cached)) {
            slot = self.records.partition_point(|cached| !reaches(cached));
        }
        match &self.before {
            Some(before) if slot == 0 && seek.is_reached_by(before) => Err(oldest.first_index() - 1),
            None if slot == 0 && seek.from < oldest.first_index() => Err(oldest.index()),
            _ => Ok(slot..self.records.len()),
        }
    }
}
