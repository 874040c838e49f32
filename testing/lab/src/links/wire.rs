//! A bandwidth limit that any number of senders share: a token bucket, kept as a virtual clock (GCRA).
//!
//! A sender takes one turn at a time, and waits until the wire has carried it. Turns are served in
//! order of arrival, so busy senders share the wire equally, and its queue never holds more than one
//! turn of each.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// The depth of the bucket. Timers fire up to 2 ms late, and with less than this a wire would stand
/// idle while its senders slept.
pub const BURST: Duration = Duration::from_millis(3);

pub(crate) struct Wire {
    bytes_per_s: Option<f64>,
    made_at: Instant,
    /// When the wire will have carried all that it has been given, from a `BURST` before it was made.
    /// It has no lock, whose holder a busy machine could preempt.
    free_at_ns: AtomicU64,
    carried_bytes: AtomicU64,
}

impl Wire {
    /// Without a rate, it only counts.
    pub fn new(bytes_per_s: Option<f64>) -> Self {
        Self {
            bytes_per_s,
            made_at: Instant::now(),
            free_at_ns: AtomicU64::new(0),
            carried_bytes: AtomicU64::new(0),
        }
    }

    pub fn bytes_per_s(&self) -> Option<f64> {
        self.bytes_per_s
    }

    pub fn carried_bytes(&self) -> u64 {
        self.carried_bytes.load(Ordering::Relaxed)
    }

    /// Takes a turn, and returns when it is over. That is `now` while the bucket has tokens.
    pub fn reserve(&self, now: Instant, bytes: usize) -> Instant {
        self.carried_bytes.fetch_add(bytes as u64, Ordering::Relaxed);
        let Some(rate) = self.bytes_per_s else { return now };
        let earliest_ns = now.saturating_duration_since(self.made_at).as_nanos() as u64;
        let end_ns = |free_at_ns: u64| free_at_ns.max(earliest_ns) + (bytes as f64 * 1e9 / rate) as u64;
        let (Ok(before_ns) | Err(before_ns)) =
            self.free_at_ns.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |ns| Some(end_ns(ns)));
        now + Duration::from_nanos(end_ns(before_ns) - earliest_ns).saturating_sub(BURST)
    }
}
