//! How far recent reads of a stream found nothing.
//!
//! A bookmark moves only with an entry. So each poll of a quiet shard begins at its last entry, and would
//! search all that the lane has logged since. Committed records never change, so the next poll with the
//! same shards and stamp can begin where the last one stopped. See journal/96.

use std::collections::BTreeMap;

use sennit_wire::{Index, Read, Selection, Shard, Stamp};

/// A search is kept until later ones take at least this much memory, and at most twice as much.
const GENERATION_BYTES: usize = 2 << 20;
const SEARCH_BYTES: usize = 128;

/// A search from a stream's beginning, for entries above a stamp.
pub(super) type SearchKey = (Stamp, Selection);

/// Two generations, which approximate an LRU cache.
#[derive(Default)]
pub(super) struct Searches {
    /// For each search, the first record that may have something for it.
    new: BTreeMap<SearchKey, Index>,
    old: BTreeMap<SearchKey, Index>,
    new_bytes: usize,
}

impl Searches {
    /// The search that a new read makes, if it is of that kind. A read of one page may want its header instead.
    pub fn of(read: &Read) -> Option<SearchKey> {
        let is_plain =
            read.seek.depending_on.iter().next().is_none() && !read.selection.contains(Shard::ADMISSIONS);
        (is_plain && read.seek.from <= 1 && read.window_bytes > 0)
            .then(|| (read.seek.after, read.selection.clone()))
    }

    pub fn resume_at(&self, search: &SearchKey) -> Index {
        self.new.get(search).or_else(|| self.old.get(search)).copied().unwrap_or(0)
    }

    pub fn record(&mut self, search: SearchKey, next: Index) {
        let next = next.max(self.resume_at(&search));
        let shard_bytes = if let Selection::Only(shards) = &search.1 { size_of_val(&shards[..]) } else { 0 };
        if self.new.insert(search, next).is_none() {
            self.new_bytes += SEARCH_BYTES + shard_bytes;
        }
        if self.new_bytes >= GENERATION_BYTES {
            (self.old, self.new_bytes) = (std::mem::take(&mut self.new), 0);
        }
    }
}
