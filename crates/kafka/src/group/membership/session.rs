//! How long a member has been silent, and what the next coordinator is told of that.
//!
//! A successor goes on from the silence in the roster, or each failover would give a dead member a new session (BUG-4571).
//! **The roster never says more than the truth when a member is answered.** So once a silence has been noted, the heartbeat
//! that ends it waits for a roster without it.

use std::time::{Duration, Instant};

/// A silence is noted each time it has grown by this much.
const STEP: Duration = Duration::from_secs(5);

pub struct Session {
    pub timeout: Duration,
    heard_at: Instant,
    /// How long it had been silent at `heard_at`, by earlier coordinators' counts.
    inherited_silence: Duration,
    noted_silence: Duration,
    /// The time between its last two heartbeats. A member whose heartbeats are far apart causes no write for each.
    interval: Duration,
    beat_at: Instant,
    /// The revision of the group's members in which its last noted silence ended.
    pub returned_in: u64,
}

impl Session {
    pub fn new(timeout: Duration, heard_at: Instant, silence: Duration) -> Self {
        Self {
            timeout,
            heard_at,
            inherited_silence: silence,
            noted_silence: silence,
            interval: Duration::ZERO,
            beat_at: heard_at,
            returned_in: 0,
        }
    }

    pub fn noted_silence(&self) -> Duration {
        self.noted_silence
    }

    pub fn has_ended(&self, now: Instant) -> bool {
        now >= self.heard_at && self.silence(now) >= self.timeout
    }

    /// Raises the group's revision if the roster must change.
    pub fn renew(&mut self, now: Instant, revision: &mut u64) {
        if !self.noted_silence.is_zero() {
            *revision += 1;
            self.returned_in = *revision;
        }
        (self.heard_at, self.inherited_silence, self.noted_silence) = (now, Duration::ZERO, Duration::ZERO);
    }

    pub fn record_heartbeat(&mut self, now: Instant, revision: &mut u64) {
        (self.interval, self.beat_at) = (now.saturating_duration_since(self.beat_at), now);
        self.renew(now, revision);
    }

    /// Likewise.
    pub fn note_silence(&mut self, now: Instant, revision: &mut u64) {
        let silence = self.silence(now);
        if silence >= self.noted_silence + STEP && silence >= self.interval + self.interval / 2 {
            self.noted_silence = silence;
            *revision += 1;
        }
    }

    fn silence(&self, now: Instant) -> Duration {
        self.inherited_silence + now.saturating_duration_since(self.heard_at)
    }
}
