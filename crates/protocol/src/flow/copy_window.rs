//! How many bytes of copies may wait for an fsync. Appends share that write, so it is bounded by the disk's time.
//!
//! Signal: how long a write takes, by the disk's own thread, while copies wait for room, beside how long one takes otherwise.
//! Action: the window is scaled until such a write takes half as long again, and [`SLACK`] more.
//! Gauge:  the queue `unsynced_copies`.

use std::time::Duration;

/// On a disk whose fsync costs nothing, writes must still be long enough to keep it busy between rounds.
const SLACK: Duration = Duration::from_millis(2);
const MIN_BYTES: u64 = 160 << 10;
/// The window begins at the setting divided by this, and grows to this many times the setting at most.
const RANGE: u64 = 8;
/// About how many writes the usual time is averaged over.
const WRITES: u32 = 32;

#[derive(Default)]
pub(crate) struct CopyWindow {
    bytes: Option<f64>,
    usual: Duration,
    /// Records have been waiting for room, since the last write ended and before that.
    is_full: [bool; 2],
}

impl CopyWindow {
    pub fn bytes(&mut self, setting_bytes: u64) -> u64 {
        let least = MIN_BYTES.min(setting_bytes) as f64;
        let bytes = self.bytes.get_or_insert((setting_bytes / RANGE) as f64);
        *bytes = bytes.clamp(least, setting_bytes.saturating_mul(RANGE) as f64);
        *bytes as u64
    }

    pub fn record_full(&mut self) {
        self.is_full[0] = true;
    }

    /// A write during a catch-up may be long with no copy waiting. To take that for the usual would feed on itself.
    pub fn record_sync(&mut self, took: Duration, has_backlog: bool) {
        if let Some(bytes) = &mut self.bytes
            && self.is_full.contains(&true)
        {
            let allowed = self.usual * 3 / 2 + SLACK;
            *bytes *= allowed.div_duration_f64(took).clamp(0.25, 1.25).sqrt();
        } else if !has_backlog || took < self.usual {
            self.usual = (self.usual * (WRITES - 1) + took) / WRITES;
        }
        self.is_full = [false, self.is_full[0]];
    }
}
