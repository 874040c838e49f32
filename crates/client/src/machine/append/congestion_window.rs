//! How much a window may have in flight. As in TCP, it falls by a share when the head says that it is
//! crowded, and creeps up otherwise.
//!
//! So a head's queue stays short however many clients press it, and those that send most give way
//! first. A head must drop what it has no room for, and the repeats would crowd out the work.

/// Enough for one client to keep a lane busy.
const MAX_BYTES: usize = 1536 << 10;

/// The lowest limit, and the least by which it grows in a round trip.
const STEP_BYTES: usize = 16 << 10;

pub struct CongestionWindow {
    limit_bytes: usize,
    /// Earlier serials were sent before the last cut, so they say nothing new.
    heeded_from: u64,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self { limit_bytes: MAX_BYTES, heeded_from: 0 }
    }
}

impl CongestionWindow {
    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub fn handle_crowded(&mut self, serial: u64, next_serial: u64) {
        if serial >= self.heeded_from {
            self.limit_bytes = (self.limit_bytes / 3 * 2).max(STEP_BYTES);
            self.heeded_from = next_serial;
        }
    }

    pub fn handle_acknowledged(&mut self, serial: u64, bytes: usize) {
        if serial >= self.heeded_from && self.limit_bytes < MAX_BYTES {
            let step_bytes = STEP_BYTES.max(self.limit_bytes / 16);
            let growth = (step_bytes * bytes.min(self.limit_bytes)).div_ceil(self.limit_bytes);
            self.limit_bytes = MAX_BYTES.min(self.limit_bytes + growth);
        }
    }
}
