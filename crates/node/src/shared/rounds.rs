//! Rounds: while the server is batching, its threads wake only a few times in each batch interval.
//!
//! A thread that runs out of work sleeps out its round *before* it waits for its sockets. What arrives
//! meanwhile wakes nobody, and is then read in one go. A server that is not batching answers at once.
//!
//! See journal/11.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crate::timeouts::MIN_ROUND_SLEEP;

/// An append waits for one batch interval and then for about four rounds, which adds half as much again.
const ROUNDS_PER_BEAT: u32 = 8;

thread_local! {
    static ROUND_BEGAN: Cell<Instant> = Cell::new(Instant::now());
}

pub struct Rounds {
    length: Duration,
    is_batching: AtomicBool,
}

impl Rounds {
    pub fn new(longest_beat: Duration) -> Self {
        Self { length: longest_beat / ROUNDS_PER_BEAT, is_batching: false.into() }
    }

    pub fn set_batching(&self, is_batching: bool) {
        self.is_batching.store(is_batching, Ordering::Relaxed);
    }

    /// To be called when the thread has polled its sockets.
    pub fn begin() {
        ROUND_BEGAN.set(Instant::now());
    }

    /// To be called when the thread has run out of work.
    pub fn finish(&self) {
        let rest = self.length.saturating_sub(ROUND_BEGAN.get().elapsed());
        if rest >= MIN_ROUND_SLEEP && self.is_batching.load(Ordering::Relaxed) {
            std::thread::sleep(rest);
        }
    }
}
