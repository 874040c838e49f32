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
    /// The group is new here, and this other region has yet to answer. It may have the group already.
    ForAnswer(String),
}

impl fmt::Display for Standby {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::ForMember => f.write_str("every shard is with another member"),
            Self::ForRegion(region) => write!(f, "the group works in {region}"),
            Self::ForCommits => f.write_str("the group is moving here, and awaits its last commits"),
            Self::ForAnswer(region) => GroupError::Unheard { region: region.clone() }.fmt(f),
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
    /// The group's creation cannot be settled in time. The member contests it, which keeps every start, so that its join can
    /// return. It then stands by.
    Abandoned,
}

impl RoundTrip {
    pub fn wants_heartbeat(&self) -> bool {
        matches!(self, Self::Starting { is_sent: false } | Self::Reading { is_sent: false })
    }

    /// A contest is leased, and only a recent heartbeat gives a standby its lease.
    pub fn awaits_echo(&self) -> bool {
        matches!(self, Self::Starting { .. } | Self::Reading { .. } | Self::Abandoned)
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
        if let Some(region) = self.unheard_region.clone().filter(|_| claim.is_creating()) {
            return Some(Standby::ForAnswer(region));
        }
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
        if claim.may_drop_starts() && self.has_given_up_on_creation(client, now) {
            if !matches!(self.round_trip, Some(RoundTrip::Abandoned)) {
                self.end_round_trip(client);
                (self.round_trip, self.needs_review) = (Some(RoundTrip::Abandoned), true);
            }
            return Ok(());
        }
        let regions = match claim.other_home(self.here) {
            Some(home) if !is_attended => vec![home],
            None if claim.is_requested() => claim.awaiting_all().awaited(),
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
            *trip = RoundTrip::Hearing(since, Box::new(client.begin(now, hear)));
        }
        let RoundTrip::Hearing(since, hearing) = trip else { return Ok(()) };
        let heard = client.in_background(|client| hearing.poll(client, now));
        match heard {
            None => client.wake_on_mail(hearing.mailbox(), waker),
            Some(Ok(())) if claim.is_proposed() => *trip = RoundTrip::Reading { is_sent: false },
            Some(Ok(())) if claim.other_home(self.here).is_none() && !self.has_outwaited_leases => {
                *trip = RoundTrip::Outwaiting(now + LEASE_WAIT)
            }
            Some(Ok(())) => *trip = RoundTrip::Reading { is_sent: false },
            Some(Err(region)) if self.options.until == Until::End => {
                return Err(match claim.is_creating() {
                    true => GroupError::Unheard { region },
                    false => GroupError::Elsewhere { region },
                });
            }
            Some(Err(region)) => {
                *trip = RoundTrip::Paused(*since, now + SESSION_TIMEOUT / 3);
                if claim.is_creating() && self.unheard_region.as_ref() != Some(&region) {
                    tracing::warn!("{}", GroupError::Unheard { region: region.clone() });
                    self.unheard_region = Some(region);
                    waker.wake_by_ref();
                }
            }
        }
        Ok(())
    }

    /// It decides only when the join returns, and never who may work. A round trip that is under way has a timeout of its own.
    fn has_given_up_on_creation(&self, client: &ClientCore, now: Time) -> bool {
        let is_asking = matches!(self.round_trip, Some(RoundTrip::Hearing(..)));
        self.unheard_region.is_some() || !is_asking && now - self.joined_at >= client.view.tuning.timeout
    }

    /// The claim that its next plan would have. None if it must write no plan.
    pub(super) fn next_claim(&self, claim: Claim, is_leaving: bool) -> Option<Claim> {
        let is_heard = matches!(self.round_trip, Some(RoundTrip::Done)) && !is_leaving;
        match claim.other_home(self.here) {
            _ if matches!(self.round_trip, Some(RoundTrip::Abandoned)) => {
                (!is_leaving).then(|| claim.contest_creation(self.here))
            }
            Some(_) if claim.is_creating() => is_heard.then(|| claim.contest_creation(self.here)),
            Some(_) => is_heard.then(|| claim.ask(self.here)),
            None if self.log.state.is_none() => Some(claim),
            None => (is_heard || !claim.is_requested()).then(|| claim.settled()),
        }
    }
}
