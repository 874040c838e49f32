//! Where two regions' work on a group parted.
//!
//! A **fork** is a claim that awaited nobody: a creation or a forced move. It names the fork that it followed, so forks
//! make a tree. Any other move stays on its fork. Two regions can repeat each other only if they are on different forks,
//! and only after the lowest place on the path between those. See journal/262.

use std::cmp::Reverse;

use sennit_wire::{Bookmark, BookmarkPart, MAX_ORIGINS, Wire};

use super::home::{Claim, Home};
use crate::machine::Framed;

/// Each has a place for every shard, and is in every plan. So only the newest are kept.
const MAX_FORKS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
struct ClaimId {
    term: u64,
    home: Home,
}

impl From<Claim> for ClaimId {
    fn from(claim: Claim) -> Self {
        Self { term: claim.term, home: claim.home }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
struct Fork {
    id: ClaimId,
    parent: Option<ClaimId>,
    places: Framed,
}

/// A home's last claim, and the fork that it is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
struct Tip {
    claim: ClaimId,
    fork: ClaimId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Forks {
    forks: Vec<Fork>,
    tips: Vec<Tip>,
}

impl Forks {
    /// Notes a claim that took the group at `places` without waiting. `from` is None for a creation.
    pub fn fork(&mut self, from: Option<Home>, claim: Claim, places: Bookmark) {
        let (id, parent) = (claim.into(), from.and_then(|home| self.fork_of(home)));
        self.forks.push(Fork { id, parent, places: Framed(places) });
        self.tips.push(Tip { claim: id, fork: id });
        self.keep_newest();
    }

    /// Notes a claim that awaits the work of `from`.
    pub fn follow(&mut self, from: Home, claim: Claim) {
        self.tips.extend(self.fork_of(from).map(|fork| Tip { claim: claim.into(), fork }));
        self.keep_newest();
    }

    pub fn merge(&mut self, other: &Self) {
        self.forks.extend_from_slice(&other.forks);
        self.tips.extend_from_slice(&other.tips);
        self.keep_newest();
    }

    /// The places up to which two homes cannot have repeated each other. None if they are on one fork.
    pub fn parted_at(&self, one: Home, other: Home) -> Option<Bookmark> {
        let mut ends = [self.fork_of(one), self.fork_of(other)];
        let mut lowest: Option<Bookmark> = None;
        while ends[0] != ends[1] {
            ends.sort_unstable();
            let Some(newer) = self.forks.iter().find(|it| Some(it.id) == ends[1]) else {
                return self.beginning();
            };
            lowest.get_or_insert_with(|| newer.places.0.clone()).rewind_to(&newer.places.0);
            ends[1] = newer.parent;
        }
        lowest
    }

    /// The places at which the group was created, or was reset before format 7. There are none if any may have been dropped.
    pub fn roots(&self) -> impl Iterator<Item = &Bookmark> {
        let has_all = self.forks.len() < MAX_FORKS;
        self.forks.iter().filter(move |it| has_all && it.parent.is_none()).map(|it| &it.places.0)
    }

    /// The places at which a home created the group.
    pub fn root_of(&self, home: Home) -> Option<&Bookmark> {
        self.forks.iter().find(|it| it.id == ClaimId { term: 0, home }).map(|it| &it.places.0)
    }

    /// Whether it has each of `other`'s forks, at places that are no later.
    pub fn includes(&self, other: &Self) -> bool {
        other
            .forks
            .iter()
            .all(|fork| self.forks.iter().any(|it| it.id == fork.id && fork.places.0.covers(&it.places.0)))
    }

    /// Regions that have parted may repeat each other from here on, too.
    pub fn rewind_to(&mut self, places: &Bookmark) {
        self.forks.iter_mut().for_each(|fork| fork.places.0.rewind_to(places));
    }

    /// The places at the newest fork.
    pub fn newest(&self) -> Option<&Bookmark> {
        self.forks.first().map(|it| &it.places.0)
    }

    /// Whether those that were read from a log are bounded, have no cycle, and are no later than their plan's term.
    pub fn is_sound(&self, term: u64) -> bool {
        let is_sound = |id: ClaimId| {
            id.term <= term && !matches!(id.home, Home::Region(it) if usize::from(it.0) >= MAX_ORIGINS)
        };
        self.forks.len() <= MAX_FORKS
            && self.tips.len() <= MAX_ORIGINS + 1
            && self.forks.iter().all(|it| is_sound(it.id) && it.parent < Some(it.id))
            && self.tips.iter().all(|it| is_sound(it.claim) && it.fork.term <= it.claim.term)
    }

    /// The term of a home's last claim, or 0.
    pub fn last_term(&self, home: Home) -> u64 {
        self.tip(home).map_or(0, |it| it.claim.term)
    }

    fn fork_of(&self, home: Home) -> Option<ClaimId> {
        self.tip(home).map(|it| it.fork)
    }

    /// A claim for every region is each one's claim too.
    fn tip(&self, home: Home) -> Option<&Tip> {
        let own = self.tips.iter().filter(|it| [home, Home::EveryRegion].contains(&it.claim.home));
        own.max_by_key(|it| it.claim)
    }

    /// Stands in for the places of a fork that is no longer kept.
    fn beginning(&self) -> Option<Bookmark> {
        self.newest().map(|it| Bookmark::new(it.cluster, BookmarkPart::default().on(it.shards.clone())))
    }

    fn keep_newest(&mut self) {
        self.forks.sort_by_key(|it| Reverse(it.id));
        // Two regions can each let the group run everywhere in one term.
        for same in self.forks.chunk_by_mut(|a, b| a.id == b.id) {
            let (kept, rest) = same.split_first_mut().expect("no chunk is empty");
            rest.iter().for_each(|it| kept.places.0.rewind_to(&it.places.0));
        }
        self.forks.dedup_by_key(|it| it.id);
        self.forks.truncate(MAX_FORKS);
        self.tips.sort_by_key(|it| (it.claim.home, Reverse((it.claim.term, it.fork))));
        self.tips.dedup_by_key(|it| it.claim.home);
    }
}
