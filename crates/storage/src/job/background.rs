//! Background work, which no append ever waits for.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use sennit_wire::{Index, Origin, Record, Rope, Stream, Wire};

use super::compact::{Compaction, CompactionLimits, CompactionStep, CompressionSample, sample};
use super::shorten::{Shortened, Shortening};
use super::trim_scan::TrimScan;
use crate::catalog::Segment;
use crate::disk::is_full;
use crate::extent_map::Piece;
use crate::format::index::{Extent, IndexDirectory, Location};
use crate::format::names::{self, AttachmentId, SegmentId};
use crate::format::states;
use crate::format::{BLOCK_BYTES, blob, bundle_parity};
use crate::packed::{Opened, PackedSpan, open_pack};
use crate::rescan::{CommitProof, rescan};
use crate::span::{ReadFault, Span};
use crate::store::DropRules;
use crate::trim::{MAX_REPEATED_SHARDS, TrimsFile};
use crate::{Disk, Failure, Scratch, Trim};

/// How much one step of the scrubber reads.
const SCRUB_BYTES: u64 = 400 << 10;
/// The same for reading back, which someone waits for.
const READ_BACK_BYTES: u64 = 2 << 20;

pub enum BackgroundJob {
    /// Only learns the free space, as every background job does.
    Measure,
    /// Jobs that do not depend on each other, one after another.
    Several(Vec<BackgroundJob>),
    Ballast(Ballast),
    Index {
        id: SegmentId,
        rolled_ms: u64,
        extents: Vec<Extent>,
    },
    Rescan(Origin, Segment, Vec<CommitProof>),
    TrimScan(Box<TrimScan>),
    Delete(Deletion),
    /// Learns how well a segment would compress.
    Sample(u64, Vec<Span>, CompactionLimits, DropRules),
    Compact(Box<Compaction>),
    Shorten(Shortening),
    Scrub(Span),
    /// Reads the front of a piece that was taken for damaged.
    Reread(Stream, Piece, Span),
    /// Reads what parity can save of a damaged bundle, or piece of a pack.
    Mend(Piece, Span),
    /// Reads the directory of a pack, of this size, that start-up could not.
    OpenPack(SegmentId, u64),
    /// Verifies the first records of the spans.
    ReadBack(Vec<Span>),
    WriteAttachment(AttachmentId, Bytes),
    DeleteAttachments(Vec<AttachmentId>),
    /// Writes at this offset of the segment's file of states.
    WriteStatePart(SegmentId, u64, Rope),
    DeleteStates(SegmentId),
    DeleteSpare,
    /// Makes sure that no file up to this number is left, even after a power cut.
    ListOldFiles(u64),
}

pub enum BackgroundOutcome {
    Nothing,
    /// It could not be done now, and may be tried again later.
    Postponed,
    Several(Vec<BackgroundOutcome>),
    Ballasted,
    SpareDeleted,
    NoOldFiles(u64),
    /// With the size of its file.
    AttachmentWritten(AttachmentId, u64),
    /// With its size, unless the disk had no room.
    StatePartWritten(SegmentId, Option<usize>),
    Indexed {
        number: u64,
        extents: Vec<Extent>,
        index_bytes: u64,
    },
    Rescanned(Box<Segment>),
    TrimScanned(Stream, Result<Box<Trim>, ReadFault>),
    /// With the file that the newest trims are now in, or are changes to.
    Deleted(WholeTrims),
    Sampled(u64, Result<CompressionSample, ReadFault>),
    Compacted(CompactionStep),
    Shortened(u64, Result<Shortened, ReadFault>),
    /// The records that were intact, up to the first that was not.
    ReadBack(Vec<RangeInclusive<Index>>, Option<ReadFault>),
    Reread(Stream, Piece, Option<ReadFault>),
    Mended(Stream, Piece, Vec<Record>),
    PackOpened(SegmentId, u64, Box<Opened>),
    Scrubbed {
        through: Index,
        bytes: u64,
        fault: Option<ReadFault>,
    },
}

/// The trims go to a file of their own, and not to the log, so that a log which is stuck for want
/// of space cannot stop space from being freed.
pub struct Deletion {
    pub ids: Vec<SegmentId>,
    /// The one whose blocks the next segment should have.
    pub recycled: Option<SegmentId>,
    pub trims: Vec<(Stream, Arc<Trim>)>,
    pub whole_trims: Option<WholeTrims>,
    pub new_trims_file: u64,
    pub old_trims_files: Vec<u64>,
}

/// What one file of trims has, if it refers to no other.
#[derive(Clone, Debug)]
pub struct WholeTrims {
    pub file: u64,
    trims: Vec<(Stream, Arc<Trim>)>,
}

/// Files that hold space in reserve: one to let the log finish its writes, and one for retention.
#[derive(Clone, Copy, Debug)]
pub struct Ballast {
    log_bytes: u64,
    trims_bytes: u64,
}

impl BackgroundJob {
    pub fn run(self, disk: &dyn Disk, scratch: &mut Scratch) -> Result<BackgroundOutcome, Failure> {
        Ok(match self {
            Self::Measure => BackgroundOutcome::Nothing,
            Self::Several(jobs) => BackgroundOutcome::Several(
                jobs.into_iter().map(|job| job.run(disk, scratch)).collect::<Result<_, _>>()?,
            ),
            Self::Ballast(ballast) => match ballast.create_missing(disk) {
                Ok(true) => BackgroundOutcome::Ballasted,
                Ok(false) => BackgroundOutcome::Nothing,
                Err(error) => return Err(Failure::new("setting space aside", &error)),
            },
            Self::Index { id, rolled_ms, extents } => {
                let written = IndexDirectory::write(disk, id, rolled_ms, &extents);
                let written = written.map_err(|error| Failure::new("writing an index", &error))?;
                written.map_or(BackgroundOutcome::Postponed, |(directory, index_bytes)| {
                    BackgroundOutcome::Indexed {
                        number: id.number,
                        extents: directory.extents(),
                        index_bytes,
                    }
                })
            }
            Self::Rescan(origin, segment, known) => rescan(disk, origin, segment, &known)
                .map(Box::new)
                .map_or(BackgroundOutcome::Postponed, BackgroundOutcome::Rescanned),
            Self::TrimScan(trim_scan) => {
                BackgroundOutcome::TrimScanned(trim_scan.stream, trim_scan.run(disk).map(Box::new))
            }
            Self::Delete(deletion) => {
                deletion.run(disk).map_err(|error| Failure::new("deleting a segment", &error))?
            }
            Self::Sample(number, spans, limits, sweep) => {
                BackgroundOutcome::Sampled(number, sample(spans, limits, &sweep, disk, scratch))
            }
            Self::Compact(compaction) => BackgroundOutcome::Compacted(
                compaction.step(disk, scratch).map_err(|error| Failure::new("compacting", &error))?,
            ),
            Self::Shorten(shortening) => {
                BackgroundOutcome::Shortened(shortening.id.number, shortening.run(disk))
            }
            Self::Scrub(span) => {
                let (through, bytes, fault) = scrub(&span, disk, scratch);
                BackgroundOutcome::Scrubbed { through, bytes, fault }
            }
            Self::Reread(stream, piece, span) => {
                BackgroundOutcome::Reread(stream, piece, scrub(&span, disk, scratch).2)
            }
            Self::Mend(piece, span) if !span.segment.is_pack => {
                let mended = |it: &Location| {
                    bundle_parity::read_mended(disk, span.segment, it.end(), it.offset).ok()?
                };
                let rows = span.locations(disk).iter().flatten().filter_map(mended).collect();
                BackgroundOutcome::Mended(span.extent.stream, piece, rows)
            }
            Self::Mend(piece, span) => {
                let rows = PackedSpan::open_mended(&span, disk).map(|packed| {
                    packed
                        .blocks(span.first)
                        .flat_map(|(_, block)| packed.mended_rows(block))
                        .flatten()
                        .collect()
                });
                BackgroundOutcome::Mended(span.extent.stream, piece, rows.unwrap_or_default())
            }
            Self::OpenPack(id, file_bytes) => match open_pack(disk, id, file_bytes) {
                Ok(opened) => BackgroundOutcome::PackOpened(id, file_bytes, Box::new(opened)),
                Err(_) => BackgroundOutcome::Postponed,
            },
            Self::ReadBack(spans) => read_back(&spans, disk, scratch),
            Self::WriteAttachment(id, body) => match blob::write_file(disk, &id.file_name(), &body) {
                Ok(true) => {
                    BackgroundOutcome::AttachmentWritten(id, (blob::PREFIX_BYTES + body.len()) as u64)
                }
                Ok(false) => BackgroundOutcome::Postponed,
                Err(error) => return Err(Failure::new("writing an attachment", &error)),
            },
            Self::WriteStatePart(id, offset, part) => {
                let part = part.into_bytes();
                let has_fitted = states::write_part(disk, id, offset, &part)
                    .map_err(|error| Failure::new("writing a checkpoint's states", &error))?;
                BackgroundOutcome::StatePartWritten(id, has_fitted.then_some(part.len()))
            }
            Self::DeleteStates(id) => {
                disk.remove(&id.states_name())
                    .map_err(|error| Failure::new("deleting old states", &error))?;
                BackgroundOutcome::Nothing
            }
            Self::DeleteSpare => {
                let deleted = disk.remove(names::SPARE).and_then(|()| disk.sync_folder());
                deleted.map_err(|error| Failure::new("deleting the spare file", &error))?;
                BackgroundOutcome::SpareDeleted
            }
            Self::ListOldFiles(last) => {
                disk.sync_folder().map_err(|error| Failure::new("syncing the data folder", &error))?;
                let is_old = |name: &str| {
                    let suffixes = [names::LOG_SUFFIX, names::PACK_SUFFIX, names::STATES_SUFFIX];
                    suffixes.iter().filter_map(|it| SegmentId::parse(name, it)).any(|id| id.number <= last)
                };
                match disk.list().is_ok_and(|files| !files.iter().any(|(name, _)| is_old(name))) {
                    true => BackgroundOutcome::NoOldFiles(last),
                    false => BackgroundOutcome::Postponed,
                }
            }
            Self::DeleteAttachments(ids) => {
                let removed = ids.into_iter().try_for_each(|id| disk.remove(&id.file_name()));
                removed.map_err(|error| Failure::new("deleting an attachment", &error))?;
                BackgroundOutcome::Nothing
            }
        })
    }
}

impl Deletion {
    /// A file with only what the large trims have gained since the last whole one, if that is under half as long.
    fn as_changes(&self) -> Option<(TrimsFile, WholeTrims)> {
        let (base, mut file) = (self.whole_trims.clone()?, TrimsFile::default());
        let (mut shards, mut saved_shards) = (0, 0);
        for (stream, trim) in &self.trims {
            shards += trim.shard_count();
            match base.trims.iter().find(|it| it.0 == *stream && it.1.shard_count() > MAX_REPEATED_SHARDS) {
                Some((_, before)) => {
                    let change = trim.since(before);
                    saved_shards += trim.shard_count() - change.shard_count();
                    file.changes.0.push((*stream, (before.index(), change)));
                }
                None => file.whole.push((*stream, Trim::clone(trim))),
            }
        }
        (2 * saved_shards > shards).then_some((file, base))
    }

    fn as_whole(&self) -> (TrimsFile, WholeTrims) {
        let whole = self.trims.iter().map(|(stream, trim)| (*stream, Trim::clone(trim))).collect();
        (
            TrimsFile { whole, ..TrimsFile::default() },
            WholeTrims { file: self.new_trims_file, trims: self.trims.clone() },
        )
    }

    fn run(&self, disk: &dyn Disk) -> io::Result<BackgroundOutcome> {
        let (file, whole_trims) = self.as_changes().unwrap_or_else(|| self.as_whole());
        let (name, trims) = (names::trims_name(self.new_trims_file), file.to_bytes());
        if !blob::write_file(disk, &name, &trims)? {
            disk.remove(names::TRIMS_BALLAST)?;
            self.ids.iter().try_for_each(|id| disk.remove(&id.index_name()))?;
            if !blob::write_file(disk, &name, &trims)? {
                return Ok(BackgroundOutcome::Postponed);
            }
        }
        for &id in &self.ids {
            if self.recycled == Some(id) {
                disk.recycle(&id.file_name())?;
            } else {
                disk.remove(&id.file_name())?;
            }
            if self.recycled.is_none() && !id.is_pack {
                disk.remove(names::SPARE)?;
            }
            disk.remove(&id.index_name())?;
        }
        let mut unused = self.old_trims_files.iter().filter(|number| **number != whole_trims.file);
        unused.try_for_each(|number| disk.remove(&names::trims_name(*number)))?;
        Ok(BackgroundOutcome::Deleted(whole_trims))
    }
}

impl Ballast {
    pub fn for_segments_of(segment_bytes: u64) -> Self {
        let log_bytes = (segment_bytes / 4).clamp(2 * BLOCK_BYTES, 16 << 20);
        Self { log_bytes, trims_bytes: log_bytes / 4 }
    }

    /// Makes whichever files are missing or of another size, if there is room to spare. Returns whether both exist.
    pub fn create_missing(self, disk: &dyn Disk) -> io::Result<bool> {
        for (name, bytes) in [(names::TRIMS_BALLAST, self.trims_bytes), (names::LOG_BALLAST, self.log_bytes)]
        {
            let length_from = |offset| disk.read_at(name, offset, &mut [0; 2]).unwrap_or(0);
            let (exists, has_room) = (length_from(0) > 0, disk.capacity()?.free_bytes >= 2 * bytes);
            match (exists, has_room) {
                // The region's settings have changed the size of a segment.
                (true, true) if length_from(bytes - 1) != 1 => disk.remove(name)?,
                (true, _) => continue,
                (false, true) => {}
                (false, false) => return Ok(false),
            }
            match disk.allocate(name, bytes) {
                Err(error) if is_full(&error) => return disk.remove(name).map(|()| false),
                allocated => allocated?,
            }
        }
        Ok(true)
    }
}

fn read_back(spans: &[Span], disk: &dyn Disk, scratch: &mut Scratch) -> BackgroundOutcome {
    let (mut intact, mut bytes) = (Vec::new(), 0);
    for span in spans {
        let records = match span.read_front(disk, scratch, READ_BACK_BYTES - bytes, 0) {
            Ok(records) => records,
            Err(fault) => return BackgroundOutcome::ReadBack(intact, Some(fault)),
        };
        let last = records.last().map_or(0, Record::index).min(span.last);
        intact.extend((span.first <= last).then_some(span.first..=last));
        bytes += records.iter().map(|record| record.bytes().len() as u64).sum::<u64>();
        if bytes >= READ_BACK_BYTES {
            break;
        }
    }
    BackgroundOutcome::ReadBack(intact, None)
}

/// Verifies the first records of a span, and after its last ones the extent's whole index.
/// Returns the last record that it came to, and the bytes that it read.
fn scrub(span: &Span, disk: &dyn Disk, scratch: &mut Scratch) -> (Index, u64, Option<ReadFault>) {
    let (mut through, mut bytes) = (span.last, 0);
    let mut verify = || {
        let records = span.read_front(disk, scratch, SCRUB_BYTES, BLOCK_BYTES)?;
        bytes = records.iter().map(|record| BLOCK_BYTES.max(record.bytes().len() as u64)).sum();
        through = records.last().map_or(through, |last| last.index().min(through));
        match (through == span.last, span.segment.is_pack) {
            (false, _) => Ok(()),
            (true, false) => span.postings(disk, through..=through, None).map(drop),
            (true, true) => PackedSpan::open(span, disk)?.shards(None).map(drop),
        }
    };
    let fault = verify().err();
    match fault {
        Some(ReadFault::Record(_, index, _)) if !span.extent.is_bundle => through = index,
        Some(ReadFault::Records(_, (_, last), _)) => through = last.min(span.last),
        _ => {}
    }
    (through, bytes, fault)
}
