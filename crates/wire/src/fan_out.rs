//! Handing one stream's chunks to those who want them: a node's subscribers, or a client's readers.
//!
//! It takes one lookup for each chunk and one step for each delivery, so those who get nothing cost nothing.

use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::{Selection, Shard};

/// Smaller chunks are copied into one fragment. Framing would copy them anyway, and each fragment costs both ends.
const JOIN_BELOW_BYTES: usize = 2048;

/// Who wants which shards of one stream. Each list ascends, and none in the map is empty.
pub struct FanOut<K> {
    of_all: Vec<K>,
    of_shard: FxHashMap<Shard, SmallVec<[K; 2]>>,
}

impl<K> Default for FanOut<K> {
    fn default() -> Self {
        Self { of_all: Vec::new(), of_shard: FxHashMap::default() }
    }
}

impl<K: Copy + Ord> FanOut<K> {
    /// Returns the part of the selection that nobody had named.
    pub fn add(&mut self, key: K, selection: &Selection) -> Selection {
        let Selection::Only(shards) = selection else {
            let was_empty = self.of_all.is_empty();
            if let Err(place) = self.of_all.binary_search(&key) {
                self.of_all.insert(place, key);
            }
            return if was_empty { Selection::All } else { Selection::NONE };
        };
        let mut new = Vec::new();
        for shard in shards {
            let keys = self.of_shard.entry(*shard).or_default();
            if keys.is_empty() {
                new.push(*shard);
            }
            if let Err(place) = keys.binary_search(&key) {
                keys.insert(place, key);
            }
        }
        Selection::Only(new)
    }

    /// Returns the part of the selection that nobody names any more.
    pub fn remove(&mut self, key: K, selection: &Selection) -> Selection {
        let Selection::Only(shards) = selection else {
            self.of_all.retain(|it| *it != key);
            return if self.of_all.is_empty() { Selection::All } else { Selection::NONE };
        };
        let mut unwanted = Vec::new();
        for shard in shards {
            let Some(keys) = self.of_shard.get_mut(shard) else { continue };
            if let Ok(place) = keys.binary_search(&key) {
                keys.remove(place);
            }
            if keys.is_empty() {
                self.of_shard.remove(shard);
                unwanted.push(*shard);
            }
        }
        Selection::Only(unwanted)
    }

    pub fn wants(&self, key: K, shard: Shard) -> bool {
        self.wants_with_all(key, shard)
            || self.of_shard.get(&shard).is_some_and(|keys| keys.binary_search(&key).is_ok())
    }

    fn wants_with_all(&self, key: K, shard: Shard) -> bool {
        shard.is_numbered() && self.of_all.binary_search(&key).is_ok()
    }

    /// Those who want [`Selection::All`].
    pub fn of_all(&self) -> &[K] {
        &self.of_all
    }

    /// Those who have named any of a selection, in the same way. Some may come twice.
    pub fn naming(&self, selection: &Selection) -> Vec<K> {
        match selection {
            Selection::All => self.of_all.clone(),
            Selection::Only(shards) => {
                shards.iter().filter_map(|it| self.of_shard.get(it)).flatten().copied().collect()
            }
        }
    }

    pub fn names_shards(&self) -> bool {
        !self.of_shard.is_empty()
    }

    /// Those who name the shard, and do not get it with all the others.
    pub fn of_shard(&self, shard: Shard) -> impl Iterator<Item = K> {
        let keys = self.of_shard.get(&shard).into_iter().flatten().copied();
        keys.filter(move |key| !self.wants_with_all(*key, shard))
    }
}

/// Gathers chunks into a page's fragments.
#[derive(Default)]
pub struct Fragments {
    whole: Vec<Bytes>,
    joined: Vec<u8>,
    bytes: usize,
}

impl Fragments {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds some whole chunks of `source`. It copies them if they are small.
    #[inline]
    pub fn add(&mut self, source: &Bytes, range: Range<usize>) {
        if range.len() >= JOIN_BELOW_BYTES {
            return self.add_whole(source.slice(range));
        }
        self.bytes += range.len();
        self.joined.extend_from_slice(&source[range]);
    }

    pub fn add_whole(&mut self, fragment: Bytes) {
        if fragment.is_empty() {
            return;
        }
        self.end_joined();
        self.bytes += fragment.len();
        self.whole.push(fragment);
    }

    fn end_joined(&mut self) {
        if !self.joined.is_empty() {
            self.whole.push(std::mem::take(&mut self.joined).into());
        }
    }

    pub fn take(&mut self) -> Vec<Bytes> {
        self.end_joined();
        self.bytes = 0;
        std::mem::take(&mut self.whole)
    }
}
