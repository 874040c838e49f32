//! Group commit: a busy node's heads make one record each in a *batch interval*.
//!
//! Rule:   the first [`PROMPT_REQUESTS`] appends of a batch interval become records at once, and the rest wait for the
//!         next. Those that waited count towards that one, so under load all of them wait, and when idle none.
//! Length: `tuning.round`, or the time in which the log grows by [`INTERVAL_BYTES`] or [`INTERVAL_ATOMICS`] come,
//!         if that is shorter.
//! Why:    a record's messages, fsyncs and wake-ups cost more than a hundred entries do. An append waits here
//!         once, where a long sleep in the threads would delay it at every hop.
//! See:    journal/91 for the measurements, and the gauge `sennit_batch_delay_seconds`.

use std::time::Duration;

use sennit_wire::Time;

/// More than a client that waits for each answer can send in a batch interval, so that it is never held up.
const PROMPT_REQUESTS: u32 = 16;

/// This much takes about a millisecond to handle, which is already several times a batch interval's overhead.
const INTERVAL_BYTES: u64 = 384 << 10;

/// So do this many atomic or conditional appends, however small they are. See journal/146.
const INTERVAL_ATOMICS: u64 = 40;

#[derive(Default)]
pub(crate) struct Batching {
    began: Time,
    length: Duration,
    /// What the log had been given when the batch interval began.
    log_bytes: u64,
    /// The append requests that are in this batch interval's records.
    taken: u32,
    /// Those that have come since records were last made.
    waiting: u32,
    /// The atomic appends that have come since the batch interval began.
    atomics: u64,
}

impl Batching {
    pub fn record_request(&mut self, is_atomic: bool) {
        self.atomics += u64::from(is_atomic);
        self.waiting = self.waiting.saturating_add(1);
    }

    /// When heads may next make records of their drafts, unless they may now.
    pub fn until(&self, now: Time) -> Option<Time> {
        Some(self.began + self.length).filter(|end| *end > now && self.taken >= PROMPT_REQUESTS)
    }

    /// Notes that the heads have had their turn, after which the log has been given `log_bytes` in all.
    pub fn record_turn(&mut self, now: Time, log_bytes: u64, longest: Duration) {
        if now >= self.began + self.length {
            let (elapsed, grown) = (now - self.began, log_bytes - self.log_bytes);
            let work = grown.max(std::mem::take(&mut self.atomics) * (INTERVAL_BYTES / INTERVAL_ATOMICS));
            let to_fill_ns = (elapsed.as_nanos() * u128::from(INTERVAL_BYTES)).checked_div(work.into());
            let length_ns = to_fill_ns.unwrap_or(u128::MAX).min(longest.as_nanos());
            (self.began, self.length) = (now, Duration::from_nanos(length_ns as u64));
            (self.log_bytes, self.taken) = (log_bytes, 0);
        }
        self.taken = self.taken.saturating_add(std::mem::take(&mut self.waiting));
    }

    /// The length of the latest batch interval, or zero if nothing had to wait for it.
    pub fn delay(&self) -> Duration {
        if self.taken >= PROMPT_REQUESTS { self.length } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONGEST: Duration = Duration::from_millis(4);

    /// Offers evenly spaced requests for a second. Returns how many turns took any, and the longest wait.
    fn offer(per_s: u64, bytes_each: u64, is_atomic: bool) -> (u64, Duration) {
        let (mut batching, mut turns, mut longest_wait) = (Batching::default(), 0, Duration::ZERO);
        let mut oldest = None;
        for number in 1..=per_s {
            let now = Time(number * 1_000_000_000 / per_s);
            batching.record_request(is_atomic);
            let since = *oldest.get_or_insert(now);
            if batching.until(now).is_none() {
                batching.record_turn(now, number * bytes_each, LONGEST);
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
        assert!((990..1020).contains(&turns), "{turns} turns");
        let (turns, _) = offer(20_000, 200, true);
        assert!((490..520).contains(&turns), "{turns} turns of atomic appends");
    }
}
