//! When to send to a node that is batching: once in each of its batch intervals, just before its group commit.
//!
//! The node would hold an earlier batch until then anyway. So the wait costs little, and each of its lanes
//! gets one batch in an interval, all in one packet. See journal/162.

use std::time::Duration;

use sennit_wire::{BatchTiming, Time};

/// A node's timing is trusted for this many intervals after it last told of it.
const TRUSTED_INTERVALS: u32 = 4;

/// A batch aims to be early by this fraction of an interval, since one that is late waits for a whole one.
const MARGIN_FRACTION: u32 = 4;

#[derive(Default)]
pub struct Cadence {
    /// A good time to have sent, and the time between such.
    anchor: Time,
    period: Duration,
    trusted_until: Time,
    /// The last two times that were chosen. All lane writers to the node share them.
    last: Time,
    next: Time,
}

impl Cadence {
    /// Takes what the node said of a batch that was sent at `sent`.
    pub fn record(&mut self, now: Time, sent: Time, BatchTiming { waited_us, length_us }: BatchTiming) {
        let [waited, length] = [waited_us, length_us].map(|us| Duration::from_micros(us.into()));
        (self.anchor, self.period) = (sent + (waited + length - length / MARGIN_FRACTION), length);
        self.trusted_until = now + TRUSTED_INTERVALS * length;
    }

    /// When to send what has been waiting since `since`, if the node is batching.
    pub fn send_at(&mut self, since: Time) -> Option<Time> {
        if since > self.next {
            if since >= self.trusted_until {
                return None;
            }
            // The anchor wanders a little, and that must not give one interval two turns.
            let earliest = since.max(self.next + self.period / 2);
            let period_ns = self.period.as_nanos() as i128;
            let wait_ns =
                (i128::from(self.anchor.0) - i128::from(earliest.0)).checked_rem_euclid(period_ns)?;
            (self.last, self.next) = (self.next, earliest + Duration::from_nanos(wait_ns as u64));
        }
        Some(if since <= self.last { self.last } else { self.next })
    }
}
