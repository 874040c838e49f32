//! A run: the keys of a short stretch of time, sorted and never changed.
//!
//! ```text
//! body    row…  filter word…
//! row     id:u128  fingerprint:u128  stamp:u128
//! ```
//!
//! A new key must be looked for in every run. A blocked Bloom filter, with one 64-bit word for four
//! keys, makes that about one memory access for each run.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use sennit_wire::{Decoder, Encoder, Malformed, Stamp, Wire, checksum};

use super::{Counts, Digest, KeyClaim};

const ROW_BYTES: usize = 48;
const WORD_BYTES: usize = 8;
const KEYS_PER_WORD: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct KeyRow {
    pub fingerprint: Digest,
    pub stamp: Stamp,
}

fn field(row: &[u8; ROW_BYTES], place: usize) -> u128 {
    u128::from_le_bytes(row.as_chunks().0[place])
}

fn decode_row(row: &[u8; ROW_BYTES]) -> KeyRow {
    KeyRow { fingerprint: Digest(field(row, 1)), stamp: Stamp::from_wide(field(row, 2)) }
}

/// The word of a filter that stands for `id`, and the four bits that it sets there.
fn filter_bits(id: Digest, words: usize) -> (usize, u64) {
    let word = ((id.0 >> 64) * words as u128) >> 64;
    (word as usize, (0..4).fold(0, |bits, place| bits | 1 << (id.0 >> (6 * place) & 63)))
}

/// Keys that have yet to be frozen.
#[derive(Clone, Debug, Default)]
pub struct KeyRows(BTreeMap<Digest, KeyRow>);

impl KeyRows {
    pub fn get(&self, id: Digest) -> Option<KeyRow> {
        self.0.get(&id).copied()
    }

    pub fn insert(&mut self, claim: &KeyClaim, stamp: Stamp) {
        self.0.insert(claim.id, KeyRow { fingerprint: claim.fingerprint, stamp });
    }

    fn encode_rows(&self, spare_bytes: usize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.0.len() * ROW_BYTES + spare_bytes);
        for (id, row) in &self.0 {
            let fields = [id.0, row.fingerprint.0, row.stamp.wide()];
            bytes.extend_from_slice(fields.map(u128::to_le_bytes).as_flattened());
        }
        bytes
    }
}

impl Wire for KeyRows {
    fn encode(&self, out: &mut Encoder) {
        Bytes::from(self.encode_rows(0)).encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        match Bytes::decode(input)?.as_chunks() {
            (rows, []) => Ok(Self(rows.iter().map(|row| (Digest(field(row, 0)), decode_row(row))).collect())),
            _ => Err(Malformed("a key's row is cut short")),
        }
    }
}

/// Names a run within its lane: the low half of its date, and then its body's checksum. So no body
/// from another history of the lane is taken for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub(crate) struct RunName(pub u64);

impl RunName {
    fn new(frozen_ms: u64, body: &[u8]) -> Self {
        Self(frozen_ms << 32 | u64::from(checksum(body)))
    }
}

#[derive(Clone, Debug, Wire)]
pub struct KeyRun {
    pub name: RunName,
    /// The key clock's reading when it was frozen, which is after all of its keys were stamped.
    pub frozen_ms: u64,
    pub newest: Stamp,
    pub counts: Counts,
    body: RunBody,
}

/// A run's rows and filter, if this replica has them. It is no part of the state's encoding.
#[derive(Clone)]
struct RunBody(Option<Bytes>);

impl Wire for RunBody {
    fn encode(&self, _: &mut Encoder) {}

    fn decode(_: &mut Decoder) -> Result<Self, Malformed> {
        Ok(Self(None))
    }
}

impl fmt::Debug for RunBody {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Body({:?} bytes)", self.0.as_ref().map(Bytes::len))
    }
}

impl KeyRun {
    pub fn freeze(rows: &KeyRows, counts: Counts, frozen_ms: u64) -> Self {
        let mut filter = vec![0_u64; rows.0.len().div_ceil(KEYS_PER_WORD)];
        let mut newest = Stamp::ZERO;
        for (id, row) in &rows.0 {
            let (word, bits) = filter_bits(*id, filter.len());
            filter[word] |= bits;
            newest = newest.max(row.stamp);
        }
        let mut body = rows.encode_rows(filter.len() * WORD_BYTES);
        filter.iter().for_each(|word| body.extend_from_slice(&word.to_le_bytes()));
        let name = RunName::new(frozen_ms, &body);
        Self { name, frozen_ms, newest, counts, body: RunBody(Some(body.into())) }
    }

    pub fn body(&self) -> Option<&Bytes> {
        self.body.0.as_ref()
    }

    /// Takes the body, and returns true, if it is this run's.
    pub fn supply(&mut self, body: Bytes) -> bool {
        let is_intact = RunName::new(self.frozen_ms, &body) == self.name;
        if is_intact {
            self.body = RunBody(Some(body));
        }
        is_intact
    }

    pub fn drop_body(&mut self) {
        self.body = RunBody(None);
    }

    pub fn share_body(&mut self, other: &Self) {
        let address = |run: &Self| run.body().map(|body| body.as_ptr());
        if self.name == other.name && other.body().is_some() && address(self) != address(other) {
            self.body = other.body.clone();
        }
    }

    /// None too if the body is missing.
    pub fn get(&self, id: Digest) -> Option<KeyRow> {
        let rows_bytes = usize::try_from(self.counts.total).ok()?.checked_mul(ROW_BYTES)?;
        let (rows, filter) = self.body()?.split_at_checked(rows_bytes)?;
        let (rows, filter) = (rows.as_chunks::<ROW_BYTES>().0, filter.as_chunks::<WORD_BYTES>().0);
        let (word, bits) = filter_bits(id, filter.len());
        if u64::from_le_bytes(*filter.get(word)?) & bits != bits {
            return None;
        }
        rows.binary_search_by_key(&id.0, |row| field(row, 0)).ok().map(|place| decode_row(&rows[place]))
    }
}
