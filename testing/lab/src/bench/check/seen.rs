//! The checks made on every delivery, and what they leave for the [audit](super::audit).
//!
//! A reader cannot know which appends failed: they may have been sent from another machine. So it
//! only notes its gaps, and the audit later demands a failure for each.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use sennit_wire::{Origin, PerOrigin, Shard, Stamp};
use serde::{Deserialize, Serialize};

use super::{Label, Numbers, Place, Role, Source, Tag, Unreadable, Violations, mix};

const MAX_SEARCHED_SHARDS: usize = 32;

/// What one reader was given.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seen {
    pub reader: String,
    pub region: Origin,
    pub shards: Vec<Shard>,
    /// It cannot have missed the run's first entries.
    pub from_the_start: bool,
    /// It was meant to get the run's last entries, so whatever it lacks is lost.
    pub to_the_end: bool,
    pub(super) chains: FxHashMap<Source, Chains>,
    /// For each of `shards`, its order so far.
    pub(super) orders: Vec<Order>,
    pub(super) violations: Violations,
}

/// What one source's entries look like to one reader.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Chains {
    /// For each of the reader's shards, one more than the highest number delivered.
    pub next: Vec<u32>,
    /// The lower numbers that were not delivered.
    pub gaps: BTreeMap<Shard, Numbers>,
}

/// A running hash of one shard's stamps. Readers are compared wherever their counts meet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Order {
    pub count: u64,
    pub hash: u64,
    pub milestones: Vec<(u64, u64)>,
}

/// Checks one reader's deliveries as they come.
pub struct Inspector {
    tag: Tag,
    seen: Seen,
    /// For each shard of the cluster, where it is among the reader's. It is empty for a reader of few shards, as
    /// there may be thousands of those.
    slots: Vec<Option<u32>>,
    newest: PerOrigin<Stamp>,
    /// The last entries that have yet to come: one to each shard from each part of each origin.
    awaited: BTreeSet<(Origin, u8, Shard)>,
    label: Label,
}

impl Inspector {
    /// `seen` says who is reading. `writers` are the origins and parts that take part in the run.
    pub fn new(tag: Tag, mut seen: Seen, writers: &[(Origin, u8)]) -> Self {
        let indexed = if seen.shards.len() > MAX_SEARCHED_SHARDS { &seen.shards[..] } else { &[] };
        let mut slots = vec![None; indexed.iter().max().map_or(0, |last| last.0 as usize + 1)];
        (0..).zip(indexed).for_each(|(slot, shard)| slots[shard.0 as usize] = Some(slot));
        seen.orders = vec![Order::default(); seen.shards.len()];
        let lasts =
            |&(origin, part): &(Origin, u8)| seen.shards.iter().map(move |shard| (origin, part, *shard));
        let awaited = writers.iter().flat_map(lasts).collect();
        Self { tag, seen, slots, newest: PerOrigin::default(), awaited, label: Label::default() }
    }

    /// Checks a delivery, and returns its label if it is one of the run's numbered entries.
    #[inline]
    pub fn inspect(&mut self, stamp: Stamp, shards: &[Shard], data: &[u8]) -> Option<&Label> {
        let before = std::mem::replace(&mut self.newest[stamp.origin()], stamp);
        if stamp <= before {
            self.complain(stamp, &format!("it came after {before}, so it is repeated or out of order"));
        }
        match self.tag.read(data, &mut self.label) {
            Ok(()) => {}
            Err(Unreadable::Foreign) => return None,
            Err(Unreadable::Damaged) => {
                self.complain(stamp, "its payload is damaged");
                return None;
            }
        }
        let Label { source, ref places, role, cause, .. } = self.label;
        if source.origin() != stamp.origin() || !places.iter().map(|place| &place.shard).eq(shards) {
            self.complain(stamp, &format!("it is on {shards:?}, but it was sent as {:?}", self.label));
            return None;
        }
        if role == Role::Last {
            self.awaited.remove(&(source.origin(), source.part(), shards[0]));
            return None;
        }
        if let Some((writer, place)) = cause
            && self.seen.from_the_start
            && self.slot(place.shard).is_some_and(|slot| !self.seen.has(writer, slot, place))
        {
            self.complain(stamp, &format!("it came before its cause, {place:?} among {writer}"));
        }
        let mut ours = false;
        for index in 0..shards.len() {
            let place = self.label.places[index];
            if let Some(slot) = self.slot(place.shard) {
                ours = true;
                self.seen.orders[slot].extend(stamp);
                if let Err(complaint) = self.seen.take(source, slot, place) {
                    self.complain(stamp, &format!("{place:?} among {source} {complaint}"));
                }
            }
        }
        if !ours {
            self.complain(stamp, &format!("it is on {shards:?}, which the reader did not ask for"));
        }
        Some(&self.label)
    }

    /// Whether every writer's last entry has come, on every shard.
    pub fn has_everything(&self) -> bool {
        self.awaited.is_empty()
    }

    /// One of the origins, parts and shards whose last entry has not come.
    pub fn first_awaited(&self) -> Option<(Origin, u8, Shard)> {
        self.awaited.first().copied()
    }

    pub fn finish(self) -> Seen {
        self.seen
    }

    #[inline]
    fn slot(&self, shard: Shard) -> Option<usize> {
        if self.slots.is_empty() {
            return self.seen.shards.iter().position(|it| *it == shard);
        }
        self.slots.get(shard.0 as usize)?.map(|slot| slot as usize)
    }

    #[cold]
    fn complain(&mut self, stamp: Stamp, complaint: &str) {
        let violation = format!("{} was given {stamp}: {complaint}", self.seen.reader);
        if self.seen.violations.count == 0 {
            eprintln!("VIOLATION: {violation}");
        }
        self.seen.violations.add(violation);
    }
}

impl Seen {
    pub fn new(reader: String, region: Origin, shards: Vec<Shard>) -> Self {
        Self { reader, region, shards, ..Self::default() }
    }

    pub(super) fn has(&self, source: Source, slot: usize, place: Place) -> bool {
        self.chains.get(&source).is_some_and(|chains| {
            place.number < chains.next[slot]
                && !chains.gaps.get(&place.shard).is_some_and(|gaps| gaps.contains(place.number))
        })
    }

    #[inline]
    fn take(&mut self, source: Source, slot: usize, place: Place) -> Result<(), &'static str> {
        let new = || Chains { next: vec![0; self.shards.len()], gaps: BTreeMap::new() };
        let chains = self.chains.entry(source).or_insert_with(new);
        let expected = chains.next[slot];
        chains.next[slot] = expected.max(place.number + 1);
        if place.number == expected {
            return Ok(());
        }
        let gaps = chains.gaps.entry(place.shard).or_default();
        if place.number > expected {
            gaps.insert(expected..place.number);
        } else if !gaps.contains(place.number) {
            return Err("came twice");
        } else {
            gaps.remove(place.number..place.number + 1);
            if source.is_ordered() {
                return Err("came after one that was submitted later");
            }
        }
        Ok(())
    }
}

impl Order {
    #[inline]
    fn extend(&mut self, stamp: Stamp) {
        let rest = stamp.tick() << 4 | u64::from(stamp.origin().0);
        self.hash = mix(self.hash ^ rest ^ stamp.epoch().0.rotate_right(24));
        self.count += 1;
        if self.count.is_power_of_two() || self.count.is_multiple_of(1 << 16) {
            self.milestones.push((self.count, self.hash));
        }
    }
}
