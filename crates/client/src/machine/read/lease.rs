//! A cursor's last read, and when to renew it.
//!
//! A renewal confirms pages and so makes room for more. It also restarts the wait for an answer,
//! which is how a replica that has fallen silent is noticed.

use std::time::Duration;

use sennit_wire::{Page, Read, Stamp, Time};

use crate::machine::OpContext;
use crate::machine::calls::CallId;

/// A read that has had a page is renewed once it is this old, or once a quarter of its window is used.
const RENEW_AFTER: Duration = Duration::from_millis(50);
const PAGES_PER_RENEWAL: u32 = Read::WINDOW_PAGES as u32 / 4;

pub struct ReadLease {
    /// The watermark for which the replica will send even an empty page.
    pub need: Stamp,
    /// When it was sent, or last brought entries.
    pub quiet_since: Time,
    until: Stamp,
    sent: Time,
    window_bytes: usize,
    pages: usize,
    bytes: usize,
}

impl ReadLease {
    pub fn new(now: Time, need: Stamp, until: Stamp, window_bytes: u32) -> Self {
        Self {
            need: need.min(until),
            until,
            quiet_since: now,
            sent: now,
            window_bytes: window_bytes as usize,
            pages: 0,
            bytes: 0,
        }
    }

    pub fn record_page(&mut self, now: Time, page: &Page) {
        (self.pages, self.bytes) = (self.pages + 1, self.bytes + page.plain_bytes());
        if page.watermark() >= self.need {
            self.need = self.until;
        }
        if !page.fragments.is_empty() {
            self.quiet_since = now;
        }
    }

    /// `linger` is how long the replica holds pages back. One that must do so is spared some renewals too.
    pub fn wants_renewing(&self, ctx: &mut OpContext, call: CallId, linger: Duration) -> bool {
        self.pages > 0
            && (!ctx.calls.is_flowing(call)
                || self.pages >= PAGES_PER_RENEWAL as usize
                || 4 * self.bytes >= self.window_bytes
                || ctx.has_come(self.sent + RENEW_AFTER.max(PAGES_PER_RENEWAL * linger)))
    }
}
