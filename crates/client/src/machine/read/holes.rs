//! A reader from the oldest entries gives no entry that a missing one may have followed.
//!
//! A region's own retention takes a prefix of its order, and the reader begins beyond that. But a region that was added or
//! restored takes over each stream's trim as it finds it, and those need not add up to a prefix:
//!
//! ```text
//! what happened       far 1 ──▶ east 1 ──▶ far 2 ──▶ east 2
//! the new region has  far 1                far 2      east 2     since east's retention is the shorter
//! ```
//!
//! To begin after `east 1` would hide `far 1`, which the region must keep. So the read fails, and
//! [`Start::Remains`](super::Start::Remains) gives all three. See journal/621.

use std::collections::BTreeMap;

use sennit_wire::{Origin, PerOrigin, Shard, SharedCutoff, Stamp, StreamState};

use super::admissions::admitted;
use crate::machine::Entry;

#[derive(Debug, Default)]
pub struct Holes {
    /// For each origin: the newest of its entries that a dropped one may have followed, and that dropped one's origin.
    followed: BTreeMap<Origin, (Stamp, Origin)>,
    /// How far each shard was trimmed before its entries could be copied here. Nothing says what those had seen.
    missed: BTreeMap<Shard, PerOrigin<Stamp>>,
    /// The reader has come to one.
    pub is_met: bool,
}

impl Holes {
    /// `last` has the dependencies of the stream's last dropped record, and the stamp of the reader's newest dropped entry.
    pub fn note_trim(&mut self, origin: Origin, last: &StreamState) {
        for (other, _) in last.deps.iter().filter(|(other, _)| *other != origin) {
            // A cause has a lower stamp than its effect.
            self.note_followed(other, admitted(&last.deps, other).min(last.clock), origin);
        }
    }

    /// `last` is a local stream's last dropped record. A reader passes the remote entries that it had admitted, and those
    /// may have followed local ones that another lane still has. Up to the region's own `horizon`, it passes both.
    pub fn note_dropped_admissions(
        &mut self,
        last: &StreamState,
        began: &PerOrigin<Stamp>,
        horizon: &PerOrigin<Stamp>,
    ) {
        for (other, epoch) in last.deps.iter() {
            let passed = admitted(&last.deps, other);
            if horizon[other].epoch() < epoch && passed <= began[other] {
                // A cause has a lower stamp than its effect.
                self.note_followed(last.clock.origin(), last.clock.min(passed), other);
            }
        }
    }

    fn note_followed(&mut self, origin: Origin, newest: Stamp, by: Origin) {
        let known = self.followed.entry(origin).or_insert((newest, by));
        *known = (newest, by).max(*known);
    }

    pub fn note_missed(&mut self, missed: Vec<SharedCutoff>) {
        for SharedCutoff { shards, place, .. } in missed {
            shards.into_iter().for_each(|shard| self.missed.entry(shard).or_default().merge(&place));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.followed.is_empty() && self.missed.is_empty()
    }

    /// No missing entry can have followed one of this origin's that is beyond this.
    pub fn last_of(&self, origin: Origin) -> Option<Stamp> {
        let cutoffs = self.missed.values().flat_map(PerOrigin::iter).filter(|(other, _)| *other != origin);
        cutoffs.map(|(_, cutoff)| cutoff).chain(self.followed.get(&origin).map(|(seen, _)| *seen)).max()
    }

    /// The origin of a missing entry that may have followed this one. What a region missed followed none of its own.
    pub fn after(&self, entry: &Entry, here: Origin) -> Option<Origin> {
        let (stamp, own) = (entry.stamp, entry.origin());
        let trimmed = self.followed.get(&own).filter(|(seen, _)| stamp <= *seen).map(|(_, origin)| *origin);
        trimmed.or_else(|| {
            let places = entry.shards().iter().filter_map(|shard| self.missed.get(shard));
            let mut cutoffs = places.flat_map(PerOrigin::iter).filter(|_| own != here);
            cutoffs.find(|(origin, cutoff)| *origin != own && stamp < *cutoff).map(|(origin, _)| origin)
        })
    }
}
