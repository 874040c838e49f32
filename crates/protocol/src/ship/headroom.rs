//! With a bucket, a catch-up goes no faster than the disk is freed.
//!
//! Problem:  a link can be quicker than uploads and eviction. A disk that a backlog fills refuses appends and loses its
//!           lanes, and their new members copy that backlog again.
//! Effect:   copies wait while the disk is within an eighth of full. The backlog stays in its own region meanwhile.
//! Limit:    they wait for [`HEADROOM_TIMEOUT`] at most, since the disk may have only part of an epoch, which cannot be
//!           uploaded. They do not wait for a bucket that has been down for that long.
//! See:      journal/bug-2321.

use sennit_wire::Time;

use crate::context::NodeContext;
use crate::timeouts::HEADROOM_TIMEOUT;

const HEADROOM_FRACTION: u64 = 8;

#[derive(Default)]
pub(super) struct Headroom {
    short_since: Option<Time>,
}

impl Headroom {
    /// How much may be copied now.
    pub fn measure(&mut self, ctx: &NodeContext) -> u64 {
        if !ctx.store.options().has_bucket {
            return u64::MAX;
        }
        // Compaction takes up to a segment before it frees any.
        let disk_bytes = ctx.store.spare_bytes().saturating_sub(ctx.store.options().full_segment_bytes());
        let spare_bytes = disk_bytes.min(ctx.flow.disk_quota.spare_bytes(&ctx.store));
        if let bytes @ 1.. = spare_bytes.saturating_sub(ctx.store.room_bytes() / HEADROOM_FRACTION) {
            self.short_since = None;
            return bytes;
        }
        let since = *self.short_since.get_or_insert(ctx.now);
        if (ctx.now - since).max(ctx.store.bucket_outage()) < ctx.setup.tuning.scaled(HEADROOM_TIMEOUT) * (1 + crate::timeouts::sw("XB") as u32) {
            0
        } else {
            u64::MAX
        }
    }
}
