//! Retention deletes whole segments, oldest first. One that nothing is read from may go out of turn.
//!
//! ```text
//! survey what each shard would lose ──▶ raise the trims ──▶ make them durable, then delete
//! ```

use std::collections::BTreeMap;

use sennit_wire::{Links, Stream, Summary};

use super::{Space, Store};
use crate::catalog::Segment;
use crate::format::names::SegmentId;
use crate::history::Piece;
use crate::job::chore::{Chore, Deletion, Survey};
use crate::span::Span;
use crate::tail::Placed;
use crate::{Mark, Trim};

#[derive(Debug, Default)]
pub struct Retention {
    /// For each origin, the newest epoch that no other region still needs from here.
    pub shipped: Links,
    /// A segment that is out of the catalog, and still on disk, with its size.
    doomed: Option<(SegmentId, u64)>,
    pub deleting: bool,
    trims_files: Vec<u64>,
    /// What has been written again from sealed segments. It is the only copy until the mark is durable.
    replaced: Vec<(Mark, Holding)>,
}

/// Some records that a segment holds, and the last of their extent.
type Holding = (Span, Summary);

impl Retention {
    pub fn new(trims_files: Vec<u64>) -> Self {
        Self { trims_files, ..Self::default() }
    }

    pub fn is_awaiting_a_write(&self) -> bool {
        !self.replaced.is_empty()
    }

    fn next_trims_file(&self) -> u64 {
        self.trims_files.iter().max().map_or(1, |newest| newest + 1)
    }
}

impl Store {
    /// How much retention, if there is any, may not drop because some region has yet to admit it or it
    /// is not yet committed. One segment's worth is left out, since there is that even when all is well.
    pub fn held_back_bytes(&self) -> Option<u64> {
        let held = self.held_back()?;
        let bytes = |segment: &Segment| match segment.sealed {
            Some(_) => segment.log_bytes + segment.index_bytes.unwrap_or(0),
            None => self.writer.segment_bytes(),
        };
        let held_bytes: u64 = held.map(bytes).sum();
        Some(held_bytes.saturating_sub(self.options.full_segment_bytes()) + self.tail_bytes())
    }

    /// The segments from the first that has unshipped entries on, if there is any retention.
    pub(super) fn held_back(&self) -> Option<impl Iterator<Item = &Segment>> {
        let has_retention = self.options.retain_bytes.is_some() || self.options.retain_age.is_some();
        let segments = has_retention.then(|| self.catalog.segments.values())?;
        Some(segments.skip_while(|segment| self.retention.shipped.covers(&segment.newest_entry)))
    }

    /// To be called before the record is indexed.
    pub(super) fn note_replaced(&mut self, placed: &Placed) {
        let header = placed.record.header();
        let history = &self.log(header.stream).history;
        let sealed = history.overlapping(header.indexes()).filter(|it| it.extent.segment != placed.segment);
        let replaced: Vec<_> = sealed.map(|piece| (placed.mark, self.holding(piece))).collect();
        self.retention.replaced.extend(replaced);
    }

    fn holding(&self, piece: &Piece) -> Holding {
        (self.catalog.span(piece, &(piece.first..=piece.last)), piece.bound.summary())
    }

    /// What would be lost with the segment, if the power failed too.
    fn holdings(&self, number: u64) -> impl Iterator<Item = Holding> {
        let replaced = self.retention.replaced.iter().map(|(_, holding)| holding);
        let replaced = replaced.filter(move |(span, _)| span.segment.number == number).cloned();
        self.catalog.pieces_in(number).map(|(_, piece)| self.holding(piece)).chain(replaced)
    }

    pub(super) fn plan_retention(&mut self) -> Option<Chore> {
        self.retention.replaced.retain(|(mark, _)| *mark > self.writer.durable);
        if self.retention.doomed.is_none() {
            let checkpoints = &self.checkpoints;
            let (&number, oldest) = self.catalog.segments.range(..checkpoints.durable).next()?;
            if self.has_expired(oldest) && self.retention.shipped.covers(&oldest.newest_entry) {
                return Some(Chore::Survey(number, self.plan_surveys(number)));
            }
            // A segment that nothing is read from need not wait. Each restart can leave one.
            let mut behind = self.catalog.segments.range(..checkpoints.fallback);
            let unused = behind.find(|(other, segment)| {
                let may_be_unused = **other == number || segment.was_squeezed;
                segment.extents.is_empty() || (may_be_unused && self.holdings(**other).next().is_none())
            });
            self.condemn(*unused?.0, Vec::new());
        }
        if self.writer.is_stuck() && self.writer.is_writing() {
            return None;
        }
        self.retention.deleting = true;
        let trims = self.catalog.streams.iter().filter(|(_, log)| log.trim.index() > 0);
        let (id, log_bytes) = self.retention.doomed?;
        // A log that is rolled for its age is not busy, and should give its space back.
        let is_busy = self.room.rolled_when_full && self.space() == Space::Plenty;
        // A file never shrinks, so one that a burst has stretched would stay large for ever.
        let is_stretched = log_bytes > self.options.full_segment_bytes() / 4 * 5;
        Some(Chore::Delete(Deletion {
            id,
            recycle: is_busy && !is_stretched,
            trims: trims.map(|(stream, log)| (*stream, log.trim.clone())).collect(),
            new_trims_file: self.retention.next_trims_file(),
            old_trims_files: self.retention.trims_files.clone(),
        }))
    }

    fn has_expired(&self, segment: &Segment) -> bool {
        let age_ms = segment.sealed.map_or(0, |(sealed_ms, _)| self.wall_ms.saturating_sub(sealed_ms));
        self.options.retain_bytes.is_some_and(|bytes| self.used_bytes() > bytes)
            || self.options.retain_ms().is_some_and(|retain_ms| age_ms >= retain_ms)
    }

    /// A trim has no holes, so it takes in whatever comes before the segment's records: gaps, and
    /// older records that repair has put in newer segments.
    fn plan_surveys(&self, number: u64) -> Vec<Survey> {
        let mut ends: BTreeMap<Stream, Holding> = BTreeMap::new();
        for (span, bound) in self.holdings(number) {
            let (stream, tip) = (span.extent.stream, self.tip(span.extent.stream));
            let last = std::cmp::min_by_key(bound, *tip, |summary| summary.position.index);
            let is_further = |(_, end): &Holding| end.position.index <= last.position.index;
            if span.first <= tip.position.index && ends.get(&stream).is_none_or(is_further) {
                ends.insert(stream, (span, last));
            }
        }
        let surveys = ends.into_iter().map(|(stream, (mut end, through))| {
            let log = self.log(stream);
            let range = log.trim.index() + 1..=through.position.index;
            let mut trim = Trim::clone(&log.trim);
            trim.through = through;
            trim.holds = log.tip.holds.clone().filter(|_| trim.index() == log.tip.index());
            if log.history.gaps(range.clone()).next().is_some() {
                trim.assume_the_worst();
            }
            let spans = log.history.overlapping(range.clone()).map(|piece| self.catalog.span(piece, &range));
            end.last = end.extent.last;
            Survey { stream, trim, spans: spans.collect(), end }
        });
        surveys.collect()
    }

    /// Takes a segment out of use, so that no read begins on it.
    pub(super) fn condemn(&mut self, number: u64, trims: Vec<(Stream, Trim)>) {
        for (stream, trim) in trims {
            self.catalog.stream(stream).raise_trim(trim);
        }
        let segment = self.catalog.remove(number);
        self.retention.doomed = Some((segment.id, segment.log_bytes));
    }

    pub(super) fn handle_deleted(&mut self) {
        self.retention.trims_files = vec![self.retention.next_trims_file()];
        self.retention.doomed = None;
        // The deletion may have had to use its ballast.
        self.room.ballast_is_laid = false;
        self.room.may_retry = true;
    }
}
