//! A segment's index. An *extent* is consecutive committed records of one stream in one segment.
//!
//! ```text
//! file      directory  table…                    one table for each extent
//! table     shards  rows  postings…              each of these is a blob
//! shards    (shard, its newest stamp, the length of its postings)…
//! rows      (offset, length)…                    one for each record
//! postings  (row, offset, length, checksum)…     one for each chunk of one shard
//! ```
//!
//! A chunk's own checksum does not say where it belongs, and a recycled file is full of old chunks. So a
//! posting repeats the checksum.
//!
//! A bundle is an extent by itself, with one row for all of the records that it stands for.
//!
//! Until the file is written, an extent's table is a [`Draft`] in memory.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use sennit_wire::{
    ChunkOutline, Index, Malformed, Record, Shard, Stamp, Stream, StreamState, Wire, prefetch, put_varint,
    take_number, take_u32, take_varint, varint_width,
};

use super::item::HEADER_BYTES;
use super::names::SegmentId;
use super::pack::Section;
use super::{MAX_NUMBER, blob};
use crate::counted::{CountedBytes, ListedSize};
use crate::disk::{Disk, is_full};

/// An index can always be made again from its segment, and one of another version is.
const VERSION: u32 = 4;

/// An index can have 10 MB, and a lane's replicas write theirs at the same moment. Each part is synced before the next is
/// written, so a write of the log waits behind no more than this.
const PART_BYTES: usize = 256 << 10;

/// Bounds the work that one read does on a table, and the cost of copying a draft that is in use.
pub const MAX_EXTENT_ROWS: usize = 2048;
const _: () = assert!(sennit_wire::MAX_BUNDLED_RECORDS <= MAX_EXTENT_ROWS);

/// Room for a shard's first 20 postings or so. To grow from nothing took as long as to encode them.
const USUAL_POSTINGS_BYTES: usize = 256;

/// Where an item is in its segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    pub offset: u64,
    pub body_bytes: u32,
}

impl Location {
    pub fn body_at(self) -> u64 {
        self.offset + HEADER_BYTES as u64
    }

    pub fn end(self) -> u64 {
        self.body_at() + u64::from(self.body_bytes)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct OutlinedChunk {
    pub shard: Shard,
    pub length: u32,
    pub sum: u32,
    pub newest: Stamp,
}

#[derive(Clone, Debug)]
pub struct Row {
    pub location: Location,
    pub counted: CountedBytes,
    outline: Arc<[ChunkOutline]>,
}

impl Row {
    pub fn new(location: Location, record: &Record) -> Self {
        Self { location, counted: CountedBytes::of(record), outline: record.shared_outline() }
    }

    /// Each chunk and its offset in the segment.
    pub fn chunks(&self) -> impl Iterator<Item = (u64, OutlinedChunk)> {
        self.outline.iter().enumerate().map(|(place, &ChunkOutline { shard, newest, sum, at, .. })| {
            let end = self.outline.get(place + 1).map_or(self.location.body_bytes, |next| next.at);
            (self.location.body_at() + u64::from(at), OutlinedChunk { shard, length: end - at, sum, newest })
        })
    }
}

/// An extent's rows, in ascending order of offset, and its last record.
#[derive(Clone, Debug)]
pub struct Draft {
    pub rows: Vec<Row>,
    pub last: StreamState,
}

/// Where an extent's table is in the index file.
#[derive(Clone, Copy, Debug, Wire)]
pub struct TableAt {
    pub offset: u64,
    pub shards_bytes: u32,
    pub rows_bytes: u32,
    pub postings_bytes: u32,
}

#[derive(Clone, Debug)]
pub enum ExtentTable {
    Draft(Arc<Draft>),
    Filed(TableAt),
    /// It is in a pack, where the extent is made of blocks.
    Packed(Section),
}

#[derive(Clone, Debug)]
pub struct Extent {
    pub stream: Stream,
    pub first: Index,
    pub last: Index,
    pub is_bundle: bool,
    /// The size of its records.
    pub bytes: u64,
    pub counted: CountedBytes,
    pub table: ExtentTable,
}

#[derive(Clone, Copy, Debug, Wire)]
pub struct ShardEntry {
    pub shard: Shard,
    pub newest: Stamp,
    pub postings_bytes: u32,
}

/// Where some ascending shards' postings are, or else all, given a table's encoded [`ShardEntry`]s.
///
/// A table may have thousands of shards, and a narrow read looks in dozens of tables. So this decodes no more than it must.
pub fn find_postings(
    mut entries: &[u8],
    mut only: Option<&[Shard]>,
    postings_bytes: u32,
) -> Result<Vec<Range<usize>>, Malformed> {
    let (mut found, mut start) = (Vec::new(), 0_u32);
    for _ in 0..take_varint(&mut entries)? {
        let shard = Shard(take_varint(&mut entries)?);
        Stamp::take(&mut entries)?;
        let end = start.checked_add(take_number(&mut entries)?).filter(|end| *end <= postings_bytes);
        let end = end.ok_or(Malformed("postings go beyond their table"))?;
        while let Some([next, later @ ..]) = only
            && *next < shard
        {
            only = Some(later);
        }
        match only {
            Some([]) => break,
            Some([next, ..]) if *next > shard => {}
            _ => found.push(start as usize..end as usize),
        }
        start = end;
    }
    Ok(found)
}

/// Where one chunk is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Posting {
    pub row: u32,
    pub offset: u64,
    pub length: u32,
    pub sum: u32,
}

impl Posting {
    /// A busy node writes millions a second, and their numbers vary in length. So a usual one is written without a branch.
    fn put_after(&self, previous: &Self, out: &mut Vec<u8>) {
        let numbers = [(self.row - previous.row).into(), self.offset - previous.offset, self.length.into()];
        if numbers.iter().any(|number| number >> 28 != 0) {
            numbers.into_iter().for_each(|number| put_varint(out, number));
            return out.extend_from_slice(&self.sum.to_le_bytes());
        }
        let mut end = out.len();
        out.extend_from_slice(&[0; 16]);
        for number in numbers {
            let width = varint_width(number);
            let groups =
                number & 0x7f | number << 1 & 0x7f00 | number << 2 & 0x7f_0000 | number << 3 & 0x7f00_0000;
            let continuations = 0x0080_8080 >> (32 - 8 * width);
            out[end..end + 4].copy_from_slice(&(groups as u32 | continuations).to_le_bytes());
            end += width;
        }
        out[end..end + 4].copy_from_slice(&self.sum.to_le_bytes());
        out.truncate(end + 4);
    }
}

#[derive(Debug, Wire)]
pub struct IndexDirectory {
    version: u32,
    pub rolled_ms: u64,
    pub listings: Vec<Listing>,
}

#[derive(Debug, Wire)]
pub struct Listing {
    stream: Stream,
    first: Index,
    pub last: StreamState,
    is_bundle: bool,
    size: ListedSize<u32>,
    table: TableAt,
}

impl Listing {
    fn is_plausible(&self, tables_bytes: u64) -> bool {
        let TableAt { offset, shards_bytes, rows_bytes, postings_bytes } = self.table;
        let length: u64 = [shards_bytes, rows_bytes, postings_bytes].into_iter().map(u64::from).sum();
        (1..MAX_NUMBER).contains(&self.first)
            && (self.first..self.first + MAX_EXTENT_ROWS as u64).contains(&self.last.position.index)
            && offset.saturating_add(length) <= tables_bytes
    }
}

impl IndexDirectory {
    /// Returns nothing if the directory is damaged.
    pub fn read(disk: &dyn Disk, id: SegmentId, file_bytes: u64) -> io::Result<Option<Self>> {
        let body = blob::read_first(disk, &id.index_name(), file_bytes)?;
        Ok(body.and_then(|body| Self::decode_in(body, file_bytes)))
    }

    pub fn extents(&self) -> Vec<Extent> {
        let extent = |&Listing { stream, first, last, is_bundle, size, table }: &Listing| Extent {
            stream,
            first,
            last: last.position.index,
            is_bundle,
            bytes: size.bytes.into(),
            counted: size.counted,
            table: ExtentTable::Filed(table),
        };
        self.listings.iter().map(extent).collect()
    }

    pub fn is_current(&self) -> bool {
        self.version == VERSION
    }

    pub fn decode_in(body: Bytes, file_bytes: u64) -> Option<Self> {
        let tables_at = (blob::PREFIX_BYTES + body.len()) as u64;
        let tables_bytes = file_bytes.checked_sub(tables_at)?;
        let directory = Self::from_bytes(body).ok()?;
        let plausible = directory.listings.iter().all(|listing| listing.is_plausible(tables_bytes));
        plausible.then(|| directory.with_tables_at(tables_at))
    }

    /// Writes the index of a segment whose extents are all drafts, and returns its directory and its
    /// length. Returns nothing if there is no room.
    pub fn write(
        disk: &dyn Disk,
        id: SegmentId,
        rolled_ms: u64,
        extents: &[Extent],
    ) -> io::Result<Option<(Self, u64)>> {
        let (mut front, mut tables) = (Vec::new(), Vec::new());
        let listings = extents.iter().map(|extent| {
            let ExtentTable::Draft(draft) = &extent.table else {
                unreachable!("an index is written only once")
            };
            let table = put_table(&mut tables, &draft.rows);
            let Extent { stream, first, is_bundle, bytes, counted, .. } = *extent;
            Listing {
                stream,
                first,
                last: draft.last,
                is_bundle,
                size: ListedSize { bytes: u32::try_from(bytes).unwrap_or(u32::MAX), counted },
                table,
            }
        });
        let directory = Self { version: VERSION, rolled_ms, listings: listings.collect() };
        let tables_at = u64::from(blob::put(&mut front, &directory.to_bytes()));

        // The directory goes last, so that a power cut cannot leave it pointing at torn tables.
        let name = id.index_name();
        let part_bytes = crate::apparatus::number("X_INDEX_KB").map_or(PART_BYTES, |it| (it as usize) << 10);
        let parts = (tables_at..).step_by(part_bytes).zip(tables.chunks(part_bytes));
        for (number, (offset, bytes)) in parts.chain([(0, &front[..])]).enumerate() {
            let created = if number == 0 { disk.create(&name) } else { Ok(()) };
            match created.and_then(|()| disk.write_at(&name, offset, bytes)) {
                Err(error) if is_full(&error) => return disk.remove(&name).map(|()| None),
                written => written?,
            }
            disk.sync(&name)?;
        }
        Ok(Some((directory.with_tables_at(tables_at), tables_at + tables.len() as u64)))
    }

    fn with_tables_at(mut self, offset: u64) -> Self {
        self.listings.iter_mut().for_each(|listing| listing.table.offset += offset);
        self
    }
}

fn put_table(out: &mut Vec<u8>, rows: &[Row]) -> TableAt {
    let mut by_shard: FxHashMap<Shard, (Stamp, Posting, Vec<u8>)> = FxHashMap::default();
    by_shard.reserve(rows.iter().map(|row| row.outline.len()).max().unwrap_or(0));
    let blank = || (Stamp::ZERO, Posting::default(), Vec::with_capacity(USUAL_POSTINGS_BYTES));
    let (mut locations, mut end) = (Vec::new(), 0);
    for (row, number) in rows.iter().zip(0..) {
        put_varint(&mut locations, row.location.offset - end);
        put_varint(&mut locations, row.location.body_bytes.into());
        end = row.location.end();
        // An outline has been out of the cache since its record was written.
        if let Some(next) = rows.get(number as usize + 1) {
            next.outline.iter().for_each(prefetch);
        }
        for (offset, chunk) in row.chunks() {
            let (newest, previous, encoded) = by_shard.entry(chunk.shard).or_insert_with(blank);
            let posting = Posting { row: number, offset, length: chunk.length, sum: chunk.sum };
            posting.put_after(previous, encoded);
            *previous = posting;
            *newest = chunk.newest.max(*newest);
        }
    }
    let (mut by_shard, mut postings) = (Vec::from_iter(by_shard), Vec::new());
    by_shard.sort_unstable_by_key(|(shard, _)| *shard);
    let shards = by_shard.into_iter().map(|(shard, (newest, _, encoded))| ShardEntry {
        shard,
        newest,
        postings_bytes: blob::put(&mut postings, &encoded),
    });
    let offset = out.len() as u64;
    let shards_bytes = blob::put(out, &shards.collect::<Vec<_>>().to_bytes());
    let rows_bytes = blob::put(out, &locations);
    out.extend_from_slice(&postings);
    TableAt { offset, shards_bytes, rows_bytes, postings_bytes: postings.len() as u32 }
}

/// Decodes the body of a rows blob, for a segment of `log_bytes`.
pub fn decode_rows(mut input: &[u8], log_bytes: u64) -> Result<Vec<Location>, Malformed> {
    let (mut locations, mut end) = (Vec::new(), 0u64);
    while !input.is_empty() {
        let offset = end.saturating_add(take_varint(&mut input)?).min(MAX_NUMBER);
        let location = Location { offset, body_bytes: take_number(&mut input)? };
        end = within(location.end(), log_bytes)?;
        locations.push(location);
    }
    Ok(locations)
}

/// Decodes the body of a postings blob, for a segment of `log_bytes`.
pub fn decode_postings(
    mut input: &[u8],
    log_bytes: u64,
    mut each: impl FnMut(Posting),
) -> Result<(), Malformed> {
    let mut posting = Posting::default();
    while !input.is_empty() {
        posting.row = posting.row.saturating_add(take_number(&mut input)?);
        posting.offset = posting.offset.saturating_add(take_varint(&mut input)?);
        posting.length = take_number(&mut input)?;
        posting.sum = take_u32(&mut input)?;
        within(posting.offset.saturating_add(posting.length.into()), log_bytes)?;
        each(posting);
    }
    Ok(())
}

fn within(end: u64, log_bytes: u64) -> Result<u64, Malformed> {
    if end <= log_bytes { Ok(end) } else { Err(Malformed("an index points beyond its segment")) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_posting_is_three_varints_and_a_checksum() {
        let edges = || (0..32).flat_map(|bit| [(1 << bit) - 1, 1_u32 << bit]);
        for (row, length) in edges().flat_map(|row| edges().map(move |length| (row, length))) {
            let (offset, mut written, mut expected) = (row ^ length, vec![9], vec![9]);
            Posting { row, offset: offset.into(), length, sum: 0x0403_0201 }
                .put_after(&Posting::default(), &mut written);
            [row, offset, length].into_iter().for_each(|number| put_varint(&mut expected, number.into()));
            expected.extend([1, 2, 3, 4]);
            assert_eq!(written, expected);
        }
    }
}
