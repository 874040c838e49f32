//! A hash table for keys that clients choose.
//!
//! Every replica looks up a writer for each append, and among a thousand writers a tree took a third
//! of the deciding thread. The hash is seeded at random, so that no client can make keys collide. So
//! nothing may depend on the table's order, and it is encoded sorted.

use std::collections::HashMap;
use std::hash::Hash;
use std::ops::{Deref, DerefMut};

use sennit_wire::{Decoder, Encoder, Malformed, Wire};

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

impl<K: Wire + Ord + Hash, V: Wire> Wire for SeededMap<K, V> {
    fn describe(schema: &mut sennit_wire::Schema) {
        Vec::<(K, V)>::describe(schema);
    }

    fn encode(&self, out: &mut Encoder) {
        let mut rows: Vec<_> = self.iter().collect();
        rows.sort_unstable_by_key(|(key, _)| *key);
        out.varint(rows.len() as u64);
        for (key, value) in rows {
            key.encode(out);
            value.encode(out);
        }
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        HashMap::decode(input).map(Self)
    }
}
