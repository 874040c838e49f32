//! A rate of bytes, as an exponentially weighted moving average.

use std::time::Duration;

use sennit_wire::Time;

use crate::timeouts::TICK;

#[derive(Default)]
pub(crate) struct Rate {
    pub bytes_per_s: f64,
    /// Since the last tick.
    bytes: u64,
    ticked: Time,
}

impl Rate {
    pub fn record(&mut self, bytes: u64) {
        self.bytes = self.bytes.saturating_add(bytes);
    }

    /// Updates the average, which looks back for about `memory`. Returns the rate since the last tick.
    pub fn tick(&mut self, now: Time, memory: Duration) -> f64 {
        let (bytes, elapsed) = (self.bytes as f64, now - self.ticked);
        self.bytes_per_s = (self.bytes_per_s * memory.as_secs_f64() + bytes) / (memory + elapsed).as_secs_f64();
        (self.bytes, self.ticked) = (0, now);
        bytes / elapsed.max(TICK).as_secs_f64()
    }
}
