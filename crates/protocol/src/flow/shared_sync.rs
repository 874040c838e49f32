//! One fsync for all the records of an interval.
//!
//! A batching node's own records are ready a moment before those of the heads that it follows. Written at once, they
//! would make those wait for a second fsync. So around the interval's start, the node holds its write until it has
//! records from each peer that was on time in the last interval. A peer whose clock disagrees is never waited for.

use std::time::Duration;

use sennit_wire::{NodeId, Time};

/// The window reaches this fraction of an interval to either side of the start.
const WINDOW_FRACTION: u32 = 6;

#[derive(Default)]
pub(super) struct SharedSync {
    /// The start that the lists are for.
    start: Time,
    awaited: Vec<NodeId>,
    on_time: Vec<NodeId>,
}

impl SharedSync {
    /// Moves on to the start that is nearest to now, and returns whether now is in its window.
    fn follow(&mut self, now: Time, start: Time, length: Duration) -> bool {
        if start != self.start {
            self.start = start;
            std::mem::swap(&mut self.awaited, &mut self.on_time);
            self.on_time.clear();
        }
        now.max(start) - now.min(start) < length / WINDOW_FRACTION
    }

    pub fn record_arrival(&mut self, now: Time, start: Time, length: Duration, from: NodeId) {
        let is_on_time = self.follow(now, start, length);
        if is_on_time && !self.on_time.contains(&from) {
            self.on_time.push(from);
            self.awaited.retain(|node| *node != from);
        }
    }

    /// Until when to hold the write, unless it should begin now.
    pub fn hold(&mut self, now: Time, start: Time, length: Duration) -> Option<Time> {
        let is_in_window = self.follow(now, start, length);
        (is_in_window && (now < start || !self.awaited.is_empty()))
            .then_some(start + length / WINDOW_FRACTION)
    }
}
