//! Entries, and the buffer that turns one cursor's pages into entries in stamp order.

use std::collections::VecDeque;

use bytes::Bytes;
use sennit_wire::{Malformed, Origin, RunEntry, Selection, Shard, Spread, Stamp, runs};

/// A chunk smaller than this is copied, so that its entries do not pin a whole receive buffer.
const COPY_BYTES: usize = 2048;

/// One entry of the log. Its data may share memory with its neighbours': copy it to keep it long.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Its identity, the same in every region.
    pub stamp: Stamp,
    pub data: Bytes,
    shards: EntryShards,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum EntryShards {
    One(Shard),
    Several(Box<Spread>),
}

impl Entry {
    /// All the shards that it was appended to, ascending, whether or not they are being read.
    pub fn shards(&self) -> &[Shard] {
        match &self.shards {
            EntryShards::One(shard) => std::slice::from_ref(shard),
            EntryShards::Several(spread) => &spread.shards,
        }
    }

    /// The region that it was appended in.
    pub fn origin(&self) -> Origin {
        self.stamp.origin()
    }

    fn weight(&self) -> usize {
        self.data.len() + size_of::<Self>()
    }
}

/// Which of a page's entries are wanted.
#[derive(Clone, Copy)]
pub struct Sieve {
    /// Entries at or below this are before the reader's start.
    pub start: Stamp,
    /// The watermark before the page, which no wanted entry can be at or below.
    pub watermark: Stamp,
    /// Entries that end holds at or below this were found by looking ahead.
    pub found_through: Stamp,
    /// While looking ahead, only entries that end holds at or below this are kept.
    pub finding_through: Option<Stamp>,
}

impl Sieve {
    #[inline]
    fn keeps(&self, entry: &RunEntry) -> bool {
        let slot = entry.atomic.as_ref().map(|spread| spread.slot).filter(|slot| *slot != Stamp::ZERO);
        entry.stamp > self.start
            && slot.is_none_or(|slot| slot > self.found_through)
            && self.finding_through.is_none_or(|through| slot.is_some_and(|slot| slot <= through))
    }
}

#[derive(Default)]
pub struct Buffer {
    /// Pages are only queued while the client is locked, and decoded after.
    undecoded: Vec<(Vec<Bytes>, Sieve)>,
    entries: VecDeque<Entry>,
    bytes: usize,
}

impl Buffer {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_decoded(&self) -> bool {
        self.undecoded.is_empty()
    }

    #[inline]
    pub fn front(&self) -> Option<Stamp> {
        self.entries.front().map(|entry| entry.stamp)
    }

    #[inline]
    pub fn pop(&mut self) -> Option<Entry> {
        self.entries.pop_front().inspect(|entry| self.bytes -= entry.weight())
    }

    pub fn add(&mut self, chunks: Vec<Bytes>, sieve: Sieve) {
        if !chunks.is_empty() {
            self.bytes += chunks.iter().map(Bytes::len).sum::<usize>();
            self.undecoded.push((chunks, sieve));
        }
    }

    /// `fresh` is scratch space, and is left empty.
    pub fn decode(&mut self, selection: &Selection, fresh: &mut Vec<Entry>) -> Result<(), Malformed> {
        for (chunks, sieve) in self.undecoded.drain(..) {
            for chunk in chunks {
                self.bytes -= chunk.len();
                decode_chunk(chunk, selection, &sieve, fresh)?;
            }
        }
        let Some(lowest) = fresh.iter().map(|entry| entry.stamp).min() else { return Ok(()) };
        self.bytes += fresh.iter().map(Entry::weight).sum::<usize>();
        // An entry that ends a hold may belong among those that came before it.
        let settled = self.entries.partition_point(|entry| entry.stamp <= lowest);
        fresh.extend(self.entries.drain(settled..));
        fresh.sort_by_cached_key(|entry| entry.stamp);
        self.entries.extend(fresh.drain(..));
        Ok(())
    }
}

fn decode_chunk(
    chunk: Bytes,
    selection: &Selection,
    sieve: &Sieve,
    out: &mut Vec<Entry>,
) -> Result<(), Malformed> {
    let chunk = if chunk.len() < COPY_BYTES { Bytes::copy_from_slice(&chunk) } else { chunk };
    for run in runs(&chunk) {
        let run = run?;
        if !selection.contains(run.shard) {
            continue;
        }
        for entry in run.entries() {
            let entry = entry?;
            if !sieve.keeps(&entry) {
                continue;
            }
            if entry.stamp <= sieve.watermark {
                return Err(Malformed("an entry is behind its stream's watermark"));
            }
            let data = match sieve.finding_through {
                Some(_) => Bytes::copy_from_slice(entry.data),
                None => chunk.slice_ref(entry.data),
            };
            let shards = entry.atomic.map_or(EntryShards::One(run.shard), EntryShards::Several);
            out.push(Entry { stamp: entry.stamp, data, shards });
        }
    }
    Ok(())
}
