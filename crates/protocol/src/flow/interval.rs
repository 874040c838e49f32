//! Group commit: a busy node's heads make one record each in a *batch interval*.
//!
//! Rule:   the first [`PROMPT_REQUESTS`] appends of a batch interval become records at once, and the rest wait for the
//!         next. Those that waited count towards that one, so under load all of them wait, and when idle none.
//! Length: `tuning.round`, or half of that if it would hold over [`INTERVAL_BYTES`] or [`INTERVAL_ATOMICS`].
//! Phase:  by the wall clock, so that where clocks agree, each step of an atomic append is in time for the next
//!         lane's group commit. Receipts tell clients the phase, and they send just before it.
//!         Only speed depends on either.
//! Why:    a record's messages, fsyncs and wake-ups cost more than a hundred entries do. An append waits here
//!         once, where a long sleep in the threads would delay it at every hop.
//! See:    journal/91 and 162 for the measurements, and the gauge `sennit_batch_delay_seconds`.

use std::time::Duration;

use sennit_wire::{BatchTiming, Time};

use crate::messages::Now;

/// More than a client that waits for each answer can send in a batch interval, so that it is never held up.
const PROMPT_REQUESTS: u32 = 16;

/// A larger batch interval takes so long to commit that its own length matters more than its overhead.
const INTERVAL_BYTES: u64 = 768 << 10;

/// So does one with this many atomic or conditional appends, however small they are. See journal/146.
const INTERVAL_ATOMICS: u64 = 40;

pub(crate) struct Interval {
    /// Batch intervals fall on multiples of their length by the wall clock, as it was at this moment.
    origin: Now,
    longest: Duration,
    length: Duration,
    ends: Time,
    /// When the length was last chosen, and what the log had been given by then.
    measured: (Time, u64),
    /// The append requests that are in this batch interval's records.
    taken: u32,
    /// Those that have come since records were last made.
    waiting: u32,
    /// The atomic appends that have come since the length was chosen.
    atomics: u64,
}

impl Interval {
    pub fn new(now: Now, longest: Duration) -> Self {
        let (ends, measured) = (now.time, (now.time, 0));
        Self { origin: now, longest, length: longest, ends, measured, taken: 0, waiting: 0, atomics: 0 }
    }

    pub fn record_request(&mut self, is_atomic: bool) {
        self.atomics += u64::from(is_atomic);
        self.waiting = self.waiting.saturating_add(1);
    }

    /// A batch of several entries counts twice, or clients that send once in a batch interval would end the batching.
    pub fn record_batch(&mut self, entries: u64) {
        self.waiting = self.waiting.saturating_add((entries > 1).into());
    }

    fn is_on(&self) -> bool {
        self.taken >= PROMPT_REQUESTS && !self.length.is_zero()
    }

    /// When heads may next make records of their drafts, unless they may now.
    pub fn until(&self, now: Time) -> Option<Time> {
        (self.is_on() && self.ends > now).then_some(self.ends)
    }

    /// What to tell the client of a batch that has just joined a draft.
    pub fn timing(&self, arrived: Time) -> Option<BatchTiming> {
        let micros = |duration: Duration| u16::try_from(duration.as_micros()).ok();
        let timing = BatchTiming { waited_us: micros(self.ends - arrived)?, length_us: micros(self.length)? };
        self.is_on().then_some(timing)
    }

    /// Notes that the heads have had their turn.
    pub fn record_turn(&mut self, now: Time) {
        if now >= self.ends {
            let wall = Duration::from_millis(self.origin.wall_ms) + (now - self.origin.time);
            let past_ns = wall.as_nanos().checked_rem(self.length.as_nanos()).unwrap_or(0);
            (self.ends, self.taken) = (now + (self.length - Duration::from_nanos(past_ns as u64)), 0);
        }
        self.taken = self.taken.saturating_add(std::mem::take(&mut self.waiting));
    }

    /// Chooses the length by how fast the log grows. It has been given `log_bytes` in all.
    pub fn tick(&mut self, now: Time, log_bytes: u64) {
        let (then, before) = std::mem::replace(&mut self.measured, (now, log_bytes));
        let work =
            (log_bytes - before).max(std::mem::take(&mut self.atomics) * (INTERVAL_BYTES / INTERVAL_ATOMICS));
        let is_full =
            u128::from(work) * self.longest.as_nanos() > u128::from(INTERVAL_BYTES) * (now - then).as_nanos();
        self.length = if is_full { self.longest / 2 } else { self.longest };
    }

    /// The length of the latest batch interval, or zero if nothing had to wait for it.
    pub fn delay(&self) -> Duration {
        if self.is_on() { self.length } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeouts::TICK;

    const LONGEST: Duration = Duration::from_millis(4);

    /// Offers evenly spaced requests for a second. Returns how many turns took any, and the longest wait.
    fn offer(per_s: u64, bytes_each: u64, is_atomic: bool) -> (u64, Duration) {
        let mut batching = Interval::new(Now { time: Time(0), wall_ms: 1 }, LONGEST);
        let (mut turns, mut longest_wait, mut oldest) = (0, Duration::ZERO, None);
        for number in 1..=per_s {
            let now = Time(number * 1_000_000_000 / per_s);
            if now >= batching.measured.0 + TICK {
                batching.tick(now, number * bytes_each);
            }
            batching.record_request(is_atomic);
            let since = *oldest.get_or_insert(now);
            if batching.until(now).is_none() {
                batching.record_turn(now);
                (turns, longest_wait, oldest) = (turns + 1, longest_wait.max(now - since), None);
            }
        }
        (turns, longest_wait)
    }

    #[test]
    fn a_quiet_node_holds_nothing_back() {
        assert_eq!(offer(3000, 200, false), (3000, Duration::ZERO));
    }

    #[test]
    fn a_busy_node_makes_records_once_in_a_beat() {
        let (turns, longest_wait) = offer(20_000, 200, false);
        assert!((250..270).contains(&turns) && longest_wait < LONGEST, "{turns} turns, {longest_wait:?}");
    }

    #[test]
    fn beats_shorten_once_they_are_full() {
        let (turns, _) = offer(100_000, INTERVAL_BYTES / 100, false);
        assert!((490..520).contains(&turns), "{turns} turns");
        let (turns, _) = offer(20_000, 200, true);
        assert!((490..520).contains(&turns), "{turns} turns of atomic appends");
    }

    #[test]
    fn nodes_that_start_at_different_times_commit_together() {
        for started_ms in 0..8 {
            let mut batching = Interval::new(Now { time: Time(0), wall_ms: started_ms }, LONGEST);
            let at_wall_ms = |ms: u64| Time((ms - started_ms) * 1_000_000);
            (0..PROMPT_REQUESTS).for_each(|_| batching.record_request(false));
            batching.record_turn(at_wall_ms(101));
            assert_eq!(batching.until(at_wall_ms(101)), Some(at_wall_ms(104)));
        }
    }
}
