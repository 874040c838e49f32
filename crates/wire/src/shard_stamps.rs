//! A stamp for each of many shards, as trims, cutoffs and archives keep. Clients can make millions of shards.
//!
//! The rows are sorted, in copy-on-write pages. Each row has the same width, so a page is searched and changed in the
//! form in which it is stored and sent. A clone, an encoding and a decoding thus cost a reference count for each page.
//!
//! ```text
//! paged    PAGED  (highest stamp  page)…         page   (shard:u64  stamp:u128)…
//! plain    count  (shard  stamp)…
//! ```
//!
//! Version 4, a record's changes and a table of one page have the plain form, which is that of a plain map.
//! See journal/200.

use std::fmt;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use crate::{Decoder, Encoder, Malformed, Schema, Shard, Stamp, Wire, take_varint};

/// A page is halved when it has twice as many.
const PAGE_ROWS: usize = 256;

const ROW_BYTES: usize = 24;

/// Takes the place of the plain form's count, so that a reader need not know the version.
const PAGED: u64 = u64::MAX;
const PAGED_SINCE: u32 = 5;

type Row = [u8; ROW_BYTES];

fn pack(shard: Shard, stamp: Stamp) -> Row {
    let mut row = [0; ROW_BYTES];
    row[..8].copy_from_slice(&shard.0.to_le_bytes());
    row[8..].copy_from_slice(&stamp.wide().to_le_bytes());
    row
}

#[inline]
fn unpack(row: &Row) -> (Shard, Stamp) {
    let shard = u64::from_le_bytes(*row.first_chunk().expect("a row begins with its shard"));
    let stamp = u128::from_le_bytes(*row.last_chunk().expect("a row ends with its stamp"));
    (Shard(shard), Stamp::from_wide(stamp))
}

#[derive(Clone, Default)]
pub struct ShardStamps {
    /// None is empty.
    pages: Vec<Arc<Page>>,
}

#[derive(Clone)]
struct Page {
    bytes: Bytes,
    highest: Stamp,
    /// Its rows in the plain form, if that has been asked for since it last changed.
    plain: OnceLock<Bytes>,
}

impl Page {
    fn of(rows: &[Row]) -> Self {
        let highest = rows.iter().map(|row| unpack(row).1).max().unwrap_or_default();
        Self { bytes: Bytes::copy_from_slice(rows.as_flattened()), highest, plain: OnceLock::new() }
    }

    fn rows(&self) -> &[Row] {
        self.bytes.as_chunks().0
    }

    fn first(&self) -> Shard {
        unpack(&self.rows()[0]).0
    }

    fn last(&self) -> Shard {
        unpack(&self.rows()[self.rows().len() - 1]).0
    }

    fn find(&self, shard: Shard) -> Result<usize, usize> {
        self.rows().binary_search_by_key(&shard, |row| unpack(row).0)
    }

    fn iter(&self) -> impl Iterator<Item = (Shard, Stamp)> {
        self.rows().iter().map(unpack)
    }

    fn insert(&mut self, shard: Shard, stamp: Stamp) {
        let (place, row) = (self.find(shard), pack(shard, stamp));
        let is_lowered = place.is_ok_and(|place| unpack(&self.rows()[place]).1 > stamp);
        // This copies nothing unless the bytes are shared.
        let mut bytes = Vec::from(std::mem::take(&mut self.bytes));
        match place {
            Ok(place) => {
                bytes.as_chunks_mut().0[place] = row;
                // Only a vector with no spare room becomes `Bytes` again without an allocation.
                bytes.shrink_to_fit();
            }
            Err(place) => drop(bytes.splice(place * ROW_BYTES..place * ROW_BYTES, row)),
        }
        // They may have been the last part in use of a large message.
        bytes.shrink_to(4 * PAGE_ROWS * ROW_BYTES);
        *self = Self { bytes: bytes.into(), highest: self.highest.max(stamp), plain: OnceLock::new() };
        if is_lowered {
            *self = Self::of(self.rows());
        }
    }

    fn plain(&self) -> &Bytes {
        self.plain.get_or_init(|| {
            let mut out = Encoder::default();
            self.iter().for_each(|row| row.encode(&mut out));
            out.into_bytes()
        })
    }
}

impl ShardStamps {
    pub fn len(&self) -> usize {
        self.pages.iter().map(|page| page.rows().len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    pub fn get(&self, shard: Shard) -> Option<Stamp> {
        let page = self.pages.get(self.page_for(shard))?;
        page.find(shard).ok().map(|place| unpack(&page.rows()[place]).1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Shard, Stamp)> {
        self.pages.iter().flat_map(|page| page.iter())
    }

    /// The highest stamp of the shards before `end`, or zero.
    pub fn highest_before(&self, end: Shard) -> Stamp {
        let (whole, rest) = self.pages.split_at(self.page_for(end));
        let rest = rest.iter().flat_map(|page| page.iter()).take_while(|(shard, _)| *shard < end);
        whole.iter().map(|page| page.highest).chain(rest.map(|(_, stamp)| stamp)).max().unwrap_or_default()
    }

    /// Each row that `other` lacks or has otherwise, with the stamp that it has. It skips the pages that they share.
    pub fn differences(&self, other: &Self) -> impl Iterator<Item = (Shard, Stamp, Option<Stamp>)> {
        let unshared = self.pages.iter().filter_map(|page| {
            let theirs = &other.pages[other.page_for(page.first())..];
            let is_same = |it: &Arc<Page>| std::ptr::eq(it.rows(), page.rows()) || it.bytes == page.bytes;
            (!theirs.first().is_some_and(is_same)).then_some((page, theirs))
        });
        unshared.flat_map(|(page, theirs)| {
            let mut theirs = theirs.iter().flat_map(|page| page.iter()).peekable();
            page.iter().filter_map(move |(shard, stamp)| {
                while theirs.next_if(|row| row.0 < shard).is_some() {}
                let theirs = theirs.next_if(|row| row.0 == shard).map(|row| row.1);
                (theirs != Some(stamp)).then_some((shard, stamp, theirs))
            })
        })
    }

    /// Gives the shard this stamp, unless it has a higher one.
    pub fn raise(&mut self, shard: Shard, stamp: Stamp) {
        if self.get(shard) < Some(stamp) {
            self.insert(shard, stamp);
        }
    }

    pub fn insert(&mut self, shard: Shard, stamp: Stamp) {
        let number = self.page_for(shard);
        let Some(page) = self.pages.get_mut(number).map(Arc::make_mut) else {
            return self.pages.push(Page::of(&[pack(shard, stamp)]).into());
        };
        page.insert(shard, stamp);
        if page.rows().len() >= 2 * PAGE_ROWS {
            let (low, high) = page.rows().split_at(PAGE_ROWS);
            let halves = [low, high].map(|rows| Arc::new(Page::of(rows)));
            self.pages.splice(number..=number, halves);
        }
    }

    pub fn retain(&mut self, mut keep: impl FnMut(Shard, Stamp) -> bool) {
        *self = self.iter().filter(|(shard, stamp)| keep(*shard, *stamp)).collect();
    }

    pub fn clear(&mut self) {
        self.pages.clear();
    }

    /// The number of the page that has the shard, or would be given it.
    fn page_for(&self, shard: Shard) -> usize {
        self.pages.partition_point(|page| page.first() <= shard).saturating_sub(1)
    }

    /// Only a checksum vouches for the order of a page's rows.
    fn decode_pages(input: &mut Decoder) -> Result<Self, Malformed> {
        let mut all = Self::default();
        for (highest, bytes) in Vec::<(Stamp, Bytes)>::decode(input)? {
            let page = Page { bytes, highest, plain: OnceLock::new() };
            if page.bytes.is_empty()
                || !page.bytes.len().is_multiple_of(ROW_BYTES)
                || all.pages.last().is_some_and(|before| before.last() >= page.first())
            {
                return Err(Malformed("a page of shards is cut short or out of order"));
            }
            all.pages.push(page.into());
        }
        Ok(all)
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
        let (mut rows, mut last) = (rows.into_iter().peekable(), None);
        let ascending = std::iter::from_fn(|| rows.next_if(|(shard, _)| last.replace(*shard) < Some(*shard)));
        let packed: Vec<_> = ascending.map(|(shard, stamp)| pack(shard, stamp)).collect();
        let mut all = Self { pages: packed.chunks(PAGE_ROWS).map(|rows| Page::of(rows).into()).collect() };
        all.extend(rows);
        all
    }
}

impl IntoIterator for ShardStamps {
    type Item = (Shard, Stamp);
    type IntoIter = std::vec::IntoIter<Self::Item>;

    fn into_iter(self) -> Self::IntoIter {
        Vec::from_iter(self.iter()).into_iter()
    }
}

impl PartialEq for ShardStamps {
    fn eq(&self, other: &Self) -> bool {
        self.len() == other.len() && self.differences(other).next().is_none()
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
        schema.variant_since(PAGED_SINCE, Vec::<(Stamp, Bytes)>::describe);
    }

    fn encode(&self, out: &mut Encoder) {
        if out.version() < PAGED_SINCE || self.pages.len() <= 1 {
            out.varint(self.len() as u64);
            return self.pages.iter().for_each(|page| out.raw(page.plain()));
        }
        out.varint(PAGED);
        out.varint(self.pages.len() as u64);
        for page in &self.pages {
            page.highest.encode(out);
            page.bytes.encode(out);
        }
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        match input.take(take_varint)? {
            PAGED => Self::decode_pages(input),
            count => (0..count).map(|_| <(Shard, Stamp)>::decode(input)).collect(),
        }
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
            // One shard has the highest stamp for a round, and then the lowest.
            let (shard, stamp) = (Shard(round / 2 * 70), Stamp::ZERO.plus([99, 0][round as usize % 2]));
            paged.insert(shard, stamp);
            plain.insert(shard, stamp);

            assert!(before.iter().eq(plain_before.clone()) && paged.iter().eq(plain.clone()));
            assert!(
                (0..9000).step_by(7).map(Shard).all(|shard| paged.get(shard) == plain.get(&shard).copied())
            );
            for end in [0, shard.0, shard.0 + 1, round * 40, 9000].map(Shard) {
                let highest = plain.range(..end).map(|(_, stamp)| *stamp).max();
                assert_eq!(paged.highest_before(end), highest.unwrap_or_default());
            }
            let rows = plain.iter().map(|(shard, stamp)| (*shard, *stamp, plain_before.get(shard).copied()));
            let changed: Vec<_> = rows.filter(|(_, stamp, before)| Some(*stamp) != *before).collect();
            for before in [&before, &before.iter().collect()] {
                assert_eq!(Vec::from_iter(paged.differences(before)), changed);
                assert_eq!(paged == *before, plain == plain_before);
            }
            assert_eq!(paged.to_bytes(), plain.to_bytes());
            if round % 30 == 0 {
                let backwards = Vec::from_iter(plain.clone().into_iter().rev());
                assert_eq!(ShardStamps::from_bytes(backwards.to_bytes()).as_ref(), Ok(&paged));
                paged = Wire::from_bytes(paged.to_bytes()).unwrap();
            } else if round % 7 == 0 {
                paged = Wire::from_versioned_bytes(paged.to_versioned_bytes(PAGED_SINCE)).unwrap();
            }
        }
    }

    #[test]
    fn pages_that_are_cut_short_or_out_of_order_are_refused() {
        let page =
            |shard, bytes| (Stamp::ZERO, Bytes::copy_from_slice(&pack(Shard(shard), Stamp::ZERO)[..bytes]));
        let decode =
            |pages: Vec<_>| ShardStamps::from_bytes((PAGED, pages).to_bytes()).map(|it| it.len()).ok();
        assert_eq!(decode(vec![page(1, ROW_BYTES), page(2, ROW_BYTES)]), Some(2));
        for second in [page(1, ROW_BYTES), page(2, ROW_BYTES - 1), page(2, 0)] {
            assert_eq!(decode(vec![page(1, ROW_BYTES), second]), None);
        }
    }
}
