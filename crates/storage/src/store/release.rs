//! Releasing: letting go of some records of a stream that other nodes hold.
//!
//! A trim says that records are gone from the region. A release says only that they are not here, so it
//! leaves a gap, and may be undone by adding the records again.
//!
//! A released record stays in its file until that is deleted or compacted, and start-up would find it there.
//! So the log and every checkpoint list the released ranges, and start-up carves them out last.

use std::ops::RangeInclusive;

use sennit_wire::{Index, Stream, StreamState, Wire};

use super::Store;
use crate::CountedBytes;
use crate::extent_map::Piece;
use crate::format::item::MetaRecord;

/// Consecutive records of one stream that a node holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct HeldRange {
    pub first: Index,
    pub last: Index,
    pub bytes: u64,
    /// What they are sure to count for towards `retain_bytes`. [`Store::held_ranges`] does not work it out.
    pub counted: CountedBytes,
    /// The stream as of the last record, or as of a later one if the range [is cut short](Self::is_cut_short).
    pub end: StreamState,
}

impl HeldRange {
    pub fn indexes(&self) -> RangeInclusive<Index> {
        self.first..=self.last
    }

    /// Whether it ends inside an extent, as it does before a damaged record.
    pub fn is_cut_short(&self) -> bool {
        self.end.position.index != self.last
    }

    /// An estimate, which takes its records to be of one size.
    pub fn bytes_within(&self, range: RangeInclusive<Index>) -> u64 {
        let count = |first: Index, last: Index| u128::from((last + 1).saturating_sub(first));
        let within = count(self.first.max(*range.start()), self.last.min(*range.end()));
        (u128::from(self.bytes) * within / count(self.first, self.last).max(1)) as u64
    }
}

impl From<&Piece> for HeldRange {
    fn from(piece: &Piece) -> Self {
        Self {
            first: piece.first,
            last: piece.last,
            bytes: piece.min_bytes(),
            counted: piece.counted,
            end: piece.bound.stream_state(),
        }
    }
}

impl Store {
    /// The records between the trim and the tip that are here, ascending. No two ranges touch.
    pub fn held(&self, stream: Stream) -> impl Iterator<Item = RangeInclusive<Index>> {
        let log = self.log(stream);
        log.extent_map.held().within(log.trim.index() + 1..=log.tip.index())
    }

    /// The same, with each range's size and end.
    pub fn held_ranges(&self, stream: Stream) -> impl Iterator<Item = HeldRange> {
        let history = &self.log(stream).extent_map;
        let is_one = history.held().within(0..=Index::MAX).count() == 1;
        self.held(stream).map(move |range| {
            let (first, last) = (*range.start(), *range.end());
            let bytes =
                if is_one { history.bytes() } else { history.overlapping(range).map(|it| it.bytes).sum() };
            let end = history.piece_at(last).expect("the record is held").bound.stream_state();
            HeldRange { first, last, bytes, counted: CountedBytes::default(), end }
        })
    }

    /// Each extent that has some of these records, as far as it is still read from. No size is too high.
    pub fn pieces(&self, stream: Stream, range: RangeInclusive<Index>) -> impl Iterator<Item = HeldRange> {
        self.log(stream).extent_map.overlapping(range).map(HeldRange::from)
    }

    /// Whether all of these records are here, and committed.
    pub fn holds(&self, stream: Stream, range: RangeInclusive<Index>) -> bool {
        let log = self.log(stream);
        range.is_empty() || (*range.end() <= log.tip.index() && log.extent_map.gaps(range).next().is_none())
    }

    /// Whether they would also be here after a power cut.
    pub fn holds_durably(&self, stream: Stream, range: RangeInclusive<Index>) -> bool {
        let mut pieces = self.log(stream).extent_map.overlapping(range.clone());
        self.holds(stream, range.clone())
            && pieces.all(|piece| self.catalog.span(piece, &range).ends_before(self.writer.durable_place))
    }

    /// Makes a gap of these records, as far as they lie between the trim and the tip, and frees their
    /// space in the background. They stay gone after a crash once [`Self::durable`] reaches what
    /// [`Self::written`] now gives. This writes nothing if none of them is here, or may be in a file that is unread.
    pub fn release(&mut self, stream: Stream, range: RangeInclusive<Index>) {
        let log = self.log(stream);
        let (first, last) = ((log.trim.index() + 1).max(*range.start()), log.tip.index().min(*range.end()));
        let is_damaged = log.damaged.iter().any(|piece| piece.first <= last && first <= piece.last);
        let has_unread = || {
            !self.catalog.unread_packs.is_empty()
                || self.catalog.segments.values().any(|it| it.is_partly_read)
        };
        let may_turn_up = || has_unread() && log.released.gaps(first..=last).next().is_some();
        if first > last || !(is_damaged || log.extent_map.held().overlaps(first..=last) || may_turn_up()) {
            return;
        }
        if stream.origin == self.identity.origin {
            self.prove_commits(stream);
        }
        self.writer.put_meta(&MetaRecord::Release(stream, first, last));
        self.catalog.invalidate_live_bytes(stream, first..=last);
        let log = self.catalog.stream(stream);
        log.released.insert(first..=last);
        log.extent_map.carve(first..=last);
        log.bundled.carve(first..=last);
        // What is left of a damaged piece must still keep its file, since a read error may pass.
        let outside = |piece: &Piece| {
            let before = (piece.first < first).then(|| piece.part(piece.first, piece.last.min(first - 1)));
            let after = (last < piece.last).then(|| piece.part(piece.first.max(last + 1), piece.last));
            before.into_iter().chain(after)
        };
        log.damaged = log.damaged.iter().flat_map(outside).collect();
        log.cache.drop_through(last);
        (self.background.due, self.checkpoints.is_occupied) = (true, true);
    }

    /// Undoes any release of records that are about to be added.
    pub(super) fn reclaim(&mut self, stream: Stream, range: RangeInclusive<Index>) {
        let released = &mut self.catalog.stream(stream).released;
        if released.overlaps(range.clone()) {
            released.remove(range.clone());
            self.writer.put_meta(&MetaRecord::Reclaim(stream, *range.start(), *range.end()));
        }
    }
}
