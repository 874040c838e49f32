//! All that a node knows about its streams and its segments. Recovery and the live store build it
//! by the same steps.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use sennit_wire::{Cutoffs, Epoch, EpochVector, Index, Lane, Origin, Record, Stamp, Stream, StreamState};

use crate::cache::Cache;
use crate::extent_map::{Bound, ExtentId, ExtentMap, Piece};
use crate::format::index::{Draft, Extent, ExtentTable, IndexDirectory, MAX_EXTENT_ROWS};
use crate::format::names::SegmentId;
use crate::format::pack::{PackDirectory, PackListing};
use crate::ranges::RangeSet;
use crate::span::Span;
use crate::stream_map::StreamMap;
use crate::tail::{Placed, Tail};
use crate::tip::Tip;
use crate::{CountedBytes, Lsn, Options, Trim};

#[derive(Debug, Default)]
pub struct StreamLog {
    pub trim: Arc<Trim>,
    pub cutoffs: Arc<Cutoffs>,
    /// Cutoffs have moved between these stamps, and the segments there have yet to be marked.
    pub newly_cut: Option<(Stamp, Stamp)>,
    /// The same for explicit trims, until the bucket has those entries.
    pub cut_before_upload: Option<(Stamp, Stamp)>,
    /// After damage this can go beyond the tip. That part counts only once the tip gets there.
    pub extent_map: ExtentMap,
    /// What was carved from `extent_map` for damage. Other shards' chunks in it may still be intact.
    pub damaged: Vec<Piece>,
    /// The first copies of the records that bundles have replaced, for as long as their files last.
    pub bundled: ExtentMap,
    /// What was carved from `extent_map` on request, and may still be in some file.
    pub released: RangeSet,
    /// What this node gave up after it had itself read it in the bucket.
    pub evicted: RangeSet,
    pub tip: Tip,
    pub tail: Tail,
    pub cache: Cache,
    /// The size of the records that have moved the tip since the store was opened.
    pub grown_bytes: u64,
    /// How far the open segment proves the tail to be committed.
    pub proven: Index,
    /// The tip at the last maintenance, to tell a stream that has gone quiet.
    pub tip_when_maintained: Index,
}

impl StreamLog {
    pub fn gaps(&self) -> impl Iterator<Item = RangeInclusive<Index>> {
        self.extent_map.gaps(self.trim.index() + 1..=self.tip.index())
    }

    /// The damaged pieces that have been neither repaired nor trimmed.
    pub fn unrepaired(&self) -> impl Iterator<Item = &Piece> {
        let untrimmed = |piece: &Piece| piece.first.max(self.trim.index() + 1)..=piece.last;
        self.damaged.iter().filter(move |piece| self.extent_map.gaps(untrimmed(piece)).next().is_some())
    }

    /// Takes on a trim that goes further than the present one, raising the tip to it if need be.
    pub fn raise_trim(&mut self, trim: Trim) {
        if trim.index() > self.trim.index() {
            if trim.index() >= self.tip.index() {
                self.tip.jump_to(trim.through, trim.open_reservations.clone());
                self.cache = Cache::default();
            }
            self.extent_map.carve(0..=trim.index());
            self.bundled.carve(0..=trim.index());
            self.released.remove(0..=trim.index());
            self.evicted.remove(0..=trim.index());
            self.trim = Arc::new(trim);
        }
    }

    /// Fills gaps from the piece, but for what is trimmed or released.
    pub fn underlay(&mut self, piece: &Piece) {
        let gaps: Vec<_> =
            self.extent_map.gaps(piece.first.max(self.trim.index() + 1)..=piece.last).collect();
        gaps.into_iter().for_each(|gap| self.extent_map.insert(piece.part(*gap.start(), *gap.end())));
        self.carve_released(piece.first..=piece.last);
    }

    /// To be called before a bundle is inserted. Records of an older generation may be of a history that was discarded.
    fn remember_bundled(&mut self, bundle: &Piece) {
        let replaced = self.extent_map.within(bundle.first..=bundle.last);
        for piece in replaced.filter(|it| it.bound.generation() >= bundle.bound.generation()) {
            for gap in Vec::from_iter(self.bundled.gaps(piece.first..=piece.last)) {
                self.bundled.insert(piece.part(*gap.start(), *gap.end()));
            }
        }
    }

    /// To be called after these records were indexed other than by being added.
    pub fn carve_released(&mut self, range: RangeInclusive<Index>) {
        self.released.within(range).for_each(|released| self.extent_map.carve(released));
    }
}

/// A segment of the log, or a pack.
#[derive(Debug, Default)]
pub struct Segment {
    pub id: SegmentId,
    pub log_bytes: u64,
    /// For a pack, the segment before which a start-up loads it.
    pub precedes: Option<u64>,
    /// Nothing until the index is written.
    pub index_bytes: Option<u64>,
    /// When it was rolled, and the LSN at which all of it is durable.
    pub rolled: Option<(u64, Lsn)>,
    pub extents: Vec<Extent>,
    /// For each origin, the newest epoch with an entry here.
    pub newest_entry: EpochVector,
    /// A segment is then scanned again. A pack has lost one of its two directories, and is written again.
    pub index_is_damaged: bool,
    /// The disk failed a read while it was scanned, so it may have records that its extents lack. It is not indexed,
    /// compacted or deleted until a scan has read all of it.
    pub is_partly_read: bool,
    /// A burst can stretch a segment without bound. Its extents stop at this size, since a trim ends where one does.
    pub max_extent_bytes: Option<u64>,
    /// The size of the records that are still read from it. It is counted once the segment is rolled, and
    /// again whenever it may have fallen.
    pub live_bytes: Option<u64>,
    /// When that was last counted.
    pub counted_ms: u64,
    /// The size of some of its records in a pack, and their size as records. A segment's come from a sample.
    pub compression: Option<(u64, u64)>,
    /// Since when cutoffs may have passed more of it than `surviving` allows for.
    pub cut_ms: Option<u64>,
    /// The packed size of a sample without what cutoffs have passed, and with it. None if they had passed nothing.
    pub surviving: Option<(u64, u64)>,
    /// What [`Catalog::logged`] was after its last record. Zero if that came before the store was opened.
    pub logged_through: CountedBytes,
    /// With this much room, and its live records as they are, none of them could be moved out of it.
    pub too_little_room_bytes: Option<u64>,
}

impl Segment {
    pub fn rolled(id: SegmentId, log_bytes: u64, rolled_ms: u64) -> Self {
        Self { id, log_bytes, rolled: Some((rolled_ms, Lsn::default())), ..Self::default() }
    }

    pub fn with_extents_for(self, options: &Options) -> Self {
        Self { max_extent_bytes: options.max_extent_bytes(), ..self }
    }

    pub fn rolled_ms(&self) -> u64 {
        self.rolled.map_or(0, |(rolled_ms, _)| rolled_ms)
    }

    /// Its place in the order in which a start-up loads the files.
    fn turn(&self) -> (u64, bool, u64) {
        (self.precedes.unwrap_or(self.id.number), !self.id.is_pack, self.id.number)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.log_bytes + self.index_bytes.unwrap_or(0)
    }

    /// About what the records that are still read from it would take in a pack.
    pub fn packed_bytes(&self) -> u64 {
        scale(self.surviving_bytes(), self.compression)
    }

    /// About what compaction would leave of those records, uncompressed.
    pub fn surviving_bytes(&self) -> u64 {
        scale(self.live_bytes.unwrap_or(0), self.surviving)
    }

    fn record_entries(&mut self, stream: Stream, last: &StreamState) {
        self.newest_entry[stream.origin] = self.newest_entry[stream.origin].max(last.newest_entry);
    }
}

fn scale(bytes: u64, ratio: Option<(u64, u64)>) -> u64 {
    ratio.map_or(bytes, |(part, whole)| {
        (u128::from(bytes) * u128::from(part) / u128::from(whole.max(1))) as u64
    })
}

#[derive(Debug, Default)]
pub struct Catalog {
    pub streams: StreamMap<StreamLog>,
    pub segments: BTreeMap<u64, Segment>,
    /// The packs whose directories the disk has failed to read, and their sizes.
    pub unread_packs: Vec<(SegmentId, u64)>,
    /// The newest epochs that every region has admitted.
    pub shipped: EpochVector,
    /// What the records that have been indexed since the store was opened count for.
    pub logged: CountedBytes,
}

/// Whether the record is the first that some region lacks. A repaired extent ends before it, or else its
/// history would count as backlog.
fn begins_backlog(shipped: &EpochVector, before: &StreamState, record: &Record) -> bool {
    let epochs = before.clock.epoch()..record.stream_state().clock.epoch();
    epochs.contains(&shipped[record.header().stream.origin]) && epochs.start > Epoch(0)
}

impl Catalog {
    /// The lanes in which it has a stream of this origin, ascending.
    pub fn lanes_of(&self, origin: Origin) -> Vec<Lane> {
        self.streams.keys().filter(|stream| stream.origin == origin).map(|stream| stream.lane).collect()
    }

    pub fn stream(&mut self, stream: Stream) -> &mut StreamLog {
        self.streams.get_or_default(stream)
    }

    pub fn segment(&mut self, number: u64) -> &mut Segment {
        self.segments.get_mut(&number).expect("the segment is in the catalog")
    }

    /// Indexes a committed record, and hands it back.
    pub fn index(&mut self, placed: Placed) -> Record {
        let Placed { record, segment: number, row, .. } = placed;
        let (stream, index, stream_state) = (record.header().stream, record.index(), record.stream_state());
        let (bytes, counted) = (record.bytes().len() as u64, row.counted);
        // It may take the place of another copy, such as one that was beyond the tip.
        self.invalidate_live_bytes(stream, record.header().indexes());
        let log = self.streams.get_or_default(stream);
        let segment = self.segments.get_mut(&number).expect("a segment outlives its tails");
        segment.record_entries(stream, stream_state);
        self.logged += counted;
        (segment.live_bytes, segment.logged_through) = (None, self.logged);

        // It lengthens the extent before it if it can, and otherwise begins one.
        let before = log.extent_map.piece_at(index - 1).filter(|piece| piece.extent.segment == number);
        if let Some(extent) = before.map(|piece| &mut segment.extents[piece.extent.number])
            && extent.last == index - 1
            && !(extent.is_bundle || record.is_bundle())
            && let ExtentTable::Draft(draft) = &mut extent.table
            && draft.rows.len() < MAX_EXTENT_ROWS
            && (index > log.tip.index() || !begins_backlog(&self.shipped, &draft.last, &record))
            && segment.max_extent_bytes.is_none_or(|max| extent.bytes + bytes <= max)
            && draft.rows.last().is_some_and(|last| last.location.offset < row.location.offset)
        {
            let draft = Arc::make_mut(draft);
            draft.rows.push(row);
            (draft.last, extent.last) = (*stream_state, index);
            extent.bytes += bytes;
            extent.counted += counted;
            log.extent_map.extend(stream_state, bytes, counted);
        } else {
            let extent = ExtentId { segment: number, number: segment.extents.len() };
            let table = ExtentTable::Draft(Arc::new(Draft { rows: vec![row], last: *stream_state }));
            let (first, is_bundle) = (record.first_index(), record.is_bundle());
            segment.extents.push(Extent { stream, first, last: index, is_bundle, bytes, counted, table });
            let piece = Piece {
                first,
                last: index,
                extent,
                bound: Bound::new(stream_state),
                bytes,
                counted,
                is_estimate: false,
            };
            if is_bundle {
                log.remember_bundled(&piece);
            }
            log.extent_map.insert(piece.part(first.max(log.trim.index() + 1).min(index), index));
            [first - 1, index + 1].into_iter().for_each(|neighbour| self.measure(stream, neighbour));
        }
        record
    }

    /// Replaces the estimated size of the piece that has this record, if its rows are in memory. A split leaves
    /// its large records in such pieces, between the bundles of its small ones.
    fn measure(&mut self, stream: Stream, index: Index) {
        let extent_map = &mut self.streams.get_or_default(stream).extent_map;
        let Some(piece) = extent_map.piece_at(index).filter(|piece| piece.is_estimate) else { return };
        let extent = &self.segments[&piece.extent.segment].extents[piece.extent.number];
        if let (ExtentTable::Draft(draft), false) = (&extent.table, extent.is_bundle) {
            let rows =
                &draft.rows[(piece.first - extent.first) as usize..=(piece.last - extent.first) as usize];
            let bytes = rows.iter().map(|row| u64::from(row.location.body_bytes)).sum();
            let counted = rows.iter().map(|row| row.counted).sum();
            extent_map.insert(Piece { bytes, counted, is_estimate: false, ..piece.clone() });
        }
    }

    /// Indexes a second copy of a record, which yields to any release of the first.
    pub fn index_again(&mut self, placed: Placed) {
        let record = self.index(placed);
        self.stream(record.header().stream).carve_released(record.header().indexes());
    }

    /// Adds a segment that is newer than all so far, from its index.
    pub fn load(&mut self, id: SegmentId, log_bytes: u64, directory: &IndexDirectory, index_bytes: u64) {
        let mut segment = Segment::rolled(id, log_bytes, directory.rolled_ms);
        segment.index_bytes = Some(index_bytes);
        segment.extents = directory.extents();
        for (number, listing) in directory.listings.iter().enumerate() {
            let Extent { stream, first, last, bytes, counted, is_bundle, .. } = segment.extents[number];
            let extent = ExtentId { segment: id.number, number };
            segment.record_entries(stream, &listing.last);
            let bound = Bound::new(&listing.last);
            let (log, piece) = (
                self.stream(stream),
                Piece { first, last, extent, bound, bytes, counted, is_estimate: false },
            );
            if is_bundle {
                log.remember_bundled(&piece);
            }
            log.extent_map.insert(piece);
        }
        self.segments.insert(id.number, segment);
    }

    /// Adds a pack.
    pub fn load_pack(&mut self, id: SegmentId, file_bytes: u64, directory: &PackDirectory) {
        let mut pack = Segment {
            index_bytes: Some(0),
            precedes: Some(directory.precedes),
            ..Segment::rolled(id, file_bytes, directory.rolled_ms)
        };
        for (number, listing) in directory.listings.iter().enumerate() {
            let &PackListing { stream, first, last, ref stream_state, size, table } = listing;
            let (bytes, counted, table) = (u64::from(size.bytes), size.counted, ExtentTable::Packed(table));
            pack.extents.push(Extent { stream, first, last, is_bundle: false, bytes, counted, table });
            pack.record_entries(stream, stream_state);
            let (extent, bound) = (ExtentId { segment: id.number, number }, Bound::new(stream_state));
            self.insert_in_turn(
                &pack,
                stream,
                Piece { first, last, extent, bound, bytes, counted, is_estimate: false },
            );
        }
        pack.compression = Some((file_bytes, pack.extents.iter().map(|extent| extent.bytes).sum()));
        assert!(self.segments.insert(id.number, pack).is_none(), "packs and segments never share a number");
    }

    /// Adds a segment that was scanned afresh.
    pub fn load_scanned(&mut self, segment: Segment) {
        for (number, extent) in segment.extents.iter().enumerate() {
            let ExtentTable::Draft(draft) = &extent.table else { unreachable!("a scan makes only drafts") };
            let (&Extent { first, last, bytes, counted, .. }, bound) = (extent, Bound::new(&draft.last));
            let id = ExtentId { segment: segment.id.number, number };
            let whole = Piece { first, last, extent: id, bound, bytes, counted, is_estimate: false };
            self.insert_in_turn(&segment, extent.stream, whole);
        }
        self.segments.insert(segment.id.number, segment);
    }

    /// Reads these records from `file`, but for what is trimmed, released, or in a later file. Whenever a file is added,
    /// the copy that wins is then the one that a start-up would choose. Any other may be deleted, or be a hole.
    fn insert_in_turn(&mut self, file: &Segment, stream: Stream, whole: Piece) {
        let log = self.streams.get_or_default(stream);
        if file.extents[whole.extent.number].is_bundle {
            log.remember_bundled(&whole);
        }
        let untrimmed = whole.first.max(log.trim.index() + 1)..=whole.last;
        let mut kept = RangeSet::default();
        log.released.gaps(untrimmed.clone()).for_each(|range| kept.insert(range));
        for piece in log.extent_map.overlapping(untrimmed) {
            match self.segments.get_mut(&piece.extent.segment) {
                Some(other) if other.turn() > file.turn() => kept.remove(piece.first..=piece.last),
                Some(other) => other.live_bytes = None,
                None => {}
            }
        }
        kept.iter().for_each(|range| log.extent_map.insert(whole.part(*range.start(), *range.end())));
    }

    /// The pieces that are read from a segment.
    pub fn pieces_in(&self, number: u64) -> impl Iterator<Item = (Stream, &Piece)> {
        self.segments[&number].extents.iter().enumerate().flat_map(move |(slot, extent)| {
            let id = ExtentId { segment: number, number: slot };
            let pieces = self.streams[&extent.stream].extent_map.overlapping(extent.first..=extent.last);
            pieces.filter(move |piece| piece.extent == id).map(|piece| (extent.stream, piece))
        })
    }

    /// A bundle counts only if all of it is trimmed, since it can be written again only as a whole.
    pub fn has_trimmed_records(&self, segment: &Segment) -> bool {
        segment.extents.iter().any(|extent| {
            let first = if extent.is_bundle { extent.last } else { extent.first };
            first <= self.streams[&extent.stream].trim.index()
        })
    }

    /// To be called before these records are trimmed, replaced or lost.
    pub fn invalidate_live_bytes(&mut self, stream: Stream, range: RangeInclusive<Index>) {
        for piece in self.streams.get_or_default(stream).extent_map.overlapping(range) {
            self.segments.entry(piece.extent.segment).and_modify(|segment| segment.live_bytes = None);
        }
    }

    pub fn count_live_bytes(&mut self, wall_ms: u64) {
        let uncounted = self.segments.values().filter(|it| it.rolled.is_some() && it.live_bytes.is_none());
        let count = |segment: &Segment| {
            // A bundle can be written again only as a whole.
            let bytes = self.pieces_in(segment.id.number).map(|(_, piece)| {
                let extent = &segment.extents[piece.extent.number];
                if extent.is_bundle { extent.bytes } else { piece.bytes }.max(1)
            });
            (segment.id.number, bytes.sum())
        };
        for (number, bytes) in uncounted.map(count).collect::<Vec<_>>() {
            let segment = self.segment(number);
            (segment.live_bytes, segment.too_little_room_bytes) = (Some(bytes), None);
            segment.counted_ms = wall_ms;
        }
    }

    /// Forgets a segment. What was read from it becomes gaps.
    pub fn remove(&mut self, number: u64) -> Segment {
        let pieces = self.pieces_in(number).map(|(stream, piece)| (stream, piece.first..=piece.last));
        for (stream, range) in pieces.collect::<Vec<_>>() {
            self.stream(stream).extent_map.carve(range);
        }
        let segment = self.segments.remove(&number).expect("the segment is in the catalog");
        for extent in &segment.extents {
            let bundled = &mut self.stream(extent.stream).bundled;
            let own = bundled.within(extent.first..=extent.last).filter(|it| it.extent.segment == number);
            Vec::from_iter(own).into_iter().for_each(|piece| bundled.carve(piece.first..=piece.last));
        }
        segment
    }

    /// Fills a gap with the records that bundles had replaced there. Each has a checksum of its own, so one damaged byte
    /// then costs one record, and not a bundle. Returns whether there were any.
    pub fn unbundle(&mut self, stream: Stream, gap: RangeInclusive<Index>) -> bool {
        let log = self.streams.get_or_default(stream);
        let pieces = Vec::from_iter(log.bundled.within(gap.clone()));
        log.bundled.carve(gap);
        for piece in &pieces {
            log.underlay(piece);
            self.segments.entry(piece.extent.segment).and_modify(|segment| segment.live_bytes = None);
        }
        !pieces.is_empty()
    }

    /// What a job needs to read the part of `piece` that is within `range`.
    pub fn span(&self, piece: &Piece, range: &RangeInclusive<Index>) -> Span {
        let segment = &self.segments[&piece.extent.segment];
        Span {
            segment: segment.id,
            log_bytes: segment.log_bytes,
            id: piece.extent,
            extent: segment.extents[piece.extent.number].clone(),
            first: piece.first.max(*range.start()),
            last: piece.last.min(*range.end()),
        }
    }
}
