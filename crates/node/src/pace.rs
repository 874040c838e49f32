//! Keeping a busy thread to the server's pace.
//!
//! When it runs out of work, a thread sleeps out the rest of the round *before* it waits for its
//! sockets. What arrives meanwhile wakes no one, and is then read in one go.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// A shorter sleep would cost more than it saved.
const WORTH_SLEEPING: Duration = Duration::from_micros(40);

thread_local! {
    static ROUND_BEGAN: Cell<Instant> = Cell::new(Instant::now());
}

/// The length of a round, which the engine sets for every thread.
#[derive(Default)]
pub struct Pace {
    nanoseconds: AtomicU64,
}

impl Pace {
    pub fn set(&self, round: Duration) {
        self.nanoseconds.store(round.as_nanos() as u64, Ordering::Relaxed);
    }

    pub fn begin_round() {
        ROUND_BEGAN.set(Instant::now());
    }

    pub fn finish_round(&self) {
        let round = Duration::from_nanos(self.nanoseconds.load(Ordering::Relaxed));
        let rest = round.saturating_sub(ROUND_BEGAN.get().elapsed());
        if rest >= WORTH_SLEEPING {
            std::thread::sleep(rest);
        }
    }
}
