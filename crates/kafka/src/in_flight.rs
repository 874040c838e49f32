//! Tells a producer that is held back by its limit of requests in flight.
//!
//! An idempotent producer may have five requests unanswered. If it sends to one partition, each has one batch, by default
//! of 16 KiB. A group commit every 4 ms would then hold it to 20 MB/s, or half of that if it misses every other one.
//! So the runs of such a producer do not make a node batch, while it keeps reaching its limit. One that sends to several
//! partitions makes up for a wait with larger requests, and sparing it would double its cost. See journal/401.

use std::cell::Cell;

use kafka_protocol::messages::produce_request::TopicProduceData;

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

/// The partition of a connection's last batch, and how many in a row have gone there.
#[derive(Default)]
pub struct Streak {
    topic: String,
    index: i32,
    batches: usize,
}

impl Streak {
    pub fn record(&mut self, request: &[TopicProduceData]) {
        for topic in request {
            topic.partition_data.iter().for_each(|it| self.record_batch(&topic.name, it.index));
        }
    }

    fn record_batch(&mut self, topic: &str, index: i32) {
        if (&*self.topic, self.index) != (topic, index) {
            topic.clone_into(&mut self.topic);
            (self.index, self.batches) = (index, 0);
        }
        self.batches += 1;
    }

    pub fn is_long(&self) -> bool {
        self.batches >= MEMORY_REQUESTS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_for_another_partition_ends_a_streak() {
        let mut streak = Streak::default();
        for (topic, index) in [("orders", 0), ("orders", 1), ("payments", 1)] {
            streak.record_batch(topic, index);
            assert!(!streak.is_long());
            (0..MEMORY_REQUESTS).for_each(|_| streak.record_batch(topic, index));
            assert!(streak.is_long());
        }
    }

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
