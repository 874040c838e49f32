//! How many bytes of copies may wait for an fsync. Appends share that write, so it is bounded by the disk's time.
//!
//! Signal: how long a write takes while copies wait for room, beside how long one takes otherwise. It is judged at the best
//!         speed of the last few, since no smaller window shortens a pause of the disk or of its thread.
//! Action: the window is scaled until such a write takes half as long again, and [`SLACK`] more, or [`MIN_WRITE`].
//!         A node that waits for a core allows that wait too. Its appends have several of them, and it stores one window
//!         between two.
//! Gauge:  the queue `unsynced_copies`.

use std::time::Duration;

const SLACK: Duration = Duration::from_millis(2);
/// A disk is idle for about a millisecond between two windows. So even where an fsync costs nothing, a write may take as long
/// as a busy node's interval. See journal/880.
const MIN_WRITE: Duration = Duration::from_millis(4);
const MIN_BYTES: u64 = 160 << 10;
/// The window begins at the setting divided by this, and grows to this many times the setting at most.
const RANGE: u64 = 8;
/// About how many writes the usual time and the wait are averaged over.
const WRITES: u32 = 32;
/// The disk's speed is the best of so many writes. One that has become slower is found out after them.
const SPEED_WRITES: usize = 8;

/// A write to the log, with its fsync.
#[derive(Clone, Copy)]
pub(crate) struct SyncedWrite {
    pub bytes: u64,
    /// By the disk's own thread.
    pub disk_time: Duration,
    /// By the server's, since the write began or the one before it ended.
    pub elapsed: Duration,
}

impl SyncedWrite {
    /// Without its wait for the server's thread, or for an earlier write.
    pub fn own_time(&self) -> Duration {
        self.disk_time.min(self.elapsed)
    }
}

#[derive(Default)]
pub(crate) struct CopyWindow {
    bytes: Option<f64>,
    usual: Duration,
    /// How long a write waits for the disk's thread to begin it, and for the server's to hear of its end.
    wait: Duration,
    /// The last writes' bytes a second, the newest first.
    speeds: [f64; SPEED_WRITES],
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
    pub fn record_sync(&mut self, write: SyncedWrite, has_backlog: bool) {
        let (took, written) = (write.own_time(), write.bytes.max(1) as f64);
        self.wait = mean(self.wait, write.elapsed - took);
        self.speeds.rotate_right(1);
        self.speeds[0] = written / write.disk_time.as_secs_f64();
        if let Some(bytes) = &mut self.bytes
            && self.is_full.contains(&true)
        {
            let at_best_s = written / self.speeds.into_iter().fold(0.0, f64::max);
            let allowed = MIN_WRITE.max(self.usual * 3 / 2 + SLACK) + self.wait;
            *bytes *= (allowed.as_secs_f64() / took.as_secs_f64().min(at_best_s)).clamp(0.25, 1.25).sqrt();
        } else if !has_backlog || took < self.usual {
            self.usual = mean(self.usual, took);
        }
        self.is_full = [false, self.is_full[0]];
    }
}

fn mean(so_far: Duration, next: Duration) -> Duration {
    (so_far * (WRITES - 1) + next) / WRITES
}

#[cfg(test)]
mod tests {
    use super::*;

    const SETTING_BYTES: u64 = 2 << 20;

    /// The window after so many full writes. `pause_ms` gives each one's pause of the disk's thread, and of the server's.
    fn fill(window: &mut CopyWindow, writes: u64, bytes_per_s: f64, pause_ms: fn(u64) -> [u64; 2]) -> u64 {
        for number in 0..writes {
            let bytes = window.bytes(SETTING_BYTES);
            let [of_disk, of_server] = pause_ms(number).map(Duration::from_millis);
            let disk_time = Duration::from_secs_f64(bytes as f64 / bytes_per_s) + of_disk;
            window.record_full();
            window.record_sync(SyncedWrite { bytes, disk_time, elapsed: disk_time + of_server }, true);
        }
        window.bytes(SETTING_BYTES)
    }

    #[test]
    fn the_window_follows_the_disks_speed_and_the_servers_wait_but_not_the_disks_pauses() {
        let settled_kb =
            |pause_ms| fill(&mut CopyWindow::default(), 400, 1e9, pause_ms).div_ceil(100_000) * 100;
        assert_eq!(settled_kb(|_| [0, 0]), 4000);
        assert!((4000..5000).contains(&settled_kb(|number| [if number % 3 == 0 { 0 } else { 15 }, 0])));
        assert_eq!(settled_kb(|_| [0, 5]), 9000);
    }

    #[test]
    fn a_disk_that_is_throttled_soon_has_a_small_window() {
        let mut window = CopyWindow::default();
        fill(&mut window, 100, 1e9, |_| [0, 0]);
        assert!(fill(&mut window, 16, 100e6, |_| [0, 0]) < 500_000);
    }
}
