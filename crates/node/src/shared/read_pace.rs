//! How fast each token's reads are taken from its sockets: a token bucket.
//!
//! The server shares out the work of finding pages, but must first take each read on. A flood would keep it busy with
//! that alone (BUG-384), so the flood is left in its own connections.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sennit_wire::{Principal, Request, Time, TokenBucket};

use crate::timeouts::{READ_BURST, READ_INTERVAL, READ_PAUSE};

pub struct ReadPace {
    created: Instant,
    /// They count seconds.
    buckets: Mutex<FxHashMap<Principal, TokenBucket>>,
}

impl Default for ReadPace {
    fn default() -> Self {
        Self { created: Instant::now(), buckets: Mutex::default() }
    }
}

impl ReadPace {
    /// Counts a request, and returns how long it must wait.
    #[inline]
    pub fn delay(&self, principal: Principal, request: &Request) -> Duration {
        let cost = match request {
            _ if principal == Principal::UNLIMITED => return Duration::ZERO,
            Request::Read(_) => READ_INTERVAL,
            Request::Subscribe(request) => READ_INTERVAL / 2 * (1 + request.changes.len() as u32),
            Request::End { .. }
            | Request::Verify { .. }
            | Request::Cutoffs { .. }
            | Request::Cancel { .. } => READ_INTERVAL / 8,
            _ => return Duration::ZERO,
        };
        self.take(Instant::now(), principal, cost)
    }

    fn take(&self, now: Instant, principal: Principal, cost: Duration) -> Duration {
        let mut buckets = self.buckets.lock();
        let bucket = buckets.entry(principal).or_insert(TokenBucket::FULL);
        bucket.fill(Time::default() + (now - self.created), 1.0, READ_BURST.as_secs_f64());
        bucket.spend(cost.as_secs_f64());
        if bucket.balance() < 0.0 { bucket.time_in_debt(1.0) + READ_PAUSE } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// BUG-384.
    #[test]
    fn a_flood_is_taken_in_batches_at_its_own_tokens_pace() {
        let (pace, began) = (ReadPace::default(), Instant::now());
        let (mut now, mut pauses) = (began, 0);
        for _ in 0..100_000 {
            let delay = pace.take(now, Principal(1), READ_INTERVAL);
            (now, pauses) = (now + delay, pauses + u32::from(!delay.is_zero()));
        }
        assert!(
            (3900..4100).contains(&(now - began).as_millis()) && pauses < 500,
            "{pauses} in {:?}",
            now - began
        );
        assert_eq!(pace.take(now, Principal(2), READ_INTERVAL), Duration::ZERO);
    }
}
