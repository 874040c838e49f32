//! What a plan says of its group as a whole: its order, its region, and what two regions may both have done.

use std::fmt;
use std::str::FromStr;

use sennit_wire::{Bookmark, MAX_ORIGINS, Malformed, Origin, PerOrigin, Stamp, Wire};
use serde::Serialize;

use super::home::{Claim, Home};
use crate::machine::Framed;

/// What order a group keeps. It is fixed when the group is created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Wire)]
#[serde(rename_all = "kebab-case")]
pub enum GroupOrder {
    /// One member has every shard, and the others stand by. No entry is handed out before its causes.
    #[default]
    #[wire(tag = 0)]
    Causal,
    /// Members share the shards. Only entries of one key or one shard have an order.
    #[wire(tag = 1)]
    PerKey,
}

impl FromStr for GroupOrder {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        match text {
            "causal" => Ok(Self::Causal),
            "per-key" => Ok(Self::PerKey),
            _ => Err(Malformed("a group's order is `causal` or `per-key`")),
        }
    }
}

impl fmt::Display for GroupOrder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Causal => "causal",
            Self::PerKey => "per-key",
        })
    }
}

/// It ends a plan, so more can follow as [`Trailing`](sennit_wire::Trailing) fields.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Terms {
    pub order: GroupOrder,
    pub claim: Claim,
    /// The group's places when it was created, or last moved by force. Any other move repeats nothing itself, and
    /// must not hide what a region beyond a split has been repeating since.
    pub taken_at: Framed,
    /// The latest of each region.
    pub overlaps: Vec<Overlap>,
}

/// Work that a region did while another had the group. It is among the entries between these stamps of each origin.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Overlap {
    pub region: Origin,
    pub after: PerOrigin<Stamp>,
    pub through: PerOrigin<Stamp>,
    /// The time of the last record that showed it.
    pub time_ms: u64,
}

impl Terms {
    pub fn new(order: GroupOrder, claim: Claim, places: Bookmark) -> Self {
        Self { order, claim, taken_at: Framed(places), overlaps: Vec::new() }
    }

    /// Those of a plan that was stored with none. An epoch exceeds all that it follows, so the region that ran the group
    /// last has it.
    pub fn implied(plan: Stamp, places: Bookmark) -> Self {
        Self::new(GroupOrder::PerKey, Claim::first(plan.origin()).in_term(plan.epoch().0), places)
    }

    pub fn is_sound(&self, last_term: u64) -> bool {
        self.claim.is_sound()
            && self.claim.term <= last_term
            && self.overlaps.len() <= MAX_ORIGINS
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
        if is_beaten {
            (self.order, self.taken_at) = (other.order, other.taken_at.clone());
        }
        let loser = if is_beaten { mine } else { other.claim };
        match loser.home {
            _ if loser.is_requested() => {}
            Home::Region(region) if is_beaten => self.note_work(region, &places(), time_ms),
            // A member that wakes after a takeover may log a plan with no new work in it.
            Home::Region(region) if loser != self.claim && !places().covers(theirs) => {
                self.note_work(region, theirs, time_ms)
            }
            _ => {}
        }
    }

    /// Notes that a region has committed up to `place`, which is an overlap if another took the group before there.
    pub fn note_work(&mut self, region: Origin, place: &Bookmark, time_ms: u64) {
        if self.claim.is_requested() || self.claim.lets_work(region) || self.taken_at.0.covers(place) {
            return;
        }
        let (after, through) = (self.taken_at.0.lowest_place(), place.context().seen);
        if !after.covers(&through) {
            self.add(Overlap { region, after, through, time_ms });
        }
    }

    fn add(&mut self, new: Overlap) {
        match self.overlaps.iter_mut().find(|it| it.region == new.region) {
            None => self.overlaps.push(new),
            Some(known) if known.after == new.after => {
                known.through.merge(&new.through);
                known.time_ms = known.time_ms.max(new.time_ms);
            }
            Some(known) if known.time_ms < new.time_ms => *known = new,
            Some(_) => {}
        }
    }
}
