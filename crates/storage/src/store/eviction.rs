//! Eviction: giving up records because the bucket has them.
//!
//! O2: a node takes nobody's word for that, not even its lane's. It reads the records from the bucket, with the
//! region's marker, just before it lets go of them. It remembers for good what it has evicted, and the region counts
//! that in place of the copy. So a disk that is replaced counts for nothing until it has copied the records or evicted them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use sennit_wire::{Index, Seek, Stamp, Stream};

use super::Store;
use crate::catalog::Segment;
use crate::format::item::MetaRecord;

impl Store {
    /// Whether the log has so little room left that compaction should not wait for its records to age.
    pub(super) fn is_cache_crowded(&self) -> bool {
        self.options.has_bucket && self.used_bytes() > self.cache_limit_bytes() / 2 * 3
    }

    /// Whether the disk has room for one more segment, besides its reserve.
    pub fn has_spare_segment(&self) -> bool {
        self.spare_bytes() >= self.options.full_segment_bytes()
    }

    /// A disk is kept half empty. That half takes the appends while space is being freed.
    pub fn cache_limit_bytes(&self) -> u64 {
        (self.room_bytes() / 2).min(self.options.local_bytes.unwrap_or(u64::MAX))
    }

    /// Chooses records that are in the bucket, the oldest segments first, until the rest would fit in `kept_bytes`.
    /// `limits` has the highest clock that may go of each stream. Returns the last record that should go of each.
    pub fn choose_evictions(
        &mut self,
        kept_bytes: u64,
        limits: &BTreeMap<Stream, Stamp>,
    ) -> BTreeMap<Stream, Index> {
        self.catalog.count_live_bytes(self.wall_ms);
        // Compaction leaves a segment as it is unless that frees a fifth of it.
        let size = |it: &Segment| (it.packed_bytes() / 4 * 5).min(it.disk_bytes());
        let mut bytes = self.writer.segment_bytes() + self.catalog.segments.values().map(size).sum::<u64>();

        // Each stream's first piece that could go. The work is in proportion to what does, and not to what stays.
        let next = |stream: Stream, from: Index, end: Index| {
            let piece =
                self.log(stream).extent_map.overlapping(from..=end).next().filter(|it| it.last <= end)?;
            let segment = &self.catalog.segments[&piece.extent.segment];
            let freed =
                u128::from(size(segment)) * u128::from(piece.bytes) / u128::from(segment.live_bytes?.max(1));
            Some((segment.rolled_ms(), stream, (piece.last, end), freed as u64))
        };
        let first = |(stream, limit): (&Stream, &Stamp)| {
            next(*stream, self.trim(*stream).index() + 1, self.evictable(*stream, *limit))
        };
        let (mut oldest, mut evicted) =
            (BTreeSet::from_iter(limits.iter().filter_map(first)), BTreeMap::new());
        while bytes > kept_bytes
            && let Some((_, stream, (last, end), freed)) = oldest.pop_first()
        {
            evicted.insert(stream, last);
            bytes = bytes.saturating_sub(freed);
            oldest.extend(next(stream, last + 1, end));
        }
        evicted
    }

    /// Evicts the oldest records here, up to `last` at most, as far as they have been [seen](Self::look_for) in the
    /// bucket. Returns whether any were.
    pub fn evict_oldest(&mut self, stream: Stream, last: Index) -> bool {
        let Some((first, end)) = self.held(stream).next().map(RangeInclusive::into_inner) else {
            return false;
        };
        let seen = self.look_for(stream, first..=end.min(last));
        let pieces = self.pieces(stream, first..=seen).take_while(|piece| piece.last <= seen);
        let Some(last) = pieces.last().map(|piece| piece.last) else { return false };
        reached!("records that are in the bucket were evicted");
        self.record_evicted(stream, first..=last);
        // What is left of any damaged records before them goes too.
        self.release(stream, 0..=last);
        true
    }

    /// Records that this node is giving up these records, which it has just [seen](Self::look_for) in the bucket.
    pub fn record_evicted(&mut self, stream: Stream, records: RangeInclusive<Index>) {
        assert!(
            self.seen_through(stream, *records.start()) >= *records.end(),
            "O2: {records:?} were not seen"
        );
        if self.log(stream).evicted.gaps(records.clone()).next().is_some() {
            self.writer.put_meta(&MetaRecord::Evict(stream, *records.start(), *records.end()));
            self.catalog.stream(stream).evicted.insert(records);
        }
    }

    /// The untrimmed records that this disk has ever evicted, ascending.
    pub fn evicted(&self, stream: Stream) -> impl Iterator<Item = RangeInclusive<Index>> {
        self.log(stream).evicted.within(self.trim(stream).index() + 1..=Index::MAX)
    }

    /// The last record that may be evicted. The newest extent within the limit stays: it shows a seek for what follows
    /// that nothing lies in the gap, so tails and admissions never wait for the bucket.
    fn evictable(&self, stream: Stream, limit: Stamp) -> Index {
        let log = self.log(stream);
        let beyond = log.extent_map.seek(&Seek { after: limit, ..Seek::default() });
        let last = beyond.map_or(log.tip.index(), |piece| piece.first - 1);
        let last =
            log.extent_map.piece_at(last).map_or(last, |piece| piece.first - 1).min(self.archived(stream));
        let mut lost =
            self.lost_in_bucket(stream).filter(|lost| log.extent_map.held().overlaps(lost.clone()));
        lost.next().map_or(last, |lost| last.min(lost.start() - 1))
    }
}
