//! A stamp for each of many shards, as trims, cutoffs and archives keep. Clients can make millions of shards.
//!
//! The rows are sorted, in copy-on-write pages, and each page keeps its encoding until it changes. So a clone costs a
//! reference count for each page, and an encoding costs that and the pages that have changed. The bytes are those of a
//! plain map. See journal/200.

use std::fmt;
use std::ops::RangeTo;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use crate::{Decoder, Encoder, Malformed, Schema, Shard, Stamp, Wire, take_number};

/// A page is halved when it has twice as many.
const PAGE_ROWS: usize = 512;

#[derive(Clone, Default)]
pub struct ShardStamps {
    /// None is empty.
    pages: Vec<Arc<Page>>,
}

#[derive(Clone)]
struct Page {
    rows: Vec<(Shard, Stamp)>,
    encoded: OnceLock<Bytes>,
}

impl Page {
    fn of(rows: Vec<(Shard, Stamp)>) -> Arc<Self> {
        Arc::new(Self { rows, encoded: OnceLock::new() })
    }

    fn find(&self, shard: Shard) -> Result<usize, usize> {
        self.rows.binary_search_by_key(&shard, |(shard, _)| *shard)
    }

    fn iter(&self) -> impl Iterator<Item = (&Shard, &Stamp)> {
        self.rows.iter().map(|(shard, stamp)| (shard, stamp))
    }

    fn encoded(&self) -> &Bytes {
        self.encoded.get_or_init(|| {
            let mut out = Encoder::default();
            self.rows.iter().for_each(|row| row.encode(&mut out));
            out.into_bytes()
        })
    }
}

impl ShardStamps {
    pub fn len(&self) -> usize {
        self.pages.iter().map(|page| page.rows.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    pub fn get(&self, shard: &Shard) -> Option<&Stamp> {
        let page = self.pages.get(self.page_for(*shard))?;
        page.find(*shard).ok().map(|place| &page.rows[place].1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Shard, &Stamp)> {
        self.pages.iter().flat_map(|page| page.iter())
    }

    pub fn values(&self) -> impl Iterator<Item = &Stamp> {
        self.iter().map(|(_, stamp)| stamp)
    }

    pub fn range(&self, range: RangeTo<Shard>) -> impl Iterator<Item = (&Shard, &Stamp)> {
        self.iter().take_while(move |(shard, _)| **shard < range.end)
    }

    /// Every row that `other` lacks or has otherwise, and some more. It skips the pages that they share.
    pub fn not_shared_with(&self, other: &Self) -> impl Iterator<Item = (&Shard, &Stamp)> {
        let is_shared = |page: &Arc<Page>| {
            other.pages.get(other.page_for(page.rows[0].0)).is_some_and(|theirs| Arc::ptr_eq(page, theirs))
        };
        self.pages.iter().filter(move |page| !is_shared(page)).flat_map(|page| page.iter())
    }

    /// Gives the shard this stamp, unless it has a higher one.
    pub fn raise(&mut self, shard: Shard, stamp: Stamp) {
        if self.get(&shard) < Some(&stamp) {
            self.insert(shard, stamp);
        }
    }

    pub fn insert(&mut self, shard: Shard, stamp: Stamp) {
        let number = self.page_for(shard);
        let Some(page) = self.pages.get_mut(number).map(Arc::make_mut) else {
            return self.pages.push(Page::of(vec![(shard, stamp)]));
        };
        page.encoded.take();
        match page.find(shard) {
            Ok(place) => page.rows[place].1 = stamp,
            Err(place) => page.rows.insert(place, (shard, stamp)),
        }
        if page.rows.len() >= 2 * PAGE_ROWS {
            let half = page.rows.split_off(PAGE_ROWS);
            page.rows.shrink_to_fit();
            self.pages.insert(number + 1, Page::of(half));
        }
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&Shard, &Stamp) -> bool) {
        *self = std::mem::take(self).into_iter().filter(|(shard, stamp)| keep(shard, stamp)).collect();
    }

    pub fn clear(&mut self) {
        self.pages.clear();
    }

    /// The number of the page that has the shard, or would be given it.
    fn page_for(&self, shard: Shard) -> usize {
        self.pages.partition_point(|page| page.rows[0].0 <= shard).saturating_sub(1)
    }
}

/// A later stamp for a shard replaces an earlier one, as in a plain map.
impl Extend<(Shard, Stamp)> for ShardStamps {
    fn extend<I: IntoIterator<Item = (Shard, Stamp)>>(&mut self, rows: I) {
        rows.into_iter().for_each(|(shard, stamp)| self.insert(shard, stamp));
    }
}

impl FromIterator<(Shard, Stamp)> for ShardStamps {
    fn from_iter<I: IntoIterator<Item = (Shard, Stamp)>>(rows: I) -> Self {
        let mut all = Self::default();
        all.extend(rows);
        all
    }
}

impl IntoIterator for ShardStamps {
    type Item = (Shard, Stamp);
    type IntoIter = std::vec::IntoIter<Self::Item>;

    fn into_iter(self) -> Self::IntoIter {
        Vec::from_iter(self.iter().map(|(shard, stamp)| (*shard, *stamp))).into_iter()
    }
}

impl PartialEq for ShardStamps {
    fn eq(&self, other: &Self) -> bool {
        self.len() == other.len() && self.not_shared_with(other).eq(other.not_shared_with(self))
    }
}

impl Eq for ShardStamps {}

impl fmt::Debug for ShardStamps {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

impl Wire for ShardStamps {
    fn describe(schema: &mut Schema) {
        Vec::<(Shard, Stamp)>::describe(schema);
    }

    fn encode(&self, out: &mut Encoder) {
        out.varint(self.len() as u64);
        self.pages.iter().for_each(|page| out.raw(page.encoded()));
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        let (mut all, mut left) = (Self::default(), input.take(take_number::<usize>)?);
        while left > 0 {
            let count = left.min(PAGE_ROWS);
            let (rows, bytes): (Vec<(Shard, Stamp)>, _) =
                input.with_bytes(|input| (0..count).map(|_| Wire::decode(input)).collect())?;
            let before = all.pages.last().and_then(|page| page.rows.last());
            if before.into_iter().chain(&rows).is_sorted_by(|one, next| one.0 < next.0) {
                all.pages.push(Arc::new(Page { rows, encoded: Bytes::copy_from_slice(bytes).into() }));
            } else {
                all.extend(rows);
            }
            left -= count;
        }
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_does_what_a_plain_map_does_and_has_the_same_bytes() {
        let (mut paged, mut plain) = (ShardStamps::default(), BTreeMap::new());
        let scatter = |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        for round in 0..200 {
            let (before, plain_before) = (paged.clone(), plain.clone());
            for step in (0..[1, 150][round as usize % 2]).map(|step| round * 1000 + step) {
                let (shard, stamp) = (Shard(scatter(step) % 9000), Stamp::ZERO.plus(scatter(step + 7) % 9));
                paged.raise(shard, stamp);
                plain.entry(shard).and_modify(|it: &mut Stamp| *it = stamp.max(*it)).or_insert(stamp);
            }
            assert!(before.iter().eq(&plain_before) && paged.iter().eq(&plain));
            assert!((0..9000).step_by(7).map(Shard).all(|shard| paged.get(&shard) == plain.get(&shard)));
            assert!(paged.range(..Shard(round * 40)).eq(plain.range(..Shard(round * 40))));
            let has_changed = |(shard, stamp): &(&Shard, &Stamp)| plain_before.get(shard) != Some(stamp);
            assert!(paged.not_shared_with(&before).filter(has_changed).eq(plain.iter().filter(has_changed)));
            assert_eq!((paged == before, paged.to_bytes()), (plain == plain_before, plain.to_bytes()));
            if round % 30 == 0 {
                let backwards = Vec::from_iter(plain.clone().into_iter().rev());
                assert_eq!(ShardStamps::from_bytes(backwards.to_bytes()).as_ref(), Ok(&paged));
                paged = Wire::from_bytes(paged.to_bytes()).unwrap();
            }
        }
    }
}
