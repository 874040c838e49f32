//! Finding the standing queue in a series of delays, as LEDBAT does (RFC 6817, section 3.4.2).
//!
//! The lowest recent delay, less the lowest of the last few seconds, is time spent in a queue that
//! never emptied. A burst or a hiccup does not show in it, and nor does the offset between two clocks.

use std::time::Duration;

use sennit_wire::Time;

/// A reading is the lowest of at least this many samples, and of a whole tick's.
const MIN_SAMPLES: u32 = 4;
const READING_TIMEOUT: Duration = Duration::from_millis(200);
/// The base is the lowest of this period and the last. It is short, so that clock drift stays unseen.
const BASE_PERIOD: Duration = Duration::from_secs(2);

pub(super) struct DelayFilter {
    /// The lowest sample since the last reading, and how many there have been.
    lowest_us: i64,
    samples: u32,
    reading: Option<(i64, Time)>,
    base_us: [i64; 2],
    period_ends: Time,
}

impl Default for DelayFilter {
    fn default() -> Self {
        let period_ends = Time::default();
        Self { lowest_us: i64::MAX, samples: 0, reading: None, base_us: [i64::MAX; 2], period_ends }
    }
}

impl DelayFilter {
    pub fn record(&mut self, delay_us: i64) {
        self.lowest_us = self.lowest_us.min(delay_us);
        self.samples = self.samples.saturating_add(1);
    }

    pub fn tick(&mut self, now: Time) {
        if self.samples < MIN_SAMPLES {
            return;
        }
        if now >= self.period_ends {
            (self.base_us, self.period_ends) = ([i64::MAX, self.base_us[0]], now + BASE_PERIOD);
        }
        self.base_us[0] = self.base_us[0].min(self.lowest_us);
        (self.reading, self.lowest_us, self.samples) = (Some((self.lowest_us, now)), i64::MAX, 0);
    }

    fn base_us(&self) -> i64 {
        self.base_us[0].min(self.base_us[1])
    }

    /// The delay with no queue. It means something only if one clock timed both ends.
    pub fn base(&self) -> Duration {
        Duration::from_micros(self.base_us().max(0) as u64)
    }

    /// None if there has been too little traffic to tell.
    pub fn standing(&self, now: Time) -> Option<Duration> {
        let (lowest_us, _) = self.reading.filter(|(_, at)| now - *at < READING_TIMEOUT)?;
        Some(Duration::from_micros(lowest_us.abs_diff(self.base_us())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_queue_that_never_empties_shows() {
        let (mut filter, now) = (DelayFilter::default(), Time(0));
        let mut read = |delays_us: [i64; 4]| {
            // The sender's clock is an hour ahead.
            delays_us.iter().for_each(|delay_us| filter.record(delay_us - 3_600_000_000));
            filter.tick(now);
            filter.standing(now).unwrap().as_micros()
        };
        assert_eq!(read([100, 300, 200, 100]), 0);
        assert_eq!(read([90_000, 40_000, 100, 500]), 0);
        assert_eq!(read([5100, 5300, 7000, 6000]), 5000);
    }
}
