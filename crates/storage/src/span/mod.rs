//! A span: some consecutive records of one extent, and all that a job needs to find them on disk.

mod first_postings;

use std::io;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use sennit_wire::{Header, Index, Record, Shard, ShardChunk, Stamp, Stream, Wire, chunks, take_u32};

use self::first_postings::FirstPostings;
use crate::Scratch;
use crate::disk::{Disk, read_or_zero};
use crate::extent_map::ExtentId;
use crate::format::blob;
use crate::format::index::{
    Extent, ExtentTable, Location, Posting, ShardEntry, TableAt, decode_postings, decode_rows, find_postings,
};
use crate::format::item::{HEADER_BYTES, Item, ItemHeader};
use crate::format::names::SegmentId;
use crate::packed::PackedSpan;

/// Ranges this close are read as one, since the disk reads whole blocks anyway.
const NEARBY_BYTES: u64 = 4096;
const MAX_JOINED_BYTES: u64 = 1 << 20;

/// How much one job asks of the disk at a time. A deeper queue reads little faster, and the log's
/// writes wait behind it.
const AHEAD_READS: usize = 8;
const AHEAD_BYTES: u64 = 512 << 10;
/// How many reads a job may leave behind for the next.
const NEXT_PAGE_READS: usize = 64;

/// Nearly every record's header is shorter than this.
const USUAL_HEADER_BYTES: usize = 512;

/// Why a read came to nothing.
#[derive(Clone, Copy, Debug)]
pub enum ReadFault {
    Record(Stream, Index, ExtentId),
    /// The first and last records of a block, or of a whole extent, of a pack.
    Records(Stream, (Index, Index), ExtentId),
    Table(ExtentId),
    /// An error that says nothing about the data, such as having too many files open.
    Passing,
    /// Nothing through this record reaches the seek. The bound of a carved piece had promised more.
    Short(Index),
}

impl From<io::Error> for ReadFault {
    fn from(_: io::Error) -> Self {
        Self::Passing
    }
}

#[derive(Clone, Debug)]
pub struct Span {
    pub segment: SegmentId,
    pub log_bytes: u64,
    pub id: ExtentId,
    pub extent: Extent,
    pub first: Index,
    pub last: Index,
}

impl Span {
    pub fn row(&self, index: Index) -> usize {
        if self.extent.is_bundle { 0 } else { (index - self.extent.first) as usize }
    }

    pub fn index(&self, posting: &Posting) -> Index {
        if self.extent.is_bundle { self.last } else { self.extent.first + u64::from(posting.row) }
    }

    /// Whether it is a bundle that begins before `index`.
    pub fn straddles(&self, index: Index) -> bool {
        self.extent.is_bundle && (self.extent.first + 1..=self.extent.last).contains(&index)
    }

    /// Whether the span was written before this segment and offset.
    pub fn ends_before(&self, place: (u64, u64)) -> bool {
        match &self.extent.table {
            ExtentTable::Draft(draft) => {
                (self.segment.number, draft.rows[self.row(self.last)].location.end()) <= place
            }
            ExtentTable::Filed(_) | ExtentTable::Packed(_) => true,
        }
    }

    pub fn prefetch_table(&self, disk: &dyn Disk) {
        match self.extent.table {
            ExtentTable::Draft(_) => {}
            ExtentTable::Filed(table) => {
                disk.prefetch(&self.segment.index_name(), table.offset, table.shards_bytes.into())
            }
            ExtentTable::Packed(table) => {
                disk.prefetch(&self.segment.file_name(), table.offset, table.stored_bytes.into())
            }
        }
    }

    /// Reads and verifies the first records, up to the one that takes them to `max_bytes`. Each counts for
    /// `min_record_bytes` at least. From a pack it reads whole blocks.
    pub fn read_front(
        &self,
        disk: &dyn Disk,
        scratch: &mut Scratch,
        max_bytes: u64,
        min_record_bytes: u64,
    ) -> Result<Vec<Record>, ReadFault> {
        let (mut records, mut bytes) = (Vec::new(), 0);
        let mut has_room = |more: u32| {
            bytes += min_record_bytes.max(more.into());
            bytes - min_record_bytes.max(more.into()) < max_bytes
        };
        if self.segment.is_pack {
            let packed = PackedSpan::open(self, disk)?;
            for (_, block) in packed.blocks(self.first).take_while(|(_, block)| has_room(block.bytes)) {
                records.extend(packed.whole_rows(block)?);
            }
        } else {
            let locations = self.locations(disk)?;
            let locations = &locations[self.row(self.first)..=self.row(self.last)];
            let count = locations.iter().take_while(|location| has_room(location.body_bytes)).count();
            self.read_records(disk, scratch, self.first, &locations[..count], |record| records.push(record))?;
        }
        Ok(records)
    }

    /// Where each of the extent's records is.
    pub fn locations(&self, disk: &dyn Disk) -> Result<Vec<Location>, ReadFault> {
        match &self.extent.table {
            ExtentTable::Draft(draft) => Ok(draft.rows.iter().map(|row| row.location).collect()),
            ExtentTable::Filed(table) => {
                let bytes =
                    self.read_table(disk, table, table.shards_bytes.into(), table.rows_bytes.into())?;
                let locations = blob::body(&bytes).and_then(|body| decode_rows(body, self.log_bytes).ok());
                locations
                    .filter(|locations| locations.len() == self.row(self.extent.last) + 1)
                    .ok_or(ReadFault::Table(self.id))
            }
            ExtentTable::Packed(_) => unreachable!("a pack is read by blocks"),
        }
    }

    /// About what so many of its stored bytes come to once they are expanded, judging by its extent as a whole.
    pub fn likely_plain_bytes(&self, stored_bytes: u32) -> usize {
        let (stored, plain) = (self.extent.bytes.max(1), self.extent.counted.largest());
        if plain <= stored {
            return stored_bytes as usize;
        }
        (u64::from(stored_bytes).saturating_mul(plain) / stored) as usize
    }

    /// Stamps that are together at least each shard's newest in the span.
    pub fn newest_stamps(
        &self,
        disk: &dyn Disk,
        mut each: impl FnMut(Shard, Stamp),
    ) -> Result<(), ReadFault> {
        match &self.extent.table {
            ExtentTable::Draft(draft) => {
                for row in &draft.rows[self.row(self.first)..=self.row(self.last)] {
                    row.chunks().for_each(|(_, chunk)| each(chunk.shard, chunk.newest));
                }
            }
            ExtentTable::Filed(table) => {
                self.shards(disk, table)?.into_iter().for_each(|entry| each(entry.shard, entry.newest));
            }
            ExtentTable::Packed(_) => {
                let shards = PackedSpan::open(self, disk)?.shards(None)?;
                shards.into_iter().for_each(|entry| each(entry.shard, entry.newest));
            }
        }
        Ok(())
    }

    /// The chunks in these records of some ascending shards, or else of all, in the order that they lie on disk.
    pub fn postings(
        &self,
        disk: &dyn Disk,
        records: RangeInclusive<Index>,
        only: Option<&[Shard]>,
    ) -> Result<Vec<Posting>, ReadFault> {
        self.first_postings(disk, records, only, usize::MAX)
    }

    /// The same, up to the record whose chunks take them to `wanted_bytes`, as they are stored.
    pub fn first_postings(
        &self,
        disk: &dyn Disk,
        records: RangeInclusive<Index>,
        only: Option<&[Shard]>,
        wanted_bytes: usize,
    ) -> Result<Vec<Posting>, ReadFault> {
        let rows = self.row(*records.start())..=self.row(*records.end());
        let mut found = FirstPostings::new(rows.clone(), wanted_bytes);
        match &self.extent.table {
            ExtentTable::Draft(draft) => {
                for row in rows {
                    let chunks = draft.rows[row].chunks().filter(|(_, chunk)| {
                        only.is_none_or(|only| only.binary_search(&chunk.shard).is_ok())
                    });
                    for (offset, chunk) in chunks {
                        found.add(Posting { row: row as u32, offset, length: chunk.length, sum: chunk.sum });
                    }
                    if found.has_enough() {
                        break;
                    }
                }
                Ok(found.finish())
            }
            ExtentTable::Filed(table) => {
                let shards = self.read_table(disk, table, 0, table.shards_bytes.into())?;
                let blobs =
                    blob::body(&shards).and_then(|body| find_postings(body, only, table.postings_bytes).ok());
                let blobs = blobs.ok_or(ReadFault::Table(self.id))?;
                let Some((first, last)) = blobs.first().zip(blobs.last()) else { return Ok(Vec::new()) };
                let offset = u64::from(table.shards_bytes) + u64::from(table.rows_bytes) + first.start as u64;
                let bytes = self.read_table(disk, table, offset, (last.end - first.start) as u64)?;
                for range in &blobs {
                    let body = blob::body(&bytes[range.start - first.start..range.end - first.start]);
                    let keep = |posting| found.add(posting);
                    body.and_then(|body| decode_postings(body, self.log_bytes, keep).ok())
                        .ok_or(ReadFault::Table(self.id))?;
                    found.narrow();
                }
                let postings = found.finish();
                if !postings.is_sorted_by(|chunk, next| chunk.offset + u64::from(chunk.length) <= next.offset)
                {
                    return Err(ReadFault::Table(self.id));
                }
                Ok(postings)
            }
            ExtentTable::Packed(_) => unreachable!("a pack is read by blocks"),
        }
    }

    /// Reads one record's header, and nothing more of it.
    pub fn header(&self, disk: &dyn Disk, index: Index, location: Location) -> Result<Header, ReadFault> {
        let read = |length: usize| {
            let mut bytes = vec![0; length.min(location.body_bytes as usize)];
            read_or_zero(disk, &self.segment.file_name(), location.body_at(), &mut bytes).map(|()| bytes)
        };
        let mut bytes = read(USUAL_HEADER_BYTES)?;
        let length = take_u32(&mut bytes.get(4..).unwrap_or_default()).unwrap_or(0) as usize;
        if Header::PREFIX_BYTES + length > bytes.len() {
            bytes = read(Header::PREFIX_BYTES + length)?;
        }
        let header = Header::take(&mut &bytes[..]).ok();
        header.filter(|header| self.is_of(header, index)).ok_or(self.damaged(index))
    }

    /// Reads and verifies whole records, of which `first` is at the first spot.
    pub fn read_records(
        &self,
        disk: &dyn Disk,
        scratch: &mut Scratch,
        first: Index,
        locations: &[Location],
        mut each: impl FnMut(Record),
    ) -> Result<(), ReadFault> {
        let ranges: Vec<_> = locations.iter().map(|location| location.offset..location.end()).collect();
        self.read_ranges(disk, scratch, &ranges, |slot, bytes| {
            let index = first + slot as u64;
            let header = ItemHeader::decode(bytes, self.segment.salt, locations[slot].offset);
            match header.and_then(|header| header.item(&bytes[HEADER_BYTES..])) {
                Some(Item::Staged(record) | Item::History(record)) if self.is_of(record.header(), index) => {
                    each(record);
                    Ok(())
                }
                _ => Err(self.damaged(index)),
            }
        })
    }

    /// Has the disk begin to fetch the first of these records, up to about `max_bytes`.
    pub fn prefetch_records(&self, disk: &dyn Disk, locations: &[Location], max_bytes: u64) {
        let mut bytes = 0;
        let fits = |location: &&Location| {
            bytes += u64::from(location.body_bytes);
            bytes - u64::from(location.body_bytes) < max_bytes.min(AHEAD_BYTES)
        };
        let ranges: Vec<_> =
            locations.iter().take_while(fits).map(|location| location.offset..location.end()).collect();
        let name = self.segment.file_name();
        for (read, _) in join_nearby(&ranges).into_iter().take(NEXT_PAGE_READS) {
            disk.prefetch(&name, read.start, read.end - read.start);
        }
    }

    /// Reads and verifies chunks, and hands each to `each` with its posting.
    pub fn read_chunks(
        &self,
        disk: &dyn Disk,
        scratch: &mut Scratch,
        postings: &[Posting],
        mut each: impl FnMut(&Posting, ShardChunk),
    ) -> Result<(), ReadFault> {
        let ranges: Vec<_> =
            postings.iter().map(|chunk| chunk.offset..chunk.offset + u64::from(chunk.length)).collect();
        self.read_ranges(disk, scratch, &ranges, |slot, bytes| {
            let chunk = chunks(bytes).next().and_then(Result::ok);
            let chunk =
                chunk.filter(|chunk| chunk.bytes.len() == bytes.len() && chunk.sum() == postings[slot].sum);
            let chunk = chunk.filter(ShardChunk::is_intact);
            each(&postings[slot], chunk.ok_or(self.damaged(self.index(&postings[slot])))?);
            Ok(())
        })
    }

    /// Reads ranges of the segment, joining those that are close, and asking for several at once so that
    /// the disk can work on them in parallel.
    fn read_ranges(
        &self,
        disk: &dyn Disk,
        scratch: &mut Scratch,
        ranges: &[Range<u64>],
        mut each: impl FnMut(usize, &[u8]) -> Result<(), ReadFault>,
    ) -> Result<(), ReadFault> {
        let reads = join_nearby(ranges);
        let name = self.segment.file_name();
        let (mut asked, mut ahead_bytes) = (0, 0);
        for (number, (read, slots)) in reads.iter().cloned().enumerate() {
            while let Some((ahead, _)) = reads.get(asked)
                && (asked == number || asked < number + AHEAD_READS && ahead_bytes < AHEAD_BYTES)
            {
                if asked > number {
                    disk.prefetch(&name, ahead.start, ahead.end - ahead.start);
                }
                (asked, ahead_bytes) = (asked + 1, ahead_bytes + (ahead.end - ahead.start));
            }
            ahead_bytes -= read.end - read.start;
            let buffer = scratch.aligned((read.end - read.start) as usize);
            read_or_zero(disk, &name, read.start, buffer)?;
            for slot in slots {
                let Range { start, end } = ranges[slot];
                each(slot, &buffer[(start - read.start) as usize..(end - read.start) as usize])?;
            }
        }
        Ok(())
    }

    fn shards(&self, disk: &dyn Disk, table: &TableAt) -> Result<Vec<ShardEntry>, ReadFault> {
        let bytes = self.read_table(disk, table, 0, table.shards_bytes.into())?;
        let shards = blob::body(&bytes).and_then(|body| Wire::from_bytes(bytes.slice_ref(body)).ok());
        shards.ok_or(ReadFault::Table(self.id))
    }

    fn read_table(&self, disk: &dyn Disk, table: &TableAt, offset: u64, length: u64) -> io::Result<Bytes> {
        let mut bytes = vec![0; length as usize];
        read_or_zero(disk, &self.segment.index_name(), table.offset + offset, &mut bytes)?;
        Ok(bytes.into())
    }

    fn is_of(&self, header: &Header, index: Index) -> bool {
        let Extent { stream, first, last, is_bundle, .. } = self.extent;
        header.stream == stream && header.indexes() == if is_bundle { first..=last } else { index..=index }
    }

    fn damaged(&self, index: Index) -> ReadFault {
        ReadFault::Record(self.extent.stream, index, self.id)
    }
}

/// The reads that cover these ranges, each with the places of the ranges in it.
fn join_nearby(ranges: &[Range<u64>]) -> Vec<(Range<u64>, Range<usize>)> {
    let mut reads: Vec<(Range<u64>, Range<usize>)> = Vec::new();
    for (slot, range) in ranges.iter().enumerate() {
        match reads.last_mut() {
            Some((read, slots))
                if (read.end..=read.end + NEARBY_BYTES).contains(&range.start)
                    && range.end - read.start <= MAX_JOINED_BYTES =>
            {
                (read.end, slots.end) = (range.end, slot + 1);
            }
            _ => reads.push((range.clone(), slot..slot + 1)),
        }
    }
    reads
}
