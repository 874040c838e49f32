//! Tells a producer that is held back by its limit of requests in flight.
//!
//! An idempotent producer may have five requests unanswered. If it sends to one partition, each has one batch, by default
//! of 16 KiB. A group commit every 4 ms would then hold it to 20 MB/s, or half of that if it misses every other one.
//! So the runs of a producer that keeps reaching its limit do not make a node batch. See journal/401.

use std::cell::Cell;

/// Kafka's `max.in.flight.requests.per.connection`: Java's default, and the most that an idempotent producer may have.
const PRODUCERS_LIMIT: usize = 5;
/// How many requests it takes to forget that the limit was reached, or passed.
const MEMORY_REQUESTS: usize = 64;

/// One connection's unanswered requests.
#[derive(Default)]
pub struct InFlight {
    count: Cell<usize>,
    /// The highest count lately, and how many requests have come since.
    peak: Cell<(usize, usize)>,
}

impl InFlight {
    pub fn record_request(&self) {
        let (count, (peak, age)) = (self.count.get() + 1, self.peak.get());
        self.count.set(count);
        self.peak.set(if count >= peak || age >= MEMORY_REQUESTS { (count, 0) } else { (peak, age + 1) });
    }

    pub fn record_answer(&self) {
        self.count.set(self.count.get() - 1);
    }

    /// A producer that has gone past the limit has another, and can fill an interval.
    pub fn is_at_limit(&self) -> bool {
        self.peak.get().0 == PRODUCERS_LIMIT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_producer_that_has_lately_stopped_at_five_is_at_its_limit() {
        let in_flight = InFlight::default();
        let after_bursts_of = |requests| {
            for _ in 0..=MEMORY_REQUESTS {
                (0..requests).for_each(|_| in_flight.record_request());
                (0..requests).for_each(|_| in_flight.record_answer());
            }
            in_flight.is_at_limit()
        };
        assert_eq!([1, 5, 4, 5, 6, 5].map(after_bursts_of), [false, true, false, true, false, true]);
    }
}
