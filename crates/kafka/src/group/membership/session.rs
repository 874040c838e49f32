//! How long a member has been silent, and what the next coordinator is told of that.
//!
//! A successor goes on from the silence in the roster, or each failover would give a dead member a new session (BUG-4571).
//! **The roster never says more than the truth and one [lease](Handover::lease) when a member is answered.** So once a silence has
//! been noted, the heartbeat that ends it waits for a roster without it.

use std::time::{Duration, Instant};

/// A silence is noted each time it has grown by this much.
const STEP: Duration = Duration::from_secs(5);
/// While coordinators keep changing, none may last for a step. So each notes an inherited member's silence in time for its first
/// upkeep, and then whenever its own count has doubled (BUG-5314). Each heartbeat that ends such a silence costs a roster.
const HASTY_STEP: Duration = Duration::from_millis(800);

/// How a coordinator took over from the last.
#[derive(Clone, Copy, Default)]
pub struct Handover {
    /// For this long the last one may still answer heartbeats, so an inherited session lasts that much longer.
    pub lease: Duration,
    /// The last one had only just begun.
    pub is_hasty: bool,
}

pub struct Session {
    pub timeout: Duration,
    heard_at: Instant,
    /// How long it had been silent at `heard_at`, by earlier coordinators' counts.
    inherited_silence: Duration,
    noted_silence: Duration,
    /// It counts until the member is heard.
    handover: Handover,
    /// The time between its last two heartbeats. A member whose heartbeats are far apart causes no write for each.
    interval: Duration,
    beat_at: Instant,
    /// The revision of the group's members in which its last noted silence ended.
    pub returned_in: u64,
}

impl Session {
    pub fn new(timeout: Duration, heard_at: Instant, silence: Duration, handover: Handover) -> Self {
        Self {
            timeout,
            heard_at,
            inherited_silence: silence,
            noted_silence: silence,
            handover,
            interval: Duration::ZERO,
            beat_at: heard_at,
            returned_in: 0,
        }
    }

    pub fn noted_silence(&self) -> Duration {
        self.noted_silence
    }

    pub fn has_ended(&self, now: Instant) -> bool {
        self.silence(now) >= self.timeout + self.handover.lease
    }

    /// Raises the group's revision if the roster must change.
    pub fn renew(&mut self, now: Instant, revision: &mut u64) {
        if !self.noted_silence.is_zero() {
            *revision += 1;
            self.returned_in = *revision;
        }
        (self.heard_at, self.inherited_silence, self.noted_silence) = (now, Duration::ZERO, Duration::ZERO);
        self.handover = Handover::default();
    }

    pub fn record_heartbeat(&mut self, now: Instant, revision: &mut u64) {
        (self.interval, self.beat_at) = (now.saturating_duration_since(self.beat_at), now);
        self.renew(now, revision);
    }

    /// Likewise.
    pub fn note_silence(&mut self, now: Instant, revision: &mut u64) {
        let (silence, noted_here) = (self.silence(now), self.noted_silence - self.inherited_silence);
        let step = if self.handover.is_hasty { noted_here.clamp(HASTY_STEP, STEP) } else { STEP };
        if silence >= self.noted_silence + step && silence >= self.interval + self.interval / 2 {
            self.noted_silence = silence;
            *revision += 1;
        }
    }

    fn silence(&self, now: Instant) -> Duration {
        self.inherited_silence + now.saturating_duration_since(self.heard_at)
    }
}
