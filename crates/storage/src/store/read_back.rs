//! Reads records from the disk on request, so that a node vouches only for copies that it has lately seen intact.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use sennit_wire::{Index, Stream};

use super::Store;
use crate::job::background::BackgroundJob;
use crate::ranges::RangeSet;

/// The longest that a reading counts. Whoever asked may have given up by its end, and then asks again.
const REMEMBERED_MS: u64 = 60_000;
/// Further requests are ignored.
const MAX_WANTED: usize = 64;
/// In one job. A small retention makes extents of a record or two.
const MAX_SPANS: usize = 64;

#[derive(Debug, Default)]
pub struct ReadBack {
    wanted: VecDeque<(Stream, RangeInclusive<Index>)>,
    intact: BTreeMap<Stream, RangeSet>,
    /// How long ago the first of those was read.
    age_ms: u64,
}

impl ReadBack {
    pub fn pass(&mut self, elapsed_ms: u64) {
        self.age_ms = if self.intact.is_empty() { 0 } else { self.age_ms.saturating_add(elapsed_ms) };
        if self.age_ms >= REMEMBERED_MS {
            self.intact.clear();
        }
    }

    /// A fault ends the request, since the same read might fail for ever.
    pub fn handle_read(&mut self, intact: Vec<RangeInclusive<Index>>, has_failed: bool) {
        let Some((stream, _)) = self.wanted.front() else { return };
        let is_over = has_failed || intact.is_empty();
        intact.into_iter().for_each(|range| self.intact.entry(*stream).or_default().insert(range));
        if is_over {
            self.wanted.pop_front();
        }
    }
}

impl Store {
    /// Has those of the records that are here read from the disk, unless they lately were. Damage becomes a gap.
    pub fn read_back(&mut self, stream: Stream, range: RangeInclusive<Index>) {
        let wanted = (stream, range);
        if !wanted.1.is_empty()
            && self.read_back.wanted.len() < MAX_WANTED
            && !self.read_back.wanted.contains(&wanted)
        {
            self.read_back.wanted.push_back(wanted);
            self.background.due = true;
        }
    }

    pub fn is_reading_back(&self, stream: Stream, range: RangeInclusive<Index>) -> bool {
        self.read_back.wanted.contains(&(stream, range))
    }

    /// The parts of the range that are here, and were lately [read back](Self::read_back) intact.
    pub fn found_intact(&self, stream: Stream, range: RangeInclusive<Index>) -> Vec<RangeInclusive<Index>> {
        let read = self.read_back.intact.get(&stream).into_iter().flat_map(|it| it.within(range.clone()));
        read.flat_map(|part| self.log(stream).extent_map.held().within(part)).collect()
    }

    pub(super) fn plan_read_back(&mut self) -> Option<BackgroundJob> {
        let none = RangeSet::default();
        while let Some((stream, range)) = self.read_back.wanted.front() {
            let unread = self.read_back.intact.get(stream).unwrap_or(&none).gaps(range.clone());
            let (extent_map, catalog) = (&self.log(*stream).extent_map, &self.catalog);
            let spans = unread
                .flat_map(|part| extent_map.overlapping(part.clone()).map(move |it| catalog.span(it, &part)));
            let durable = spans.filter(|span| span.ends_before(self.writer.durable_place));
            let spans: Vec<_> = durable.take(MAX_SPANS).collect();
            if !spans.is_empty() {
                return Some(BackgroundJob::ReadBack(spans));
            }
            self.read_back.wanted.pop_front();
        }
        None
    }
}
