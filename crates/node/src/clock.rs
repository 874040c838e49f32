//! The two clocks that the server is told: one that only rises, and the wall's.

use std::time::{Duration, Instant, SystemTime};

use sennit_protocol::Now;
use sennit_wire::Time;

/// Starts a clock on a whole millisecond of the wall's, so that the server can keep in phase with that.
pub fn start() -> (Instant, Now) {
    let (now, wall) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
    let started = now - Duration::from_nanos(u64::from(wall.subsec_nanos() % 1_000_000));
    (started, Now { time: Time::default(), wall_ms: wall.as_millis() as u64 })
}

pub fn now(started: Instant) -> Now {
    Now { time: Time::default() + started.elapsed(), wall_ms: wall_ms() }
}

pub fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
