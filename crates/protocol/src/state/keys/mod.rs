//! The idempotency keys that a lane remembers: for each, its entry's fingerprint and stamp.
//!
//! A key lives in the lane that its hash chooses, whatever its entry's shards. That of a batch lives in the batch's lane.
//! A lane may hold millions, so the table is log-structured: new keys gather in a small ordered map, which is then
//! frozen into an immutable [`KeyRun`]. Runs expire whole, oldest first.
//!
//! The lane's state only *describes* its runs. Their bodies are shared in memory, kept in the store's
//! attachments, and fetched in the background by a replica that lacks them. So the cost of a clone, a
//! checkpoint or a catch-up does not grow with the table. See journal/72.
//!
//! Time is the lane's *key clock*, which only committed [`Aging`] changes advance.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::fmt;

use bytes::Bytes;
use ring::digest::{Context, SHA256};
use sennit_wire::{
    Append, Body, Decoder, Encoder, Generation, Key, Lane, Malformed, Principal, Shards, Stamp, Tag, Wire,
    checksum, keys_of,
};

/// A principal may hold this many times the capacity that is still free (the dynamic thresholds of
/// Choudhury and Hahne, 1998). Alone it can take four fifths, and whoever comes next finds room.
const SHARE_OF_FREE: u64 = 4;

const ROW_BYTES: usize = 48;

const WORD_BYTES: usize = 8;

const KEYS_PER_WORD: usize = 4;

/// What a key is used for is part of its id: one entry, a whole batch, or a part of a batch.
const ATOMIC: &str = "";
const CLAIM: &str = "claim";
const PART: &str = "batch";

/// 128 bits of a SHA-256.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Digest(u128);

impl Digest {
    fn of<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let mut context = Context::new(&SHA256);
        parts.into_iter().for_each(|part| context.update(part));
        Self(u128::from_le_bytes(*context.finish().as_ref().first_chunk().expect("SHA-256 has 32 bytes")))
    }

    fn of_key(principal: Principal, key: Key, kind: &str) -> Self {
        let words = [principal.0, key.hash.0, key.hash.1].map(u64::to_le_bytes);
        Self::of([words.as_flattened(), kind.as_bytes()])
    }
}

impl Wire for Digest {
    fn encode(&self, out: &mut Encoder) {
        ((self.0 >> 64) as u64, self.0 as u64).encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        <(u64, u64)>::decode(input).map(|(high, low)| Self(u128::from(high) << 64 | u128::from(low)))
    }
}

/// A key and the entry that an append wants it for. The server works out both digests, so a client
/// can neither name another principal's key nor pass one entry off as another.
#[derive(Clone, Copy, Debug, Wire)]
pub(crate) struct KeyClaim {
    principal: Principal,
    /// Of the principal and the key.
    id: Digest,
    /// Of the id, the shards and the data.
    fingerprint: Digest,
}

impl KeyClaim {
    /// None for an append without a key.
    pub fn of(principal: Principal, append: &Append) -> Option<Self> {
        let claim = Self::without_keys(principal, append)?;
        let Body::Atomic { shards, data, .. } = &append.body else { return Some(claim) };
        let topics = ascending(shards.iter().filter_map(|shard| shard.topic()));
        let keys = Vec::from_iter(topics.into_iter().map(|topic| ascending(keys_of(data, topic))));
        Some(if keys.is_empty() { claim } else { claim.with(&keys.to_bytes()) })
    }

    pub(super) fn with(self, more: &[u8]) -> Self {
        Self { fingerprint: Digest::of([&self.fingerprint.0.to_le_bytes()[..], more]), ..self }
    }

    pub(super) fn without_keys(principal: Principal, append: &Append) -> Option<Self> {
        let (key, tagging) = (append.body.key()?, append.body.tagging());
        // D5. A batch does not pass the coordinator, so its key must never be that of an atomic append under way.
        let (kind, shards, data) = match &append.body {
            Body::Atomic { shards, data, .. } => (ATOMIC, shards, data),
            Body::Claim(_, digest) => (CLAIM, &Shards::new(), &digest.to_bytes()),
            Body::Batch(batch) | Body::Run(_, batch) | Body::Keyed(_, batch) => (PART, &Shards::new(), batch),
        };
        let data = sennit_wire::without_named_keys(shards, data);
        let id = Digest::of_key(principal, key, kind);
        let placing = &append.placing;
        let shards = placing.all_as_at_first(shards);
        // The list's encoding begins with its length, so no shard can pass for data.
        let mut fingerprint = Digest::of([&id.0.to_le_bytes()[..], &shards.to_bytes(), data]);
        // Tags are part of the entry. Guards are not: a repeat may well have read further.
        if let Some(tagging) = tagging.filter(|tagging| !tagging.tags.is_empty()) {
            let as_at_first =
                |&tag: &Tag| placing.as_at_first(tag.shard).map(move |shard| Tag { shard, ..tag });
            let tags = ascending(tagging.tags.iter().flat_map(as_at_first));
            fingerprint = Digest::of([&fingerprint.0.to_le_bytes()[..], &tags.to_bytes()]);
        }
        Some(Self { principal, id, fingerprint })
    }
}

fn ascending<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    items.sort_unstable();
    items.dedup();
    items
}

/// What the table says of a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeyStatus {
    /// This very entry was appended under the key.
    Appended(Stamp),
    /// Another entry was.
    Reused(Stamp),
    /// The key may have been used, and have expired since.
    Expired,
    Unused,
    /// The key may be in a run that this replica has yet to fetch.
    Unavailable,
}

/// The head's decision that time has passed. Replicas apply it without a look at any clock or setting.
#[derive(Clone, Copy, Debug, Wire)]
pub(crate) struct Aging {
    /// The key clock's new reading.
    pub clock_ms: u64,
    /// Whether the recent keys become a run, dated by that reading.
    pub freeze: bool,
    /// Runs dated before this expire.
    pub expire_before_ms: u64,
}

/// How many keys each principal has.
#[derive(Clone, Debug, Default, Wire)]
struct Counts {
    each: BTreeMap<Principal, u64>,
    total: u64,
}

impl Counts {
    fn increment(&mut self, principal: Principal) {
        let count = self.each.entry(principal).or_default();
        (*count, self.total) = (count.saturating_add(1), self.total.saturating_add(1));
    }

    fn subtract(&mut self, other: &Self) {
        for (principal, gone) in &other.each {
            if let Some(count) = self.each.remove(principal).filter(|count| count > gone) {
                self.each.insert(*principal, count - gone);
            }
        }
        self.total = self.total.saturating_sub(other.total);
    }
}

#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct KeyTable {
    clock_ms: u64,
    /// The keys since the newest run.
    recent: KeyRows,
    recent_counts: Counts,
    /// The oldest first.
    runs: VecDeque<KeyRun>,
    /// Of the recent keys and the runs together.
    counts: Counts,
    /// The newest stamp of any key that has expired.
    expired_through: Stamp,
    /// The key clock when the lane was overruled, until all keys that it may have lost would have expired.
    #[wire(since = 7)]
    pub lost_at_ms: Option<u64>,
    /// The last overrule of each other lane.
    #[wire(since = 7)]
    pub overrules: BTreeMap<Lane, Overrule>,
}

#[derive(Clone, Copy, Debug, Default, Wire)]
pub(crate) struct Overrule {
    pub generation: Generation,
    /// That lane may have lost any entry that this one had stamped by then.
    pub through: Stamp,
}

impl KeyTable {
    /// For a restored lane, which knows none of the keys that were used up to this stamp.
    pub fn having_forgotten(expired_through: Stamp) -> Self {
        Self { expired_through, ..Self::default() }
    }

    pub fn forget_through(&mut self, stamp: Stamp) {
        self.expired_through = self.expired_through.max(stamp);
    }

    pub fn len(&self) -> u64 {
        self.counts.total
    }

    pub fn recent_len(&self) -> u64 {
        self.recent_counts.total
    }

    pub fn clock_ms(&self) -> u64 {
        self.clock_ms
    }

    pub fn oldest_run_ms(&self) -> Option<u64> {
        self.runs.front().map(|run| run.frozen_ms)
    }

    pub fn newest_run_ms(&self) -> Option<u64> {
        self.runs.back().map(|run| run.frozen_ms)
    }

    /// Every attempt under a key is stamped above its `since`. So if all that has expired is older,
    /// a key that is not here was never used.
    pub fn lookup(&self, claim: &KeyClaim, since: Stamp) -> KeyStatus {
        match self.row(claim.id) {
            Some(row) if row.fingerprint == claim.fingerprint => KeyStatus::Appended(row.stamp),
            Some(row) => KeyStatus::Reused(row.stamp),
            None if self.missing_runs().next().is_some() => KeyStatus::Unavailable,
            None if since < self.expired_through => KeyStatus::Expired,
            None => KeyStatus::Unused,
        }
    }

    /// When the key of a single append was used for a batch, or that of a batch for a single append. One lane decides both.
    pub fn used_by_other_call(&self, principal: Principal, body: &Body) -> Option<Stamp> {
        let kind = match body {
            Body::Atomic { .. } => CLAIM,
            Body::Claim(..) => ATOMIC,
            Body::Batch(_) | Body::Run(..) | Body::Keyed(..) => return None,
        };
        Some(self.row(Digest::of_key(principal, body.key()?, kind))?.stamp)
    }

    fn row(&self, id: Digest) -> Option<KeyRow> {
        self.recent.get(id).or_else(|| self.runs.iter().find_map(|run| run.get(id)))
    }

    pub fn has_room_for(&self, claim: &KeyClaim, capacity: u64) -> bool {
        let held = self.counts.each.get(&claim.principal).copied().unwrap_or(0);
        held < capacity.saturating_sub(self.len()).saturating_mul(SHARE_OF_FREE)
    }

    pub fn insert(&mut self, claim: &KeyClaim, stamp: Stamp) {
        self.recent.insert(claim, stamp);
        self.recent_counts.increment(claim.principal);
        self.counts.increment(claim.principal);
    }

    pub fn age(&mut self, aging: Aging) {
        self.lost_at_ms.take_if(|at_ms| *at_ms < aging.expire_before_ms);
        self.clock_ms = aging.clock_ms;
        if aging.freeze {
            let (rows, counts) = (std::mem::take(&mut self.recent), std::mem::take(&mut self.recent_counts));
            self.runs.push_back(KeyRun::freeze(&rows, counts, aging.clock_ms));
        }
        while let Some(run) = self.runs.pop_front_if(|run| run.frozen_ms < aging.expire_before_ms) {
            reached!("a run of keys expired");
            self.counts.subtract(&run.counts);
            self.expired_through = self.expired_through.max(run.newest);
        }
    }

    pub fn missing_runs(&self) -> impl Iterator<Item = RunName> {
        self.runs.iter().filter(|run| run.body().is_none()).map(|run| run.name)
    }

    /// The bodies that this replica has.
    pub fn bodies(&self) -> impl Iterator<Item = (RunName, &Bytes)> {
        self.runs.iter().filter_map(|run| Some((run.name, run.body()?)))
    }

    /// Takes a body from a disk or a peer. Returns whether it was lacking, and is intact.
    pub fn supply(&mut self, name: RunName, body: Bytes) -> bool {
        let lacking = self.runs.iter_mut().find(|run| run.name == name && run.body().is_none());
        lacking.is_some_and(|run| run.supply(body))
    }

    pub fn drop_bodies(&mut self) {
        self.runs.iter_mut().for_each(KeyRun::drop_body);
    }

    /// Uses the bodies of another table of the same lane, in place of missing ones or of equal copies.
    pub fn share_bodies(&mut self, other: &Self) {
        for theirs in &other.runs {
            if let Ok(place) = self.runs.binary_search_by_key(&theirs.frozen_ms, |run| run.frozen_ms) {
                self.runs[place].share_body(theirs);
            }
        }
    }
}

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

/// A run: the keys of a short stretch of time, sorted and never changed.
///
/// ```text
/// body    row…  filter word…
/// row     id:u128  fingerprint:u128  stamp:u128
/// ```
///
/// A new key must be looked for in every run. A blocked Bloom filter, with one 64-bit word for four
/// keys, makes that about one memory access for each run.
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
