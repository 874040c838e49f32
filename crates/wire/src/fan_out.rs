//! Handing one stream's chunks to those who want them: a node's subscribers, or a client's readers.
//!
//! It takes one lookup for each chunk and one step for each delivery, so those who get nothing cost nothing.

use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::{Fragment, Record, Selection, Shard};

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

    /// Deals chunks that lie end to end to [those who name their shards](Self::of_shard). Each gets its chunks in order,
    /// and neighbours as one stretch. So a reader of a whole lane gets a record as one slice, and sorts it once.
    pub fn deal(
        &self,
        chunks: impl Iterator<Item = (Shard, Range<usize>)>,
        mut give: impl FnMut(K, Stretch),
    ) {
        if !self.names_shards() {
            return;
        }
        // The stretches that end with the last chunk, and with this one. Both ascend by key.
        let (mut open, mut next) = (SmallVec::<[(K, Stretch); 4]>::new(), SmallVec::new());
        for (shard, range) in chunks {
            let mut earlier = open.drain(..).peekable();
            for key in self.of_shard(shard) {
                while let Some((passed, stretch)) = earlier.next_if(|(it, _)| *it < key) {
                    give(passed, stretch);
                }
                let before = earlier.next_if(|(it, _)| *it == key);
                let (start, chunks) = before.map_or((range.start, 0), |(_, it)| (it.range.start, it.chunks));
                next.push((key, Stretch { range: start..range.end, chunks: chunks + 1 }));
            }
            earlier.for_each(|(key, stretch)| give(key, stretch));
            std::mem::swap(&mut open, &mut next);
        }
        open.into_iter().for_each(|(key, stretch)| give(key, stretch));
    }
}

/// Some neighbouring chunks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stretch {
    pub range: Range<usize>,
    pub chunks: usize,
}

/// Gathers chunks into a page's fragments.
#[derive(Default)]
pub struct Fragments<F = Bytes> {
    whole: Vec<F>,
    joined: Vec<u8>,
    bytes: usize,
    saved_bytes: usize,
}

impl Fragments {
    /// Adds some whole chunks of `source`, in which compression saves so many bytes. It copies them if they are small.
    #[inline]
    pub fn add(&mut self, source: &Bytes, range: Range<usize>, saved_bytes: usize) {
        self.saved_bytes += saved_bytes;
        self.copy_or_share(&source[range.clone()], || source.slice(range));
    }

    pub fn add_whole(&mut self, fragment: Bytes, saved_bytes: usize) {
        self.saved_bytes += saved_bytes;
        if !fragment.is_empty() {
            self.push(fragment.len(), fragment);
        }
    }
}

impl Fragments<Fragment> {
    /// Adds some whole chunks of `record`. It copies them if they are small.
    #[inline]
    pub fn add_of(&mut self, record: &Record, range: Range<usize>) {
        self.saved_bytes += record.saved_bytes_in(&range);
        self.copy_or_share(&record.bytes()[range.clone()], || Fragment::of(record, range));
    }
}

impl<F: From<Bytes>> Fragments<F> {
    /// Their size once their chunks are expanded.
    pub fn plain_bytes(&self) -> usize {
        self.bytes + self.saved_bytes
    }

    #[inline]
    fn copy_or_share(&mut self, chunks: &[u8], share: impl FnOnce() -> F) {
        if chunks.len() >= JOIN_BELOW_BYTES {
            return self.push(chunks.len(), share());
        }
        self.bytes += chunks.len();
        self.joined.extend_from_slice(chunks);
    }

    fn push(&mut self, bytes: usize, fragment: F) {
        self.end_joined();
        self.bytes += bytes;
        self.whole.push(fragment);
    }

    fn end_joined(&mut self) {
        if !self.joined.is_empty() {
            self.whole.push(Bytes::from(std::mem::take(&mut self.joined)).into());
        }
    }

    /// Also returns what compression saves in them.
    pub fn take(&mut self) -> (Vec<F>, u64) {
        self.end_joined();
        self.bytes = 0;
        (std::mem::take(&mut self.whole), std::mem::take(&mut self.saved_bytes) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_is_dealt_just_the_chunks_that_it_names_in_the_fewest_stretches() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let (mut fan_out, mut end) = (FanOut::default(), 100);
            for key in 0..8 {
                let shards = (0..20).filter(|_| random.usize(..7) < key).map(Shard);
                fan_out.add(key, &Selection::Only(shards.collect()));
            }
            fan_out.add(random.usize(..16), &Selection::All);
            let chunks = Vec::from_iter((0..random.usize(..30)).map(|_| {
                let start = end;
                end += random.usize(1..10);
                (Shard(random.u64(..20)), start..end)
            }));
            let mut dealt = vec![Vec::new(); 16];
            fan_out.deal(chunks.iter().cloned(), |key, stretch| dealt[key].push(stretch));
            for (key, dealt) in dealt.into_iter().enumerate() {
                let is_named = |chunk: &(Shard, _)| fan_out.of_shard(chunk.0).any(|it| it == key);
                let runs = chunks.split(|chunk| !is_named(chunk)).filter(|run| !run.is_empty());
                let expected = runs.map(|run| Stretch {
                    range: run[0].1.start..run[run.len() - 1].1.end,
                    chunks: run.len(),
                });
                assert_eq!(dealt, Vec::from_iter(expected));
            }
        }
    }
}
