//! G7: which region a group works in. This is the rule alone, for any kind of group that keeps a log.
//!
//! A group's log holds **claims**, and the highest wins. So regions agree on the winner whatever order they
//! hear them in. A region takes a group in two steps:
//!
//! 1. It logs a [request](Claim::request). Every other region stops when it has that.
//! 2. It makes a round trip with each region that [may have been working](Claim::awaited), waits out [the lease](LEASE_WAIT)
//!    under which their members commit, and makes another, which brings it all of their commits. If the request still
//!    wins, it [settles](Claim::settled) it, and works.
//!
//! Of two concurrent requests, the old home admits one no later than the other. So the round trip of the later one brings
//! it the earlier, and it either loses or awaits that region too.
//!
//! A member that finds another region's request unattended [contests](Claim::ask) it within its term. That beats the request,
//! but not its settlement, which the member's round trip then brings. So a move that has been settled is never undone by a
//! member that had only seen it begin.
//!
//! A new group begins with a [proposal](Claim::proposed), which is settled after one round trip with
//! [every region](Claim::awaiting_all). Of two regions that propose, at least one so hears of the other. It loses, or its
//! proposal becomes a request. The winner [drops the other starts](Claim::may_drop_starts) as it settles, so no join returns
//! before then. A member that cannot wait [contests the creation](Claim::contest_creation), which keeps them all.
//!
//! Two regions work at once only after a [forced](Claim::forced) claim. Kafka's groups may repeat records, and so also
//! settle a proposal on each side of a split.

use std::cmp::Reverse;
use std::time::Duration;

use sennit_wire::{GUARD_LEASE, MAX_ORIGINS, Origin, Wire};

/// A lease, and a tenth more for clocks that run at different rates.
pub const LEASE_WAIT: Duration = Duration::from_millis(GUARD_LEASE.as_millis() as u64 * 11 / 10);

/// Where a group works.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub enum Home {
    /// Each region processes every entry, apart from the others.
    #[wire(tag = 0)]
    EveryRegion,
    #[wire(tag = 1)]
    Region(Origin),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
enum Stage {
    /// It awaits the regions of these bits. With none, it is a proposal.
    #[wire(tag = 0)]
    Requested(u16),
    /// An operator chose the home, which keeps the group though it has yet to have a member.
    #[wire(tag = 1)]
    Reserved,
    #[wire(tag = 2)]
    Settled,
    /// A request that replaces those of earlier rounds in its term. A plain one is of round zero.
    #[wire(tag = 3)]
    Contested { awaited: u16, round: u32 },
}

/// A region's right to work on a group, or its request for that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct Claim {
    /// It rises with each move.
    pub term: u64,
    pub home: Home,
    stage: Stage,
}

impl Claim {
    /// Asks to create a group in `here`, which another region may be doing too.
    pub fn proposed(here: Origin) -> Self {
        Self { stage: Stage::Requested(0), ..Self::first(here) }
    }

    /// That of a group which was created in `here`.
    pub fn first(here: Origin) -> Self {
        Self { term: 0, home: Home::Region(here), stage: Stage::Settled }
    }

    /// The same in another term.
    pub fn in_term(self, term: u64) -> Self {
        Self { term, ..self }
    }

    /// Asks for the group on behalf of `here`.
    pub fn request(self, here: Origin) -> Self {
        let stage = Stage::Requested(self.may_have_worked() & !bit(here));
        Self { term: self.term + 1, home: Home::Region(here), stage }
    }

    /// What a member in `here` logs to get the group. An operator's [request](Self::request) beats it.
    pub fn ask(self, here: Origin) -> Self {
        // A Kafka group's creation ends only in a later term.
        if !self.is_requested() || self.is_creating() {
            return self.request(here);
        }
        let (awaited, round) = (self.may_have_worked() & !bit(here), self.round().saturating_add(1));
        Self { term: self.term, home: Home::Region(here), stage: Stage::Contested { awaited, round } }
    }

    /// What a member in `here` logs to get a native group that [is being created](Self::is_creating). It loses to a
    /// settlement that has yet to arrive.
    pub fn contest_creation(self, here: Origin) -> Self {
        let stage = Stage::Contested { awaited: !bit(here), round: self.round().saturating_add(1) };
        Self { term: self.term, home: Home::Region(here), stage }
    }

    /// The same, for a native group. While that is being created, any region may turn out to have it, and not only a rival.
    pub fn awaiting_all(self) -> Self {
        match self.home {
            Home::Region(home) if self.may_drop_starts() => {
                Self { stage: Stage::Requested(!bit(home)), ..self }
            }
            _ => self,
        }
    }

    /// Gives the group to `home` at once, whoever may be working.
    pub fn forced(self, home: Home) -> Self {
        Self { term: self.term + 1, home, stage: Stage::Reserved }
    }

    /// What a member of its home logs, once all that are [awaited](Self::awaited) have been heard from.
    pub fn settled(self) -> Self {
        Self { stage: Stage::Settled, ..self }
    }

    /// What an operator logs instead.
    pub fn reserved(self) -> Self {
        Self { stage: Stage::Reserved, ..self }
    }

    pub fn is_requested(self) -> bool {
        self.awaited_bits().is_some()
    }

    /// Whether it is a request for a new group, with no known rival.
    pub fn is_proposed(self) -> bool {
        self.stage == Stage::Requested(0)
    }

    /// Whether it is a request for a new group, with or without rivals. No work was done under it, or before it.
    pub fn is_creating(self) -> bool {
        self.term == 0 && self.is_requested()
    }

    /// Whether it is a creation that nobody has contested. Only the start of the region that settles it then counts.
    pub fn may_drop_starts(self) -> bool {
        self.term == 0 && matches!(self.stage, Stage::Requested(_))
    }

    /// Whether a member elsewhere must leave the group alone, unless its home is retired.
    pub fn is_reserved(self) -> bool {
        self.stage == Stage::Reserved
    }

    /// Whether members in `region` may read and commit.
    pub fn lets_work(self, region: Origin) -> bool {
        !self.is_requested() && self.other_home(region).is_none()
    }

    /// Its home, if that is one region and is not `here`.
    pub fn other_home(self, here: Origin) -> Option<Origin> {
        match self.home {
            Home::Region(home) if home != here => Some(home),
            _ => None,
        }
    }

    /// The regions whose commits must arrive before a request is settled.
    pub fn awaited(self) -> Vec<Origin> {
        let Some(bits) = self.awaited_bits() else { return Vec::new() };
        (0..MAX_ORIGINS as u8)
            .map(Origin)
            .filter(|origin| self.is_proposed() || bits & bit(*origin) != 0)
            .collect()
    }

    /// Within a term, a region that works beats one that asks, a later round beats an earlier, and then the first in the
    /// cluster file wins.
    pub fn beats(self, other: Self) -> bool {
        let rank = |it: Self| {
            (it.term, !it.is_requested(), it.round(), Reverse(it.home), it.stage == Stage::Settled)
        };
        rank(self) > rank(other)
    }

    /// The winner. If that is a request, it awaits the loser too.
    pub fn merged(self, other: Self) -> Self {
        let (mut winner, loser) = if other.beats(self) { (other, self) } else { (self, other) };
        if let (Stage::Requested(bits) | Stage::Contested { awaited: bits, .. }, Home::Region(home)) =
            (&mut winner.stage, winner.home)
        {
            *bits |= loser.may_have_worked() & !bit(home);
        }
        winner
    }

    /// Whether a claim that was read from a log can be used.
    pub fn is_sound(self) -> bool {
        match self.home {
            Home::EveryRegion => !self.is_requested(),
            Home::Region(home) => usize::from(home.0) < MAX_ORIGINS,
        }
    }

    fn may_have_worked(self) -> u16 {
        match self.home {
            Home::EveryRegion => u16::MAX,
            Home::Region(home) => self.awaited_bits().unwrap_or(0) | bit(home),
        }
    }

    /// None unless it is a request.
    fn awaited_bits(self) -> Option<u16> {
        match self.stage {
            Stage::Requested(awaited) | Stage::Contested { awaited, .. } => Some(awaited),
            Stage::Reserved | Stage::Settled => None,
        }
    }

    fn round(self) -> u32 {
        if let Stage::Contested { round, .. } = self.stage { round } else { 0 }
    }
}

fn bit(origin: Origin) -> u16 {
    1 << origin.0
}

#[cfg(test)]
mod tests {
    use super::*;

    const REGIONS: [Origin; 3] = [Origin(0), Origin(1), Origin(2)];

    #[test]
    fn of_two_concurrent_requests_the_winner_awaits_the_other_unless_that_was_settled() {
        let [east, central, far] = REGIONS;
        let (one, other) = (Claim::first(east).request(central), Claim::first(east).request(far));
        assert!(REGIONS.iter().all(|region| !one.lets_work(*region)));
        assert_eq!((one.awaited(), one.merged(other).awaited()), (vec![east], vec![east, far]));
        assert_eq!(one.merged(other.settled()), other.settled());
        assert_eq!(one.request(far).awaited(), [east, central]);
    }

    #[test]
    fn a_member_that_contests_a_request_awaits_it_and_loses_to_its_settlement() {
        let [east, central, far] = REGIONS;
        let request = Claim::first(central).request(east);
        let contest = request.ask(far);
        assert_eq!((request.merged(contest), contest.awaited()), (contest, vec![east, central]));
        assert!(
            request.reserved().beats(contest.ask(central)) && contest.request(east).beats(contest.settled())
        );
    }

    #[test]
    fn regions_agree_whatever_order_they_hear_claims_in() {
        let mut claims = Vec::from(REGIONS.map(Claim::first));
        for (from, region) in claims.clone().into_iter().flat_map(|it| REGIONS.map(|region| (it, region))) {
            let request = from.request(region);
            claims.extend([request, request.settled(), request.request(REGIONS[0]), request.ask(REGIONS[2])]);
            claims.extend([from.forced(Home::Region(region)), from.forced(Home::EveryRegion)]);
        }
        claims.extend(REGIONS.map(Claim::proposed));
        for (a, b) in claims.iter().flat_map(|a| claims.iter().map(move |b| (*a, *b))) {
            assert_eq!(a.merged(b), b.merged(a));
            for &c in &claims {
                // Whoever lost to a settled claim was awaited by it, or overruled by force, so a request need not await them.
                let is_closed = |it: &Claim| [a, b, c].iter().any(|by| !by.is_requested() && by.beats(*it));
                let optional = [a, b, c].into_iter().filter(is_closed);
                let padded = |claim| optional.clone().fold(claim, Claim::merged);
                assert_eq!(padded(a.merged(b).merged(c)), padded(a.merged(b.merged(c))));
            }
        }
    }
}
