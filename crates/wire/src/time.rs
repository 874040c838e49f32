//! Time as an argument. No promise rests on it: it only decides when to retry, give up or trim.

use std::ops::{Add, Sub};
use std::time::Duration;

use crate::Malformed;

/// A reading of one process's monotonic clock, in nanoseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Time {
    pub const NEVER: Time = Time(u64::MAX);
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, duration: Duration) -> Time {
        Time(self.0.saturating_add(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// With a twelfth digit, a count of years can reach 2^64 seconds, where `humantime` panics.
const MAX_DURATION_DIGITS: usize = 11;

/// Parses a length of time that a client wrote, such as `90s` or `1h 30m`.
pub fn parse_duration(text: &str) -> Result<Duration, Malformed> {
    if text.bytes().filter(u8::is_ascii_digit).count() > MAX_DURATION_DIGITS {
        return Err(Malformed("a length of time has at most 11 digits"));
    }
    humantime::parse_duration(text).map_err(|_| Malformed("a length of time looks like 90s, 12h or 30d"))
}
