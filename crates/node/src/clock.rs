//! The two clocks that the server is told: one that only rises, and the wall's.

use std::time::{Duration, Instant, SystemTime};

use sennit_protocol::Now;
use sennit_wire::Time;

pub fn now(started: Instant) -> Now {
    Now { time: Time::default() + started.elapsed(), wall_ms: wall_ms() }
}

/// A moment ago, when the wall clock began a millisecond. A server that starts then has its batch intervals in phase with others'.
pub fn start() -> (Instant, Now) {
    let (instant, wall) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
    let past = Duration::from_nanos((wall.subsec_nanos() % 1_000_000).into());
    (instant - past, Now { time: Time::default(), wall_ms: wall.as_millis() as u64 })
}

pub fn until_wall_multiple(period: Duration) -> Duration {
    period - Duration::from_millis(wall_ms() % period.as_millis() as u64)
}

pub fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
