//! Interrupt coalescing for a network thread, as a network card does it.
//!
//! Signal: the thread's reads are small, the last two were close together, and the server is holding appends for its next
//!         interval.
//! Action: the thread sleeps a little before it waits for its sockets. What arrives meanwhile wakes nobody, and is then
//!         read in one go.
//! Why:    a thousand clients that cannot batch would otherwise cost a wake-up for each request. Sparse arrivals are
//!         left alone, since the sleep is a wake-up too. So are large ones, which are batches already: the sleep would
//!         only delay each step of their commit.
//! See:    journal/264 and 771.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// A thread is woken for its sockets at most this often in an interval.
const READS_PER_INTERVAL: u32 = 12;

/// A thread whose reads bring this much on average does not pause.
const LARGE_READ_BYTES: usize = 4 << 10;

/// About how many reads that average covers. It spans an interval's records, acks and requests.
const AVERAGED_READS: usize = 64;

thread_local! {
    /// An exponential moving sum, of about the last [`AVERAGED_READS`].
    static RECENT_BYTES: Cell<usize> = const { Cell::new(0) };
    static LAST_READ: Cell<Option<Instant>> = const { Cell::new(None) };
    /// The time between the last two reads, until the thread has acted on it.
    static READ_GAP: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// To be called with what each connection's turn has brought.
pub fn record_size(read_bytes: usize) {
    RECENT_BYTES.with(|recent| recent.update(|bytes| bytes - bytes / AVERAGED_READS + read_bytes));
}

/// To be called when this thread has read its ready sockets, while the server is batching.
pub fn record_read(now: Instant) {
    let previous = LAST_READ.replace(Some(now));
    READ_GAP.set(previous.map(|previous| now - previous));
}

/// To be called when this thread has run out of work.
pub fn pause(interval: Duration) {
    if let Some(until) = pause_until(interval) {
        std::thread::sleep(until.saturating_duration_since(Instant::now()));
    }
}

fn pause_until(interval: Duration) -> Option<Instant> {
    let (length, gap, last_read) = (interval / if sennit_wire::x!("pause6") { 6 } else { READS_PER_INTERVAL }, READ_GAP.take()?, LAST_READ.get()?);
    // A read that follows a pause is a little more than one length after the last.
    let are_close = gap < 2 * length;
    let are_small = RECENT_BYTES.get() < AVERAGED_READS * LARGE_READ_BYTES;
    (are_close && are_small && !sennit_wire::x!("pause0")).then_some(last_read + length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_pauses_only_while_its_reads_are_close_and_small() {
        let mut now = Instant::now();
        let mut pauses_after = |sizes: &[usize], gap_us| {
            for &bytes in sizes.iter().cycle().take(500) {
                now += Duration::from_micros(gap_us);
                record_size(bytes);
                record_read(now);
            }
            pause_until(Duration::from_millis(4)).is_some()
        };
        assert!(pauses_after(&[300], 100));
        assert!(!pauses_after(&[300], 1000));
        // A record, and then acks and other small messages.
        assert!(!pauses_after(&[&[90_000][..], &[100; 9]].concat(), 100));
        assert!(pauses_after(&[300], 100));
    }
}
