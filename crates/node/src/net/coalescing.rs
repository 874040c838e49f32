//! Interrupt coalescing for a network thread, as a network card does it.
//!
//! Signal: the thread's last two reads were close together, and the server is holding appends for its next interval.
//! Action: the thread sleeps a little before it waits for its sockets. What arrives meanwhile wakes nobody, and is then
//!         read in one go.
//! Why:    a thousand clients that cannot batch would otherwise cost a wake-up for each request. Sparse arrivals are
//!         left alone, since the sleep is a wake-up too. See journal/264.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// A thread is woken for its sockets at most this often in an interval.
const READS_PER_INTERVAL: u32 = 12;

thread_local! {
    static LAST_READ: Cell<Option<Instant>> = const { Cell::new(None) };
    /// The time between the last two reads, until the thread has acted on it.
    static READ_GAP: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// To be called when this thread has read its ready sockets, while the server is batching.
pub fn record_read(now: Instant) {
    let previous = LAST_READ.replace(Some(now));
    READ_GAP.set(previous.map(|previous| now - previous));
}

/// To be called when this thread has run out of work.
pub fn pause(interval: Duration) {
    let length = interval / READS_PER_INTERVAL;
    let (Some(gap), Some(last_read)) = (READ_GAP.take(), LAST_READ.get()) else { return };
    // A read that follows a pause is a little more than one length after the last.
    if gap < 2 * length && ({ static K: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var("KC").map_or(1, |v| v.parse().unwrap())); *K }) == 1 {
        std::thread::sleep(length.saturating_sub(last_read.elapsed()));
    }
}
