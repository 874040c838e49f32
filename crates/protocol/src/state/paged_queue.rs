//! A queue whose middle stays encoded, in immutable pages, for the same reason as a [paged map](super::paged_map)'s rows.

use std::collections::VecDeque;
use std::fmt;

use bytes::Bytes;
use sennit_wire::{Decoder, Encoder, Malformed, Schema, Wire};

use super::legacy::{self, PAGED_SINCE, Paged};
use super::paged_map::SOUND;

/// Every page has exactly this many, so it is part of the format.
const PAGE_ITEMS: usize = 512;

#[derive(Clone)]
pub struct PagedQueue<T> {
    front: VecDeque<T>,
    pages: VecDeque<Bytes>,
    back: Vec<T>,
}

impl<T> Default for PagedQueue<T> {
    fn default() -> Self {
        Self { front: VecDeque::new(), pages: VecDeque::new(), back: Vec::new() }
    }
}

impl<T: Wire + Copy> PagedQueue<T> {
    pub fn len(&self) -> usize {
        self.front.len() + self.pages.len() * PAGE_ITEMS + self.back.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = T> {
        self.front.iter().copied().chain(self.pages.iter().flat_map(items)).chain(self.back.iter().copied())
    }

    pub fn push_back(&mut self, item: T) {
        self.back.push(item);
        if self.back.len() == PAGE_ITEMS {
            let mut page = Encoder::default();
            self.back.drain(..).for_each(|item| item.encode(&mut page));
            self.pages.push_back(Bytes::copy_from_slice(&page.into_bytes()));
        }
    }

    pub fn pop_front(&mut self) -> Option<T> {
        if self.front.is_empty() {
            match self.pages.pop_front() {
                Some(page) => self.front.extend(items::<T>(&page)),
                None => self.front.extend(self.back.drain(..)),
            }
        }
        self.front.pop_front()
    }
}

fn items<T: Wire>(page: &Bytes) -> impl Iterator<Item = T> + use<T> {
    Decoder::new(page.clone()).into_items().map(|item| item.expect(SOUND))
}

impl<T: Wire + Copy> Wire for PagedQueue<T> {
    fn describe(schema: &mut Schema) {
        Vec::<T>::describe(schema);
        schema.field_since(PAGED_SINCE, <(Vec<Bytes>, Vec<T>)>::describe);
    }

    fn encode(&self, out: &mut Encoder) {
        legacy::encode_paged(self, out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        legacy::decode_paged(input)
    }
}

impl<T: Wire + Copy> Paged for PagedQueue<T> {
    type List = Vec<T>;

    fn from_list(list: Vec<T>) -> Result<Self, Malformed> {
        let mut queue = Self::default();
        list.into_iter().for_each(|item| queue.push_back(item));
        Ok(queue)
    }

    #[cfg(test)]
    fn to_list(&self) -> Vec<T> {
        self.iter().collect()
    }

    fn encode_pages(&self, out: &mut Encoder) {
        self.front.encode(out);
        self.pages.encode(out);
        self.back.encode(out);
    }

    fn decode_pages(input: &mut Decoder) -> Result<Self, Malformed> {
        let (front, pages) = Wire::decode(input)?;
        let mut queue = Self { front, pages, back: Vec::new() };
        Vec::decode(input)?.into_iter().for_each(|item| queue.push_back(item));
        Ok(queue)
    }
}

impl<T: Wire + Copy + fmt::Debug> fmt::Debug for PagedQueue<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_does_what_a_plain_queue_does_and_is_read_from_one() {
        let mut random = fastrand::Rng::with_seed(0);
        let (mut paged, mut plain) = (PagedQueue::default(), VecDeque::new());
        for _ in 0..300 {
            for item in (0..random.u64(..1500)).map(|_| random.u64(..)) {
                paged.push_back(item);
                plain.push_back(item);
            }
            (0..random.u64(..1600)).for_each(|_| assert_eq!(paged.pop_front(), plain.pop_front()));
            assert_eq!((paged.len(), paged.to_bytes()), (plain.len(), plain.to_bytes()));
            assert!(paged.iter().eq(plain.iter().copied()));
            paged =
                Wire::from_versioned_bytes(paged.to_versioned_bytes(random.u32(4..=PAGED_SINCE))).unwrap();
        }
    }
}
