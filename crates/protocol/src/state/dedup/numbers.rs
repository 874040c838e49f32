//! The numbers of a named writer's last atomic appends, packed.
//!
//! ```text
//! packed   first  (gap | 0 repeats)…
//! ```
//!
//! Numbers rise, often in equal steps, so most gaps take a byte or nothing. New ones wait in a short list, so that the
//! packing is seldom done.

use bytes::Bytes;
use sennit_wire::{Decoder, Encoder, Malformed, Schema, WRITER_WINDOW, Wire, put_varint, take_varint};

use crate::state::legacy::{self, PAGED_SINCE, Paged};

/// How many of a named writer's atomic appends it can ask about when it opens again.
pub const LISTED_ATOMICS: usize = WRITER_WINDOW as usize;

const MAX_UNPACKED: usize = 64;

#[derive(Clone, Debug, Default)]
pub struct Numbers {
    packed: Bytes,
    /// In any order. They may push out some that are packed.
    unpacked: Vec<u64>,
    forgotten_through: u64,
}

impl Numbers {
    pub fn insert(&mut self, number: u64) {
        self.unpacked.push(number);
        if self.unpacked.len() >= MAX_UNPACKED {
            self.pack();
        }
    }

    pub fn weight(&self) -> usize {
        self.unpacked.len() + self.packed.len() / size_of::<u128>()
    }

    /// The highest numbers, ascending, and the highest that is no longer among them.
    pub fn listed(&self) -> (Vec<u64>, u64) {
        let (mut all, mut input, mut gap) = (Vec::<u64>::new(), &self.packed[..], 0);
        all.extend(take_varint(&mut input));
        while let (Ok(word), Some(&last)) = (take_varint(&mut input), all.last()) {
            let count = if word == 0 { take_varint(&mut input).unwrap_or(0) } else { 1 };
            gap = if word == 0 { gap } else { word };
            let count = count.min(LISTED_ATOMICS.saturating_sub(all.len()) as u64);
            all.extend((1..count + 1).map(|steps| last.wrapping_add(steps.wrapping_mul(gap))));
        }
        if !self.unpacked.is_empty() {
            all.extend(&self.unpacked);
            all.sort();
            all.dedup();
        }
        let dropped = all.drain(..all.len().saturating_sub(LISTED_ATOMICS)).next_back();
        (all, self.forgotten_through.max(dropped.unwrap_or(0)))
    }

    fn pack(&mut self) {
        let (listed, forgotten_through) = self.listed();
        let (mut packed, mut pairs) =
            (Vec::new(), listed.windows(2).map(|pair| pair[1] - pair[0]).peekable());
        listed.first().into_iter().for_each(|first| put_varint(&mut packed, *first));
        while let Some(gap) = pairs.next() {
            put_varint(&mut packed, gap);
            match std::iter::from_fn(|| pairs.next_if_eq(&gap)).count() {
                0 => {}
                1 => put_varint(&mut packed, gap),
                repeats => [0, repeats as u64].into_iter().for_each(|word| put_varint(&mut packed, word)),
            }
        }
        *self = Self { packed: Bytes::copy_from_slice(&packed), unpacked: Vec::new(), forgotten_through };
    }
}

impl Wire for Numbers {
    fn describe(schema: &mut Schema) {
        <(Vec<u64>, u64)>::describe(schema);
        schema.field_since(PAGED_SINCE, Bytes::describe);
    }

    fn encode(&self, out: &mut Encoder) {
        legacy::encode_paged(self, out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        legacy::decode_paged(input)
    }
}

impl Paged for Numbers {
    /// With `forgotten_through`.
    type List = (Vec<u64>, u64);

    fn from_list((unpacked, forgotten_through): Self::List) -> Result<Self, Malformed> {
        let mut numbers = Self { packed: Bytes::new(), unpacked, forgotten_through };
        numbers.pack();
        Ok(numbers)
    }

    #[cfg(test)]
    fn to_list(&self) -> Self::List {
        self.listed()
    }

    fn encode_pages(&self, out: &mut Encoder) {
        self.unpacked.encode(out);
        self.forgotten_through.encode(out);
        self.packed.encode(out);
    }

    fn decode_pages(input: &mut Decoder) -> Result<Self, Malformed> {
        let (unpacked, forgotten_through) = Wire::decode(input)?;
        Ok(Self { unpacked, forgotten_through, packed: Bytes::decode(input)? })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn it_lists_what_a_plain_set_of_the_highest_does() {
        for seed in 0..8 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut numbers, mut plain, mut forgotten) = (Numbers::default(), BTreeSet::new(), 0);
            let (mut newest, mut gap) = ([0, u64::MAX - 20_000][seed as usize % 2], 1);
            for _ in 0..10_000 {
                if random.u64(..=seed) == 0 {
                    gap = 1 << random.u32(..=6 * seed as u32 % 40);
                }
                newest = u64::saturating_add(newest, gap);
                let number = match random.u32(..50) {
                    0 => random.u64(..=newest),
                    1 => newest.saturating_sub(random.u64(..9)),
                    2 => 0,
                    _ => newest,
                };
                numbers.insert(number);
                plain.insert(number);
                if plain.len() > LISTED_ATOMICS {
                    forgotten = plain.pop_first().unwrap().max(forgotten);
                }
                if random.u32(..200) == 0 {
                    let version = random.u32(4..=PAGED_SINCE);
                    numbers = Wire::from_versioned_bytes(numbers.to_versioned_bytes(version)).unwrap();
                    assert_eq!(numbers.listed(), (Vec::from_iter(plain.clone()), forgotten));
                }
            }
            assert_eq!(numbers.to_bytes(), (plain, forgotten).to_bytes());
        }
    }
}
