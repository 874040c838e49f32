//! A table that is cheap to clone, encode and decode, however many rows clients have put in it.
//!
//! A row is either *open* or *closed*. The few that changed last are open: decoded, in [a queue](OpenRows). All the others are
//! closed: they stay encoded, sorted, in immutable pages of a few KiB. A clone, a checkpoint and a catch-up share those
//! pages and never look inside. To open or close a row replaces one page. See journal/200.
//!
//! That costs far more than an append, so a table whose closed rows are wanted again keeps more of them open. A
//! checkpoint encodes every open row, which is why there is a limit, and why the extra room fades. See journal/717.
//!
//! ```text
//! table   rows  open: (key  row)…  closed: (first key  page)…
//! page    (key  weight  length  row)…
//! ```

use std::collections::BTreeMap;
use std::fmt;
use std::hash::Hash;
use std::ops::{Deref, Range};

use bytes::Bytes;
use sennit_wire::{Decoder, Encoder, Malformed, Schema, Wire, take_number, take_slice};

use super::legacy::{self, PAGED_SINCE, Paged};
use super::open_rows::OpenRows;

/// A page ends with the row that gives it this size, and is divided once it has grown to twice as much.
const PAGE_BYTES: usize = 3 << 10;

/// What an open row weighs besides its items.
const ROW_WEIGHT: usize = 16;

/// What a table's open rows may weigh before some are closed, unless they are busy: 4,096 small ones.
pub const MAX_OPEN_WEIGHT: usize = 1 << 16;

/// A larger row than this gets no extra room. It has [`Row::CLOSING_RATE`].
const MAX_BUSY_ROW_WEIGHT: usize = 4 * ROW_WEIGHT;

/// The extra room loses one unit of weight in so many uses. It is steady when about one use in 300 opens a row.
const FADING_USES: usize = 16;

/// How far ahead a checkpoint asks for rows' items.
const PREFETCHED_ROWS: usize = 8;

/// Only a checksum stands between a page and its reader, as with a record's changes.
pub const SOUND: &str = "a replica writes only valid pages";

pub trait Row: Wire + Clone {
    /// About how much weight each call of [`PagedMap::close_beyond`] may close, on average.
    const CLOSING_RATE: usize = usize::MAX;

    /// Busy rows may weigh so many times the usual limit. They then encode to under 1 MiB.
    const BUSY_FACTOR: usize = 4;

    /// How many items it takes to encode or clone it.
    fn weight(&self) -> usize;

    /// Asks the processor for the items that it keeps elsewhere.
    fn prefetch(&self) {}
}

#[derive(Clone)]
pub struct PagedMap<K, V> {
    len: usize,
    /// In the order that they will be closed.
    open: OpenRows<K, V>,
    open_weight: usize,
    /// The weight that has been closed ahead of [`Row::CLOSING_RATE`].
    closing_debt: usize,
    /// The extra room that rows have earned by being opened again, in [`FADING_USES`]ths of a unit of weight.
    busy_credit: usize,
    /// By their first keys. None is empty.
    pages: BTreeMap<K, Bytes>,
}

/// A row to look at. One that is closed was decoded for the purpose.
pub enum Found<'a, V> {
    Open(&'a V),
    Closed(V),
}

impl<V> Deref for Found<'_, V> {
    type Target = V;

    fn deref(&self) -> &V {
        match self {
            Self::Open(row) => row,
            Self::Closed(row) => row,
        }
    }
}

impl<K, V> Default for PagedMap<K, V> {
    fn default() -> Self {
        let (open, pages) = Default::default();
        Self { len: 0, open, open_weight: 0, closing_debt: 0, busy_credit: 0, pages }
    }
}

impl<K: Wire + Copy + Ord + Hash, V: Row> PagedMap<K, V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, key: &K) -> Option<Found<'_, V>> {
        match self.open.get(key) {
            Some(row) => Some(Found::Open(row)),
            None => self.find_closed(key).map(|(_, page, row)| Found::Closed(row.decode(page))),
        }
    }

    /// Brings open rows into the cache. These misses overlap, where those of one update after another would not.
    pub fn prefetch(&self, keys: impl Iterator<Item = K>) {
        for row in keys.filter_map(|key| self.open.get(&key)) {
            sennit_wire::prefetch(row);
            row.prefetch();
        }
    }

    /// Changes a row. If there is none it is made from `blank`, if that is given.
    pub fn update(&mut self, key: K, blank: Option<V>, change: impl FnOnce(&mut V)) {
        let row = match self.open.get_mut(&key) {
            Some(row) => row,
            None => {
                let Some(row) = self.take_closed(&key).or_else(|| blank.inspect(|_| self.len += 1)) else {
                    return;
                };
                self.open_weight += ROW_WEIGHT + row.weight();
                self.open.push_back(key, row)
            }
        };
        self.open_weight -= row.weight();
        change(row);
        self.open_weight += row.weight();
    }

    /// Closes rows until the open ones weigh no more than `usual` and the extra room of busy rows, or only one is left,
    /// or it must wait for later calls.
    pub fn close_beyond(&mut self, usual: usize) {
        self.busy_credit = self.busy_credit.saturating_sub(1).min(usual * (V::BUSY_FACTOR - 1) * FADING_USES);
        let weight = usual + self.busy_credit / FADING_USES;
        self.closing_debt = self.closing_debt.saturating_sub(V::CLOSING_RATE);
        while self.open_weight > weight && self.open.len() > 1 && self.closing_debt < V::CLOSING_RATE {
            let (key, row) = self.open.pop_front().expect("there are several");
            self.open_weight -= ROW_WEIGHT + row.weight();
            self.closing_debt += ROW_WEIGHT + row.weight();
            let mut closed = Encoder::default();
            put_row(&mut closed, key, &row);
            let (first, page) = match self.page_for(&key) {
                Some((first, page)) => (*first, page.clone()),
                None => (key, Bytes::new()),
            };
            let at = rows::<K>(&page).find(|it| it.key > key).map_or(page.len(), |it| it.whole.start);
            self.replace_page(first, &[&page[..at], &closed.into_bytes(), &page[at..]]);
        }
    }

    /// Whether there are at least so many keys from `first` to `last`.
    pub fn has_at_least(&self, count: usize, first: K, last: K) -> bool {
        let from = self.page_for(&first).map_or(first, |(from, _)| *from);
        let closed = self.pages.range(from..).flat_map(|(_, page)| rows::<K>(page)).map(|row| row.key);
        let keys = closed.take_while(|key| *key <= last).chain(self.open.iter().map(|(key, _)| *key));
        keys.filter(|key| (first..=last).contains(key)).take(count).count() == count
    }

    /// Each row's key and weight, and what `open` says of it or `closed` of its bytes. They come in no useful order.
    pub fn survey<T>(&self, open: impl Fn(&V) -> T, closed: impl Fn(&[u8]) -> T) -> Vec<(K, usize, T)> {
        let mut all = Vec::with_capacity(self.len);
        all.extend(self.open.iter().map(|(key, row)| (*key, row.weight(), open(row))));
        for page in self.pages.values() {
            all.extend(rows(page).map(|row| (row.key, row.weight, closed(&page[row.body]))));
        }
        all
    }

    /// The first rows beyond a key, of those whose keys are wanted. It takes a pass over the table.
    pub fn page_after(&self, after: Option<K>, limit: usize, is_wanted: impl Fn(&K) -> bool) -> Vec<(K, V)> {
        let mut page = Vec::new();
        self.visit(|key, row| {
            if page.len() < limit && Some(key) > after && is_wanted(&key) {
                page.push((key, row.map_or_else(|(closed, page)| closed.decode(page), V::clone)));
            }
        });
        page
    }

    /// Changes or removes many rows in one pass over the pages. `edit` returns whether the row stays.
    pub fn edit_many<T>(&mut self, mut edits: Vec<(K, T)>, edit: impl Fn(&mut V, &T) -> bool) {
        let mut removed = Vec::new();
        edits.retain(|(key, how)| {
            let Some(row) = self.open.get_mut(key) else { return true };
            self.open_weight -= ROW_WEIGHT + row.weight();
            if edit(row, how) {
                self.open_weight += ROW_WEIGHT + row.weight();
            } else {
                removed.push(*key);
                self.len -= 1;
            }
            false
        });
        self.open.remove_all(removed);
        edits.sort_unstable_by_key(|(key, _)| *key);
        let (mut edits, mut pages) = (edits.into_iter().peekable(), PageWriter::default());
        for page in self.pages.values() {
            for closed in rows::<K>(page) {
                let Some((key, how)) = edits.next_if(|(key, _)| *key == closed.key) else {
                    pages.push(closed.key, &[&page[closed.whole]]);
                    continue;
                };
                let mut row = closed.decode(page);
                if edit(&mut row, &how) {
                    pages.push_row(key, &row);
                } else {
                    self.len -= 1;
                }
            }
        }
        assert!(edits.next().is_none(), "each edit is of another row of the table");
        self.pages = pages.finish().collect();
    }

    /// The page that has the key, or would be given it.
    fn page_for(&self, key: &K) -> Option<(&K, &Bytes)> {
        self.pages.range(..=key).next_back().or_else(|| self.pages.first_key_value())
    }

    fn find_closed(&self, key: &K) -> Option<(K, &Bytes, Closed<K>)> {
        let (first, page) = self.page_for(key)?;
        rows(page).find(|row| row.key >= *key).filter(|row| row.key == *key).map(|row| (*first, page, row))
    }

    fn take_closed(&mut self, key: &K) -> Option<V> {
        let (first, page, row) = self.find_closed(key)?;
        let page = page.clone();
        self.replace_page(first, &[&page[..row.whole.start], &page[row.whole.end..]]);
        if row.weight <= MAX_BUSY_ROW_WEIGHT {
            self.busy_credit += (ROW_WEIGHT + row.weight) * FADING_USES;
        }
        Some(row.decode(&page))
    }

    fn replace_page(&mut self, first: K, parts: &[&[u8]]) {
        self.pages.remove(&first);
        let page = Bytes::from(parts.concat());
        if page.len() > 2 * PAGE_BYTES {
            let mut pages =
                PageWriter { page_bytes: page.len() / (page.len() / PAGE_BYTES), ..PageWriter::default() };
            rows(&page).for_each(|row| pages.push(row.key, &[&page[row.whole]]));
            self.pages.extend(pages.finish());
        } else if let Some(row) = rows(&page).next() {
            self.pages.insert(row.key, page.clone());
        }
    }

    /// Visits every row in the order of the keys: an open one as it is, and a closed one with its page.
    fn visit(&self, mut visitor: impl FnMut(K, Result<&V, (&Closed<K>, &Bytes)>)) {
        let mut open: Vec<_> = self.open.iter().collect();
        open.sort_unstable_by_key(|(key, _)| *key);
        let mut open = open.into_iter().peekable();
        for page in self.pages.values() {
            for closed in rows(page) {
                while let Some((key, row)) = open.next_if(|(key, _)| *key < closed.key) {
                    visitor(*key, Ok(row));
                }
                visitor(closed.key, Err((&closed, page)));
            }
        }
        open.for_each(|(key, row)| visitor(*key, Ok(row)));
    }
}

impl<K: Wire + Copy + Ord + Hash, V: Row> Wire for PagedMap<K, V> {
    fn describe(schema: &mut Schema) {
        Vec::<(K, V)>::describe(schema);
        schema.field_since(PAGED_SINCE, Vec::<(K, Bytes)>::describe);
    }

    fn encode(&self, out: &mut Encoder) {
        legacy::encode_paged(self, out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        legacy::decode_paged(input)
    }
}

impl<K: Wire + Copy + Ord + Hash, V: Row> Paged for PagedMap<K, V> {
    type List = Vec<(K, V)>;

    fn from_list(list: Self::List) -> Result<Self, Malformed> {
        if !list.is_sorted_by(|one, next| one.0 < next.0) {
            return Err(Malformed("a table's rows are out of order"));
        }
        let (len, mut pages) = (list.len(), PageWriter::default());
        for (key, row) in list {
            pages.push_row(key, &row);
        }
        Ok(Self { len, pages: pages.finish().collect(), ..Self::default() })
    }

    #[cfg(test)]
    fn to_list(&self) -> Self::List {
        let mut list = Vec::new();
        self.visit(|key, row| {
            list.push((key, row.map_or_else(|(closed, page)| closed.decode(page), V::clone)))
        });
        list
    }

    fn encode_pages(&self, out: &mut Encoder) {
        out.varint(self.len as u64);
        out.varint(self.open.len() as u64);
        let mut ahead = self.open.iter().skip(PREFETCHED_ROWS);
        for row in self.open.iter() {
            if let Some((_, later)) = ahead.next() {
                later.prefetch();
            }
            row.encode(out);
        }
        self.pages.encode(out);
    }

    fn decode_pages(input: &mut Decoder) -> Result<Self, Malformed> {
        let len = input.take(take_number)?;
        let open = Vec::<(K, V)>::decode(input)?;
        let open_weight: usize = open.iter().map(|(_, row)| ROW_WEIGHT + row.weight()).sum();
        Ok(Self {
            len,
            open_weight,
            closing_debt: 0,
            // Or else the first change would close all the busy rows at once.
            busy_credit: open_weight.saturating_sub(MAX_OPEN_WEIGHT) * FADING_USES,
            open: open.into_iter().collect(),
            pages: Wire::decode(input)?,
        })
    }
}

/// Lists the rows by key, since it means nothing which are open.
impl<K: Wire + Copy + Ord + Hash + fmt::Debug, V: Row + fmt::Debug> fmt::Debug for PagedMap<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut map = f.debug_map();
        self.visit(|key, row| {
            let row = row.map_or_else(|(closed, page)| Found::Closed(closed.decode(page)), Found::Open);
            map.entry(&key, &*row);
        });
        map.finish()
    }
}

/// Where a row is in its page.
struct Closed<K> {
    key: K,
    weight: usize,
    whole: Range<usize>,
    body: Range<usize>,
}

impl<K: Wire> Closed<K> {
    fn decode<V: Row>(&self, page: &Bytes) -> V {
        V::from_bytes_at(page.slice(self.body.clone()), PAGED_SINCE).expect(SOUND)
    }
}

fn rows<K: Wire>(page: &Bytes) -> impl Iterator<Item = Closed<K>> + use<K> {
    let (bytes, mut input) = (page.len(), Decoder::new(page.clone()));
    let mut next = move || {
        let start = bytes - input.remaining();
        if start == bytes {
            return Ok(None);
        }
        let key = K::decode(&mut input)?;
        let (weight, length) = input.take(|rest| {
            let (weight, length) = (take_number(rest)?, take_number(rest)?);
            take_slice(rest, length).map(|_| (weight, length))
        })?;
        let end = bytes - input.remaining();
        Ok::<_, Malformed>(Some(Closed { key, weight, whole: start..end, body: end - length..end }))
    };
    std::iter::from_fn(move || next().expect(SOUND))
}

fn put_header(out: &mut Encoder, key: impl Wire, weight: usize, length: usize) {
    key.encode(out);
    out.varint(weight as u64);
    out.varint(length as u64);
}

fn put_row(out: &mut Encoder, key: impl Wire, row: &impl Row) {
    let mut body = Encoder::default();
    body.at_version(legacy::ROW_FORMAT, |body| row.encode(body));
    put_header(out, key, row.weight(), body.len());
    body.drain().for_each(|chunk| out.raw(&chunk));
}

/// Cuts ascending rows into pages.
struct PageWriter<K> {
    pages: Vec<(K, Bytes)>,
    page_bytes: usize,
    first: Option<K>,
    page: Vec<u8>,
    scratch: Encoder,
}

impl<K> Default for PageWriter<K> {
    fn default() -> Self {
        let (pages, page, scratch) = Default::default();
        Self { pages, page_bytes: PAGE_BYTES, first: None, page, scratch }
    }
}

impl<K: Wire + Copy> PageWriter<K> {
    /// Adds a row, header and all.
    fn push(&mut self, key: K, parts: &[&[u8]]) {
        if self.page.len() >= self.page_bytes {
            self.cut();
        }
        self.first.get_or_insert(key);
        parts.iter().for_each(|part| self.page.extend_from_slice(part));
    }

    fn push_row(&mut self, key: K, row: &impl Row) {
        put_row(&mut self.scratch, key, row);
        let whole = self.scratch.split();
        self.push(key, &[&whole]);
    }

    fn cut(&mut self) {
        self.pages.extend(self.first.take().map(|first| (first, Bytes::copy_from_slice(&self.page))));
        self.page.clear();
    }

    fn finish(mut self) -> impl Iterator<Item = (K, Bytes)> {
        self.cut();
        self.pages.into_iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Row for Vec<u64> {
        fn weight(&self) -> usize {
            self.len()
        }
    }

    /// Uses so many keys at random, and returns how many of the uses opened a row.
    fn use_keys(table: &mut PagedMap<u64, Vec<u64>>, keys: u64, uses: usize) -> usize {
        let mut random = fastrand::Rng::with_seed(keys);
        let mut opened = 0;
        for key in (0..uses).map(|_| random.u64(..keys)) {
            opened += usize::from(table.open.get(&key).is_none());
            table.update(key, Some(Vec::new()), |_| {});
            table.close_beyond(MAX_OPEN_WEIGHT);
        }
        opened
    }

    #[test]
    fn busy_rows_stay_open_through_a_checkpoint_and_until_they_are_idle() {
        let mut table = PagedMap::default();
        use_keys(&mut table, 10_000, 100_000);
        let mut table = Wire::from_versioned_bytes(table.to_versioned_bytes(PAGED_SINCE)).unwrap();
        let opened = use_keys(&mut table, 10_000, 100_000);
        assert!(opened < 1000, "{opened} of 100,000 uses had to open a row");
        use_keys(&mut table, 100, 2_000_000);
        assert!(table.open_weight <= MAX_OPEN_WEIGHT + 100 * ROW_WEIGHT, "{}", table.open_weight);
    }

    #[test]
    fn it_does_what_a_plain_map_does_and_is_read_from_one() {
        for seed in 0..30 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut paged, mut plain) = (PagedMap::<u64, Vec<u64>>::default(), BTreeMap::new());
            for _ in 0..3000 {
                let key = random.u64(..500);
                match random.u32(..100) {
                    0 => paged = Wire::from_bytes(paged.to_bytes()).unwrap(),
                    1 => paged = Wire::from_versioned_bytes(paged.to_versioned_bytes(PAGED_SINCE)).unwrap(),
                    2 => {
                        let chosen = plain.keys().filter(|_| random.u8(..8) == 0);
                        let edits: Vec<_> = chosen.map(|key: &u64| (*key, key.is_multiple_of(2))).collect();
                        for (key, stays) in &edits {
                            plain.remove(key);
                            plain.extend(stays.then(|| (*key, Vec::new())));
                        }
                        paged.edit_many(edits, |row, stays| {
                            row.clear();
                            *stays
                        });
                    }
                    kind => {
                        let items = vec![random.u64(..); if kind == 3 { 900 } else { 1 }];
                        let blank = (kind > 10).then(Vec::new);
                        if blank.is_some() || plain.contains_key(&key) {
                            plain.entry(key).or_default().extend(&items);
                        }
                        paged.update(key, blank, |row| row.extend(items));
                        paged.close_beyond(seed as usize * 40);
                    }
                }
                let (other, count) = (random.u64(..500), plain.range(key..=key + 50).count());
                assert_eq!((paged.len(), paged.get(&other).as_deref()), (plain.len(), plain.get(&other)));
                assert!(
                    paged.has_at_least(count, key, key + 50) && !paged.has_at_least(count + 1, key, key + 50)
                );
            }
            assert_eq!(paged.to_bytes(), plain.to_bytes());
            assert_eq!(
                paged.open_weight,
                paged.open.iter().map(|(_, row)| ROW_WEIGHT + row.len()).sum::<usize>()
            );
        }
    }
}
