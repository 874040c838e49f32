//! Writes the records that are still read from some segments into one pack, a step at a time.
//!
//! ```text
//! read the sources through once ──▶ for each stream: read, bundle, write blocks ──▶ directory ──▶ pointers
//! ```

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::{io, mem};

use bytes::Bytes;
use sennit_wire::{Index, Record, rebundle, split_at_closing};

use crate::disk::is_full;
use crate::format::names::SegmentId;
use crate::format::pack::{PackDirectory, PackWriter};
use crate::span::{ReadFault, Span};
use crate::store::DropRules;
use crate::{Disk, Scratch};

/// A page for a reader is 512 KiB at most, and should hold whole blocks.
const MAX_BLOCK_BYTES: u64 = 256 << 10;

/// How much a step reads, which bounds the time that appends can wait behind it at the disk.
const MAX_STEP_BYTES: u64 = 128 << 10;

/// A compressed record counts for at least this fraction of its plain size, which bounds a step's time and memory.
const MAX_STEP_EXPANSION: u64 = 4;

/// A pack is synced whenever it has gained this much, or its last sync would hold up the log's for all of it.
const MAX_PART_BYTES: u64 = 128 << 10;

/// A quiet stream's records are bundled this many at a time. Each time can add two short rows to the pack.
const MAX_WAITING_RECORDS: usize = 8192;

/// A record counts for at least this much of a step, since each costs a system call.
const MIN_RECORD_BYTES: u64 = 256;

/// How much of each span a sample takes.
pub const SAMPLED_BYTES: u64 = 64 << 10;

/// The sizes that a compaction works in.
#[derive(Clone, Copy, Debug)]
pub struct CompactionLimits {
    pub segment_bytes: u64,
    /// A trim ends where an extent does, so retention limits an extent's size, and the time that it covers.
    pub extent_bytes: Option<u64>,
    pub extent_ms: Option<u64>,
}

impl CompactionLimits {
    fn step_bytes(&self) -> u64 {
        MAX_STEP_BYTES.min(self.segment_bytes / 4)
    }

    fn part_bytes(&self) -> u64 {
        MAX_PART_BYTES.min(self.segment_bytes / 8)
    }
}

#[derive(Debug)]
pub struct Compaction {
    pub id: SegmentId,
    pub label: Bytes,
    pub precedes: u64,
    pub rolled_ms: u64,
    /// The parts of the source segments to bring into the page cache first. A stream's records lie scattered
    /// among the others', and reading them in turn would take a request to the disk for each.
    pub unread: Vec<(SegmentId, Range<u64>)>,
    /// In order of stream and index.
    pub spans: VecDeque<Span>,
    pub output: CompactionWriter,
}

pub struct CompactionStep {
    pub progress: CompactionProgress,
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// What could not be read. The rest of its span is left where it is.
    pub faults: Vec<ReadFault>,
}

pub enum CompactionProgress {
    Unfinished(Box<Compaction>),
    /// The pack is durable, and has this size.
    Finished(SegmentId, PackDirectory, u64),
    /// Nothing could be read, and there is no file.
    Empty,
    /// The disk filled up, and the file has been removed.
    NoRoom,
}

impl Compaction {
    pub fn step(mut self: Box<Self>, disk: &dyn Disk, scratch: &mut Scratch) -> io::Result<CompactionStep> {
        let mut step = CompactionStep {
            progress: CompactionProgress::Empty,
            read_bytes: 0,
            written_bytes: 0,
            faults: Vec::new(),
        };
        let step_bytes = self.output.limits.step_bytes();
        while step.read_bytes < step_bytes {
            let room = step_bytes - step.read_bytes;
            if let Some((id, range)) = self.unread.last_mut() {
                let length = room.min(range.end - range.start);
                // Reading the last byte waits for the disk, and copies nothing else. An error will come again with the records.
                disk.prefetch(&id.file_name(), range.start, length);
                let _ = disk.read_at(&id.file_name(), (range.start + length).saturating_sub(1), &mut [0]);
                (range.start, step.read_bytes) = (range.start + length, step.read_bytes + length);
                self.unread.pop_if(|(_, range)| range.is_empty());
            } else if let Some(span) = self.spans.front_mut() {
                match self.output.add_from(span, room, disk, scratch) {
                    Ok(bytes) => step.read_bytes += bytes,
                    Err(fault) => {
                        (span.first, step.read_bytes) = (span.last + 1, step_bytes);
                        step.faults.push(fault);
                    }
                }
                self.spans.pop_front_if(|span| span.first > span.last);
            } else {
                break;
            }
        }
        let name = self.id.file_name();
        step.progress = match self.write(disk, &mut step.written_bytes) {
            Err(error) if is_full(&error) => disk.remove(&name).map(|()| CompactionProgress::NoRoom)?,
            progress => progress?,
        };
        Ok(step)
    }

    fn write(
        mut self: Box<Self>,
        disk: &dyn Disk,
        written_bytes: &mut u64,
    ) -> io::Result<CompactionProgress> {
        let name = self.id.file_name();
        let mut write = |(offset, bytes): &(u64, Vec<u8>)| {
            *written_bytes += bytes.len() as u64;
            disk.write_at(&name, *offset, bytes)
        };
        let mut append = |part: (u64, Vec<u8>)| {
            if part.0 == 0 {
                disk.create(&name)?;
            }
            write(&part).and_then(|()| disk.sync(&name))
        };
        if !self.spans.is_empty() {
            if self.output.writer.ready_bytes() >= self.output.limits.part_bytes() {
                append(self.output.writer.take_output())?;
            }
            return Ok(CompactionProgress::Unfinished(self));
        }
        self.output.end_extent();
        let ending = self.output.writer.finish(self.label, self.precedes, self.rolled_ms);
        if ending.directory.listings.is_empty() {
            return Ok(CompactionProgress::Empty);
        }
        append(ending.body)?;
        ending.pointers.iter().try_for_each(write)?;
        disk.sync(&name)?;
        disk.sync_folder()?;
        let (offset, pointer) = &ending.pointers[1];
        Ok(CompactionProgress::Finished(self.id, ending.directory, offset + pointer.len() as u64))
    }
}

/// What compaction would make of some parts of a segment, as if each had been equally large.
#[derive(Clone, Copy, Debug, Default)]
pub struct CompressionSample {
    pub plain_bytes: u64,
    pub packed_bytes: u64,
    /// Packed, and without what cutoffs have passed.
    pub surviving_bytes: u64,
    /// What was really read for that.
    pub read_bytes: u64,
}

/// Packs the start of each span in memory.
pub fn sample(
    spans: Vec<Span>,
    limits: CompactionLimits,
    sweep: &DropRules,
    disk: &dyn Disk,
    scratch: &mut Scratch,
) -> Result<CompressionSample, ReadFault> {
    let mut sample = CompressionSample::default();
    for span in spans {
        let mut pack = |sweep: DropRules| {
            let mut output = CompactionWriter::new(limits, sweep);
            output.add_from(&mut span.clone(), SAMPLED_BYTES, disk, scratch)?;
            output.end_extent();
            sample.read_bytes += output.unpacked_bytes;
            Ok::<_, ReadFault>((
                output.writer.bytes() * SAMPLED_BYTES / output.unpacked_bytes,
                output.has_swept,
            ))
        };
        let (surviving_bytes, has_swept) = pack(sweep.clone())?;
        sample.packed_bytes += if has_swept { pack(DropRules::default())?.0 } else { surviving_bytes };
        sample.surviving_bytes += surviving_bytes;
        sample.plain_bytes += SAMPLED_BYTES;
    }
    Ok(sample)
}

/// Drops what cutoffs have passed, bundles records, and divides them into extents.
#[derive(Debug)]
pub struct CompactionWriter {
    limits: CompactionLimits,
    sweep: DropRules,
    /// Whether it has dropped any entry.
    has_swept: bool,
    writer: PackWriter,
    extent: Option<OpenExtent>,
    /// The extent's newest records, which have yet to be bundled, and their size.
    waiting: Vec<Record>,
    waiting_bytes: u64,
    /// The stored size of all the records so far.
    unpacked_bytes: u64,
}

#[derive(Debug)]
struct OpenExtent {
    held: RangeInclusive<Index>,
    last: Record,
    began_ms: u64,
    bytes: u64,
}

impl CompactionWriter {
    pub fn new(limits: CompactionLimits, sweep: DropRules) -> Self {
        let writer = PackWriter::new(MAX_BLOCK_BYTES.min(limits.segment_bytes / 16) as usize);
        let (has_swept, extent, waiting, waiting_bytes, unpacked_bytes) = Default::default();
        Self { limits, sweep, has_swept, writer, extent, waiting, waiting_bytes, unpacked_bytes }
    }

    /// Takes about `max_bytes` from the front of the span, and returns what they count for.
    fn add_from(
        &mut self,
        span: &mut Span,
        max_bytes: u64,
        disk: &dyn Disk,
        scratch: &mut Scratch,
    ) -> Result<u64, ReadFault> {
        let likely_bytes = span.likely_plain_bytes(max_bytes as u32) as u64 / MAX_STEP_EXPANSION;
        let (stored_bytes, mut bytes) = ((max_bytes * max_bytes).div_ceil(max_bytes.max(likely_bytes)), 0);
        for record in span.read_front(disk, scratch, stored_bytes, MIN_RECORD_BYTES)? {
            let held = span.first.max(record.first_index())..=span.last.min(record.index());
            // Its checksums are about to be dropped, and would be computed afresh over whatever is there.
            let is_sound = record.chunks().all(|chunk| chunk.is_intact())
                && record.shards().is_sorted_by(|shard, next| shard < next);
            if !is_sound {
                return Err(ReadFault::Records(span.extent.stream, held.into_inner(), span.id));
            }
            let expansion_bytes = record.plain_bytes() as u64 / MAX_STEP_EXPANSION;
            bytes += MIN_RECORD_BYTES.max(record.bytes().len() as u64).max(expansion_bytes);
            span.first = held.end() + 1;
            self.unpacked_bytes += record.bytes().len() as u64;
            // The rules may walk its entries several times, and each walk would expand them.
            let record = if self.sweep.may_apply_to(span.extent.stream) { record.expanded() } else { record };
            let swept = self.sweep.apply(&record);
            self.has_swept |= swept.is_some();
            let record = swept.unwrap_or(record);
            self.add(if self.sweep.purge.version == 0 { record } else { record.without_changes() }, held);
            // These may expand more than their extent does as a whole.
            if bytes >= max_bytes {
                break;
            }
        }
        Ok(bytes)
    }

    fn add(&mut self, record: Record, held: RangeInclusive<Index>) {
        let (bytes, wall_ms) = (record.plain_bytes() as u64, record.stream_state().wall_ms);
        // No trim has to end among records that retention has passed, and there may be years of them.
        let CompactionLimits { extent_bytes, extent_ms, .. } = match self.sweep.has_passed(&record) {
            true => CompactionLimits { extent_bytes: None, extent_ms: None, ..self.limits },
            false => self.limits,
        };
        match &mut self.extent {
            Some(extent)
                if extent.last.header().stream == record.header().stream
                    && (extent.last.index() + 1, extent.held.end() + 1)
                        == (record.first_index(), *held.start())
                    && *held.start() == record.first_index()
                    && extent_bytes.is_none_or(|max| extent.bytes + bytes <= max)
                    && extent_ms.is_none_or(|max| extent.began_ms.abs_diff(wall_ms) <= max) =>
            {
                (extent.held, extent.last) = (*extent.held.start()..=*held.end(), record.clone());
                extent.bytes += bytes;
            }
            _ => {
                self.end_extent();
                self.extent = Some(OpenExtent { held, last: record.clone(), began_ms: wall_ms, bytes });
            }
        }
        self.waiting.push(record);
        self.waiting_bytes += bytes;
        if self.waiting_bytes >= 2 * self.limits.step_bytes() || self.waiting.len() >= MAX_WAITING_RECORDS {
            self.bundle_waiting();
        }
    }

    fn bundle_waiting(&mut self) {
        let (records, _) = (mem::take(&mut self.waiting), mem::take(&mut self.waiting_bytes));
        let Some(OpenExtent { held, .. }) = &self.extent else { return };
        for row in split_at_closing(&records).into_iter().flat_map(rebundle) {
            // A bundle needs only one tombstone for each shard.
            let row = self.sweep.apply(&row).unwrap_or(row);
            let held = row.first_index().max(*held.start())..=row.index().min(*held.end());
            self.writer.add(row, held);
        }
    }

    fn end_extent(&mut self) {
        self.bundle_waiting();
        self.extent = None;
        self.writer.end_extent();
    }
}
