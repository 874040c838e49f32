//! Judging a guard on [`Tag::LEASE`]: whether its writer has read as far as the lane's clock was a short while ago.
//!
//! A tag cannot fence a writer on behalf of another region, since guards see only local entries. A lease can: once
//! [`GUARD_LEASE`] has passed since the lane admitted an entry, only those who have read past that can append.

use std::collections::VecDeque;
use std::time::Duration;

use sennit_wire::{GUARD_LEASE, Guard, Stamp, Tag, Time};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// The lane's clock at some recent times. A new head has none, so it takes every earlier lease as over.
#[derive(Debug, Default)]
pub(super) struct ClockSamples(VecDeque<(Time, Stamp)>);

impl ClockSamples {
    pub fn note(&mut self, now: Time, clock: Stamp) {
        if self.0.back().is_none_or(|(at, _)| now - *at >= SAMPLE_INTERVAL) {
            self.0.retain(|(at, _)| now - *at < GUARD_LEASE);
            self.0.push_back((now, clock));
        }
    }

    pub fn has_expired(&self, now: Time, guard: &Guard) -> bool {
        let is_passed = |(at, clock): &(Time, Stamp)| now - *at < GUARD_LEASE && guard.since > *clock;
        guard.tag.hash == Tag::LEASE && !self.0.iter().any(is_passed)
    }
}
