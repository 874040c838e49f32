//! How much a window may have in flight. As in TCP, it falls by a share when the head says that it is
//! crowded or far behind, and creeps up otherwise.
//!
//! It counts [cost](sennit_wire::Sequence::cost), so it also binds small requests, and it can fall to one of them.
//!
//! So a head's queue stays short however many clients press it, and those that send most give way
//! first. A head must drop what it has no room for, and the repeats would crowd out the work.
//!
//! It is also no more than was lately acknowledged, as in RFC 7661. A window that was never used says nothing of what the
//! path can take, and a burst through it would queue for seconds in front of the head's replication.
//!
//! See journal/62 and 720.

use std::time::Duration;

use sennit_wire::{RateWindow, Time};

/// Enough for one client to keep a lane busy, even if commits take 50 ms.
const MAX_BYTES: usize = 12 << 20;

/// The least by which the limit grows in a round trip. A batch may be this large, however low the limit is.
const STEP_BYTES: usize = 16 << 10;

/// The same after a node has been overloaded. Thousands of windows grow together, and the usual step is two atomic appends.
const CAUTIOUS_STEP_BYTES: usize = 4 << 10;

/// A large limit grows by this fraction in a round trip. Once that is the usual step, an overload is taken to be over.
const GROWTH_FRACTION: usize = 16;

/// What may be in flight is what was acknowledged in this long, and this much more.
const VALIDATION_PERIOD: Duration = Duration::from_millis(250);
const MIN_VALIDATED_BYTES: usize = 128 << 10;

pub struct CongestionWindow {
    acknowledged: RateWindow,
    limit_bytes: usize,
    step_bytes: usize,
    /// Earlier serials were sent before the last cut, so they say nothing new.
    heeded_from: u64,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self {
            acknowledged: RateWindow::new(VALIDATION_PERIOD),
            limit_bytes: MAX_BYTES,
            step_bytes: STEP_BYTES,
            heeded_from: 0,
        }
    }
}

impl CongestionWindow {
    /// Half of the window, so that one batch can travel while the next fills.
    pub fn batch_limit_bytes(&self) -> usize {
        (self.limit_bytes.min(self.validated_bytes()) / 2).max(STEP_BYTES)
    }

    pub fn has_room(&self, cost: usize, bytes: usize) -> bool {
        cost < self.limit_bytes && bytes < self.validated_bytes()
    }

    fn validated_bytes(&self) -> usize {
        MIN_VALIDATED_BYTES + self.acknowledged.bytes() as usize
    }

    /// `cost` is that of what is in flight. Cutting a limit that is far above it would slow nothing.
    pub fn handle_crowded(&mut self, serial: u64, next_serial: u64, cost: usize) {
        self.cut(serial, next_serial, cost + MIN_VALIDATED_BYTES);
    }

    /// The head's node is far behind. Thousands of windows may each have one request there, so none is left any slack.
    pub fn handle_overloaded(&mut self, serial: u64, next_serial: u64, cost: usize) {
        self.cut(serial, next_serial, cost);
        self.step_bytes = CAUTIOUS_STEP_BYTES;
    }

    fn cut(&mut self, serial: u64, next_serial: u64, ceiling: usize) {
        if serial >= self.heeded_from {
            self.limit_bytes = (self.limit_bytes.min(ceiling) / 3 * 2).max(1);
            self.heeded_from = next_serial;
        }
    }

    pub fn handle_acknowledged(&mut self, now: Time, serial: u64, cost: usize, bytes: usize) {
        self.acknowledged.record(now, bytes as u64);
        if serial >= self.heeded_from && self.limit_bytes < MAX_BYTES {
            let step_bytes = self.step_bytes.max(self.limit_bytes / GROWTH_FRACTION);
            if step_bytes >= STEP_BYTES {
                self.step_bytes = STEP_BYTES;
            }
            let growth = (step_bytes * cost.min(self.limit_bytes)).div_ceil(self.limit_bytes);
            self.limit_bytes = MAX_BYTES.min(self.limit_bytes + growth);
        }
    }
}
