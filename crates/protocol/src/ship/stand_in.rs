//! A member of a lane that pulls a remote stream in place of a gateway which cannot reach its origin.
//!
//! Signal: a gateway whose source has failed it probes the lane's other members too, so they see that it is in want.
//! Begin:  another region has offered this member more, and [`STAND_IN_DELAY`] later the gateway is still asking and the
//!         copy has not grown. Each place further round the ring waits longer, so that only one member goes on.
//! End:    the gateway, which now pulls from that member, has stopped asking. It goes back once the origin answers.
//! Why:    after a heal every member can reach the origin, and the backlog must still cross only once.
//!
//! See journal/bug-363.

use sennit_wire::{Index, Time};

use super::receiver::Source;
use crate::timeouts::{GATEWAY_PULL_TIMEOUT, SOURCE_PROBE_INTERVAL, STAND_IN_DELAY};

#[derive(Default)]
pub(super) struct StandIn {
    /// When the gateway last asked for records.
    asked_at: Option<Time>,
    /// When another region first offered more than the copy has, and the copy's tip then.
    offered: Option<(Time, Index)>,
    /// Where this member pulls from, while it stands in.
    pub source: Option<Source>,
}

impl StandIn {
    /// A gateway that is behind this member only needs what is here already.
    pub fn handle_gateway_pull(&mut self, now: Time, from: Index, tip: Index) {
        if from > tip || self.source.is_some() {
            self.asked_at = Some(now);
        }
    }

    pub fn tick(&mut self, now: Time) {
        if self.asked_at.is_some_and(|at| now - at >= GATEWAY_PULL_TIMEOUT) {
            *self = Self::default();
        }
    }

    pub fn is_asked(&self) -> bool {
        self.asked_at.is_some()
    }

    /// `place` is how far this member is from the gateway in the ring.
    pub fn handle_offer(&mut self, now: Time, source: Source, tip: Index, place: u32) {
        self.offered.take_if(|(_, index)| *index != tip);
        let (since, _) = *self.offered.get_or_insert((now, tip));
        if self.asked_at.is_some_and(|at| at >= since + STAND_IN_DELAY + (place - 1) * SOURCE_PROBE_INTERVAL)
        {
            self.source = Some(source);
        }
    }
}
