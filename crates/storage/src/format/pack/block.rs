//! A block: consecutive rows, taken apart so that each shard's chunks lie together.
//!
//! ```text
//! headers  (header, changes)…                                  one for each row
//! frame    stride  length of the list  list  entries…          the chunks of one or more shards
//! list     (shard, row, newest stamp, time, length of its entries, [total])…  one for each chunk, as steps from the last
//! ```
//!
//! A stride other than zero says that the entries have been through the [`delta`] filter.
//!
//! A chunk's checksum and the header's are left out, since they cannot be compressed, and are computed again
//! when the row is read.

use std::borrow::Cow;

use bytes::Bytes;
use sennit_wire::{
    ChunkParts, Header, Index, MAX_BUNDLED_RECORDS, Malformed, Record, Shard, ShardChunk, Stamp, Stream,
    StreamState, Wire, put_varint, take_number, take_slice, take_varint,
};

use super::delta::{self, unzigzag, zigzag};
use super::section::PackOutput;
use super::{ByShard, PackedShard, Section};

/// Small shards share a frame up to this size. Larger frames compress better, and cost a cold shard more.
const FRAME_BYTES: u32 = 16 << 10;

/// Set beside a chunk's lane and origin if it has a total. No pack from before format 6 has it.
const HAS_TOTAL: u64 = 1 << 16;
/// The same if it [records its entries' keys](ShardChunk::records_keys). No pack from before format 8 has it.
const RECORDS_KEYS: u64 = 1 << 17;

#[derive(Clone, Debug, PartialEq, Wire)]
pub struct Block {
    pub first: Index,
    /// The last row's.
    pub stream_state: StreamState,
    /// The size of the rows, as records.
    pub bytes: u32,
    pub headers: Section,
    pub frames: ByShard,
}

impl Block {
    pub fn last(&self) -> Index {
        self.stream_state.position.index
    }

    /// Writes consecutive rows, of which there must be one at least. Returns what they have of each shard too.
    pub fn write(rows: &[Record], out: &mut PackOutput) -> (Self, Vec<PackedShard>) {
        let headers: Vec<_> = rows.iter().map(|row| (row.header().to_bytes(), row.changes())).collect();
        let headers = out.put(&headers.to_bytes());
        let mut chunks = Vec::with_capacity(rows.iter().map(|row| row.outline().len()).sum());
        for (row, number) in rows.iter().zip(0..) {
            chunks.extend(row.chunks().map(|chunk| (number, chunk)));
        }
        let mut sorted = Vec::from_iter(&chunks);
        sorted.sort_by_key(|(_, chunk)| chunk.shard);

        let (mut frames, mut shards, mut start, mut end, mut frame_bytes) = (Vec::new(), Vec::new(), 0, 0, 0);
        let mut put =
            |chunks: &[&(u64, ShardChunk)]| frames.push((chunks[0].1.shard, put_frame(chunks, out)));
        for of_shard in sorted.chunk_by(|left, right| left.1.shard == right.1.shard) {
            let mut packed = PackedShard { shard: of_shard[0].1.shard, ..PackedShard::default() };
            for (_, chunk) in of_shard {
                packed.newest = packed.newest.max(chunk.newest);
                packed.bytes += (chunk.bytes.len() + chunk.saved_bytes()) as u32;
            }
            // Admissions have a frame to themselves.
            let is_apart = [sorted[start].1.shard, packed.shard].contains(&Shard::ADMISSIONS);
            if start < end && (frame_bytes + packed.bytes > FRAME_BYTES || is_apart) {
                put(&sorted[start..end]);
                (start, frame_bytes) = (end, 0);
            }
            (end, frame_bytes) = (end + of_shard.len(), frame_bytes + packed.bytes);
            shards.push(packed);
        }
        if start < end {
            put(&sorted[start..end]);
        }
        let block = Self {
            first: rows[0].first_index(),
            stream_state: *rows[rows.len() - 1].stream_state(),
            bytes: rows.iter().map(|row| row.plain_bytes() as u32).sum(),
            headers,
            frames: ByShard(frames),
        };
        (block, shards)
    }

    /// Puts the rows together again, with the chunks of only these frames. Returns nothing if they are malformed.
    pub fn rows(&self, stream: Stream, headers: &[u8], frames: Vec<Cow<[u8]>>) -> Option<Vec<Record>> {
        self.rows_of(None, stream, headers, frames)
    }

    /// The same, with the chunks of only some ascending shards, or else of all.
    pub fn rows_of(
        &self,
        only: Option<&[Shard]>,
        stream: Stream,
        headers: &[u8],
        mut frames: Vec<Cow<[u8]>>,
    ) -> Option<Vec<Record>> {
        let headers = Vec::<(Bytes, Bytes)>::from_bytes(Bytes::copy_from_slice(headers)).ok()?;
        let mut chunks = vec![Vec::new(); headers.len()];
        for frame in &mut frames {
            let is_wanted = |shard| only.is_none_or(|only| only.binary_search(&shard).is_ok());
            for_each_chunk(frame, |row, chunk| {
                chunks
                    .get_mut(row as usize)
                    .map(|of_row| of_row.extend(is_wanted(chunk.shard).then_some(chunk)))
            })
            .ok()?;
        }
        let (mut rows, mut next) = (Vec::with_capacity(headers.len()), self.first);
        for ((header, changes), chunks) in headers.into_iter().zip(chunks) {
            let header = Header::from_bytes(header).ok().filter(|header| header.stream == stream)?;
            let (index, absorbed) = (header.stream_state.position.index, header.absorbed.0);
            if index > self.last() || absorbed >= MAX_BUNDLED_RECORDS as u64 || index != next + absorbed {
                return None;
            }
            next = index + 1;
            rows.push(Record::assemble(header, &changes, &chunks));
        }
        (*rows.last()?.stream_state() == self.stream_state).then_some(rows)
    }
}

/// The fields of a chunk in a frame's list, which the next is written relative to.
#[derive(Default)]
struct PreviousChunk {
    shard: u64,
    row: u64,
    epoch: u64,
    lane_and_origin: u64,
    time: u64,
    total: u64,
}

/// Writes chunks, each with its row. Those that a head has compressed are expanded, since zstd does far better on the
/// entries themselves. One that is malformed stays as it is.
fn put_frame(chunks: &[&(u64, ShardChunk)], out: &mut PackOutput) -> Section {
    let compressed = || chunks.iter().map(|(_, chunk)| chunk).filter(|chunk| chunk.is_compressed());
    let mut expanded = Vec::with_capacity(compressed().map(|it| it.bytes.len() + it.saved_bytes()).sum());
    let places = Vec::from_iter(chunks.iter().map(|(_, chunk)| {
        let start = expanded.len();
        (chunk.is_compressed() && chunk.expand_into(&mut expanded).is_ok()).then_some(start..expanded.len())
    }));
    let plain = Vec::from_iter(chunks.iter().zip(places).map(|((row, chunk), place)| {
        let entries = place.map_or(chunk.parts().entries, |it| &expanded[it]);
        (*row, ChunkParts { entries, ..chunk.parts() })
    }));
    let frame = encode_frame(&plain, admission_stride(chunks));
    // Every replica runs this code, and then deletes the originals.
    assert!(holds(&frame, &plain), "a frame must give back the chunks that it was made from");
    out.put(&frame)
}

fn encode_frame(chunks: &[(u64, ChunkParts)], stride: Option<usize>) -> Vec<u8> {
    let (mut list, mut previous) = (Vec::with_capacity(16 * chunks.len()), PreviousChunk::default());
    for &(row, chunk) in chunks {
        let (shard, epoch) = (chunk.shard.0, chunk.newest.epoch().0);
        let flags = chunk.total.map_or(0, |_| HAS_TOTAL) | if chunk.records_keys { RECORDS_KEYS } else { 0 };
        let lane_and_origin = u64::from(chunk.newest.wide() as u16) | flags;
        let time = chunk.time_ms;
        let fields = [
            shard - previous.shard,
            if shard == previous.shard { row - previous.row } else { row },
            zigzag(epoch.wrapping_sub(previous.epoch)),
            chunk.newest.tick(),
            lane_and_origin ^ previous.lane_and_origin,
            zigzag(time.wrapping_sub(previous.time)),
            chunk.entries.len() as u64,
        ];
        fields.into_iter().for_each(|field| put_varint(&mut list, field));
        if let Some(total) = chunk.total {
            put_varint(&mut list, zigzag(total.wrapping_sub(previous.total)));
        }
        previous =
            PreviousChunk { shard, row, epoch, lane_and_origin, time, total: chunk.total.unwrap_or(0) };
    }
    let entries = || chunks.iter().map(|(_, chunk)| chunk.entries);
    let filter = |stride| Some((stride, delta::apply(&entries().collect::<Vec<_>>().concat(), stride)?));
    let filtered = stride.and_then(filter);
    let mut frame = Vec::with_capacity(16 + list.len() + entries().map(<[u8]>::len).sum::<usize>());
    put_varint(&mut frame, filtered.as_ref().map_or(0, |(stride, _)| *stride as u64));
    put_varint(&mut frame, list.len() as u64);
    frame.extend_from_slice(&list);
    match filtered {
        Some((_, filtered)) => frame.extend_from_slice(&filtered),
        None => entries().for_each(|entries| frame.extend_from_slice(entries)),
    }
    frame
}

/// How many varints an admission usually has, if these chunks are of admissions.
fn admission_stride(chunks: &[&(u64, ShardChunk)]) -> Option<usize> {
    let admissions = chunks.iter().map(|(_, chunk)| chunk).filter(|chunk| chunk.shard == Shard::ADMISSIONS);
    let longest = admissions.max_by_key(|chunk| chunk.bytes.len())?;
    let (numbers, count) = (delta::numbers(longest.parts().entries).ok()?.len(), longest.entries().count());
    (numbers + count / 2).checked_div(count).filter(|stride| *stride > 0)
}

/// Whether the frame decodes to these chunks, each with its row.
fn holds(frame: &[u8], chunks: &[(u64, ChunkParts)]) -> bool {
    let mut expected = chunks.iter().copied();
    let matches = |row, chunk| (expected.next() == Some((row, chunk))).then_some(());
    for_each_chunk(&mut frame.into(), matches).is_ok() && expected.next().is_none()
}

/// Adds each of the frame's chunks to those of its row.
pub fn decode_frame<'a>(frame: &'a mut Cow<[u8]>, rows: &mut [Vec<ChunkParts<'a>>]) -> Result<(), Malformed> {
    for_each_chunk(frame, |row, chunk| rows.get_mut(row as usize).map(|chunks| chunks.push(chunk)))
}

/// Hands over each chunk and its row. It fails if `accept` returns nothing.
fn for_each_chunk<'a>(
    frame: &'a mut Cow<[u8]>,
    mut accept: impl FnMut(u64, ChunkParts<'a>) -> Option<()>,
) -> Result<(), Malformed> {
    let mut input = &frame[..];
    let (stride, list_bytes): (usize, usize) = (take_number(&mut input)?, take_number(&mut input)?);
    take_slice(&mut input, list_bytes)?;
    let entries_at = frame.len() - input.len();
    if stride > 0 {
        *frame = [&frame[..entries_at], &delta::undo(input, stride)?].concat().into();
    }
    let (mut list, mut entries) = frame[entries_at - list_bytes..].split_at(list_bytes);
    let mut previous = PreviousChunk::default();
    while !list.is_empty() {
        let mut field = || take_varint(&mut list);
        let shard = previous.shard.wrapping_add(field()?);
        let row = if shard == previous.shard { previous.row } else { 0 }.wrapping_add(field()?);
        let (epoch, tick) = (previous.epoch.wrapping_add(unzigzag(field()?)), field()?);
        let lane_and_origin = previous.lane_and_origin ^ field()?;
        let time = previous.time.wrapping_add(unzigzag(field()?));
        let length = field()? as usize;
        let step = (lane_and_origin & HAS_TOTAL != 0).then(field).transpose()?;
        let total = step.map(|step| previous.total.wrapping_add(unzigzag(step)));
        let chunk = ChunkParts {
            total,
            records_keys: lane_and_origin & RECORDS_KEYS != 0,
            shard: Shard(shard),
            time_ms: time,
            newest: Stamp::from_wide(
                u128::from(epoch) << 64
                    | u128::from(tick << 16 | lane_and_origin & !(HAS_TOTAL | RECORDS_KEYS)),
            ),
            entries: take_slice(&mut entries, length)?,
        };
        accept(row, chunk).ok_or(Malformed("a frame names no row"))?;
        previous = PreviousChunk { shard, row, epoch, lane_and_origin, time, total: total.unwrap_or(0) };
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use sennit_wire::{ChunksBuilder, Epoch, Lane, Origin};

    use super::*;

    fn written(rows: &[Record]) -> (Block, Vec<(Shard, u32)>, Vec<u8>) {
        let mut out = PackOutput::default();
        let (block, shards) = Block::write(rows, &mut out);
        (block, shards.iter().map(|it| (it.shard, it.bytes)).collect(), out.bytes)
    }

    fn text_row(index: Index, mut chunks: ChunksBuilder) -> Record {
        let mut header = Header::default();
        header.stream_state.position.index = index;
        for shard in 0..5 {
            let stamp = Stamp::new(Epoch(index), shard + 1, Lane(1), Origin(2));
            chunks.add(
                Shard(shard),
                stamp,
                None,
                format!("{index} sold, ").repeat(1 + 90 * shard as usize).into(),
            );
        }
        Record::build(header, b"changes", &mut chunks)
    }

    #[test]
    fn compressed_rows_make_the_same_block_as_plain_ones() {
        let compressed = Vec::from_iter((1..9).map(|index| text_row(index, ChunksBuilder::compressing())));
        assert!(compressed.iter().all(|row| row.plain_bytes() > 2 * row.bytes().len()));
        assert!(written(&compressed) == written(&Vec::from_iter(compressed.iter().map(Record::expanded))));
    }

    #[test]
    fn a_chunk_that_does_not_expand_is_kept_as_it_is() {
        let sound = text_row(1, ChunksBuilder::compressing());
        let mut chunks = Vec::from_iter(sound.chunks().map(|chunk| chunk.parts()));
        chunks[1].entries = &chunks[1].entries[..chunks[1].entries.len() - 1];
        let row = Record::assemble(sound.header().clone(), b"", &chunks);
        let (block, _, bytes) = written(std::slice::from_ref(&row));
        let open = |section: Section| section.open(0, &bytes).unwrap();
        let frames = block.frames.all().into_iter().map(open).collect();
        assert!(row.expanded().chunks().any(|chunk| chunk.is_compressed()));
        assert_eq!(block.rows(Stream::default(), &open(block.headers), frames), Some(vec![row.expanded()]));
    }

    #[test]
    fn forged_chunks_never_cause_a_panic() {
        let row = |index| {
            let (mut header, mut chunks) = (Header::default(), ChunksBuilder::default());
            header.stream_state.position.index = index;
            for shard in [Shard(index % 3), Shard(1 << 50), Shard::ADMISSIONS] {
                chunks.add(shard, Stamp::new(Epoch(index), 7, Lane(1), Origin(2)), None, "data".into());
            }
            Record::build_with_totals(header, b"changes", &mut chunks, |_, _, _| (index > 3).then_some(index))
        };
        let (rows, mut out) = ((1..9).map(row).collect::<Vec<_>>(), PackOutput::default());
        let (block, _) = Block::write(&rows, &mut out);
        let fragments = [block.headers].into_iter().chain(block.frames.all());
        let fragments: Vec<_> = fragments.map(|fragment| fragment.open(0, &out.bytes).unwrap()).collect();
        assert_eq!(block.rows(Stream::default(), &fragments[0], fragments[1..].to_vec()), Some(rows));

        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let mut forged = fragments.clone();
            let fragment = forged[random.usize(..fragments.len())].to_mut();
            let (start, byte) = (random.usize(..fragment.len()), random.choice([Some(0xff), None]).flatten());
            fragment[start..]
                .iter_mut()
                .take(random.usize(1..12))
                .for_each(|old| *old = byte.unwrap_or(random.u8(..)));
            block.rows(Stream::default(), &forged[0], forged[1..].to_vec());
        }
    }
}
