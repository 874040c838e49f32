//! A hash table for keys that clients choose.
//!
//! Every replica looks up a writer for each append, and among a thousand writers a tree took a third
//! of the deciding thread. The hash is seeded at random, so that no client can make keys collide. So
//! nothing may depend on the table's order.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash, RandomState};
use std::ops::{Deref, DerefMut};

#[derive(Clone, Debug)]
pub struct SeededMap<K, V>(HashMap<K, V, ahash::RandomState>);

impl<K, V> Default for SeededMap<K, V> {
    fn default() -> Self {
        // The standard library's hash has random keys, but takes several times as long.
        let random = RandomState::new();
        let [a, b, c, d] = [0, 1, 2, 3].map(|number: u8| random.hash_one(number));
        Self(HashMap::with_hasher(ahash::RandomState::with_seeds(a, b, c, d)))
    }
}

impl<K, V> Deref for SeededMap<K, V> {
    type Target = HashMap<K, V, ahash::RandomState>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<K, V> DerefMut for SeededMap<K, V> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<K: Eq + Hash, V> FromIterator<(K, V)> for SeededMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(rows: I) -> Self {
        let mut map = Self::default();
        map.extend(rows);
        map
    }
}
