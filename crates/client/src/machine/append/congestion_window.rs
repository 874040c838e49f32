//! How much a window may have in flight. As in TCP, it falls by a share when the head says that it is
//! crowded, and creeps up otherwise.
//!
//! It counts [cost](sennit_wire::Sequence::cost), which for batches is their size.
//!
//! So a head's queue stays short however many clients press it, and those that send most give way
//! first. A head must drop what it has no room for, and the repeats would crowd out the work.
//!
//! It is also no more than was lately acknowledged, as in RFC 7661. A window that was never used says nothing of what the
//! path can take, and a burst through it would queue for seconds in front of the head's replication.
//!
//! See journal/62.

use std::time::Duration;

use sennit_wire::{RateWindow, Sequence, Time};

/// Enough for one client to keep a lane busy, even if commits take 50 ms.
const MAX_BYTES: usize = 12 << 20;

/// The lowest limit, and the least by which it grows in a round trip.
const STEP_BYTES: usize = 16 << 10;

/// An atomic append is in flight for so many commits. Its steps are larger by as much, or batches would starve it.
const ATOMIC_COMMITS: usize = 3;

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

impl CongestionWindow {
    pub fn new(sequence: Sequence) -> Self {
        let step_bytes = if sequence == Sequence::Atomics { ATOMIC_COMMITS * STEP_BYTES } else { STEP_BYTES };
        Self {
            acknowledged: RateWindow::new(VALIDATION_PERIOD),
            limit_bytes: MAX_BYTES,
            step_bytes,
            heeded_from: 0,
        }
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes.min(self.validated_bytes())
    }

    pub fn has_room(&self, cost: usize, bytes: usize) -> bool {
        cost < self.limit_bytes && bytes < self.validated_bytes()
    }

    fn validated_bytes(&self) -> usize {
        MIN_VALIDATED_BYTES + self.acknowledged.bytes() as usize
    }

    /// `cost` is that of what is in flight. Cutting a limit that is far above it would slow nothing.
    pub fn handle_crowded(&mut self, serial: u64, next_serial: u64, cost: usize) {
        if serial >= self.heeded_from {
            self.limit_bytes =
                (self.limit_bytes.min(cost + MIN_VALIDATED_BYTES) / 3 * 2).max(self.step_bytes);
            self.heeded_from = next_serial;
        }
    }

    pub fn handle_acknowledged(&mut self, now: Time, serial: u64, cost: usize, bytes: usize) {
        self.acknowledged.record(now, bytes as u64);
        if serial >= self.heeded_from && self.limit_bytes < MAX_BYTES {
            let step_bytes = self.step_bytes.max(self.limit_bytes / 16);
            let growth = (step_bytes * cost.min(self.limit_bytes)).div_ceil(self.limit_bytes);
            self.limit_bytes = MAX_BYTES.min(self.limit_bytes + growth);
        }
    }
}
