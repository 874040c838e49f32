//! Rounds: while the server is batching, its threads wake only a few times in each batch interval.
//!
//! A thread that runs out of work sleeps out its round *before* it waits for its sockets. What arrives
//! meanwhile wakes nobody, and is then read in one go. A server that is not batching answers at once.
//!
//! See journal/11.

use std::cell::Cell;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::timeouts::MIN_ROUND_SLEEP;

/// A commit takes about five rounds. It should end well within a batch interval, or an atomic append's next step misses one.
const ROUNDS_PER_INTERVAL: u32 = 12;

thread_local! {
    static ROUND_BEGAN: Cell<Instant> = Cell::new(Instant::now());
}

pub struct Rounds {
    length: Duration,
    /// The next batch interval, while the server is batching. No round lasts beyond it.
    batch_due: Mutex<Option<Instant>>,
}

impl Rounds {
    pub fn new(longest_interval: Duration) -> Self {
        Self { length: longest_interval / ROUNDS_PER_INTERVAL, batch_due: Mutex::default() }
    }

    pub fn set_batch_due(&self, batch_due: Option<Instant>) {
        *self.batch_due.lock() = batch_due;
    }

    /// To be called when the thread has polled its sockets.
    pub fn begin() {
        ROUND_BEGAN.set(Instant::now());
    }

    /// To be called when the thread has run out of work.
    pub fn finish(&self) {
        let Some(batch_due) = *self.batch_due.lock() else { return };
        let rest = batch_due.min(ROUND_BEGAN.get() + self.length).saturating_duration_since(Instant::now());
        if rest >= MIN_ROUND_SLEEP {
            std::thread::sleep(rest);
        }
    }
}
