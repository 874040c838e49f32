//! The two clocks that the server is told: one that only rises, and the wall's.

use std::time::{Instant, SystemTime};

use sennit_protocol::Now;
use sennit_wire::Time;

pub fn now(started: Instant) -> Now {
    Now { time: Time::default() + started.elapsed(), wall_ms: wall_ms() }
}

pub fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
