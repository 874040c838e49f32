//! How much a feed may send now.
//!
//! It may always send a little more than its stream grows by, so live records never wait and every
//! catch-up ends. On top of that comes the backlog's [`Speed`]. Nothing can be admitted until an epoch
//! is whole, so one that is slow to end is sent at once, and so is the first.

use std::time::Duration;

use sennit_wire::{Epoch, Time};

use super::speed::{Speed, Unsent};
use super::strain::PERIOD;

/// What may go at once after a pause.
const BURST_BYTES: i64 = 64 << 10;
/// The first read is small, since a new connection carries little and every lane's first epoch must cross it.
const FIRST_BYTES: i64 = 16 << 10;

/// One read is for about this long, so that no append queues behind much more.
const STEP: Duration = Duration::from_millis(10);

pub(super) struct Throttle {
    /// It may be overdrawn by a read.
    left_bytes: i64,
    /// What has been added to that in this period.
    earned_bytes: i64,
    speed: Speed,
    /// The stream's size, and the time, when it was last topped up.
    filled: (u64, Time),
    review_at: Time,
    /// The newest epoch that has been sent whole, when the next is overdue, and what has gone of that.
    closed: Option<Epoch>,
    overdue_at: Time,
    unclosed_bytes: u64,
    /// The feed has wanted more than was left, in this period.
    was_short: bool,
}

impl Throttle {
    pub fn new(now: Time, lanes: usize, grown_bytes: u64) -> Self {
        Self {
            left_bytes: FIRST_BYTES,
            earned_bytes: 0,
            speed: Speed::new(lanes),
            filled: (grown_bytes, now),
            review_at: now + PERIOD,
            closed: None,
            overdue_at: now,
            unclosed_bytes: 0,
            was_short: false,
        }
    }

    pub fn fill(&mut self, now: Time, grown_bytes: u64, is_strained: bool) {
        let (before, then) = std::mem::replace(&mut self.filled, (grown_bytes, now));
        if now >= self.review_at || (is_strained && !self.speed.is_falling()) {
            self.review(is_strained);
            self.review_at = now + PERIOD;
        }
        let earned = ((grown_bytes - before) * 5 / 4 + self.bytes_in((now - then).min(PERIOD))) as i64;
        self.left_bytes += earned;
        self.earned_bytes += earned;
    }

    fn review(&mut self, is_strained: bool) {
        let was_short = std::mem::take(&mut self.was_short);
        if is_strained {
            self.speed.fall()
        } else {
            self.speed.rise(was_short)
        }
        self.left_bytes = self.left_bytes.min(BURST_BYTES + std::mem::take(&mut self.earned_bytes) / 2);
    }

    /// Takes the epoch that is being sent to be overdue.
    pub fn hurry(&mut self, now: Time) {
        self.overdue_at = now;
    }

    /// How much to read now, if anything. `wanted_bytes` is what the feed would read if it could.
    pub fn allowance(&mut self, now: Time, wanted_bytes: u64) -> Option<u64> {
        if now >= self.overdue_at {
            self.left_bytes = self.left_bytes.max(FIRST_BYTES + self.unclosed_bytes as i64);
        }
        // While a slow disk reads, more is earned, so a feed can be held back and never run out.
        self.was_short |= self.left_bytes < wanted_bytes as i64;
        (self.left_bytes > 0).then(|| self.bytes_in(STEP).max(self.left_bytes as u64))
    }

    pub fn spend(&mut self, now: Time, bytes: u64, closed: Epoch, unsent: Unsent) {
        self.left_bytes -= bytes as i64;
        self.unclosed_bytes += bytes;
        if self.closed.replace(closed).is_some_and(|before| before < closed) {
            (self.overdue_at, self.unclosed_bytes) = (now + 2 * PERIOD, 0);
        }
        if unsent.bytes == 0 {
            self.left_bytes = self.left_bytes.max(0);
        }
        self.speed.note_unsent(unsent);
    }

    fn bytes_in(&self, time: Duration) -> u64 {
        self.speed.bytes_per_s * time.as_micros() as u64 / 1_000_000
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Seconds to drain 100 MB of a stream that grows by 20 MB a second, with a read every so often.
    fn seconds_to_drain(is_strained: bool, read_ms: u64) -> f64 {
        let (mut now, mut grown, mut backlog) = (Time::default(), 0, 100_000_000u64);
        let mut throttle = Throttle::new(now, 4, grown);
        while backlog > 0 {
            (now, grown, backlog) =
                (now + Duration::from_millis(read_ms), grown + 20_000 * read_ms, backlog + 20_000 * read_ms);
            throttle.fill(now, grown, is_strained);
            if let Some(bytes) = throttle.allowance(now, 4 << 20) {
                backlog = backlog.saturating_sub(bytes);
                let unsent = Unsent { bytes: backlog, span: Duration::from_micros(backlog / 20) };
                throttle.spend(now, bytes, Epoch(grown), unsent);
            }
        }
        (now - Time::default()).as_secs_f64()
    }

    #[test]
    fn a_backlog_drains_fast_if_appends_are_well_and_surely_if_they_are_not() {
        assert!(seconds_to_drain(false, 1) < 2.2);
        assert!((10.0..20.0).contains(&seconds_to_drain(true, 1)));
    }

    #[test]
    fn slow_reads_do_not_keep_the_speed_from_rising() {
        assert!(seconds_to_drain(false, 30) < 2.5);
    }
}
