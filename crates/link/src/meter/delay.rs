//! One-way delays between clocks that do not agree, and the least and the mean of the recent ones.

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

/// The mean of the last whole period.
#[derive(Debug, Default)]
pub(super) struct PeriodMean {
    ends: Time,
    /// The first of this period, the sum of how far each is above that, and how many there are.
    first: Option<Delay>,
    above_us: i64,
    count: i64,
    last: Option<Delay>,
}

impl PeriodMean {
    const PERIOD: Duration = Duration::from_millis(500);
    const MIN_COUNT: i64 = 4;

    pub fn record(&mut self, now: Time, delay: Delay) {
        if now >= self.ends {
            let first = self.first.filter(|_| self.count >= Self::MIN_COUNT && self.is_current(now));
            let last = first.map(|first| Delay(first.0.wrapping_add((self.above_us / self.count) as u32)));
            *self = Self { ends: now + Self::PERIOD, last, ..Self::default() };
        }
        let first = self.first.get_or_insert(delay);
        self.above_us += i64::from(delay.0.wrapping_sub(first.0) as i32);
        self.count += 1;
    }

    pub fn mean(&self, now: Time) -> Option<Delay> {
        self.last.filter(|_| self.is_current(now))
    }

    fn is_current(&self, now: Time) -> bool {
        now < self.ends + Self::PERIOD
    }
}
