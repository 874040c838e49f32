//! Advancing a quiet lane's clock, for a reader whose merge it holds up.
//!
//! That takes a record. But a fresh stamp is nearly always an entry's, whose epoch is about to be closed, and that makes
//! every lane write a record too. So the head gives the epoch a moment to do the work.

use sennit_wire::{Stamp, Time};

use super::Head;
use crate::context::NodeContext;
use crate::timeouts::APPEND_QUEUE_TIMEOUT;

/// A stamp that a reader needs the clock to pass.
#[derive(Debug, Default)]
pub(super) struct WantedClock {
    /// One that the head cannot yet place.
    unknown: Option<Stamp>,
    /// One that it leaves to the next epoch, and until when.
    deferred: Option<(Stamp, Time)>,
    asked_at: Option<Time>,
}

impl Head {
    pub(super) fn handle_advance_clock(&mut self, ctx: &mut NodeContext, stamp: Stamp) {
        let clock = &self.builder.clock;
        if stamp <= clock.newest() {
            return;
        }
        // Readers that ask more often than epochs are opened would each wait for one.
        let is_rare = self.wanted_clock.asked_at.is_none_or(|at| ctx.now - at >= ctx.setup.tuning.epoch);
        self.wanted_clock.asked_at = Some(ctx.now);
        if !clock.can_follow(ctx.now, stamp) {
            self.wanted_clock.unknown = Some(stamp);
            self.query_clock(ctx, stamp);
        } else if is_rare
            && self.wanted_clock.deferred.is_none()
            && clock.is_within(ctx.now, stamp, ctx.setup.tuning.epoch)
        {
            self.wanted_clock.deferred =
                Some((stamp, ctx.now + ctx.setup.tuning.epoch.min(2 * ctx.setup.tuning.round)));
        } else {
            self.builder.stamp(ctx.now, stamp, 1);
        }
    }

    pub(super) fn advance_wanted_clock(&mut self, ctx: &mut NodeContext) {
        let (wanted, clock) = (&mut self.wanted_clock, &self.builder.clock);
        if wanted.asked_at.is_some_and(|at| ctx.now - at >= APPEND_QUEUE_TIMEOUT) {
            wanted.unknown = None;
        }
        let known = wanted.unknown.take_if(|stamp| clock.can_follow(ctx.now, *stamp));
        let due = wanted.deferred.take_if(|(stamp, until)| *stamp <= clock.newest() || *until <= ctx.now);
        if let Some((_, until)) = wanted.deferred.filter(|_| !ctx.flow.interval.is_busy()) {
            ctx.flow.scheduler.wake_by(until);
        }
        if let Some(stamp) = known.max(due.map(|(stamp, _)| stamp)).filter(|stamp| *stamp > clock.newest()) {
            self.builder.stamp(ctx.now, stamp, 1);
        }
    }
}
