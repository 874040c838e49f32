//! Which committed records of one stream are on disk, and in which extents.
//!
//! Repair can write a record a second time, so extents may overlap. The newest wins, and what is
//! left of each is a *piece*. Whatever no piece covers is a gap.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use sennit_wire::{
    Epoch, EpochVector, Generation, Index, Origin, Position, Seek, Stamp, StreamState, TimePeak,
};
use smallvec::SmallVec;

use crate::CountedBytes;
use crate::ranges::RangeSet;

/// Names an extent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExtentId {
    pub segment: u64,
    pub number: usize,
}

#[derive(Clone, Debug)]
pub struct Piece {
    pub first: Index,
    pub last: Index,
    pub extent: ExtentId,
    /// The *extent's* last record, which lies beyond a piece whose end was carved away.
    pub bound: Bound,
    /// The size of its records.
    pub bytes: u64,
    /// Nothing in an estimate, since retention must never count more than there is.
    pub counted: CountedBytes,
    /// It was carved from a larger piece, and took a share of that one's size by its number of records.
    pub is_estimate: bool,
}

impl Piece {
    /// Whether its extent goes on beyond it.
    pub fn is_cut_short(&self) -> bool {
        self.last != self.bound.position.index
    }

    /// What its records are sure to take.
    pub fn min_bytes(&self) -> u64 {
        if self.is_estimate { 0 } else { self.bytes }
    }

    /// The part of it from `first` to `last`.
    pub fn part(&self, first: Index, last: Index) -> Self {
        let bytes =
            u128::from(self.bytes) * u128::from(last - first + 1) / u128::from(self.last - self.first + 1);
        let is_estimate = self.is_estimate || (first, last) != (self.first, self.last);
        let counted = if is_estimate { CountedBytes::default() } else { self.counted };
        Self { first, last, bytes: bytes as u64, counted, is_estimate, ..self.clone() }
    }
}

/// A stream state in half the space, since memory holds one for every stream in every segment.
#[derive(Clone, Debug)]
pub struct Bound {
    position: Position,
    clock: Stamp,
    pub closed: Epoch,
    deps: SmallVec<[Epoch; 3]>,
    entries: u64,
    newest_entry: Epoch,
    wall_ms: u64,
    peak: TimePeak,
    fence: Epoch,
}

impl Bound {
    pub fn new(stream_state: &StreamState) -> Self {
        let StreamState { position, clock, closed, ref deps, entries, newest_entry, wall_ms, peak, fence } =
            *stream_state;
        let origins = deps.iter().last().map_or(0, |(origin, _)| origin.0 + 1);
        let deps = (0..origins).map(|origin| deps[Origin(origin)]).collect();
        Self { position, clock, closed, deps, entries, newest_entry, wall_ms, peak, fence }
    }

    pub fn epoch(&self) -> Epoch {
        self.clock.epoch()
    }

    pub fn generation(&self) -> Generation {
        self.position.generation
    }

    pub fn stream_state(&self) -> StreamState {
        let Self { position, clock, closed, entries, newest_entry, wall_ms, peak, fence, .. } = *self;
        let mut deps = EpochVector::default();
        self.deps.iter().zip(0..).for_each(|(epoch, origin)| deps[Origin(origin)] = *epoch);
        StreamState { position, clock, closed, deps, entries, newest_entry, wall_ms, peak, fence }
    }
}

#[derive(Debug, Default)]
pub struct ExtentMap {
    /// Ascending, and never overlapping.
    pieces: VecDeque<Piece>,
    /// The records that they cover.
    held: RangeSet,
    bytes: u64,
    counted: CountedBytes,
}

impl ExtentMap {
    /// The slot of the first piece that ends at or after `index`.
    fn slot(&self, index: Index) -> usize {
        match self.pieces.back().map(|piece| (piece.first, piece.last)) {
            Some((_, last)) if index > last => self.pieces.len(),
            Some((first, _)) if index >= first => self.pieces.len() - 1,
            _ => self.pieces.partition_point(|piece| piece.last < index),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn counted(&self) -> CountedBytes {
        self.counted
    }

    pub fn last(&self) -> Index {
        self.pieces.back().map_or(0, |piece| piece.last)
    }

    pub fn piece_at(&self, index: Index) -> Option<&Piece> {
        self.overlapping(index..=index).next()
    }

    pub fn overlapping(&self, range: RangeInclusive<Index>) -> impl Iterator<Item = &Piece> {
        let (first, last) = range.into_inner();
        self.pieces.range(self.slot(first)..).take_while(move |piece| first <= last && piece.first <= last)
    }

    /// The parts of its pieces that have these records.
    pub fn within(&self, range: RangeInclusive<Index>) -> impl Iterator<Item = Piece> {
        let (first, last) = range.clone().into_inner();
        self.overlapping(range).map(move |piece| piece.part(piece.first.max(first), piece.last.min(last)))
    }

    /// The first piece that may reach `seek`. A carved piece's bound is too high, so this can be
    /// early, but never late.
    pub fn seek(&self, seek: &Seek) -> Option<&Piece> {
        let falls_short =
            |piece: &Piece| piece.last < seek.from || !seek.is_reached_by(&piece.bound.stream_state());
        self.pieces.get(self.pieces.partition_point(falls_short))
    }

    pub fn held(&self) -> &RangeSet {
        &self.held
    }

    pub fn gaps(&self, range: RangeInclusive<Index>) -> impl Iterator<Item = RangeInclusive<Index>> {
        self.held.gaps(range)
    }

    /// Adds a piece over whatever was there.
    pub fn insert(&mut self, piece: Piece) {
        self.carve(piece.first..=piece.last);
        self.held.insert(piece.first..=piece.last);
        self.bytes += piece.bytes;
        self.counted += piece.counted;
        self.pieces.insert(self.slot(piece.first), piece);
    }

    /// Lengthens the piece that ends just before this record.
    pub fn extend(&mut self, stream_state: &StreamState, bytes: u64, counted: CountedBytes) {
        let index = stream_state.position.index;
        self.carve(index..=index);
        let slot = self.slot(index - 1);
        (self.pieces[slot].last, self.pieces[slot].bound) = (index, Bound::new(stream_state));
        self.pieces[slot].bytes += bytes;
        self.held.insert(index..=index);
        self.bytes += bytes;
        if !self.pieces[slot].is_estimate {
            self.pieces[slot].counted += counted;
            self.counted += counted;
        }
    }

    /// Makes a gap.
    pub fn carve(&mut self, range: RangeInclusive<Index>) {
        let (first, last) = range.into_inner();
        self.held.remove(first..=last);
        let mut slot = self.slot(first);
        while self.pieces.get(slot).is_some_and(|piece| piece.first <= last) {
            let piece = self.pieces.remove(slot).expect("it was just looked at");
            self.bytes -= piece.bytes;
            self.counted -= piece.counted;
            let before = (piece.first < first).then(|| piece.part(piece.first, first - 1));
            let after = (piece.last > last).then(|| piece.part(last + 1, piece.last));
            for part in before.into_iter().chain(after) {
                self.bytes += part.bytes;
                self.pieces.insert(slot, part);
                slot += 1;
            }
        }
    }
}
