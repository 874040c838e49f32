//! Whether a cursor reads for itself, or gets its pages from the client's [subscriptions](crate::machine::subscriptions).

use std::time::Duration;

use sennit_wire::Time;

/// How long a cursor waits before it joins again. That doubles each time that it is dropped without having stayed long.
const MIN_PAUSE: Duration = Duration::from_millis(50);
const MAX_PAUSE: Duration = Duration::from_millis(3200);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Phase {
    #[default]
    Alone,
    /// It is a member, but goes on reading for itself until it reaches the feed.
    Joining {
        has_hurried: bool,
    },
    Joined,
}

#[derive(Default)]
pub struct Membership {
    pub phase: Phase,
    left: Time,
    pause: Duration,
}

impl Membership {
    pub fn may_join_at(&self) -> Time {
        self.left + self.pause
    }

    pub fn end(&mut self, now: Time) {
        let is_repeated = now - self.left < 2 * MAX_PAUSE;
        let pause = if is_repeated { (2 * self.pause).clamp(MIN_PAUSE, MAX_PAUSE) } else { MIN_PAUSE };
        *self = Self { phase: Phase::Alone, left: now, pause };
    }
}
