//! The buffer that holds one cursor's entries in stamp order.
//!
//! Atomic entries wait apart, since without them each page's entries come after all of the last one's.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use sennit_wire::{Epoch, Gap, Index, NodeId, Page, Selection, Shard, Stamp, Stream, Time};

use crate::ReadError;
use crate::machine::Entry;
use crate::machine::page::{AtomicEntry, DecodedPage};

/// Which of a page's entries are wanted.
#[derive(Clone, Copy, Debug)]
pub struct Filter {
    /// Entries at or below this are before the reader's start.
    pub start: Stamp,
    /// Entries above this will be fetched again, with those of more shards.
    pub end: Stamp,
    /// The watermark before the page, which no wanted entry can be at or below.
    pub watermark: Stamp,
    /// Entries that end reservations at or below this were found by looking ahead.
    pub found_through: Stamp,
    /// While looking ahead, only entries that end reservations at or below this are kept.
    pub finding_through: Option<Stamp>,
}

impl Filter {
    /// `slot` is the reservation that the entry ends, or zero.
    #[inline]
    fn keeps(&self, stamp: Stamp, slot: Stamp) -> bool {
        let slot = Some(slot).filter(|slot| *slot != Stamp::ZERO);
        stamp > self.start
            && stamp <= self.end
            && slot.is_none_or(|slot| slot > self.found_through)
            && self.finding_through.is_none_or(|through| slot.is_some_and(|slot| slot <= through))
    }
}

/// Where a page came from, in case it proves to be wrong.
pub struct PageOrigin {
    pub stream: Stream,
    pub node: NodeId,
    pub arrived: Time,
    pub from: Index,
    pub through: (Index, Stamp),
    /// The last record that the cursor has taken whole, and its clock.
    pub taken: (Index, Stamp),
    /// The same for the last record in which it has looked ahead.
    pub found_ahead: (Index, Stamp),
}

impl PageOrigin {
    #[cold]
    fn blame(&self, entry: &Entry, slot: Option<Stamp>, filter: &Filter) -> ReadError {
        let Self { stream: Stream { lane, origin }, node, from, through, taken, found_ahead, .. } = self;
        let (stamp, shards) = (entry.stamp, entry.shards());
        ReadError::OutOfOrder(format!(
            "entry {stamp} on {shards:?}, slot {slot:?}; from node {node}, lane {lane}, origin {origin}, \
             record {from} through {through:?}; taken {taken:?}, gleaned {found_ahead:?}, {filter:?}"
        ))
    }
}

/// A page that has yet to be taken apart. Pages are only queued while the client is locked.
struct QueuedPage {
    fragments: Vec<Bytes>,
    plain_bytes: usize,
    decoded: Option<DecodedPage>,
    filter: Filter,
    provenance: PageOrigin,
}

#[derive(Default)]
pub struct Buffer {
    undecoded: Vec<QueuedPage>,
    plain: VecDeque<Entry>,
    atomics: VecDeque<Entry>,
    /// When each decoded page came, and its highest entry.
    arrivals: VecDeque<(Time, Stamp)>,
    bytes: usize,
    /// Each shard that has lost an entry which the reader wanted, with its cutoff.
    pub trimmed: BTreeMap<Shard, Stamp>,
    /// The first place at which entries that the reader wanted are lost.
    pub gap: Option<Gap>,
    /// The stamp of that gap's mark, which no lost entry is above.
    pub gap_end: Stamp,
    /// For a reader that only counts, each tombstone passes for an entry instead. This is then the newest so far.
    pub counted_tombstone: Option<Stamp>,
}

/// What an entry counts for, beyond its data.
const ENTRY_BYTES: usize = size_of::<Entry>();

impl Buffer {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// About how many of its bytes are of entries above this stamp, if all entries are of one size.
    pub fn bytes_above(&self, stamp: Stamp) -> usize {
        let above =
            |entries: &VecDeque<Entry>| entries.len() - entries.partition_point(|it| it.stamp <= stamp);
        let entry_bytes = self.bytes.div_ceil((self.plain.len() + self.atomics.len()).max(1));
        self.bytes.min(entry_bytes * (above(&self.plain) + above(&self.atomics)))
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
        let plain = self.plain.front().map(|entry| entry.stamp);
        match (plain, self.atomics.front()) {
            (Some(plain), Some(atomic)) => Some(plain.min(atomic.stamp)),
            (plain, atomic) => plain.or(atomic.map(|atomic| atomic.stamp)),
        }
    }

    /// Those that are decoded, in no order.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.plain.iter().chain(&self.atomics)
    }

    /// The epochs that its plain entries have, ascending.
    pub fn epochs(&self) -> impl Iterator<Item = Epoch> {
        let epoch_at = |place| self.plain.get(place).map(|entry: &Entry| entry.stamp.epoch());
        std::iter::successors(epoch_at(0), move |last| {
            epoch_at(self.plain.partition_point(|entry| entry.stamp.epoch() <= *last))
        })
    }

    /// Takes the entry whose stamp [`Self::front`] has just given.
    #[inline]
    pub fn pop(&mut self, front: Stamp) -> Option<Entry> {
        let is_plain = self.plain.front().is_some_and(|entry| entry.stamp == front);
        let entry = if is_plain { &mut self.plain } else { &mut self.atomics }.pop_front()?;
        self.bytes -= entry.bytes() + ENTRY_BYTES;
        Some(entry)
    }

    /// No entry that was popped since the last call came before this time.
    pub fn take_oldest_arrival(&mut self) -> Option<Time> {
        let (oldest, front) = (self.arrivals.front()?.0, self.front().unwrap_or(Stamp::MAX));
        while self.arrivals.pop_front_if(|(_, highest)| *highest < front).is_some() {}
        Some(oldest)
    }

    pub fn add(&mut self, page: Page, decoded: Option<DecodedPage>, filter: Filter, provenance: PageOrigin) {
        let (plain_bytes, fragments) = (page.plain_bytes(), page.fragments);
        if !fragments.is_empty() {
            self.bytes += plain_bytes;
            self.undecoded.push(QueuedPage { fragments, plain_bytes, decoded, filter, provenance });
        }
    }

    pub fn decode(&mut self, selection: &Selection) -> Result<(), ReadError> {
        for QueuedPage { fragments, plain_bytes, decoded, filter, provenance } in
            std::mem::take(&mut self.undecoded)
        {
            self.bytes -= plain_bytes;
            let DecodedPage { shards, mut plain, mut atomics, tombstones, gaps } =
                decoded.map_or_else(|| DecodedPage::new(&fragments), Ok)?;
            let is_wanted = |it: &&(Shard, Stamp, Gap)| {
                selection.contains(it.0) && it.1 > filter.watermark && it.2.after < filter.end
            };
            if let (None, Some(&(_, end, gap))) = (self.gap, gaps.iter().find(is_wanted)) {
                (self.gap, self.gap_end) = (Some(gap), end);
            }
            // One may stand for an entry that ends a reservation, so they count while looking ahead too.
            for (tombstone, cutoff) in tombstones {
                if tombstone.entry.stamp <= filter.watermark || !selection.contains(tombstone.shard) {
                    continue;
                }
                match &mut self.counted_tombstone {
                    Some(newest) => *newest = tombstone.entry.stamp.max(*newest),
                    None => drop(self.trimmed.insert(tombstone.shard, cutoff)),
                }
                atomics.push(tombstone);
            }
            if !shards.iter().all(|shard| selection.contains(*shard)) {
                plain.retain(|entry| selection.contains(entry.shards()[0]));
                atomics.retain(|it| selection.contains(it.shard));
            }
            plain.truncate(plain.partition_point(|entry| entry.stamp <= filter.end));
            plain.drain(..plain.partition_point(|entry| !filter.keeps(entry.stamp, Stamp::ZERO)));
            atomics.retain(|it| filter.keeps(it.entry.stamp, it.slot));
            let atomic_slots = atomics.iter().map(|it| (&it.entry, Some(it.slot)));
            let mut lowest = plain.first().map(|entry| (entry, None)).into_iter().chain(atomic_slots);
            if let Some((entry, slot)) = lowest.find(|(entry, _)| entry.stamp <= filter.watermark) {
                return Err(provenance.blame(entry, slot, &filter));
            }
            let stamps =
                plain.last().into_iter().chain(atomics.iter().map(|it| &it.entry)).map(|it| it.stamp);
            self.arrivals.extend(stamps.max().map(|highest| (provenance.arrived, highest)));
            self.bytes += insert(&mut self.plain, plain);
            let mut atomics: Vec<_> = atomics.into_iter().map(|AtomicEntry { entry, .. }| entry).collect();
            atomics.sort_by_key(|entry| entry.stamp);
            self.bytes += insert(&mut self.atomics, atomics);
        }
        Ok(())
    }
}

/// Adds entries to a queue, both in stamp order, and returns what they count for.
fn insert(queue: &mut VecDeque<Entry>, entries: Vec<Entry>) -> usize {
    let bytes = entries.iter().map(|entry| entry.bytes() + ENTRY_BYTES).sum();
    let lowest = entries.first().map_or(Stamp::MAX, |entry| entry.stamp);
    let is_overlapping = queue.back().is_some_and(|last| last.stamp > lowest);
    let overlap = is_overlapping.then(|| queue.partition_point(|entry| entry.stamp <= lowest));
    queue.extend(entries);
    if let Some(start) = overlap {
        queue.make_contiguous()[start..].sort_by_key(|entry| entry.stamp);
    }
    bytes
}
