//! The scrubber reads every record slowly, so that damage is repaired before a second copy has any.
//!
//! A pass over a large disk takes days. Each process starts at a random byte, so that restarts leave no part unread for good.

use std::ops::{Bound, RangeInclusive};

use sennit_wire::{Index, Stream};

use super::Store;
use crate::job::background::BackgroundJob;

const BYTES_PER_MS: u64 = 4096;

/// The pause after a whole pass, which lets an idle node be idle.
const REST_MS: u64 = 6 * 60 * 60 * 1000;

#[derive(Debug, Default)]
pub struct Scrubber {
    /// The stream in hand, and what is left of the records that it had when its turn came.
    place: Option<(Stream, RangeInclusive<Index>)>,
    /// Where the pass in hand began, if not at the beginning. It goes round to there.
    start: Option<(Stream, Index)>,
    has_wrapped: bool,
    pub wait_ms: u64,
}

impl Scrubber {
    pub fn handle_scrubbed(&mut self, through: Index, bytes: u64) {
        if let Some((_, range)) = &mut self.place {
            *range = through + 1..=*range.end();
        }
        self.wait_ms = bytes / BYTES_PER_MS + 1;
    }
}

impl Store {
    pub(super) fn start_scrub_anywhere(&mut self, seed: u64) {
        let total: u64 = self.catalog.streams.values().map(|log| log.extent_map.bytes()).sum();
        let mut left = fastrand::Rng::with_seed(seed).u64(..total.max(1));
        for (stream, log) in &self.catalog.streams {
            for piece in log.extent_map.overlapping(1..=Index::MAX) {
                if left < piece.bytes {
                    self.scrubber.start = Some((*stream, piece.first));
                    self.scrubber.place = Some((*stream, piece.first..=log.tip.index()));
                    return;
                }
                left -= piece.bytes;
            }
        }
    }

    pub(super) fn plan_scrub(&mut self) -> Option<BackgroundJob> {
        while self.scrubber.wait_ms == 0 {
            let mut after = Bound::Unbounded;
            if let Some((stream, range)) = &self.scrubber.place {
                let piece = self.log(*stream).extent_map.overlapping(range.clone()).next();
                let span = piece.map(|piece| self.catalog.span(piece, range));
                if let Some(span) = span.filter(|span| span.ends_before(self.writer.durable_place)) {
                    return Some(BackgroundJob::Scrub(span));
                }
                after = Bound::Excluded(*stream);
            }
            let next = self.catalog.streams.first_from(after);
            let Scrubber { place, start, has_wrapped, .. } = &mut self.scrubber;
            *place = next.and_then(|(stream, log)| match start.filter(|_| *has_wrapped) {
                Some((first, _)) if first < *stream => None,
                Some((first, index)) if first == *stream => Some((first, 1..=index - 1)),
                _ => Some((*stream, 1..=log.tip.index())),
            });
            if place.is_none() && start.is_some() && !*has_wrapped {
                *has_wrapped = true;
            } else if place.is_none() {
                self.scrubber = Scrubber { wait_ms: REST_MS, ..Scrubber::default() };
            }
        }
        None
    }
}
