//! How many bytes of copies may wait for an fsync. Appends share that write, so it is bounded by the disk's time.
//!
//! Signal: how long a write takes while copies wait for room, beside how long one takes otherwise.
//! Action: the window is scaled until such a write takes half as long again, and [`SLACK`] more.
//! Gauge:  the queue `unsynced_copies`.

use std::time::Duration;

/// On a disk whose fsync costs nothing, writes must still be long enough to keep it busy between rounds.
const SLACK: Duration = Duration::from_millis(2);
const MIN_BYTES: u64 = 128 << 10;
/// The window grows to this many times its first size at most.
const MAX_GROWTH: u64 = 16;
/// About how many writes the usual time is averaged over.
const WRITES: u32 = 32;

#[derive(Default)]
pub(crate) struct CopyWindow {
    /// The natural logarithm of its size over its first size.
    growth: f64,
    usual: Duration,
    /// Records have been waiting for room, since the last write ended and before that.
    is_full: [bool; 2],
}

impl CopyWindow {
    pub fn bytes(&mut self, first_bytes: u64) -> u64 {
        let least = MIN_BYTES.min(first_bytes).max(1) as f64 / first_bytes.max(1) as f64;
        self.growth = self.growth.clamp(least.ln(), (MAX_GROWTH as f64).ln());
        (first_bytes as f64 * self.growth.exp()) as u64
    }

    pub fn record_full(&mut self) {
        self.is_full[0] = true;
    }

    pub fn record_sync(&mut self, took: Duration) {
        if self.is_full.contains(&true) {
            let allowed = self.usual * 3 / 2 + SLACK;
            self.growth += allowed.div_duration_f64(took).clamp(0.25, 1.25).ln() / 2.0;
        } else {
            self.usual = (self.usual * (WRITES - 1) + took) / WRITES;
        }
        self.is_full = [false, self.is_full[0]];
    }
}
