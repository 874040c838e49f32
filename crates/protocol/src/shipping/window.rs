//! How much a feed may have on its way.
//!
//! It is twice what was lately taken in a quarter of a second. So it grows to fill a long link, and when
//! the link or the disk is the limit, no more than half a second's worth queues for it. That matters most
//! when a pull begins again: what the last one asked for cannot be recalled, and will arrive first.

use std::time::Duration;

use sennit_wire::{Origin, Time};

use super::Subject;
use crate::host::Host;
use crate::scheduler::RateWindow;

const PERIOD: Duration = Duration::from_millis(250);

const LEAST_NEARBY_BYTES: u64 = 2 << 20;
/// Lanes share this between regions, so that together they do not swamp a link that may be thin.
const LEAST_BYTES: u64 = 4 << 20;
const LEAST_SHARE_BYTES: u64 = 64 << 10;

pub(super) const MOST_BYTES: u64 = 32 << 20;
const MOST_NEARBY_BYTES: u64 = 8 << 20;
const MOST_HISTORY_BYTES: u64 = 4 << 20;

/// The most that is carried over a loss or to another source. The link may have become slow, and not been cut.
const CARRIED_BYTES: u64 = 8 << 20;

pub(super) struct Window {
    taken: RateWindow,
    least_bytes: u64,
    most_bytes: u64,
}

impl Window {
    pub fn new(host: &Host, subject: Subject, region: Origin) -> Self {
        let share_bytes = (LEAST_BYTES / host.layout.all_lanes().count() as u64).max(LEAST_SHARE_BYTES);
        let (least_bytes, most_bytes) = if region == host.origin {
            (LEAST_NEARBY_BYTES, MOST_NEARBY_BYTES)
        } else {
            (share_bytes, MOST_BYTES)
        };
        let most_bytes = if subject.history { MOST_HISTORY_BYTES } else { most_bytes };
        Self { taken: RateWindow::new(PERIOD), least_bytes, most_bytes }
    }

    pub fn bytes(&self) -> u64 {
        (2 * self.taken.bytes()).clamp(self.least_bytes, self.most_bytes)
    }

    /// Whether so much new credit is worth a message.
    pub fn is_worth_granting(&self, bytes: u64) -> bool {
        bytes >= self.bytes().min(LEAST_NEARBY_BYTES) / 4
    }

    pub fn note_taken(&mut self, now: Time, bytes: u64) {
        self.taken.record(now, bytes);
    }

    pub fn carry_from(&mut self, earlier: &Self) {
        self.taken.set(earlier.taken.bytes().min(CARRIED_BYTES / 2));
    }

    pub fn note_loss(&mut self) {
        self.taken.set(self.taken.bytes().min(CARRIED_BYTES / 2));
    }
}
