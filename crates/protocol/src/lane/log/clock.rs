//! A lane's logical clock.
//!
//! Ticks follow the time since the head learned of the epoch. No promise rests on that. It only
//! keeps a quiet lane level with a busy one, so that a reader of both seldom has to ask a head to advance its clock.

use std::time::Duration;

use sennit_wire::{Epoch, Stamp, Stream, Time};

const TICK_NANOSECONDS: u64 = 64;

/// How far ahead of its own time a head will go on a client's word: about a second. The lead ends
/// with the epoch.
const TRUSTED_LEAD_TICKS: u64 = 1 << 24;

/// Time takes the clock no further than this, and a client's word only a little, so that an epoch can
/// last for ever.
const LAST_TIMED_TICK: u64 = Stamp::MAX_TICK / 2;

#[derive(Debug)]
pub(crate) struct Clock {
    stream: Stream,
    newest: Stamp,
    /// A tick of the present epoch, and when it was.
    anchor: (u64, Time),
    /// The highest clock that another lane has reported in the present epoch.
    heard: Stamp,
}

impl Clock {
    pub fn new(stream: Stream, newest: Stamp, now: Time) -> Self {
        Self { stream, newest, anchor: (newest.tick(), now), heard: Stamp::ZERO }
    }

    pub fn newest(&self) -> Stamp {
        self.newest
    }

    pub fn epoch(&self) -> Epoch {
        self.newest.epoch()
    }

    fn timed_tick(&self, now: Time) -> u64 {
        let (tick, then) = self.anchor;
        (tick + now.0.saturating_sub(then.0) / TICK_NANOSECONDS).min(LAST_TIMED_TICK)
    }

    /// Whether the clock may be raised above a stamp that only a client vouches for.
    pub fn can_follow(&self, now: Time, stamp: Stamp) -> bool {
        stamp <= self.newest.max(self.heard)
            || (stamp.epoch() == self.epoch() && stamp.tick() <= self.timed_tick(now) + TRUSTED_LEAD_TICKS)
    }

    /// Whether the stamp is of the present epoch, and about so recent.
    pub fn is_within(&self, now: Time, stamp: Stamp, age: Duration) -> bool {
        let age_ticks = age.as_nanos() as u64 / TICK_NANOSECONDS;
        stamp.epoch() == self.epoch() && stamp.tick() + age_ticks >= self.timed_tick(now)
    }

    /// Notes another lane's committed clock, so that stamps up to it can be followed.
    pub fn observe(&mut self, now: Time, clock: Stamp) {
        if clock.epoch() != self.epoch() {
            return;
        }
        self.heard = self.heard.max(clock);
        if clock.tick() > self.timed_tick(now) + TRUSTED_LEAD_TICKS / 2 {
            self.anchor = (clock.tick(), now);
        }
    }

    pub fn enter(&mut self, now: Time, epoch: Epoch) {
        assert!(epoch > self.epoch(), "L2: epochs only rise");
        *self = Self::new(self.stream, self.start_of(epoch), now);
    }

    pub fn start_of(&self, epoch: Epoch) -> Stamp {
        Stamp::new(epoch, 0, self.stream.lane, self.stream.origin)
    }

    pub fn raise_to(&mut self, stamp: Stamp) {
        assert!(stamp.epoch() <= self.epoch(), "L2: a lane adopts an epoch before it uses its stamps");
        self.newest = self.newest.max(stamp);
    }

    /// Issues `count` consecutive stamps above `after` and all before, and returns the first.
    pub fn issue(&mut self, now: Time, after: Stamp, count: u64) -> Stamp {
        assert!(count > 0, "L1: no stamps were asked for");
        self.raise_to(after);
        let first = self.start_of(self.epoch()).plus(self.timed_tick(now).max(self.newest.tick() + 1));
        assert!(first > after, "L1: {first} is not above {after}, which its client has seen");
        assert!(first > self.newest, "L1: {first} is not above the lane's clock, {}", self.newest);
        self.newest = first.plus(count - 1);
        assert!(first <= self.newest, "L1: the ticks of an epoch ran out at {first}");
        first
    }
}
