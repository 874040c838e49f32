//! The buffer that turns one cursor's pages into entries in stamp order.
//!
//! It sorts small places that point into the pages, and makes an [`Entry`] only as one leaves.

use std::collections::VecDeque;

use bytes::Bytes;
use sennit_wire::{Index, NodeId, RunEntry, Selection, Shard, Spread, Stamp, Stream, runs};

use super::Entry;
use crate::ReadError;

/// A chunk smaller than this is copied, so that its entries do not pin a whole receive buffer.
const COPY_BYTES: usize = 2048;

/// Which of a page's entries are wanted.
#[derive(Clone, Copy, Debug)]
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

/// Where a page came from, in case it proves to be wrong.
pub struct Provenance {
    pub stream: Stream,
    pub node: NodeId,
    pub from: Index,
    pub through: (Index, Stamp),
    /// The last record that the cursor has taken whole, and its clock.
    pub taken: (Index, Stamp),
    /// The same for the last record in which it has looked ahead.
    pub gleaned: (Index, Stamp),
}

impl Provenance {
    #[cold]
    fn blame(&self, shard: Shard, entry: &RunEntry, sieve: &Sieve) -> ReadError {
        let Self { stream: Stream { lane, origin }, node, from, through, taken, gleaned } = self;
        let (stamp, slot) = (entry.stamp, entry.atomic.as_ref().map(|spread| spread.slot));
        ReadError::OutOfOrder(format!(
            "entry {stamp} on shard {shard}, slot {slot:?}; from node {node}, lane {lane}, origin {origin}, \
             record {from} through {through:?}; taken {taken:?}, gleaned {gleaned:?}, {sieve:?}"
        ))
    }
}

/// Where an entry is.
#[derive(Clone, Copy)]
pub struct Place {
    stamp: Stamp,
    /// The number of its source. It wraps.
    source: u32,
    start: u32,
    length: u32,
    shard: Shard,
}

/// Bytes that places point into: a chunk of a page, or a single atomic entry.
struct Source {
    bytes: Bytes,
    spread: Option<Box<Spread>>,
    places: u32,
}

#[derive(Default)]
pub struct Buffer {
    /// Pages are only queued while the client is locked, and decoded after.
    undecoded: Vec<(Vec<Bytes>, Sieve, Provenance)>,
    places: VecDeque<Place>,
    sources: VecDeque<Source>,
    first_source: u32,
    bytes: usize,
}

impl Place {
    fn weight(&self) -> usize {
        self.length as usize + size_of::<Self>()
    }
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
        self.places.front().map(|place| place.stamp)
    }

    #[inline]
    pub fn pop(&mut self) -> Option<Entry> {
        let place = self.places.pop_front()?;
        self.bytes -= place.weight();
        let source = &mut self.sources[place.source.wrapping_sub(self.first_source) as usize];
        let data = source.bytes.slice(place.start as usize..(place.start + place.length) as usize);
        let entry = Entry::new(place.stamp, data, place.shard, source.spread.take());
        source.places -= 1;
        if source.places == 0 {
            source.bytes = Bytes::new();
            self.drop_spent_sources();
        }
        Some(entry)
    }

    fn drop_spent_sources(&mut self) {
        while self.sources.front().is_some_and(|source| source.places == 0) {
            self.sources.pop_front();
            self.first_source = self.first_source.wrapping_add(1);
        }
    }

    pub fn add(&mut self, chunks: Vec<Bytes>, sieve: Sieve, provenance: Provenance) {
        if !chunks.is_empty() {
            self.bytes += chunks.iter().map(Bytes::len).sum::<usize>();
            self.undecoded.push((chunks, sieve, provenance));
        }
    }

    /// `fresh` is scratch space, and is left empty.
    pub fn decode(&mut self, selection: &Selection, fresh: &mut Vec<Place>) -> Result<(), ReadError> {
        let by_stamp = |place: &Place| place.stamp;
        for (chunks, sieve, provenance) in std::mem::take(&mut self.undecoded) {
            for chunk in chunks {
                // A chunk is usually one record, so this small sort leaves the large one nothing to do.
                let before = fresh.len();
                self.decode_chunk(chunk, selection, &sieve, &provenance, fresh)?;
                fresh[before..].sort_unstable_by_key(by_stamp);
            }
        }
        let Some(lowest) = fresh.iter().map(by_stamp).min() else { return Ok(()) };
        self.bytes += fresh.iter().map(Place::weight).sum::<usize>();
        // An entry that ends a hold may belong among those that came before it.
        let settled = self.places.partition_point(|place| by_stamp(place) <= lowest);
        fresh.extend(self.places.drain(settled..));
        fresh.sort_by_key(by_stamp);
        self.places.extend(fresh.iter());
        fresh.clear();
        Ok(())
    }

    fn decode_chunk(
        &mut self,
        chunk: Bytes,
        selection: &Selection,
        sieve: &Sieve,
        provenance: &Provenance,
        out: &mut Vec<Place>,
    ) -> Result<(), ReadError> {
        self.bytes -= chunk.len();
        let chunk = if chunk.len() < COPY_BYTES { Bytes::copy_from_slice(&chunk) } else { chunk };
        let (mut shared, mut places) = (None, 0);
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
                    return Err(provenance.blame(run.shard, &entry, sieve));
                }
                let (source, start) = if entry.atomic.is_some() {
                    // It may wait long after its neighbours have gone, and must not pin them.
                    (self.add_source(Bytes::copy_from_slice(entry.data), entry.atomic), 0)
                } else {
                    places += 1;
                    let source = *shared.get_or_insert_with(|| self.add_source(chunk.clone(), None));
                    (source, (entry.data.as_ptr().addr() - chunk.as_ptr().addr()) as u32)
                };
                let length = entry.data.len() as u32;
                out.push(Place { stamp: entry.stamp, source, start, length, shard: run.shard });
            }
        }
        if let Some(source) = shared {
            self.sources[source.wrapping_sub(self.first_source) as usize].places = places;
        }
        Ok(())
    }

    fn add_source(&mut self, bytes: Bytes, spread: Option<Box<Spread>>) -> u32 {
        self.sources.push_back(Source { bytes, spread, places: 1 });
        self.first_source.wrapping_add(self.sources.len() as u32 - 1)
    }
}
