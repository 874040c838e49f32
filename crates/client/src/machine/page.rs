//! Turns a page's chunks into entries in stamp order.
//!
//! This is half of a reader's work, and needs nothing but the page. So a large page is decoded by the task that
//! received it, while it is still in that core's cache, and a reader's connections work in parallel. See journal/140.

use bytes::Bytes;
use sennit_wire::{ChunkEntry, Gap, Malformed, ReadAnswer, Response, Shard, Stamp, chunks};

use super::Entry;

/// A fragment smaller than this is copied, so that its entries do not pin a whole receive buffer.
const COPY_BYTES: usize = 2048;

/// Smaller pages are mostly of tails and searches, and are left to whoever asked for them.
const MIN_EARLY_BYTES: usize = 16 << 10;

/// A response, with the work done that needs no access to the client.
pub struct Received {
    pub(crate) response: Response,
    pub(crate) decoded: Option<DecodedPage>,
}

impl From<Response> for Received {
    fn from(response: Response) -> Self {
        let decoded = match &response {
            // Its reader will find out for itself that it is malformed.
            Response::Read { answer: ReadAnswer::Page(page), .. } if page.bytes() >= MIN_EARLY_BYTES => {
                DecodedPage::new(&page.fragments).ok()
            }
            _ => None,
        };
        Self { response, decoded }
    }
}

#[derive(Default)]
pub struct DecodedPage {
    /// The shard of each chunk.
    pub(super) shards: Vec<Shard>,
    /// The entries that have one shard and end no reservation, in stamp order.
    pub(super) plain: Vec<Entry>,
    /// As they came.
    pub(super) atomics: Vec<AtomicEntry>,
    /// Each with its cutoff.
    pub(super) tombstones: Vec<(AtomicEntry, Stamp)>,
    /// Each with its shard and its stamp.
    pub(super) gaps: Vec<(Shard, Stamp, Gap)>,
}

/// An atomic entry, or a tombstone, which may stand for one.
pub(super) struct AtomicEntry {
    pub entry: Entry,
    /// The shard that this copy is on.
    pub shard: Shard,
    /// The reservation that it ends, or zero.
    pub slot: Stamp,
}

impl AtomicEntry {
    fn new(shard: Shard, ChunkEntry { stamp, time_ms, atomic, data, .. }: ChunkEntry) -> Self {
        let slot = atomic.as_ref().map_or(Stamp::ZERO, |spread| spread.reservation);
        // It may wait long after its neighbours have gone, and must not pin them.
        Self { entry: Entry::new(stamp, time_ms, Bytes::copy_from_slice(data), shard, atomic), shard, slot }
    }
}

/// Where a plain entry is in its fragment.
struct EntryLocation {
    stamp: Stamp,
    time_ms: u64,
    shard: Shard,
    start: u32,
    length: u32,
}

impl DecodedPage {
    pub(super) fn new(fragments: &[Bytes]) -> Result<Self, Malformed> {
        let (mut page, mut places, mut keys) = (Self::default(), Vec::new(), Vec::new());
        let page_bytes: usize = fragments.iter().map(Bytes::len).sum();
        for fragment in fragments {
            places.clear();
            page.add_chunks(fragment, &mut places)?;
            if places.is_empty() {
                continue;
            }
            if page.plain.is_empty() {
                page.plain.reserve(places.len() * (page_bytes / fragment.len()).min(fragments.len()));
            }
            // It gets a reference count of its own, or threads that are handed entries would fight
            // this one for the whole page's.
            let source = match fragment.len() < COPY_BYTES {
                true => Bytes::copy_from_slice(fragment),
                false => Bytes::from_owner(fragment.clone()),
            };
            page.plain.extend(in_stamp_order(&mut places, &mut keys).map(|place| {
                let data = source.slice(place.start as usize..(place.start + place.length) as usize);
                Entry::new(place.stamp, place.time_ms, data, place.shard, None)
            }));
        }
        // A record's chunks may be in several fragments.
        if !page.plain.is_sorted_by_key(|entry| entry.stamp) {
            page.plain.sort_by_key(|entry| entry.stamp);
        }
        Ok(page)
    }

    fn add_chunks(&mut self, fragment: &[u8], places: &mut Vec<EntryLocation>) -> Result<(), Malformed> {
        for chunk in chunks(fragment) {
            let chunk = chunk?;
            let (shard, flag) = (chunk.shard, Entry::flag_for(chunk.total));
            self.shards.push(shard);
            for entry in chunk.entries() {
                let mut entry = entry?;
                entry.time_ms |= flag;
                if let Some(tombstone) = entry.tombstone(shard) {
                    self.tombstones.push((AtomicEntry::new(shard, entry), tombstone.cutoff));
                } else if let Some(gap) = entry.gap() {
                    self.gaps.push((shard, entry.stamp, gap));
                } else if entry.atomic.is_some() {
                    self.atomics.push(AtomicEntry::new(shard, entry));
                } else {
                    let ChunkEntry { stamp, time_ms, data, .. } = entry;
                    let start = (data.as_ptr().addr() - fragment.as_ptr().addr()) as u32;
                    places.push(EntryLocation { stamp, time_ms, shard, start, length: data.len() as u32 });
                }
            }
        }
        Ok(())
    }
}

/// `keys` is room to work in.
fn in_stamp_order<'a>(
    places: &'a mut [EntryLocation],
    keys: &'a mut Vec<u64>,
) -> impl Iterator<Item = &'a EntryLocation> {
    let is_one_epoch = places.windows(2).all(|pair| pair[0].stamp.epoch() == pair[1].stamp.epoch());
    keys.clear();
    if is_one_epoch && places.len() <= 1 << 16 {
        // So it is for a single record. A tick and a number fit one word, and words sort fastest.
        keys.extend(places.iter().zip(0..).map(|(place, number)| place.stamp.tick() << 16 | number));
        keys.sort_unstable();
        keys.iter_mut().for_each(|key| *key &= 0xffff);
    } else {
        places.sort_by_key(|place| place.stamp);
        keys.extend(0..places.len() as u64);
    }
    keys.iter().map(|number| &places[*number as usize])
}
