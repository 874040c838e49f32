//! A member whose region may not work: when it asks for the group, and when it has it. [`super::home`] has the rule.
//!
//! Silence from the group's home may be a split. So a member asks only once a round trip has shown that the home is in
//! reach and still has no live member. Two more then settle the request. See journal/230.

use std::fmt;
use std::task::Waker;

use sennit_wire::{Epoch, Origin, Stamp, Time};

use super::home::{Claim, LEASE_WAIT};
use super::{MemberCore, SESSION_TIMEOUT};
use crate::GroupError;
use crate::machine::{ClientCore, HearFromRegions, PendingOp, Until};

/// Why a member gets no entries for now. It takes over by itself when that ends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standby {
    /// Other members in its region have all the shards.
    ForMember,
    /// The group works in this other region.
    ForRegion(String),
    /// The group is moving to its region, which awaits the last commits from elsewhere.
    ForCommits,
}

impl fmt::Display for Standby {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::ForMember => f.write_str("every shard is with another member"),
            Self::ForRegion(region) => write!(f, "the group works in {region}"),
            Self::ForCommits => f.write_str("the group is moving here, and awaits its last commits"),
        }
    }
}

/// Ends once the member has read all that some regions had logged when they got one of its heartbeats.
pub(super) enum RoundTrip {
    /// It needs a heartbeat to send round.
    Starting {
        is_sent: bool,
    },
    Hearing(Epoch, Box<PendingOp<HearFromRegions>>),
    /// A region was out of reach, and is tried again at this time.
    Paused(Epoch, Time),
    /// They have its region's request. It starts again at this time, when their members' leases have ended.
    Outwaiting(Time),
    /// Their records are admitted here. It has read them all once it reads back a new heartbeat.
    Reading {
        is_sent: bool,
    },
    Done,
    /// A region is out of reach, so the group's creation cannot be settled. The member asks for the group instead, which ends
    /// the race with every start kept, so that its join can return.
    Abandoned,
}

impl RoundTrip {
    pub fn wants_heartbeat(&self) -> bool {
        matches!(self, Self::Starting { is_sent: false } | Self::Reading { is_sent: false })
    }

    pub fn awaits_echo(&self) -> bool {
        matches!(self, Self::Starting { .. } | Self::Reading { .. })
    }

    pub fn handle_sent(&mut self) {
        if let Self::Starting { is_sent } | Self::Reading { is_sent } = self {
            *is_sent = true;
        }
    }

    pub fn handle_echo(&mut self, heartbeat: Stamp) {
        match self {
            Self::Starting { is_sent: true } => *self = Self::Paused(heartbeat.epoch(), Time::default()),
            Self::Reading { is_sent: true } => *self = Self::Done,
            _ => {}
        }
    }
}

impl MemberCore {
    /// Why it has no shards. None if it has some, or has ended.
    pub fn standby(&self, client: &ClientCore) -> Option<Standby> {
        let claim = self.claim().filter(|_| self.shards.is_empty() && !self.has_ended())?;
        Some(match claim.other_home(self.here) {
            Some(home) => Standby::ForRegion(client.view.region_name(home)),
            None if claim.is_requested() => Standby::ForCommits,
            None => Standby::ForMember,
        })
    }

    pub(super) fn claim(&self) -> Option<Claim> {
        self.log.state.as_ref().map(|state| state.terms.claim)
    }

    pub(super) fn other_home(&self) -> Option<Origin> {
        self.claim()?.other_home(self.here)
    }

    pub(super) fn end_round_trip(&mut self, client: &mut ClientCore) {
        self.has_outwaited_leases = false;
        if let Some(RoundTrip::Hearing(_, hearing)) = self.round_trip.take() {
            client.close(hearing.mailbox());
        }
    }

    pub(super) fn drive_round_trip(
        &mut self,
        client: &mut ClientCore,
        now: Time,
        waker: &Waker,
    ) -> Result<(), GroupError> {
        let Some(state) = &self.log.state else { return Ok(()) };
        let claim = state.terms.claim;
        let is_attended = state.is_attended && now - self.home_heard_at < SESSION_TIMEOUT;
        let regions = match claim.other_home(self.here) {
            Some(home) if !is_attended => vec![home],
            None if claim.is_requested() => claim.awaited(),
            _ => {
                self.end_round_trip(client);
                return Ok(());
            }
        };
        let trip = self.round_trip.get_or_insert(RoundTrip::Starting { is_sent: false });
        if matches!(*trip, RoundTrip::Outwaiting(until) if until <= now) {
            (*trip, self.has_outwaited_leases) = (RoundTrip::Starting { is_sent: false }, true);
        }
        if let RoundTrip::Paused(since, until) = *trip
            && until <= now
        {
            // With no epoch to wait for, only a retired region counts as heard.
            let hear = HearFromRegions::new((!claim.is_reserved()).then_some(since), None).only(&regions);
            let hear = if claim.is_proposed() { hear.within_reach() } else { hear };
            *trip = RoundTrip::Hearing(since, Box::new(client.begin(now, hear)));
        }
        let RoundTrip::Hearing(since, hearing) = trip else { return Ok(()) };
        let heard = client.in_background(|client| hearing.poll(client, now));
        match heard {
            None => client.wake_on_mail(hearing.mailbox(), waker),
            Some(Ok(())) if claim.is_proposed() => *trip = RoundTrip::Reading { is_sent: false },
            // It is not known to be cut off, and may have the group (promise 14).
            Some(Err(region)) if claim.is_proposed() => {
                tracing::warn!(region, "a new group waits for a region's answer; see `sennit status`");
                *trip = RoundTrip::Paused(*since, now + SESSION_TIMEOUT / 3);
            }
            Some(Ok(())) if claim.other_home(self.here).is_none() && !self.has_outwaited_leases => {
                *trip = RoundTrip::Outwaiting(now + LEASE_WAIT)
            }
            Some(Ok(())) => *trip = RoundTrip::Reading { is_sent: false },
            Some(Err(region)) if self.options.until == Until::End => {
                return Err(GroupError::Elsewhere { region });
            }
            Some(Err(_)) if claim.is_creating() => (*trip, self.needs_review) = (RoundTrip::Abandoned, true),
            Some(Err(_)) => *trip = RoundTrip::Paused(*since, now + SESSION_TIMEOUT / 3),
        }
        Ok(())
    }

    /// The claim that its next plan would have. None if it must write no plan.
    pub(super) fn next_claim(&self, claim: Claim, is_leaving: bool) -> Option<Claim> {
        let is_heard = matches!(self.round_trip, Some(RoundTrip::Done)) && !is_leaving;
        match claim.other_home(self.here) {
            _ if matches!(self.round_trip, Some(RoundTrip::Abandoned)) => {
                (!is_leaving).then(|| claim.request(self.here))
            }
            Some(_) => is_heard.then(|| claim.ask(self.here)),
            None if self.log.state.is_none() => Some(claim),
            None => (is_heard || !claim.is_requested()).then(|| claim.settled()),
        }
    }
}
