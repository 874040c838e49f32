//! What a plan says of its group as a whole: its order, its region, and what two regions may both have done.

use std::cmp::Reverse;

use sennit_wire::{Bookmark, MAX_ORIGINS, Origin, PerOrigin, Stamp, TopicId, Wire};

use super::forks::Forks;
use super::home::{Claim, Home};
pub use super::order::GroupOrder;
use super::places::Places;
use super::subscription::MAX_GROUP_TOPICS;

/// How many of the latest overlaps a group keeps.
const MAX_OVERLAPS: usize = 16;

/// It ends a plan, so more can follow as [`Trailing`](sennit_wire::Trailing) fields.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Terms {
    pub order: GroupOrder,
    pub claim: Claim,
    forks: Forks,
    pub overlaps: Vec<Overlap>,
}

/// Work that a region did while another had the group. It is among the entries between these stamps of each origin.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Overlap {
    pub region: Origin,
    /// That of the region's claim. It tells one split's work from another's.
    term: u64,
    pub after: PerOrigin<Stamp>,
    pub through: PerOrigin<Stamp>,
    /// The time of the last record that showed it.
    pub time_ms: u64,
}

impl Terms {
    pub fn new(order: GroupOrder, claim: Claim, places: Bookmark) -> Self {
        let mut forks = Forks::default();
        forks.fork(None, claim, places);
        Self { order, claim, forks, overlaps: Vec::new() }
    }

    /// Whether these know of every creation that `other` does.
    pub fn has_heard_of(&self, other: &Self) -> bool {
        self.forks.includes(&other.forks)
    }

    /// The start that its home proposed, if `claim` settles that proposal.
    pub fn start_settled_by(&self, claim: Claim) -> Option<&Bookmark> {
        self.forks
            .root_of(claim.home)
            .filter(|_| self.claim.may_drop_starts() && claim.term == 0 && !claim.is_requested())
    }

    /// Notes a reset to these places.
    pub fn restart_at(&mut self, places: &Bookmark) {
        self.forks.rewind_to(places);
    }

    /// Where the group started, for a plan from before format 7 that has reached `places`.
    pub fn legacy_start(&self, places: &Bookmark) -> Option<Bookmark> {
        let mut start = self.forks.roots().next()?.clone();
        self.forks.roots().chain([places]).for_each(|other| start.rewind_to(other));
        Some(start)
    }

    /// Puts in the claim that this region is about to log, with the group at `places`.
    pub fn set_claim(&mut self, claim: Claim, places: &Bookmark) {
        let is_move = (claim.term, claim.home) != (self.claim.term, self.claim.home);
        if is_move && claim.is_requested() {
            self.forks.follow(self.claim.home, claim);
        } else if is_move {
            self.forks.fork(Some(self.claim.home), claim, places.clone());
        }
        self.claim = claim;
    }

    /// Those of a plan that was stored with none. An epoch exceeds all that it follows, so the region that ran the group
    /// last has it.
    pub fn implied(plan: Stamp, places: Bookmark) -> Self {
        Self::new(GroupOrder::PerKey, Claim::first(plan.origin()).in_term(plan.epoch().0), places)
    }

    pub fn is_sound(&self, last_term: u64) -> bool {
        self.claim.is_sound()
            && self.claim.term <= last_term
            && self.forks.is_sound(self.claim.term)
            && self.overlaps.len() <= MAX_OVERLAPS
            && self.overlaps.iter().all(|it| usize::from(it.region.0) < MAX_ORIGINS)
    }

    /// Takes in a plan's terms. Each side comes with the places that it had reached.
    pub fn merge(
        &mut self,
        places: impl FnOnce() -> Bookmark,
        other: &Self,
        theirs: &Bookmark,
        time_ms: u64,
    ) {
        let (mine, is_beaten) = (self.claim, other.claim.beats(self.claim));
        self.claim = mine.merged(other.claim);
        other.overlaps.iter().for_each(|overlap| self.add(overlap.clone()));
        self.forks.merge(&other.forks);
        if is_beaten {
            self.order = other.order;
        }
        let loser = if is_beaten { mine } else { other.claim };
        if let Home::Region(region) = loser.home
            && !loser.is_creating()
            && !self.claim.lets_work(region)
            && let Some(parted_at) = self.forks.parted_at(loser.home, self.claim.home)
        {
            let reached = if is_beaten { &places() } else { theirs };
            self.note_overlap(region, &parted_at, reached, time_ms);
        }
    }

    /// Notes that a region has committed up to `place`, which is an overlap if another took the group before there.
    pub fn note_work(&mut self, region: Origin, place: &Bookmark, time_ms: u64) {
        if self.claim.lets_work(region) {
            return;
        }
        // On one fork, a commit follows a settled move only if a clock's rate broke the lease.
        let unfenced = || self.forks.newest().filter(|_| !self.claim.is_requested()).cloned();
        if let Some(parted_at) = self.forks.parted_at(Home::Region(region), self.claim.home).or_else(unfenced)
        {
            self.note_overlap(region, &parted_at, place, time_ms);
        }
    }

    /// Only shards on which the region got further count. Others, such as those that the topic lacks, may be far behind.
    pub fn note_overlap(&mut self, region: Origin, parted_at: &Bookmark, reached: &Bookmark, time_ms: u64) {
        let topics =
            parted_at.shards.iter().filter_map(|(first, last)| Some(first.topic()?.0..=last.topic()?.0));
        let shared = Places::new(topics.flatten().map(TopicId).take(MAX_GROUP_TOPICS).collect(), parted_at);
        let further = reached.parts().into_iter().filter(|part| !shared.covers(part));
        let Ok(from) = parted_at.split_ranges(&Vec::from_iter(further.flat_map(|part| part.shards))) else {
            return;
        };
        let (after, through) = (from.lowest_place(), reached.context().seen);
        if !after.covers(&through) {
            let term = self.forks.last_term(Home::Region(region));
            self.add(Overlap { region, term, after, through, time_ms });
        }
    }

    fn add(&mut self, new: Overlap) {
        match self.overlaps.iter_mut().find(|it| (it.region, it.term) == (new.region, new.term)) {
            None => self.overlaps.push(new),
            Some(known) => {
                known.after = known.after.lowest(&new.after);
                known.through.merge(&new.through);
                known.time_ms = known.time_ms.max(new.time_ms);
            }
        }
        self.overlaps.sort_by_key(|it| Reverse(it.time_ms));
        self.overlaps.truncate(MAX_OVERLAPS);
    }
}
