//! The buffer that turns one cursor's pages into entries in stamp order.
//!
//! It sorts small places that point into the pages, and makes an [`Entry`] only as one leaves. Atomic
//! entries wait apart, since without them each record's entries come after all of the last one's.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use sennit_wire::{Index, NodeId, RunEntry, Selection, Shard, Stamp, Stream, runs};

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
struct Place {
    stamp: Stamp,
    time_ms: u64,
    /// The number of its source. It wraps.
    source: u32,
    start: u32,
    length: u32,
    shard: Shard,
}

/// A chunk of a page, and how many places point into it.
struct Source {
    bytes: Bytes,
    places: usize,
}

/// Room to sort one chunk in, which all of a reader's buffers share.
#[derive(Default)]
pub struct Scratch {
    places: Vec<Place>,
    keys: Vec<u64>,
}

#[derive(Default)]
pub struct Buffer {
    /// Pages are only queued while the client is locked, and decoded after.
    undecoded: Vec<(Vec<Bytes>, Sieve, Provenance)>,
    places: VecDeque<Place>,
    atomics: VecDeque<Entry>,
    sources: VecDeque<Source>,
    first_source: u32,
    bytes: usize,
    /// Each shard that has lost an entry which the reader wanted, with its cutoff.
    pub trimmed: BTreeMap<Shard, Stamp>,
    /// For a reader that only counts, each tombstone passes for an entry instead. This is then the newest so far.
    pub counted_tombstone: Option<Stamp>,
}

/// What an entry counts for, beyond its data.
const ENTRY_BYTES: usize = size_of::<Place>();

impl Buffer {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How many decoded atomic entries it holds.
    pub fn atomic_entries(&self) -> usize {
        self.atomics.len()
    }

    pub fn is_decoded(&self) -> bool {
        self.undecoded.is_empty()
    }

    #[inline]
    pub fn front(&self) -> Option<Stamp> {
        let plain = self.places.front().map(|place| place.stamp);
        match (plain, self.atomics.front()) {
            (Some(plain), Some(atomic)) => Some(plain.min(atomic.stamp)),
            (plain, atomic) => plain.or(atomic.map(|atomic| atomic.stamp)),
        }
    }

    /// Takes the entry whose stamp [`Self::front`] has just given.
    #[inline]
    pub fn pop(&mut self, front: Stamp) -> Option<Entry> {
        let Some(place) = self.places.pop_front_if(|place| place.stamp == front) else {
            let entry = self.atomics.pop_front()?;
            self.bytes -= entry.bytes() + ENTRY_BYTES;
            return Some(entry);
        };
        self.bytes -= place.length as usize + ENTRY_BYTES;
        let source = &mut self.sources[place.source.wrapping_sub(self.first_source) as usize];
        let data = source.bytes.slice(place.start as usize..(place.start + place.length) as usize);
        source.places -= 1;
        if source.places == 0 {
            source.bytes = Bytes::new();
            self.drop_spent_sources();
        }
        Some(Entry::new(place.stamp, place.time_ms, data, place.shard, None))
    }

    fn drop_spent_sources(&mut self) {
        while self.sources.pop_front_if(|source| source.places == 0).is_some() {
            self.first_source = self.first_source.wrapping_add(1);
        }
    }

    pub fn add(&mut self, chunks: Vec<Bytes>, sieve: Sieve, provenance: Provenance) {
        if !chunks.is_empty() {
            self.bytes += chunks.iter().map(Bytes::len).sum::<usize>();
            self.undecoded.push((chunks, sieve, provenance));
        }
    }

    pub fn decode(&mut self, selection: &Selection, scratch: &mut Scratch) -> Result<(), ReadError> {
        for (chunks, sieve, provenance) in std::mem::take(&mut self.undecoded) {
            let (places, atomics) = (self.places.len(), self.atomics.len());
            for chunk in chunks {
                self.decode_chunk(chunk, selection, &sieve, &provenance, &mut scratch.places)?;
                scratch.move_into(&mut self.places);
            }
            settle(&mut self.places, places, |place| place.stamp);
            settle(&mut self.atomics, atomics, |entry| entry.stamp);
        }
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
        let source = self.first_source.wrapping_add(self.sources.len() as u32);
        out.clear();
        for run in runs(&chunk) {
            let run = run?;
            if !selection.contains(run.shard) {
                continue;
            }
            for entry in run.entries() {
                let entry = entry?;
                // It may stand for one that ends a hold, so it counts while looking ahead too.
                if let Some(tombstone) = entry.tombstone(run.shard) {
                    match &mut self.counted_tombstone {
                        _ if entry.stamp <= sieve.watermark => continue,
                        Some(newest) => *newest = entry.stamp.max(*newest),
                        None => drop(self.trimmed.insert(run.shard, tombstone.cutoff)),
                    }
                }
                if !sieve.keeps(&entry) {
                    continue;
                }
                if entry.stamp <= sieve.watermark {
                    return Err(provenance.blame(run.shard, &entry, sieve));
                }
                let RunEntry { stamp, time_ms, atomic, data, .. } = entry;
                if atomic.is_some() {
                    // It may wait long after its neighbours have gone, and must not pin them.
                    let entry = Entry::new(stamp, time_ms, Bytes::copy_from_slice(data), run.shard, atomic);
                    self.bytes += entry.bytes() + ENTRY_BYTES;
                    self.atomics.push_back(entry);
                } else {
                    let start = (data.as_ptr().addr() - chunk.as_ptr().addr()) as u32;
                    self.bytes += data.len() + ENTRY_BYTES;
                    out.push(Place {
                        stamp,
                        time_ms,
                        source,
                        start,
                        length: data.len() as u32,
                        shard: run.shard,
                    });
                }
            }
        }
        if !out.is_empty() {
            // It gets a reference count of its own, or threads that are handed entries would fight
            // this one for the whole page's.
            self.sources.push_back(Source { bytes: Bytes::from_owner(chunk), places: out.len() });
        }
        Ok(())
    }
}

/// Puts a queue in order, of which the first `sorted` already are.
fn settle<T>(queue: &mut VecDeque<T>, sorted: usize, stamp: impl Fn(&T) -> Stamp) {
    if queue.range(sorted.saturating_sub(1)..).is_sorted_by_key(&stamp) {
        return;
    }
    let all = queue.make_contiguous();
    let lowest = all[sorted..].iter().map(&stamp).min().unwrap_or(Stamp::MAX);
    let settled = all[..sorted].partition_point(|item| stamp(item) <= lowest);
    all[settled..].sort_by_key(stamp);
}

impl Scratch {
    /// Adds the places to `out` in stamp order.
    fn move_into(&mut self, out: &mut VecDeque<Place>) {
        let Self { places, keys } = self;
        let is_one_epoch = places.windows(2).all(|pair| pair[0].stamp.epoch() == pair[1].stamp.epoch());
        if is_one_epoch && places.len() <= 1 << 16 {
            // So it is for a single record. A tick and a number fit one word, and words sort fastest.
            keys.clear();
            keys.extend(places.iter().zip(0..).map(|(place, number)| place.stamp.tick() << 16 | number));
            keys.sort_unstable();
            out.extend(keys.iter().map(|key| places[usize::from(*key as u16)]));
        } else {
            places.sort_by_key(|place| place.stamp);
            out.extend(places.iter());
        }
    }
}
