//! Notices, at the receiver, that a connection is the bottleneck.
//!
//! Signal: the receiver has read all that has arrived, and is in the middle of an item. Items are
//!         written whole, so the rest of it is queued on the way.
//! Why:    a sender sees a queue only once it has filled every buffer on the path, and cannot tell
//!         a slow path from a slow reader. A slow reader never runs out of bytes.
//! Except: on a short path, a burst crosses in about the time that either end takes to get round to its socket. Such
//!         waits are the machines' own, and striping would only add to their work. So a fast one is never reported.
//!         Between regions such a wait is no delay that matters, so a fast path is reported only when it is nearly full.
//! See:    journal/90, 650 and 895, and the gauge `sennit_link_connection_bytes_per_second`.

use std::time::Duration;

use sennit_wire::Time;

/// A sample covers at least this long and this many waits, so that one pause decides nothing.
const MIN_SAMPLE: Duration = Duration::from_millis(50);
const MIN_WAITS: u32 = 8;

/// A connection is congested if its receiver waits for one part in this many of the time.
const CONGESTED_ONE_IN: u32 = 4;

/// On a path with a shorter round trip than this, no window holds a connection back.
pub const SHORT_ROUND_TRIP: Duration = Duration::from_millis(1);

/// A path is fast if it delivers this much for each second of waiting.
const FAST_BYTES_PER_S: f64 = 128e6;

/// A connection is nearly full if its receiver waits for this share of the time.
const NEARLY_FULL: f64 = 0.75;

#[derive(Debug, Default)]
enum Path {
    Short,
    #[default]
    MayBeLong,
    BetweenRegions,
}

/// The default is for a path that may be long.
#[derive(Debug, Default)]
pub struct CongestionDetector {
    path: Path,
    waiting_since: Option<Time>,
    sample: Option<WaitSample>,
}

#[derive(Debug)]
struct WaitSample {
    began: Time,
    bytes: u64,
    waits: u32,
    waited: Duration,
}

impl CongestionDetector {
    /// `round_trip` is that of the whole path while it was idle, if that is known.
    pub fn new(round_trip: Option<Duration>) -> Self {
        let is_short = round_trip.is_some_and(|it| it < SHORT_ROUND_TRIP);
        Self { path: if is_short { Path::Short } else { Path::MayBeLong }, ..Self::default() }
    }

    pub fn between_regions() -> Self {
        Self { path: Path::BetweenRegions, ..Self::default() }
    }

    /// The receiver has nothing to read, and is in the middle of an item.
    pub fn handle_wait(&mut self, now: Time) {
        self.waiting_since.get_or_insert(now);
        self.sample.get_or_insert(WaitSample { began: now, bytes: 0, waits: 0, waited: Duration::ZERO });
    }

    /// Returns the connection's rate in bytes a second, if this ends a sample that shows congestion.
    /// It reads the clock only after a wait.
    pub fn handle_bytes(&mut self, bytes: usize, now: impl FnOnce() -> Time) -> Option<u64> {
        let sample = self.sample.as_mut()?;
        sample.bytes += bytes as u64;
        let (since, now) = (self.waiting_since.take()?, now());
        sample.waits += 1;
        sample.waited += now - since;
        let elapsed = now - sample.began;
        let sample = self.sample.take_if(|sample| sample.waits >= MIN_WAITS && elapsed >= MIN_SAMPLE)?;
        let is_fast = sample.bytes as f64 >= FAST_BYTES_PER_S * sample.waited.as_secs_f64();
        let is_excused = match self.path {
            Path::Short => is_fast,
            Path::MayBeLong => false,
            Path::BetweenRegions => is_fast && sample.waited < elapsed.mul_f64(NEARLY_FULL),
        };
        let is_congested = sample.waited * CONGESTED_ONE_IN >= elapsed && !is_excused;
        is_congested.then(|| (sample.bytes as f64 / elapsed.as_secs_f64()) as u64)
    }
}
