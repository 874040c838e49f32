//! The directories and blocks that a node has lately read from its bucket. A page is much smaller than a block.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Condvar, Mutex};

use sennit_wire::Record;

use super::ObjectDirectory;
use super::pages::FrameChunks;

/// An object's id, and where some bytes of it begin and end.
type CacheKey = (u64, u64, u64);

#[derive(Debug)]
pub(crate) struct ObjectCache {
    pub(super) directories: Lru<ObjectDirectory>,
    pub(super) blocks: Lru<BlockPart>,
}

/// Its key says which it is.
#[derive(Debug)]
pub(super) enum BlockPart {
    /// A whole block, or its headers.
    Rows(Vec<Record>),
    Frames(FrameChunks),
}

impl BlockPart {
    pub fn rows(&self) -> &[Record] {
        let Self::Rows(rows) = self else {
            unreachable!("rows begin with their headers, and frames follow those")
        };
        rows
    }

    pub fn frames(&self) -> &FrameChunks {
        let Self::Frames(frames) = self else {
            unreachable!("rows begin with their headers, and frames follow those")
        };
        frames
    }
}

impl ObjectCache {
    pub fn new(bytes: u64) -> Self {
        Self { directories: Lru::new(bytes / 8), blocks: Lru::new(bytes - bytes / 8) }
    }
}

/// Evicts the least recently used.
#[derive(Debug)]
pub(super) struct Lru<T> {
    max_bytes: u64,
    contents: Mutex<Contents<T>>,
    loaded: Condvar,
}

#[derive(Debug)]
struct Contents<T> {
    /// Each with its size, and when it was last used.
    values: BTreeMap<CacheKey, (Arc<T>, u64, u64)>,
    by_use: BTreeMap<u64, CacheKey>,
    loading: BTreeSet<CacheKey>,
    uses: u64,
    bytes: u64,
}

impl<T> Lru<T> {
    fn new(max_bytes: u64) -> Self {
        let contents = Contents {
            values: BTreeMap::new(),
            by_use: BTreeMap::new(),
            loading: BTreeSet::new(),
            uses: 0,
            bytes: 0,
        };
        Self { max_bytes, contents: Mutex::new(contents), loaded: Condvar::new() }
    }

    pub fn contains(&self, key: CacheKey) -> bool {
        self.contents.lock().expect("nothing panics under this lock").values.contains_key(&key)
    }

    /// `load` gives a value and its size. Readers of many shards want the same block at once, so a thread waits for
    /// one that is loading it already. If that fails, each tries for itself, so that timeouts do not add up.
    pub fn get(&self, key: CacheKey, load: impl FnOnce() -> io::Result<(T, u64)>) -> io::Result<Arc<T>> {
        let lock = || self.contents.lock().expect("nothing panics under this lock");
        let contents = lock();
        let is_first = !contents.loading.contains(&key);
        let waited = self.loaded.wait_while(contents, |it| it.loading.contains(&key));
        let mut contents = waited.expect("nothing panics under this lock");
        let (value, bytes) = match contents.remove(key) {
            Some(cached) => cached,
            None => {
                contents.loading.extend(is_first.then_some(key));
                drop(contents);
                let outcome = load();
                contents = lock();
                if is_first {
                    contents.loading.remove(&key);
                    self.loaded.notify_all();
                }
                let (value, bytes) = outcome?;
                contents.remove(key);
                (Arc::new(value), bytes)
            }
        };
        while contents.bytes + bytes > self.max_bytes
            && let Some((_, &oldest)) = contents.by_use.first_key_value()
        {
            contents.remove(oldest);
        }
        contents.insert(key, value.clone(), bytes);
        Ok(value)
    }
}

impl<T> Contents<T> {
    fn insert(&mut self, key: CacheKey, value: Arc<T>, bytes: u64) {
        (self.uses, self.bytes) = (self.uses + 1, self.bytes + bytes);
        self.by_use.insert(self.uses, key);
        self.values.insert(key, (value, bytes, self.uses));
    }

    fn remove(&mut self, key: CacheKey) -> Option<(Arc<T>, u64)> {
        let (value, bytes, used) = self.values.remove(&key)?;
        self.by_use.remove(&used);
        self.bytes -= bytes;
        Some((value, bytes))
    }
}

#[cfg(test)]
mod tests {
    use std::thread;
    use std::time::Duration;

    use super::*;

    /// BUG-2780.
    #[test]
    fn a_block_that_is_being_loaded_is_not_loaded_again() {
        let cache = Lru::new(10);
        thread::scope(|scope| {
            let load = || {
                scope.spawn(|| assert_eq!(*cache.get((1, 0, 1), || Ok(("second", 1))).unwrap(), "first"));
                thread::sleep(Duration::from_millis(50));
                Ok(("first", 1))
            };
            cache.get((1, 0, 1), load).unwrap();
        });
    }
}
