//! Notices, at the receiver, that a connection is the bottleneck.
//!
//! Signal: the receiver has read all that has arrived, and is in the middle of an item. Items are
//!         written whole, so the rest of it is queued on the way.
//! Why:    a sender sees a queue only once it has filled every buffer on the path, and cannot tell
//!         a slow path from a slow reader. A slow reader never runs out of bytes.
//! See:    journal/90, and the gauge `sennit_link_connection_bytes_per_second`.

use std::time::Duration;

use sennit_wire::Time;

/// A sample covers at least this long and this many waits, so that one pause decides nothing.
const MIN_SAMPLE: Duration = Duration::from_millis(50);
const MIN_WAITS: u32 = 8;

/// A connection is congested if its receiver waits for one part in this many of the time.
const CONGESTED_ONE_IN: u32 = 4;

#[derive(Debug, Default)]
pub struct CongestionDetector {
    waiting_since: Option<Time>,
    sample: Option<WaitSample>,
}

#[derive(Debug)]
struct WaitSample {
    began: Time,
    bytes: u64,
    waits: u32,
    waited: Duration,
}

impl CongestionDetector {
    /// The receiver has nothing to read, and is in the middle of an item.
    pub fn handle_wait(&mut self, now: Time) {
        self.waiting_since.get_or_insert(now);
        self.sample.get_or_insert(WaitSample { began: now, bytes: 0, waits: 0, waited: Duration::ZERO });
    }

    /// The receiver spent so much of its present wait on other work, while the bytes may have been there.
    pub fn excuse(&mut self, busy: Duration) {
        self.waiting_since = self.waiting_since.map(|since| since + busy);
    }

    /// Returns the connection's rate in bytes a second, if this ends a sample that shows congestion.
    /// It reads the clock only after a wait.
    pub fn handle_bytes(&mut self, bytes: usize, now: impl FnOnce() -> Time) -> Option<u64> {
        let sample = self.sample.as_mut()?;
        sample.bytes += bytes as u64;
        let (since, now) = (self.waiting_since.take()?, now());
        sample.waits += 1;
        sample.waited += now - since.min(now);
        let elapsed = now - sample.began;
        let sample = self.sample.take_if(|sample| sample.waits >= MIN_WAITS && elapsed >= MIN_SAMPLE)?;
        let is_congested = sample.waited * CONGESTED_ONE_IN >= elapsed && sennit_wire::trial!("STRIPE", 1) == 1;
        is_congested.then(|| (sample.bytes as f64 / elapsed.as_secs_f64()) as u64)
    }
}
