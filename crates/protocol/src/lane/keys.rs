//! The idempotency keys that a lane remembers: for each, its entry's fingerprint and stamp.
//!
//! A key lives in the lane that its hash chooses, whatever its entry's shards. A lane may hold
//! millions, so the table is log-structured: new keys gather in a small ordered map, which is then
//! frozen into an immutable [`KeyRun`]. Runs expire whole, oldest first.
//!
//! The lane's state only *describes* its runs. Their bodies are shared in memory, kept in the store's
//! attachments, and fetched in the background by a replica that lacks them. So the cost of a clone, a
//! checkpoint or a catch-up does not grow with the table. See journal/72.
//!
//! Time is the lane's *key clock*, which only committed [`Aging`] changes advance.

mod fetch;
mod run;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use ring::digest::{Context, SHA256};
use sennit_wire::{Append, Body, Decoder, Encoder, Malformed, Principal, Stamp, Wire};

pub(crate) use self::fetch::RunFetcher;
pub(crate) use self::run::RunName;
use self::run::{KeyRows, KeyRun};

/// A principal may hold this many times the capacity that is still free (the dynamic thresholds of
/// Choudhury and Hahne, 1998). Alone it can take four fifths, and whoever comes next finds room.
const SHARE_OF_FREE: u64 = 4;

/// 128 bits of a SHA-256.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Digest(u128);

impl Digest {
    fn of<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let mut context = Context::new(&SHA256);
        parts.into_iter().for_each(|part| context.update(part));
        Self(u128::from_le_bytes(*context.finish().as_ref().first_chunk().expect("SHA-256 has 32 bytes")))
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
        let Body::Atomic { shards, key: Some(key), tagging, data } = &append.body else { return None };
        let id = Digest::of([[principal.0, key.hash.0, key.hash.1].map(u64::to_le_bytes).as_flattened()]);
        // The list's encoding begins with its length, so no shard can pass for data.
        let mut fingerprint = Digest::of([&id.0.to_le_bytes()[..], &shards.to_bytes(), data]);
        // Tags are part of the entry. Guards are not: a repeat may well have read further.
        if let Some(tagging) = tagging.as_ref().filter(|tagging| !tagging.tags.is_empty()) {
            fingerprint = Digest::of([&fingerprint.0.to_le_bytes()[..], &tagging.tags.to_bytes()]);
        }
        Some(Self { principal, id, fingerprint })
    }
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
}

impl KeyTable {
    /// For a restored lane, which knows none of the keys that were used up to this stamp.
    pub fn having_forgotten(expired_through: Stamp) -> Self {
        Self { expired_through, ..Self::default() }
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
        let found = self.recent.get(claim.id).or_else(|| self.runs.iter().find_map(|run| run.get(claim.id)));
        match found {
            Some(row) if row.fingerprint == claim.fingerprint => KeyStatus::Appended(row.stamp),
            Some(row) => KeyStatus::Reused(row.stamp),
            None if self.missing_runs().next().is_some() => KeyStatus::Unavailable,
            None if since < self.expired_through => KeyStatus::Expired,
            None => KeyStatus::Unused,
        }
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
