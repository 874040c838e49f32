//! How much a feed may have on its way.
//!
//! It is twice what was lately taken in a quarter of a second. So it grows to fill a long link, and when
//! the link or the disk is the limit, no more than half a second's worth queues for it. That matters most
//! when a pull begins again: what the last one asked for cannot be recalled, and will arrive first.

use std::time::Duration;

use sennit_wire::{Origin, Time};

use super::FeedKey;
use crate::context::NodeContext;
use crate::scheduler::RateWindow;

const PERIOD: Duration = Duration::from_millis(250);

const MIN_NEARBY_BYTES: u64 = 2 << 20;
/// Lanes share this between regions, so that together they do not swamp a link that may be thin.
const MIN_BYTES: u64 = 4 << 20;
const MIN_SHARE_BYTES: u64 = 64 << 10;

pub(super) const MAX_BYTES: u64 = 32 << 20;
const MAX_NEARBY_BYTES: u64 = 8 << 20;
const MAX_HISTORY_BYTES: u64 = 4 << 20;

/// The most that is carried over a loss or to another source. The link may have become slow, and not been cut.
const CARRIED_BYTES: u64 = 8 << 20;

pub(super) struct CreditWindow {
    taken: RateWindow,
    min_bytes: u64,
    max_bytes: u64,
}

impl CreditWindow {
    pub fn new(ctx: &NodeContext, feed: FeedKey, region: Origin) -> Self {
        let share_bytes = (MIN_BYTES / ctx.layout.all_lanes().count() as u64).max(MIN_SHARE_BYTES);
        let (min_bytes, max_bytes) = if region == ctx.origin {
            (MIN_NEARBY_BYTES, MAX_NEARBY_BYTES)
        } else {
            (share_bytes, MAX_BYTES)
        };
        let max_bytes = if feed.is_backfill { MAX_HISTORY_BYTES } else { max_bytes };
        Self { taken: RateWindow::new(PERIOD), min_bytes, max_bytes }
    }

    pub fn bytes(&self) -> u64 {
        (2 * self.taken.bytes()).clamp(self.min_bytes, self.max_bytes)
    }

    /// Whether so much new credit is worth a message.
    pub fn is_worth_granting(&self, bytes: u64) -> bool {
        bytes >= self.bytes().min(MIN_NEARBY_BYTES) / 4
    }

    pub fn record_taken(&mut self, now: Time, bytes: u64) {
        self.taken.record(now, bytes);
    }

    pub fn carry_from(&mut self, earlier: &Self) {
        self.taken.set(earlier.taken.bytes().min(CARRIED_BYTES / 2));
    }

    pub fn record_loss(&mut self) {
        self.taken.set(self.taken.bytes().min(CARRIED_BYTES / 2));
    }
}
