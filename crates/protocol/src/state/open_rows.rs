//! The open rows of a [paged table](super::paged_map): a FIFO queue, with a hash index.
//!
//! A checkpoint encodes them all in order, while the node's appends wait. So they lie side by side in that order, and it takes
//! no lookup. See journal/962.

use std::collections::VecDeque;
use std::hash::Hash;

use super::seeded_map::SeededMap;

#[derive(Clone)]
pub(super) struct OpenRows<K, V> {
    rows: VecDeque<(K, V)>,
    /// Each row's place in the queue, plus `popped`. Both may wrap.
    serials: SeededMap<K, usize>,
    popped: usize,
}

impl<K, V> Default for OpenRows<K, V> {
    fn default() -> Self {
        Self { rows: VecDeque::new(), serials: SeededMap::default(), popped: 0 }
    }
}

impl<K: Copy + Eq + Hash, V> OpenRows<K, V> {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// The oldest comes first.
    pub fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        self.rows.iter()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        Some(&self.rows[self.serials.get(key)?.wrapping_sub(self.popped)].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        Some(&mut self.rows[self.serials.get(key)?.wrapping_sub(self.popped)].1)
    }

    /// The key must be new.
    pub fn push_back(&mut self, key: K, row: V) -> &mut V {
        self.serials.insert(key, self.popped.wrapping_add(self.rows.len()));
        self.rows.push_back((key, row));
        &mut self.rows.back_mut().expect("it was just added").1
    }

    pub fn pop_front(&mut self) -> Option<(K, V)> {
        let (key, row) = self.rows.pop_front()?;
        self.serials.remove(&key);
        self.popped = self.popped.wrapping_add(1);
        Some((key, row))
    }

    /// It takes a pass over the rows, unless there are no keys.
    pub fn remove_all(&mut self, keys: Vec<K>) {
        if !keys.is_empty() {
            keys.iter().for_each(|key| _ = self.serials.remove(key));
            let rows = std::mem::take(&mut self.rows);
            *self = rows.into_iter().filter(|(key, _)| self.serials.contains_key(key)).collect();
        }
    }
}

impl<K: Copy + Eq + Hash, V> FromIterator<(K, V)> for OpenRows<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(rows: I) -> Self {
        let rows = VecDeque::from_iter(rows);
        Self { serials: rows.iter().map(|(key, _)| *key).zip(0..).collect(), rows, popped: 0 }
    }
}
