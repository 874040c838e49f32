//! Reading a pack from disk: its directory, and a span of one of its extents.

use std::io;
use std::ops::{Range, RangeInclusive};

use sennit_wire::{Index, Record, Shard};

use crate::disk::{Disk, read_or_zero};
use crate::format::BLOCK_BYTES;
use crate::format::index::ExtentTable;
use crate::format::names::SegmentId;
use crate::format::pack::parity::Stripes;
use crate::format::pack::{Block, POINTER_BYTES, PackDirectory, PackTable, PackedShard, Section};
use crate::span::{ReadFault, Span};

/// What start-up finds at the two ends of a pack.
pub struct Opened {
    /// Nothing if the pack was never finished, or both directories are damaged.
    pub directory: Option<PackDirectory>,
    /// Whether the first pointer led to a directory. If not, the second is tried.
    pub is_sound: bool,
    /// Whether the first pointer is still the zeros that a pack begins with.
    pub is_unfinished: bool,
    /// Whether the disk failed a read, which may pass.
    pub has_read_error: bool,
}

pub fn open_pack(disk: &dyn Disk, id: SegmentId, file_bytes: u64) -> io::Result<Opened> {
    let read_errors = disk.read_errors();
    let read = |range| read_range(disk, id, file_bytes, range);
    let follow = |pointer: &[u8]| -> io::Result<_> {
        let Some(fragment) = PackDirectory::locate(pointer) else { return Ok(None) };
        Ok(fragment.value(fragment.offset, &read(fragment.range())?).filter(PackDirectory::is_plausible))
    };
    let pointer = read(0..POINTER_BYTES as u64)?;
    let mut directory = follow(&pointer)?;
    let is_sound = directory.is_some();
    if !is_sound {
        directory = follow(&read(file_bytes.saturating_sub(POINTER_BYTES as u64)..file_bytes)?)?;
    }
    let has_read_error = disk.read_errors() > read_errors;
    let is_unfinished = !has_read_error && pointer.iter().all(|byte| *byte == 0);
    Ok(Opened { directory, is_sound, is_unfinished, has_read_error })
}

/// Reads as much of `range` as lies within the file.
fn read_range(disk: &dyn Disk, id: SegmentId, file_bytes: u64, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; range.end.min(file_bytes).saturating_sub(range.start) as usize];
    read_or_zero(disk, &id.file_name(), range.start.min(file_bytes), &mut bytes).map(|()| bytes)
}

/// A span of a packed extent, with the extent's table.
pub struct PackedSpan<'a> {
    pub span: &'a Span,
    disk: &'a dyn Disk,
    table: PackTable,
}

impl<'a> PackedSpan<'a> {
    pub fn open(span: &'a Span, disk: &'a dyn Disk) -> Result<Self, ReadFault> {
        Self::open_at(span, disk, table_of(span))
    }

    /// The same, for an extent whose table may be damaged.
    pub fn open_mended(span: &'a Span, disk: &'a dyn Disk) -> Result<Self, ReadFault> {
        let copies = PackTable::copies(table_of(span));
        let or_copy = |opened: Result<_, _>, copy| opened.or_else(|_| Self::open_at(span, disk, copy));
        copies.into_iter().fold(Self::open(span, disk), or_copy)
    }

    fn open_at(span: &'a Span, disk: &'a dyn Disk, fragment: Section) -> Result<Self, ReadFault> {
        let mut packed = Self { span, disk, table: PackTable::default() };
        let table = fragment.value::<PackTable>(fragment.offset, &packed.read(fragment.range())?);
        let table = table.filter(|table| table.covers(span.extent.first, span.extent.last));
        packed.table = table.ok_or(packed.all_damaged())?;
        Ok(packed)
    }

    /// The blocks that have the span's records from `from` on, each with its number.
    pub fn blocks(&self, from: Index) -> impl Iterator<Item = (usize, &Block)> + Clone {
        let (first, last) = (self.span.first.max(from), self.span.last);
        let overlaps = move |block: &Block| first <= last && first <= block.last() && block.first <= last;
        self.table.blocks.iter().enumerate().filter(move |(_, block)| overlaps(block))
    }

    /// The block that has one of the extent's records.
    pub fn block_at(&self, index: Index) -> &Block {
        &self.table.blocks[self.table.blocks.partition_point(|block| block.last() < index)]
    }

    /// What the extent has of these shards, which must ascend, or else of all.
    pub fn shards(&self, only: Option<&[Shard]>) -> Result<Vec<PackedShard>, ReadFault> {
        let (pages, mut shards) = (&self.table.shard_pages, Vec::new());
        for page in only.map_or_else(|| pages.all(), |shards| pages.of(shards.iter().copied())) {
            let found: Option<Vec<PackedShard>> = page.value(page.offset, &self.read(page.range())?);
            let is_wanted = |it: &PackedShard| only.is_none_or(|only| only.binary_search(&it.shard).is_ok());
            shards.extend(found.ok_or(self.all_damaged())?.into_iter().filter(is_wanted));
        }
        Ok(shards)
    }

    /// The block's rows that have any of the span's records, whole.
    pub fn whole_rows(&self, block: &Block) -> Result<Vec<Record>, ReadFault> {
        self.rows(block, &block.frames.all(), None)
    }

    /// The same rows, with only the chunks in these frames, and perhaps only those of some ascending shards.
    pub fn rows(
        &self,
        block: &Block,
        frames: &[Section],
        only: Option<&[Shard]>,
    ) -> Result<Vec<Record>, ReadFault> {
        let reads = reads_of(block, frames).into_iter().map(|range| Ok((range.start, self.read(range)?)));
        self.rows_in(&reads.collect::<io::Result<Vec<_>>>()?, block, frames, only)
    }

    /// Each of `reads` is an offset, and the bytes there.
    fn rows_in(
        &self,
        reads: &[(u64, Vec<u8>)],
        block: &Block,
        frames: &[Section],
        only: Option<&[Shard]>,
    ) -> Result<Vec<Record>, ReadFault> {
        let open =
            |fragment: &Section| reads.iter().find_map(|(offset, bytes)| fragment.open(*offset, bytes));
        let decode = || {
            let frames = frames.iter().map(open).collect::<Option<_>>()?;
            block.rows_of(only, self.span.extent.stream, &open(&block.headers)?, frames)
        };
        let mut rows = decode().ok_or(self.damaged(block.first..=block.last()))?;
        rows.retain(|row| self.span.first <= row.index() && row.first_index() <= self.span.last);
        Ok(rows)
    }

    /// Like [`Self::whole_rows`], for a block that may be damaged.
    pub fn mended_rows(&self, block: &Block) -> Result<Vec<Record>, ReadFault> {
        let sections_of = |block: &Block| [block.headers].into_iter().chain(block.frames.all());
        let sections = self.table.blocks.iter().flat_map(sections_of).chain(self.table.shard_pages.all());
        let end = sections.map(|section| section.range().end).max().unwrap_or(0).min(self.span.log_bytes);
        // A pack from before format 7 has other bytes in place of parity, and those mend nothing.
        let (stripes, mut reads) =
            (Stripes::of(self.table.blocks[0].headers.offset.min(end)..end), Vec::new());
        for section in sections_of(block) {
            let stored = self.read(section.range())?;
            let is_intact = section.is_intact(&stored);
            reads.push(if is_intact {
                (section.offset, stored)
            } else {
                self.read_mended(&stripes, section)?
            });
        }
        self.rows_in(&reads, block, &block.frames.all(), None)
    }

    /// The groups that have the section, and their offset.
    fn read_mended(&self, stripes: &Stripes, section: Section) -> io::Result<(u64, Vec<u8>)> {
        let (mut offset, mut mended) = (section.offset, Vec::new());
        for group in stripes.groups_of(section.range()) {
            let mut data = self.read(group.data.clone())?;
            group.mend(&mut data, &self.read(group.parity.clone())?);
            offset = offset.min(group.data.start);
            mended.extend(data);
        }
        Ok((offset, mended))
    }

    pub fn prefetch(&self, block: &Block, frames: &[Section]) {
        for range in reads_of(block, frames) {
            self.disk.prefetch(&self.span.segment.file_name(), range.start, range.end - range.start);
        }
    }

    fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        read_range(self.disk, self.span.segment, self.span.log_bytes, range)
    }

    fn damaged(&self, records: RangeInclusive<Index>) -> ReadFault {
        ReadFault::Records(self.span.extent.stream, records.into_inner(), self.span.id)
    }

    fn all_damaged(&self) -> ReadFault {
        self.damaged(self.span.extent.first..=self.span.extent.last)
    }
}

fn table_of(span: &Span) -> Section {
    let ExtentTable::Packed(table) = span.extent.table else { unreachable!("the span is of a pack") };
    table
}

/// The ranges that hold a block's headers and these frames, with those that are close together joined.
fn reads_of(block: &Block, frames: &[Section]) -> Vec<Range<u64>> {
    let mut reads = vec![block.headers.range()];
    for range in frames.iter().map(Section::range) {
        match reads.last_mut() {
            Some(read) if (read.end..=read.end.saturating_add(BLOCK_BYTES)).contains(&range.start) => {
                read.end = range.end;
            }
            _ => reads.push(range),
        }
    }
    reads
}
