//! The scrubber reads every record slowly, so that damage is repaired before a second copy has any.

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
            let next = self.catalog.streams.range((after, Bound::Unbounded)).next();
            self.scrubber.place = next.map(|(stream, log)| (*stream, 1..=log.tip.index()));
            if next.is_none() {
                self.scrubber.wait_ms = REST_MS;
            }
        }
        None
    }
}
