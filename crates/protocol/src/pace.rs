//! How long a node should let its inputs gather.
//!
//! Waking a thread costs more than a hundred appends do. A quiet node acts at once, because there
//! is nothing to wait for. A busy one works in rounds, so that each wake-up, message and sync is
//! shared by many appends.

use std::time::Duration;

use sennit_wire::Time;

/// In bytes a second given to the store. Between the two, rounds grow in proportion.
const QUIET: f64 = 8e6;
const BUSY: f64 = 48e6;

/// How much of the rate is its latest tick.
const RESPONSIVENESS: f64 = 0.25;

pub(crate) struct Pace {
    measured: (Time, u64),
    bytes_per_s: f64,
}

impl Pace {
    pub fn new(now: Time) -> Self {
        Self { measured: (now, 0), bytes_per_s: 0.0 }
    }

    pub fn tick(&mut self, now: Time, total_bytes: u64) {
        let (then, bytes) = std::mem::replace(&mut self.measured, (now, total_bytes));
        let rate = (total_bytes - bytes) as f64 / (now - then).as_secs_f64().max(0.001);
        self.bytes_per_s += RESPONSIVENESS * (rate.min(2.0 * BUSY) - self.bytes_per_s);
    }

    pub fn share_of(&self, longest: Duration) -> Duration {
        longest.mul_f64(((self.bytes_per_s - QUIET) / (BUSY - QUIET)).clamp(0.0, 1.0))
    }
}
