//! How far the engine is behind its clients.
//!
//! Signal: how long each round's oldest request waited for the engine. As in CoDel (RFC 8289), only a standing queue counts.
//! Action: every receipt carries the lag. A client then fills larger batches, and if the lag is long it cuts its windows.
//!         An atomic append is also told of a long lag as it arrives, since the queue grows at each of its steps (BUG-4532).
//! Why:    a request costs the engine as much as several entries, so fewer of them are cheaper. A client cannot tell this from
//!         its own round trips, which a slow disk also lengthens. To hold batches then would only add to their wait.
//! See:    journal/720.

use std::time::Duration;

use sennit_wire::{Append, Response, Sequence, Time};

use crate::timeouts::STANDING_LAG_DELAY;

#[derive(Default)]
pub(crate) struct InputLag {
    /// Since when every round's requests have been late.
    late_since: Option<Time>,
    standing: Duration,
}

impl InputLag {
    /// A node that keeps up holds a request for less than an interval, and is taken to be late after two.
    pub fn record(&mut self, now: Time, waited: Duration, interval: Duration) {
        let is_late = waited > 2 * interval.max(STANDING_LAG_DELAY / 8);
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        let is_standing = self.late_since.is_some_and(|since| now - since >= STANDING_LAG_DELAY);
        self.standing = if is_standing { waited } else { Duration::ZERO };
    }

    /// What to tell an append as it arrives. That costs a message, so only the 4th, 8th and so on of a window are told.
    pub fn warning_for(&self, Append { lane, id, confirmed, .. }: &Append) -> Option<Response> {
        let place = id.serial.saturating_sub(*confirmed).saturating_add(1);
        let is_due = self.standing >= STANDING_LAG_DELAY
            && id.sequence == Sequence::Atomics
            && place >= 4
            && place.is_power_of_two();
        is_due.then(|| Response::Lagging { lane: *lane, id: *id, lag_ms: self.millis() })
    }

    pub fn millis(&self) -> u16 {
        u16::try_from(self.standing.as_millis()).unwrap_or(u16::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lag after rounds that are 10 ms apart.
    fn lag_ms(waits_ms: &[u64]) -> u16 {
        let mut lag = InputLag::default();
        for (round, wait_ms) in (0..).zip(waits_ms) {
            lag.record(Time(round * 10_000_000), Duration::from_millis(*wait_ms), Duration::from_millis(4));
        }
        lag.millis()
    }

    #[test]
    fn only_a_queue_that_stands_is_lag() {
        assert_eq!(lag_ms(&[4; 10]), 0);
        assert_eq!(lag_ms(&[2, 90, 60, 30]), 0);
        assert_eq!(lag_ms(&[20, 20, 20, 2, 20, 20, 20]), 0);
        assert_eq!(lag_ms(&[10, 20, 30, 40, 50]), 50);
        assert_eq!(lag_ms(&[10, 20, 30, 40, 50, 2]), 0);
        assert_eq!(lag_ms(&[100_000; 5]), u16::MAX);
    }
}
