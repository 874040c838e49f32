//! A hash table for keys that clients choose.
//!
//! Every replica looks up a writer for each append, and among a thousand writers a tree took a third
//! of the deciding thread. The hash is seeded at random, so that no client can make keys collide. So
//! nothing may depend on the table's order.

use std::collections::HashMap;
use std::hash::Hash;
use std::ops::{Deref, DerefMut};

#[derive(Clone, Debug)]
pub struct SeededMap<K, V>(HashMap<K, V>);

impl<K, V> Default for SeededMap<K, V> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<K, V> Deref for SeededMap<K, V> {
    type Target = HashMap<K, V>;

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
        Self(HashMap::from_iter(rows))
    }
}
