//! A run: one shard's entries from one record, under a checksum of their own.
//!
//! A run can be read from disk and sent to a reader without the rest of its record, which is what
//! makes replaying a cold shard cheap.
//!
//! ```text
//! run    checksum:u32  length:u32  shard  newest stamp  entry…
//! entry  data length << 2 | flags    stamp, or ticks since the last    [shards, slot]    data
//! ```

use std::ops::Range;

use bytes::Bytes;

use crate::{
    MAX_ATOMIC_SHARDS, Malformed, Shard, Shards, Stamp, checksum, put_varint, take_number, take_slice,
    take_u32, take_varint,
};

const FULL_STAMP: u64 = 1;
const ATOMIC: u64 = 2;
const PREFIX_BYTES: usize = 8;

/// One run, borrowed from a record or a page.
#[derive(Clone, Copy, Debug)]
pub struct Run<'a> {
    pub shard: Shard,
    /// The highest stamp in the run.
    pub newest: Stamp,
    /// The whole encoded run.
    pub bytes: &'a [u8],
    entries: &'a [u8],
}

/// One entry, borrowed from a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunEntry<'a> {
    pub stamp: Stamp,
    pub atomic: Option<Box<Spread>>,
    pub data: &'a [u8],
}

/// What an entry carries besides its data if it is on several shards, or was decided by another lane.
/// It is stored once in each shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spread {
    /// All of the entry's shards, ascending.
    pub shards: Shards,
    /// The [`Hold`](crate::Hold) that this entry ends, or zero in the lane that decided it.
    pub slot: Stamp,
}

/// Splits runs that lie end to end. It stops after the first error.
pub fn runs(mut bytes: &[u8]) -> impl Iterator<Item = Result<Run<'_>, Malformed>> {
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| Run::take(&mut bytes).inspect_err(|_| bytes = &[]))
    })
}

impl<'a> Run<'a> {
    #[inline]
    fn take(input: &mut &'a [u8]) -> Result<Self, Malformed> {
        let whole = *input;
        take_u32(input)?;
        let length = take_u32(input)? as usize;
        let mut entries = take_slice(input, length)?;
        let (shard, newest) = (Shard(take_number(&mut entries)?), Stamp::take(&mut entries)?);
        Ok(Self { shard, newest, bytes: &whole[..PREFIX_BYTES + length], entries })
    }

    /// The checksum that it carries.
    pub fn sum(&self) -> u32 {
        u32::from_le_bytes(*self.bytes.first_chunk().expect("a run has a prefix"))
    }

    pub fn is_intact(&self) -> bool {
        self.sum() == checksum(&self.bytes[4..])
    }

    /// The entries in the order that they were logged, which is stamp order except for those that
    /// end a hold. It stops after the first error.
    pub fn entries(&self) -> impl Iterator<Item = Result<RunEntry<'a>, Malformed>> + use<'a> {
        let (mut input, mut last) = (self.entries, self.newest);
        std::iter::from_fn(move || {
            (!input.is_empty()).then(|| take_entry(&mut input, &mut last).inspect_err(|_| input = &[]))
        })
    }
}

#[inline]
fn take_entry<'a>(input: &mut &'a [u8], last: &mut Stamp) -> Result<RunEntry<'a>, Malformed> {
    let tag = take_varint(input)?;
    *last = if tag & FULL_STAMP != 0 { Stamp::take(input)? } else { last.plus(take_varint(input)?) };
    let atomic = (tag & ATOMIC != 0).then(|| take_spread(input)).transpose()?;
    Ok(RunEntry { stamp: *last, atomic, data: take_slice(input, (tag >> 2) as usize)? })
}

fn take_spread(input: &mut &[u8]) -> Result<Box<Spread>, Malformed> {
    let count: usize = take_number(input)?;
    if count > MAX_ATOMIC_SHARDS {
        return Err(Malformed("an entry names too many shards"));
    }
    let shards = (0..count).map(|_| take_number(input).map(Shard)).collect::<Result<_, _>>()?;
    Ok(Box::new(Spread { shards, slot: Stamp::take(input)? }))
}

/// Gathers entries as they arrive, and copies each one once, into its shard's run.
#[derive(Debug, Default)]
pub struct RunsBuilder {
    sources: Vec<Bytes>,
    spreads: Vec<Spread>,
    entries: Vec<Gathered>,
    /// Each entry's shard and then its number, so that sorting keeps arrival order in a shard.
    order: Vec<u64>,
    data_bytes: usize,
}

#[derive(Debug)]
struct Gathered {
    stamp: Stamp,
    source: u32,
    range: Range<u32>,
    spread: Option<u32>,
}

impl RunsBuilder {
    pub fn data_bytes(&self) -> usize {
        self.data_bytes
    }

    /// Adds a checked batch's entries, with consecutive stamps from `first`.
    pub fn add_batch(&mut self, first: Stamp, batch: &Bytes) {
        for (entry, offset) in crate::batch_entries(batch).map_while(Result::ok).zip(0..) {
            let (shard, data) = entry;
            let start = (data.as_ptr().addr() - batch.as_ptr().addr()) as u32;
            self.gather(shard, first.plus(offset), start..start + data.len() as u32, None);
        }
        self.sources.push(batch.clone());
    }

    /// Adds one entry to one shard.
    pub fn add(&mut self, shard: Shard, stamp: Stamp, spread: Option<Spread>, data: Bytes) {
        let number = spread.is_some().then_some(self.spreads.len() as u32);
        self.spreads.extend(spread);
        self.gather(shard, stamp, 0..data.len() as u32, number);
        self.sources.push(data);
    }

    #[inline]
    fn gather(&mut self, shard: Shard, stamp: Stamp, range: Range<u32>, spread: Option<u32>) {
        self.data_bytes += range.len();
        self.order.push(u64::from(shard.0) << 32 | self.entries.len() as u64);
        self.entries.push(Gathered { stamp, source: self.sources.len() as u32, range, spread });
    }

    /// About what [`Self::finish`] will write, and rarely less.
    pub(crate) fn size_hint(&self) -> usize {
        self.data_bytes + self.entries.len() * 6 + self.entries.len().min(256) * 28 + self.spreads.len() * 32
    }

    /// Writes the runs in shard order, and leaves the builder empty.
    pub(crate) fn finish(&mut self, out: &mut Vec<u8>) {
        self.order.sort_unstable();
        for run in self.order.chunk_by(|left, right| left >> 32 == right >> 32) {
            let entries = run.iter().map(|key| &self.entries[*key as u32 as usize]);
            let mut last = entries.clone().map(|entry| entry.stamp).max().unwrap_or_default();
            let start = out.len();
            out.extend_from_slice(&[0; PREFIX_BYTES]);
            put_varint(out, run[0] >> 32);
            last.put(out);
            for entry in entries {
                self.put_entry(entry, last, out);
                last = entry.stamp;
            }
            let length = (out.len() - start - PREFIX_BYTES) as u32;
            out[start + 4..start + 8].copy_from_slice(&length.to_le_bytes());
            let sum = checksum(&out[start + 4..]);
            out[start..start + 4].copy_from_slice(&sum.to_le_bytes());
        }
        self.sources.clear();
        self.spreads.clear();
        self.entries.clear();
        self.order.clear();
        self.data_bytes = 0;
    }

    #[inline]
    fn put_entry(&self, entry: &Gathered, last: Stamp, out: &mut Vec<u8>) {
        let follows = entry.stamp.is_sibling(last) && entry.stamp >= last;
        let flags = if follows { 0 } else { FULL_STAMP } | if entry.spread.is_some() { ATOMIC } else { 0 };
        put_varint(out, (entry.range.len() as u64) << 2 | flags);
        if follows {
            put_varint(out, entry.stamp.tick() - last.tick());
        } else {
            entry.stamp.put(out);
        }
        if let Some(spread) = entry.spread.map(|number| &self.spreads[number as usize]) {
            put_varint(out, spread.shards.len() as u64);
            spread.shards.iter().for_each(|shard| put_varint(out, shard.0.into()));
            spread.slot.put(out);
        }
        let source = &self.sources[entry.source as usize];
        out.extend_from_slice(&source[entry.range.start as usize..entry.range.end as usize]);
    }
}
