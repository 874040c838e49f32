//! Getting back the space that padding takes in segments which retention may not yet drop.
//!
//! Refusals, fences and floors are records, and in a quiet log each takes a block. Nothing can stop
//! them, so in a long split they would use up the room that is kept for the other regions' entries.
//! A store that is short of space therefore writes such a segment's records again as bundles, and
//! retention deletes the segment once nothing is read from it.

use sennit_wire::Record;

use super::{Space, Store};
use crate::format::BLOCK_BYTES;
use crate::job::chore::Chore;
use crate::job::squeeze::Squeeze;

/// A segment is squeezed only if it shrinks this many times, so that squeezing comes to an end.
const LEAST_GAIN: u64 = 4;

/// Bounds the memory that it takes, and the write that appends wait behind.
const MAX_SQUEEZED_BYTES: u64 = 16 << 20;

impl Store {
    /// One at a time, because each takes some space before it frees any.
    pub(super) fn plan_squeeze(&self) -> Option<Chore> {
        if self.space() == Space::Plenty || self.writer.is_stuck() || self.retention.is_awaiting_a_write() {
            return None;
        }
        let mut sealed = self.held_back()?.take_while(|it| it.id.number < self.checkpoints.fallback);
        let segment = sealed.find(|it| !it.was_squeezed && it.log_bytes >= LEAST_GAIN * BLOCK_BYTES)?;
        let most_bytes = (segment.log_bytes / LEAST_GAIN / BLOCK_BYTES * BLOCK_BYTES).min(MAX_SQUEEZED_BYTES);
        let (number, pieces) = (segment.id.number, self.catalog.pieces_in(segment.id.number));
        let spans = pieces.map(|(_, piece)| self.catalog.span(piece, &(piece.first..=piece.last)));
        (self.room.capacity.free_bytes >= self.writer.unsynced_bytes + 2 * most_bytes)
            .then(|| Chore::Squeeze(Squeeze { number, spans: spans.collect(), most_bytes }))
    }

    pub(super) fn handle_squeezed(&mut self, number: u64, records: Vec<Record>) {
        self.catalog.segment(number).was_squeezed = true;
        for record in records {
            if record.index() > self.log(record.header().stream).trim.index() {
                reached!("records were squeezed out of a padded segment");
                self.rewrite(record);
            }
        }
    }
}
