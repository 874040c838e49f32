//! Advances a lane's key clock, and so decides when idempotency keys expire.
//!
//! The key clock counts only time that some head has seen pass, tick by tick, on its own monotonic
//! clock. A new head goes on from the last reading in the log. No wall clock is read and no two
//! machines' clocks are compared, so failovers, pauses and jumps can only make a key live longer.

use std::time::Duration;

use sennit_wire::Time;

use crate::config::Tuning;
use crate::context::NodeContext;
use crate::lane::log::RecordBuilder;
use crate::state::{Aging, Change};
use crate::timeouts::{KEY_CLOCK_LOG_INTERVAL, MAX_KEY_CLOCK_STEP};

/// Keys are kept for this fraction of the window beyond it: 75 s by default. That covers a retry that
/// begins just inside the window and then takes its whole timeout, and clocks that run fast.
const GRACE_FRACTION: u64 = 8;

/// A run spans this fraction of the window, or else has this many keys. Until they are frozen, keys
/// are in every checkpoint and catch-up.
const RUN_FRACTION: u64 = 32;
const MAX_RUN_KEYS: u64 = 1 << 16;

#[derive(Debug)]
pub(super) struct KeyClock {
    /// The time that has been seen to pass since the last reading in the log.
    unlogged: Duration,
    ticked: Time,
}

impl KeyClock {
    pub fn new(now: Time) -> Self {
        Self { unlogged: Duration::ZERO, ticked: now }
    }

    /// Freezes and expires runs when that is due, which is all that an idle lane writes for its keys.
    /// `has_room` says whether the record builder may be given a change.
    pub fn tick(&mut self, ctx: &NodeContext, builder: &mut RecordBuilder, has_room: bool) {
        let step = (ctx.now - std::mem::replace(&mut self.ticked, ctx.now)).min(MAX_KEY_CLOCK_STEP);
        let keys = &builder.state.keys;
        if keys.len() == 0 && keys.lost_at_ms.is_none() {
            return;
        }
        self.unlogged += step;
        let aging = self.aging(&ctx.setup.tuning, builder);
        let is_old =
            aging.clock_ms - keys.newest_run_ms().unwrap_or(0) >= window_ms(&ctx.setup.tuning) / RUN_FRACTION;
        let freeze = keys.recent_len() >= MAX_RUN_KEYS || (keys.recent_len() > 0 && is_old);
        let expires =
            keys.oldest_run_ms().into_iter().chain(keys.lost_at_ms).any(|ms| ms < aging.expire_before_ms);
        if (freeze || expires) && has_room && aging.clock_ms > keys.clock_ms() {
            self.log(ctx, builder, Aging { freeze, ..aging });
        }
    }

    /// To be called before a draft becomes a record.
    pub fn log_if_due(&mut self, ctx: &NodeContext, builder: &mut RecordBuilder) {
        if self.unlogged >= KEY_CLOCK_LOG_INTERVAL {
            self.log(ctx, builder, self.aging(&ctx.setup.tuning, builder));
        }
    }

    fn aging(&self, tuning: &Tuning, builder: &RecordBuilder) -> Aging {
        let clock_ms = builder.state.keys.clock_ms() + self.unlogged.as_millis() as u64;
        let kept_ms = window_ms(tuning) + window_ms(tuning) / GRACE_FRACTION;
        Aging { clock_ms, freeze: false, expire_before_ms: clock_ms.saturating_sub(kept_ms) }
    }

    fn log(&mut self, ctx: &NodeContext, builder: &mut RecordBuilder, aging: Aging) {
        let Aging { clock_ms, expire_before_ms, .. } = aging;
        assert!(clock_ms >= builder.state.keys.clock_ms(), "D5: the key clock went back to {clock_ms}");
        assert!(
            expire_before_ms <= clock_ms.saturating_sub(window_ms(&ctx.setup.tuning)),
            "D5: keys expire early"
        );
        builder.change(ctx, Change::AgeKeys(aging));
        self.unlogged = Duration::ZERO;
    }
}

fn window_ms(tuning: &Tuning) -> u64 {
    tuning.key_window.as_millis() as u64
}
