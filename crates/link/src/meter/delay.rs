//! One-way delays between clocks that do not agree, and the least of them in a sliding window.

use std::time::Duration;

use sennit_wire::{Time, Wire};

/// Microseconds on the way, plus the offset between the two clocks, modulo 2^32.
#[derive(Clone, Copy, Debug, Wire)]
pub(super) struct Delay(u32);

impl Delay {
    pub fn between(sent_us: u32, arrived_us: u32) -> Self {
        Self(arrived_us.wrapping_sub(sent_us))
    }

    pub fn above(self, other: Self) -> Duration {
        at_least_zero(self.0.wrapping_sub(other.0))
    }

    pub fn and_back(self, back: Self) -> Duration {
        at_least_zero(self.0.wrapping_add(back.0))
    }

    fn min(self, other: Self) -> Self {
        if self.0.wrapping_sub(other.0) as i32 > 0 { other } else { self }
    }
}

fn at_least_zero(wrapped_us: u32) -> Duration {
    Duration::from_micros((wrapped_us as i32).max(0) as u64)
}

#[derive(Debug)]
pub(super) struct WindowedMin {
    period: Duration,
    ends: Time,
    /// The least of this period, and of the two before it.
    least: [Option<Delay>; 3],
}

impl WindowedMin {
    pub fn new(period: Duration) -> Self {
        Self { period, ends: Time::default(), least: [None; 3] }
    }

    pub fn record(&mut self, now: Time, delay: Delay) {
        if now >= self.ends + self.period {
            (self.least, self.ends) = ([None; 3], now + self.period);
        } else if now >= self.ends {
            (self.least, self.ends) = ([None, self.least[0], self.least[1]], self.ends + self.period);
        }
        self.least[0] = Some(self.least[0].map_or(delay, |least| least.min(delay)));
    }

    pub fn least(&self) -> Option<Delay> {
        self.least.into_iter().flatten().reduce(Delay::min)
    }

    /// Whether every period has had a sample, so that one pause cannot have delayed them all.
    pub fn is_full(&self, now: Time) -> bool {
        self.least[2].is_some() && now < self.ends + self.period
    }
}
