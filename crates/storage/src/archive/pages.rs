//! Answering a query from one object, with as little of it as will do.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use sennit_wire::{Fragments, Header, Page, Record, Selection, Shard, StreamState};

use super::blocks::SortedBlock;
use super::cache::BlockPart;
use super::writer::damaged;
use super::{ArchiveReader, Bucket, Object, ObjectDirectory};
use crate::format::pack::{Section, decode_frame};
use crate::query::page_through;
use crate::{Answer, Query, Want};

/// What a record costs in memory besides its bytes, and what a chunk does.
const RECORD_OVERHEAD_BYTES: usize = 320;
const CHUNK_OVERHEAD_BYTES: usize = 64;

/// A block no larger than this is downloaded whole, since a second request would cost more than the bytes.
const SMALL_BLOCK_BYTES: u32 = 16 << 10;

/// A page's requests follow one another.
const MAX_REQUESTS: usize = 16;

/// The chunks of some frames, in the order of their rows.
#[derive(Debug)]
pub(super) struct FrameChunks {
    /// It only carries them, and has no true header.
    chunks: Record,
    rows: Vec<usize>,
}

/// A selected chunk.
struct Found<'a> {
    row: usize,
    shard: Shard,
    within: &'a Record,
    place: usize,
    range: Range<usize>,
}

/// One object, and the way to it.
#[derive(Clone, Copy)]
pub(super) struct OpenObject<'a> {
    pub reader: &'a ArchiveReader,
    pub bucket: &'a dyn Bucket,
    pub object: &'a Object,
    pub directory: &'a ObjectDirectory,
}

impl OpenObject<'_> {
    /// The answer comes from one block. A page also covers any before that which have nothing for it.
    pub fn answer(self, query: &Query) -> io::Result<Answer> {
        let blocks = &self.directory.blocks;
        let first = blocks.iter().position(|(end, _)| query.seek.is_reached_by(end));
        let mut number = first.ok_or_else(|| self.damaged())?;
        if let Want::Chunks(selection) = &query.want {
            while let Some(block) = self.directory.layout(number) {
                let (end, section) = &blocks[number];
                let has_entries = block.selected(selection).iter().any(|it| it.newest > query.seek.after);
                // A query for no bytes is for the very record at its seek.
                if has_entries || query.max_bytes == 0 || query.ends_at(end.closed) {
                    match self.page_from_frames(block, section, query, selection)? {
                        Some(page) => return Ok(Answer::Page(page)),
                        None => break,
                    }
                }
                reached!("a reader passed over a block without its shards");
                number += 1;
                if number == blocks.len() {
                    return Ok(Answer::Page(page_through(end, &block.open_reservations, selection)));
                }
            }
        }
        let block = self.whole_block(number)?;
        let rows = block.rows();
        let rows = &rows[rows.partition_point(|row| !query.seek.is_reached_by(row.stream_state()))..];
        // A bundle that repeats earlier records must begin an answer, which leaves out what its seek has passed.
        let mut adjoining = rows.chunk_by(|one, next| one.index() + 1 == next.first_index());
        Ok(adjoining.next().map_or(Answer::Missing, |rows| query.answer_from(rows.iter())))
    }

    pub fn whole_block(self, number: usize) -> io::Result<Arc<BlockPart>> {
        let section = &self.directory.blocks[number].1;
        self.load(section.range(), |bytes| {
            let Some(SortedBlock { sections, .. }) = self.directory.layout(number) else {
                return section.value(section.offset, bytes).map(BlockPart::Rows);
            };
            let open = |part: &Section| part.open(section.offset, bytes);
            let frames = sections.frames.all().iter().map(open).collect::<Option<_>>()?;
            sections.rows(self.reader.stream, &open(&sections.headers)?, frames).map(BlockPart::Rows)
        })
    }

    /// None if the whole block is needed, or is as cheap.
    fn page_from_frames(
        self,
        block: &SortedBlock,
        whole: &Section,
        query: &Query,
        selection: &Selection,
    ) -> io::Result<Option<Box<Page>>> {
        let frames = block.sections.frames.of(block.selected(selection).iter().map(|it| it.shard));
        let requests = coalesce(&frames);
        let wanted_bytes: u64 = requests.iter().map(|range| range.end - range.start).sum();
        if whole.stored_bytes <= SMALL_BLOCK_BYTES
            || 2 * wanted_bytes >= whole.stored_bytes.into()
            || self.reader.cache.blocks.contains(self.key(whole.range()))
        {
            return Ok(None);
        }
        reached!("a reader downloaded only its shards' frames");
        let parts = requests.into_iter().map(|range| self.frames(block, range));
        let parts = parts.collect::<io::Result<Vec<_>>>()?;
        let mut found = Vec::from_iter(parts.iter().flat_map(|part| part.frames().selected(selection)));
        found.sort_by_key(|it| it.row);
        let end = &block.sections.stream_state;
        let (mut page, wanted) = if takes_all(query, block, end, &found) {
            (page_through(end, &block.open_reservations, selection), &found[..])
        } else {
            let headers = self.headers(block)?;
            let Some((last, wanted)) = cut(query, headers.rows(), &found) else { return Ok(None) };
            (page_through(&last.stream_state, &last.open_reservations, selection), wanted)
        };
        let mut fragments = Fragments::default();
        // An upload expands every chunk, so none saves anything.
        wanted.iter().for_each(|it| fragments.add(it.within.bytes(), it.range.clone(), 0));
        (page.fragments, page.saved_bytes) = fragments.take();
        Ok(Some(page))
    }

    /// The block's rows, without their chunks.
    fn headers(self, SortedBlock { sections, .. }: &SortedBlock) -> io::Result<Arc<BlockPart>> {
        self.load(sections.headers.range(), |bytes| {
            let headers = sections.headers.open(sections.headers.offset, bytes)?;
            sections.rows(self.reader.stream, &headers, Vec::new()).map(BlockPart::Rows)
        })
    }

    fn frames(self, block: &SortedBlock, range: Range<u64>) -> io::Result<Arc<BlockPart>> {
        self.load(range.clone(), |bytes| {
            let within = block.sections.frames.0.iter().filter(|(_, it)| range.contains(&it.offset));
            let mut frames = within.map(|(_, it)| it.open(range.start, bytes)).collect::<Option<Vec<_>>>()?;
            let mut by_row = vec![Vec::new(); block.rows as usize];
            frames.iter_mut().try_for_each(|frame| decode_frame(frame, &mut by_row)).ok()?;
            let rows = by_row.iter().enumerate().flat_map(|(row, chunks)| chunks.iter().map(move |_| row));
            let chunks = Record::assemble(Header::default(), &[], &by_row.concat());
            Some(BlockPart::Frames(FrameChunks { chunks, rows: rows.collect() }))
        })
    }

    fn load(
        self,
        range: Range<u64>,
        decode: impl FnOnce(&[u8]) -> Option<BlockPart>,
    ) -> io::Result<Arc<BlockPart>> {
        self.reader.cache.blocks.get(self.key(range.clone()), || {
            let part = decode(&self.bucket.get(&self.path(), Some(range))?).ok_or_else(|| self.damaged())?;
            let bytes = match &part {
                BlockPart::Rows(rows) => rows.iter().map(|it| it.bytes().len() + RECORD_OVERHEAD_BYTES).sum(),
                BlockPart::Frames(it) => it.chunks.bytes().len() + it.rows.len() * CHUNK_OVERHEAD_BYTES,
            };
            Ok((part, bytes as u64))
        })
    }

    fn key(self, range: Range<u64>) -> (u64, u64, u64) {
        (self.object.id, range.start, range.end)
    }

    fn path(self) -> String {
        self.reader.folder.path_of(self.reader.stream, self.object)
    }

    fn damaged(self) -> io::Error {
        damaged(&self.path())
    }
}

impl FrameChunks {
    fn selected(&self, selection: &Selection) -> impl Iterator<Item = Found<'_>> {
        let chunks = self.chunks.chunk_ranges().enumerate().filter(|(_, it)| selection.contains(it.0));
        chunks.map(|(place, (shard, range))| Found {
            row: self.rows[place],
            shard,
            within: &self.chunks,
            place,
            range,
        })
    }
}

/// Whether it is plain, without the headers, that the page has all of these chunks and ends with the block.
fn takes_all(query: &Query, block: &SortedBlock, end: &StreamState, found: &[Found]) -> bool {
    let is_reached = |it: &Found| it.within.outline()[it.place].newest > query.seek.after;
    query.seek.from <= block.sections.first
        && query.seek.depending_on.iter().next().is_none()
        && found.first().is_some_and(is_reached)
        && found.iter().map(|it| it.range.len()).sum::<usize>() < query.limit_bytes()
        && !query.ends_at(end.closed)
}

/// The page's last row, and its chunks. None if it begins amid a bundle's entries, which only all of its chunks can divide.
fn cut<'a, 'b>(
    query: &Query,
    rows: &'a [Record],
    found: &'b [Found<'b>],
) -> Option<(&'a Header, &'b [Found<'b>])> {
    let first = rows.partition_point(|row| !query.seek.is_reached_by(row.stream_state()));
    let found = &found[found.partition_point(|it| it.row < first)..];
    let mut in_first = found.iter().take_while(|it| it.row == first);
    if rows.get(first)?.first_index() < query.seek.from && in_first.any(|it| it.shard != Shard::ADMISSIONS) {
        return None;
    }
    let (mut last, mut taken, mut bytes) = (first, 0, 0);
    loop {
        for chunk in found[taken..].iter().take_while(|it| it.row == last) {
            (taken, bytes) = (taken + 1, bytes + chunk.range.len());
        }
        if bytes >= query.limit_bytes()
            || query.ends_at(rows[last].stream_state().closed)
            || last + 1 == rows.len()
        {
            return Some((rows[last].header(), &found[..taken]));
        }
        last += 1;
    }
}

/// Ranges that have these ascending frames. The smallest gaps are downloaded too, while they add less than half.
fn coalesce(frames: &[Section]) -> Vec<Range<u64>> {
    let gap_before = |place: usize| frames[place].offset.saturating_sub(frames[place - 1].range().end);
    let mut starts = Vec::from_iter(1..frames.len());
    starts.sort_by_key(|place| std::cmp::Reverse(gap_before(*place)));
    let mut spare_bytes = frames.iter().map(|it| u64::from(it.stored_bytes)).sum::<u64>() / 2;
    while let Some(gap) = starts.last().map(|place| gap_before(*place))
        && (gap <= spare_bytes || starts.len() >= MAX_REQUESTS)
    {
        spare_bytes = spare_bytes.saturating_sub(gap);
        starts.pop();
    }
    starts.extend([0, frames.len()]);
    starts.sort_unstable();
    starts.dedup();
    starts.windows(2).map(|pair| frames[pair[0]].offset..frames[pair[1] - 1].range().end).collect()
}

#[cfg(test)]
mod tests;
