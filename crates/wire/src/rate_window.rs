//! A limit on bytes in flight that is a fixed time's worth of what has lately been completed.
//!
//! It works as TCP's receive-buffer auto-tuning does. While the window is the limit and a round trip is
//! shorter than the period, it doubles in each round trip. Once something else is the limit, no more
//! than a period's worth queues for that.

use std::time::Duration;

use crate::Time;

#[derive(Debug)]
pub struct RateWindow {
    period: Duration,
    /// It changes only as bytes complete, because a stall says nothing of the rate after it.
    bytes: u64,
    /// Bytes completed in this period, and in the one before.
    recent_bytes: [u64; 2],
    period_ends: Time,
}

impl RateWindow {
    pub fn new(period: Duration) -> Self {
        Self { period, bytes: 0, recent_bytes: [0; 2], period_ends: Time::default() }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn record(&mut self, now: Time, bytes: u64) {
        if now >= self.period_ends {
            let last = if now - self.period_ends < self.period { self.recent_bytes[0] } else { 0 };
            (self.recent_bytes, self.period_ends) = ([0, last], now + self.period);
        }
        self.recent_bytes[0] += bytes;
        self.bytes = self.recent_bytes[0].max(self.recent_bytes[1]);
    }

    /// Holds until the next bytes complete.
    pub fn set(&mut self, bytes: u64) {
        self.bytes = bytes;
    }
}
