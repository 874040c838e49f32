//! Compresses a chunk's entries with LZ4.
//!
//! The head does it once. Replicas, other regions, logs and pages then carry the smaller bytes without opening them.
//!
//! ```text
//! compressed entries   0x80 0x00   plain length   LZ4 block
//! ```
//!
//! No entry begins with those two bytes, since they are a varint with a needless zero.
//!
//! So a chunk has two sizes. Its *stored* size counts against links, disks and caches. Its *plain* size, which it would
//! have had without compression, counts against a reader's memory and `retain_bytes`. See journal/710.

use std::cell::RefCell;
use std::ops::RangeInclusive;

use lz4_flex::block::{compress_into, decompress_into, get_maximum_output_size};

use crate::{Malformed, Shard, put_varint, take_number};

const MARK: [u8; 2] = [0x80, 0];

/// No chunk's entries expand to more than this. A head's largest are a full draft and one more append.
pub const MAX_EXPANDED_BYTES: usize = 2 * crate::LARGEST_ENTRY_BYTES as usize;

/// Less than this has too few repeats to pay for the attempt.
const COMPRESSED_SIZES: RangeInclusive<usize> = 400..=MAX_EXPANDED_BYTES;

/// LZ4 cannot shrink anything by more than this.
const MAX_RATIO: usize = 255;

/// A shard whose chunks never shrink has one in two to the power of this tried.
const MAX_FAILURES: u8 = 8;

const BACKOFF_SLOTS: usize = 1024;

thread_local! {
    static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Compresses the chunks of one lane, with an exponential backoff for each shard whose chunks do not shrink.
#[derive(Debug)]
pub(crate) struct ChunkCompressor {
    /// By a hash of the shard, so that a topic of random bytes does not stop the compression of a topic of text.
    backoffs: Box<[Backoff; BACKOFF_SLOTS]>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Backoff {
    /// In a row.
    failures: u8,
    /// How many more chunks go untried.
    untried: u8,
}

impl Default for ChunkCompressor {
    fn default() -> Self {
        Self { backoffs: Box::new([Backoff::default(); BACKOFF_SLOTS]) }
    }
}

impl ChunkCompressor {
    /// Compresses the entries at `out[start..]`, if that saves an eighth of them.
    #[inline]
    pub(crate) fn compress(&mut self, shard: Shard, out: &mut Vec<u8>, start: usize) {
        // Every node reads the reserved shards.
        if shard.is_reserved() || !COMPRESSED_SIZES.contains(&(out.len() - start)) {
            return;
        }
        let slot = shard.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - BACKOFF_SLOTS.ilog2());
        let backoff = &mut self.backoffs[slot as usize];
        if backoff.untried > 0 {
            backoff.untried -= 1;
            return;
        }
        let has_shrunk = shrink(out, start);
        backoff.failures = if has_shrunk { 0 } else { MAX_FAILURES.min(backoff.failures + 1) };
        backoff.untried = ((1_u32 << backoff.failures) - 1) as u8;
    }
}

/// Returns whether it replaced `out[start..]`.
fn shrink(out: &mut Vec<u8>, start: usize) -> bool {
    SCRATCH.with_borrow_mut(|scratch| {
        let plain_bytes = out.len() - start;
        scratch.resize(scratch.len().max(get_maximum_output_size(plain_bytes)), 0);
        let block_bytes = compress_into(&out[start..], scratch).expect("it has room for the worst case");
        let is_worthwhile = block_bytes <= plain_bytes / 8 * 7;
        if is_worthwhile {
            out.truncate(start);
            out.extend_from_slice(&MARK);
            put_varint(out, plain_bytes as u64);
            out.extend_from_slice(&scratch[..block_bytes]);
        }
        is_worthwhile
    })
}

#[inline]
pub(crate) fn is_compressed(entries: &[u8]) -> bool {
    entries.starts_with(&MARK)
}

/// How much some encoded entries grow as they are expanded. It is nothing if the size that they state is impossible.
#[inline]
pub(crate) fn saved_bytes(entries: &[u8]) -> usize {
    match is_compressed(entries) {
        true => split(entries).map_or(0, |(plain_bytes, _)| plain_bytes - entries.len()),
        false => 0,
    }
}

/// The plain size of so many stored bytes, by their sender's word for what they save, as far as that is possible.
pub(crate) fn plain_bytes(stored_bytes: usize, saved_bytes: u64) -> usize {
    let most = stored_bytes.saturating_mul(MAX_RATIO);
    stored_bytes.saturating_add(saved_bytes.try_into().unwrap_or(most).min(most))
}

/// The stated size of compressed entries, and their block.
fn split(entries: &[u8]) -> Result<(usize, &[u8]), Malformed> {
    let mut block = &entries[MARK.len()..];
    let plain_bytes = take_number(&mut block)?;
    if !(entries.len()..=MAX_EXPANDED_BYTES.min(MAX_RATIO * block.len())).contains(&plain_bytes) {
        return Err(Malformed("a compressed chunk states an impossible size"));
    }
    Ok((plain_bytes, block))
}

/// Appends what compressed entries stand for, or nothing if that is not of just the size that they state.
pub(crate) fn expand(entries: &[u8], out: &mut Vec<u8>) -> Result<(), Malformed> {
    let ((plain_bytes, block), start) = (split(entries)?, out.len());
    crate::walks::record_expansion();
    out.resize(start + plain_bytes, 0);
    let written = decompress_into(block, &mut out[start..]);
    if written.ok() != Some(plain_bytes) || is_compressed(&out[start..]) {
        out.truncate(start);
        return Err(Malformed("a compressed chunk does not expand to the size that it states"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        AtomicHeader, ChunksBuilder, Epoch, Extras, Header, Lane, Origin, Position, Record, Stamp,
        StreamState, bundle, chunks_with_tombstones,
    };

    fn text(bytes: usize) -> Vec<u8> {
        b"{\"sold\": 1, \"of\": \"lamp\"}".iter().copied().cycle().take(bytes).collect()
    }

    fn noise(bytes: usize) -> Vec<u8> {
        let mut random = fastrand::Rng::with_seed(bytes as u64);
        (0..bytes).map(|_| random.u8(..)).collect()
    }

    fn compressed(compressor: &mut ChunkCompressor, shard: Shard, mut entries: Vec<u8>) -> Vec<u8> {
        compressor.compress(shard, &mut entries, 0);
        entries
    }

    fn stamp(tick: u64) -> Stamp {
        Stamp::new(Epoch(1), tick, Lane(0), Origin(0))
    }

    /// Shards 0 and 2 have text, and share some atomic entries. Shard 1 has noise.
    fn record(index: u64, mut chunks: ChunksBuilder) -> Record {
        for tick in 10 * index..10 * index + 9 {
            let shards = [Shard(0), Shard(2)][..].into();
            let atomic = (tick % 3 == 0).then_some(AtomicHeader { shards, reservation: Stamp::ZERO });
            chunks.add(Shard(0), stamp(tick), atomic.clone(), text(100 + tick as usize % 7).into());
            chunks.add(Shard(2), stamp(tick), atomic, text(100).into());
        }
        chunks.add(Shard(1), stamp(10 * index + 9), None, noise(500).into());
        let position = Position { index, ..Position::default() };
        let header =
            Header { stream_state: StreamState { position, ..StreamState::default() }, ..Header::default() };
        let extras = Extras { summary: true, outline_sum: false };
        Record::build_with(header, b"changes", &mut chunks, |_, _, count| Some(count), extras)
    }

    fn twins(index: u64) -> (Record, Record) {
        let compressed = record(index, ChunksBuilder::compressing());
        (record(index, ChunksBuilder::default()), Record::parse(compressed.bytes().clone()).unwrap())
    }

    #[test]
    fn a_compressed_record_has_the_entries_and_the_plain_sizes_of_its_twin() {
        let (plain, small) = twins(1);
        assert_eq!(Vec::from_iter(small.chunks().map(|it| it.is_compressed())), [true, false, true]);
        assert!(small.bytes().len() < plain.bytes().len() / 2);
        assert_eq!((small.expanded(), small.plain_bytes()), (plain.clone(), plain.bytes().len()));
        assert_eq!(small.counted_elsewhere(), plain.counted_elsewhere());
        for ((chunk, twin), (_, range)) in small.chunks().zip(plain.chunks()).zip(small.chunk_ranges()) {
            assert!(chunk.is_intact() && chunk.entries().eq(twin.entries()));
            assert_eq!(range.len() + small.saved_bytes_in(&range), twin.bytes.len());
        }
    }

    #[test]
    fn bundling_trimming_and_mending_give_what_they_would_without_compression() {
        let (plain, small): (Vec<_>, Vec<_>) = (1..=10).map(twins).unzip();
        assert_eq!(bundle(&small), bundle(&plain));
        let cutoff = |shard| if shard == Shard(0) { stamp(14) } else { Stamp::ZERO };
        let trimmed = small[0].with_tombstones(1, cutoff).unwrap();
        assert_eq!(Some(&trimmed), plain[0].with_tombstones(1, cutoff).as_ref());
        assert_eq!(trimmed.mended_by(&small), plain[0]);
        let [of_small, of_plain] = [&small[0], &plain[0]]
            .map(|it| chunks_with_tombstones(&it.bytes().slice(it.chunks_at()..), cutoff, cutoff));
        let pairs = crate::chunks(&of_small).flatten().zip(crate::chunks(&of_plain).flatten());
        assert_eq!(pairs.filter(|(chunk, twin)| chunk.entries().eq(twin.entries())).count(), 3);
    }

    #[test]
    fn noise_is_rarely_tried_and_does_not_stop_another_shards_text() {
        let (mut compressor, mut tried) = (ChunkCompressor::default(), 0);
        for _ in 0..10_000 {
            SCRATCH.take();
            assert_eq!(compressed(&mut compressor, Shard(1), noise(500)), noise(500));
            tried += usize::from(!SCRATCH.take().is_empty());
            assert!(is_compressed(&compressed(&mut compressor, Shard(2), text(500))));
        }
        assert!(tried < 50, "{tried}");
        assert!((0..256).any(|_| is_compressed(&compressed(&mut compressor, Shard(1), text(500)))));
        assert!(!is_compressed(&compressed(&mut compressor, Shard::ADMISSIONS, text(500))));
    }

    #[test]
    fn the_most_regular_entries_of_each_size_expand_again() {
        for bytes in [400, 70_000, MAX_EXPANDED_BYTES] {
            let (small, mut out) =
                (compressed(&mut ChunkCompressor::default(), Shard(0), vec![0; bytes]), vec![]);
            assert_eq!((expand(&small, &mut out), small.len() + saved_bytes(&small)), (Ok(()), bytes));
            assert!(out == vec![0; bytes]);
        }
    }

    #[test]
    fn entries_that_lie_about_their_size_are_refused_with_no_large_allocation() {
        let block = lz4_flex::block::compress(&text(5000));
        for stated in [0, 100, 4999, 5001, MAX_EXPANDED_BYTES as u64, 1 << 40, u64::MAX] {
            let (mut entries, mut out) = (MARK.to_vec(), Vec::new());
            put_varint(&mut entries, stated);
            entries.extend_from_slice(&block);
            assert!(expand(&entries, &mut out).is_err() && out.is_empty());
            assert!(out.capacity() <= 5001 && saved_bytes(&entries) <= 5001);
        }
    }

    #[test]
    fn damaged_entries_never_cause_a_panic() {
        let small = compressed(&mut ChunkCompressor::default(), Shard(0), [noise(99), text(900)].concat());
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let (mut forged, mut out) = (small.clone(), Vec::new());
            forged[random.usize(MARK.len()..small.len())] = random.u8(..);
            forged.truncate(random.usize(MARK.len()..4 * small.len()));
            let expanded = expand(&forged, &mut out).map(|()| forged.len() + saved_bytes(&forged));
            assert_eq!(out.len(), expanded.unwrap_or(0));
        }
    }
}
