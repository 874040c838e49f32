//! Rounds: a busy thread lets its inputs gather, so that each wake-up, write and fsync is shared.
//!
//! Rule:  a round lasts [`LENGTH_PER_WORK`] times as long as the thread worked in it, up to a limit.
//!        So an idle node answers at once, and a busy one holds its CPU down until the limit is reached.
//! How:   a thread that runs out of work sleeps out its round *before* it polls its sockets, so what
//!        arrives meanwhile wakes nobody.
//! Limit: `tuning.round`, less the time that the disk takes, since an append must wait for both.
//! See:   journal/91 for the measurements, and the gauge `sennit_round_seconds`.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

macro_rules! knob {
    ($n:literal, $d:expr) => {{
        static V: std::sync::OnceLock<u64> = std::sync::OnceLock::new();
        *V.get_or_init(|| std::env::var($n).ok().and_then(|v| v.parse().ok()).unwrap_or($d))
    }};
}
pub(crate) use knob;

const LENGTH_PER_WORK: u32 = 8;

/// The kernel's timers may be this late, so a shorter sleep is not worth asking for.
const MIN_SLEEP: Duration = Duration::from_micros(50);

/// About how many writes the disk's time is smoothed over.
const SYNC_MEMORY: u32 = 16;

thread_local! {
    static ROUND: Cell<Round> = Cell::new(Round { began: Instant::now(), waited: Duration::ZERO, spare: Duration::ZERO });
}

/// The round that a thread is in.
#[derive(Clone, Copy)]
struct Round {
    began: Instant,
    /// How much of it has been spent waiting for the disk.
    waited: Duration,
    /// How much of the round before was not spent working.
    spare: Duration,
}

/// How a thread takes part in rounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Batching {
    /// It acts at once.
    None,
    /// It only passes inputs on, so its rounds are short: an append waits for one in each direction.
    Short,
    Full,
}

/// What all of a node's threads know about rounds.
pub struct Rounds {
    limit: Duration,
    /// How long a write to the log takes, with its fsync.
    sync_ns: AtomicU64,
}

impl Rounds {
    pub fn new(limit: Duration) -> Self {
        Self { limit, sync_ns: AtomicU64::new(0) }
    }

    pub fn record_sync(&self, took: Duration) {
        let smoothed = (self.sync() * (SYNC_MEMORY - 1) + took.min(self.limit)) / SYNC_MEMORY;
        self.sync_ns.store(smoothed.as_nanos() as u64, Ordering::Relaxed);
    }

    fn sync(&self) -> Duration {
        Duration::from_nanos(self.sync_ns.load(Ordering::Relaxed))
    }

    fn length(&self, batching: Batching, worked: Duration) -> Duration {
        let short = self.limit / 4;
        let limit = match batching {
            Batching::None => Duration::ZERO,
            Batching::Short => short,
            Batching::Full => self.limit.saturating_sub(self.sync() * knob!("PX_C", 1) as u32).max(short),
        };
        (worked * knob!("PX_K", LENGTH_PER_WORK as u64) as u32).min(limit)
    }

    /// To be called when the thread has polled its sockets.
    pub fn begin() {
        ROUND.set(Round { began: Instant::now(), waited: Duration::ZERO, ..ROUND.get() });
    }

    /// To be called when the thread has run out of work.
    pub fn finish(&self, batching: Batching) {
        let round = ROUND.get();
        let elapsed = round.began.elapsed();
        let worked = elapsed.saturating_sub(round.waited);
        let length = self.length(batching, worked);
        ROUND.set(Round { spare: length.saturating_sub(worked), ..round });
        let rest = length.saturating_sub(elapsed + MIN_SLEEP);
        if rest >= MIN_SLEEP {
            std::thread::sleep(rest);
        }
    }

    /// How long this thread can wait for a write that it has just begun, if that should be long enough.
    /// It is time that the thread would otherwise sleep through.
    pub fn time_for_sync(&self) -> Option<Duration> {
        let round = ROUND.get();
        Some(round.spare.saturating_sub(round.waited))
            .filter(|spare| *spare > self.sync() && knob!("PX_S", 1) > 0)
    }

    /// Runs something that blocks, and does not count that as work.
    pub fn wait<T>(block: impl FnOnce() -> T) -> T {
        let (began, outcome) = (Instant::now(), block());
        let round = ROUND.get();
        ROUND.set(Round { waited: round.waited + began.elapsed(), ..round });
        outcome
    }
}
