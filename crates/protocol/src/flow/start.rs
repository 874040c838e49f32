//! The first moments of a catch-up, in which the [pacer](super::pacer) would learn a wrong limit.
//!
//! A heal opens connections and wakes readers, so appends queue for a moment while the backlog's windows are still small.
//! The pacer would take the little that was flowing for all that the link can spare, and need seconds to recover.
//!
//! So at first a queue is not put down to a rate that this node has carried before, beside its present load. A link that
//! has since become thin is found a moment later. See journal/726.

use std::time::Duration;

use sennit_wire::Time;

/// How long the start lasts, and how long no backlog must have moved for the next to be a start.
const START: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct CatchUpStart {
    /// What this process takes in, and the most that it has.
    bytes_per_s: u64,
    pub peak_bytes_per_s: u64,
    moved_at: Option<Time>,
    ends: Time,
    /// Half of what the load left of the peak, as the catch-up began.
    safe_bytes_per_s: u64,
}

impl CatchUpStart {
    pub fn record_intake(&mut self, bytes_per_s: u64) {
        (self.bytes_per_s, self.peak_bytes_per_s) = (bytes_per_s, self.peak_bytes_per_s.max(bytes_per_s));
    }

    /// Returns the rate that causes no queue, or zero.
    pub fn tick(&mut self, now: Time, has_backlog_moved: bool) -> u64 {
        if has_backlog_moved {
            if self.moved_at.is_none_or(|at| now - at >= START) {
                (self.ends, self.safe_bytes_per_s) =
                    (now + START, (self.peak_bytes_per_s - self.bytes_per_s) / 2);
            }
            self.moved_at = Some(now);
        }
        if now < self.ends && !sennit_wire::is_off("floor") { self.safe_bytes_per_s } else { 0 }
    }
}
