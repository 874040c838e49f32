//! Compaction: getting back the space in a segment that padding and trimmed records take.
//!
//! In a quiet log each record takes a block, and a rebuilt node's segments mix old records with
//! new. Such a segment's remaining records are written again as bundles, a step at a time, and then
//! it is unused and is deleted. So a disk follows the size of what its lanes keep, and never has to
//! decide what that is.

use sennit_wire::Record;

use super::{Space, Store};
use crate::catalog::Segment;
use crate::format::BLOCK_BYTES;
use crate::job::chore::Chore;
use crate::job::squeeze::Squeeze;

/// Bounds the memory that a step takes, and the write that appends wait behind.
const MAX_STEP_BYTES: u64 = 2 << 20;

/// A trim leaves up to this many segments in part, so a store that far over `retain_bytes` is as it should be.
const SLACK_SEGMENTS: u64 = 3;

impl Store {
    /// One step at a time, because each takes some space before it frees any.
    pub(super) fn plan_squeeze(&self) -> Option<Chore> {
        if !self.options.has_retention() || self.writer.is_stuck() || self.retention.is_awaiting_a_write() {
            return None;
        }
        let segments = self.segments_to_squeeze();
        let step_bytes = segments.iter().filter_map(|it| it.live_bytes).sum::<u64>().min(MAX_STEP_BYTES);
        if segments.is_empty() || self.room.capacity.free_bytes < self.writer.unsynced_bytes + 2 * step_bytes
        {
            return None;
        }
        let pieces = segments.iter().flat_map(|segment| self.catalog.pieces_in(segment.id.number));
        let spans = pieces.map(|(_, piece)| self.catalog.span(piece, &(piece.first..=piece.last)));
        Some(Chore::Squeeze(Squeeze { spans: spans.collect(), max_bytes: MAX_STEP_BYTES }))
    }

    /// The emptiest segments, and enough of them to be worth a write.
    fn segments_to_squeeze(&self) -> Vec<&Segment> {
        let (is_short, segment_bytes) = (self.space() != Space::Plenty, self.options.full_segment_bytes());
        let excess_bytes = self.used_bytes().saturating_sub(SLACK_SEGMENTS * segment_bytes);
        let is_over = self.options.retain_bytes.is_some_and(|bytes| excess_bytes > bytes);
        let live = |segment: &Segment| segment.live_bytes.unwrap_or(0);
        let in_use = || self.deletable_segments().filter(|segment| live(segment) > 0);
        // The last records of an idle stream, or the new ones on a rebuilt node, must not pin all that is trimmed.
        let is_remnant = |it: &&Segment| live(it) <= it.log_bytes / 4 && self.catalog.has_trimmed_records(it);
        if let Some(remnant) = in_use().find(is_remnant) {
            return vec![remnant];
        }
        if !is_short && !is_over {
            return Vec::new();
        }
        // Appends are refused while space is short, so then a small gain is worth the writing.
        let shrinks = |from: u64, to: u64| to <= from - from / if is_short { 16 } else { 4 };
        // The next trim is likely to take the rest of a segment that the last one cut into.
        let is_sparse = |it: &&Segment| {
            shrinks(it.log_bytes, live(it)) && (is_short || !self.catalog.has_trimmed_records(it))
        };
        let mut sparse: Vec<_> = in_use().filter(is_sparse).collect();
        sparse.sort_by_key(|segment| live(segment) * 1024 / segment.log_bytes.max(1));
        let overhead_bytes = self.checkpoints.bytes + self.tail_bytes() + 2 * BLOCK_BYTES;
        let (mut live_bytes, mut log_bytes) = (0, 0);
        let enough = sparse.iter().position(|segment| {
            (live_bytes, log_bytes) = (live_bytes + live(segment), log_bytes + segment.log_bytes);
            // They must shrink even with a segment of their own, so that squeezing comes to an end.
            shrinks(log_bytes, live_bytes + overhead_bytes)
        });
        sparse.truncate(enough.map_or(0, |last| last + 1));
        sparse
    }

    pub(super) fn handle_squeezed(&mut self, records: Vec<Record>) {
        for record in records {
            if record.index() > self.log(record.header().stream).trim.index() {
                reached!("records were squeezed out of a padded segment");
                self.rewrite(record);
            }
        }
    }
}
