//! A *purge* takes erased entries' bytes off the disk.
//!
//! Those can be where no index says: in a record that was never committed, in a record's changes, in a checkpoint, or in what
//! is left of a recycled file. So a purge does not search. It sees to it that no new file gets such bytes, and then replaces
//! every older file.
//!
//! ```text
//! blank whatever is stored from now on ──▶ delete the spare file ──▶ roll, and compact each older file ──▶ list the folder
//! ```
//!
//! See journal/830.

use std::sync::Arc;

use sennit_wire::{Epoch, Erasure, PerOrigin, Record, Stamp, Wire};

use super::Store;
use crate::Ticket;
use crate::format::item::MetaRecord;
use crate::job::background::BackgroundJob;

/// All that a region has ever erased. Every region has admitted those entries, and no restore can need them.
#[derive(Clone, Debug, Default, Wire)]
pub struct Purge {
    /// Random, and new whenever it grows. Zero until anything is erased.
    pub version: u64,
    /// As in [`sennit_wire::Tombstone`].
    pub regions: u8,
    pub erasure: Erasure,
}

impl Purge {
    /// The record with a blank for each erased entry, unless it has none of their bytes.
    pub(crate) fn apply(&self, record: &Record) -> Option<Record> {
        let origin = record.header().stream.origin;
        (self.version != 0)
            .then(|| record.with_blanks(self.regions, |it| self.erasure.through(origin, it)))?
    }

    pub(crate) fn is_needed_by(&self, record: &Record) -> bool {
        record.has_bytes_through(|shard| self.erasure.through(record.header().stream.origin, shard))
    }
}

#[derive(Debug, Default)]
pub struct Purger {
    pub purge: Arc<Purge>,
    horizon: PerOrigin<Stamp>,
    stage: Stage,
    /// A job of the bucket's with an earlier ticket may be uploading erased bytes.
    began: Option<Ticket>,
}

/// The files up to the number that a stage has are *old*, and may have erased bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// New files may yet get such bytes, from the spare file or from a tail.
    Preparing,
    Replacing(u64),
    Finished(u64),
}

impl Default for Stage {
    fn default() -> Self {
        Self::Finished(0)
    }
}

impl Purger {
    /// From what the log last said. A purge that had finished lists the folder once more.
    pub fn recovered((purge, last_old): (Purge, Option<u64>)) -> Self {
        let stage = last_old.map_or(Stage::Preparing, Stage::Replacing);
        Self { horizon: purge.erasure.horizon(), purge: Arc::new(purge), stage, began: None }
    }

    pub fn is_old(&self, file: u64) -> bool {
        matches!(self.stage, Stage::Replacing(last) if file <= last)
    }

    pub fn may_recycle(&self, file: u64) -> bool {
        self.stage != Stage::Preparing && !self.is_old(file)
    }
}

impl Store {
    pub fn purge(&self) -> &Purge {
        &self.purger.purge
    }

    /// Adds to what is erased, and begins to purge the disk again.
    pub fn begin_purge(&mut self, mut purge: Purge) {
        purge.erasure.merge(&self.purge().erasure);
        self.purger = Purger { began: Some(self.new_ticket()), ..Purger::recovered((purge, None)) };
        self.log_purge();
        self.background.due = true;
    }

    /// Whether no file has any erased entry's bytes, and no upload that is under way does.
    pub fn is_purged(&self) -> bool {
        matches!(self.purger.stage, Stage::Finished(_))
            && !self.purger.began.is_some_and(|ticket| self.has_bucket_job_before(ticket))
    }

    pub(super) fn log_purge(&mut self) {
        let last_old = match self.purger.stage {
            _ if self.purge().version == 0 => return,
            Stage::Preparing => None,
            Stage::Replacing(last) | Stage::Finished(last) => Some(last),
        };
        self.writer.put_meta_at(self.version, &MetaRecord::Purge(self.purge().clone(), last_old));
    }

    /// Z4. Whole records go to other nodes and regions whatever the cutoffs, and may be from a cache that no purge has replaced.
    /// These must be consecutive.
    pub(super) fn blank_erased(&self, records: &mut [Record]) {
        let Some(first) = records.first().filter(|_| self.purge().version != 0) else { return };
        let stream = first.header().stream;
        let before =
            self.cached(stream, first.first_index() - 1).filter(|it| it.index() < first.first_index());
        let mut closed = before.map_or(Epoch(0), |it| it.stream_state().closed);
        for record in records {
            // Live traffic is beyond the horizon, and so costs nothing more.
            if closed > self.purger.horizon[stream.origin].epoch() {
                return;
            }
            closed = record.stream_state().closed;
            // A damaged chunk would be given a good checksum.
            if self.purge().is_needed_by(record) && record.chunks().all(|chunk| chunk.is_intact()) {
                *record = self.purge().apply(record).expect("it has erased bytes");
            }
        }
    }

    /// Whether the record may be from before some erasure. Live traffic is not, and so costs nothing more.
    fn may_be_erased(&self, record: &Record) -> bool {
        let stream = record.header().stream;
        let tip = self.tip(stream);
        self.purge().version != 0
            && (record.first_index() <= tip.position.index
                || Stamp::end_of(tip.closed) < self.purger.horizon[stream.origin])
    }

    /// What to store or upload in place of a committed record, which may have come from a node that has yet to purge (Z3).
    pub(super) fn purged(&self, record: Record) -> Record {
        // A damaged chunk would be given a good checksum.
        if !self.may_be_erased(&record) || !record.chunks().all(|chunk| chunk.is_intact()) {
            return record;
        }
        self.purge().apply(&record).unwrap_or(record).without_changes()
    }

    /// A record in a tail must be stored as it is, so one with erased bytes begins the purge anew.
    pub(super) fn note_staged(&mut self, record: &Record) {
        if self.purger.stage != Stage::Preparing
            && self.may_be_erased(record)
            && self.purge().is_needed_by(record)
        {
            self.purger.stage = Stage::Preparing;
            self.log_purge();
        }
    }

    /// Each checkpoint repeats the tails.
    fn has_old_tail(&self) -> bool {
        let mut tails = self.catalog.streams.values().flat_map(|log| log.tail.0.front());
        tails.any(|placed| self.may_be_erased(&placed.record))
    }

    pub(super) fn plan_purge_start(&self) -> Option<BackgroundJob> {
        (self.purger.stage == Stage::Preparing && !self.has_old_tail()).then_some(BackgroundJob::DeleteSpare)
    }

    pub(super) fn plan_purge_end(&self) -> Option<BackgroundJob> {
        let Stage::Replacing(last) = self.purger.stage else { return None };
        let oldest = self.catalog.segments.keys().next();
        oldest.is_some_and(|it| *it > last).then_some(BackgroundJob::ListOldFiles(last))
    }

    pub(super) fn handle_spare_deleted(&mut self) {
        if self.purger.stage == Stage::Preparing && !self.has_old_tail() {
            self.purger.stage = Stage::Replacing(self.checkpoints.newest);
            self.log_purge();
        }
    }

    pub(super) fn handle_no_old_files(&mut self, last: u64) {
        if self.purger.stage == Stage::Replacing(last) {
            reached!("a disk was purged");
            self.purger.stage = Stage::Finished(last);
            let durable = self.writer.durable;
            self.catalog.streams.values_mut().for_each(|log| log.cache.shed_to(0, durable));
        }
    }
}
