//! How much the kernel may hold of a connection that it has yet to send (`TCP_NOTSENT_LOWAT`).
//!
//! Signal: the rate at which a connection on a short path has lately taken bytes.
//! Action: the limit is [`QUEUE_TIME`] of that rate.
//! Why:    a slow connection must not queue megabytes that another could have carried, or that a receipt must wait behind.
//!         But a fast one with a small limit takes a record in pieces, each of which waits for the sending thread.
//! See:    journal/701.

use std::time::{Duration, Instant};

/// The limit of a new connection, and of every one on a long path.
pub const MIN_BYTES: u32 = 128 << 10;
const MAX_BYTES: u32 = 4 << 20;

const QUEUE_TIME: Duration = Duration::from_millis(16);
const SAMPLE_TIME: Duration = Duration::from_millis(100);

pub struct SendQueue {
    limit_bytes: u32,
    /// When it began, and what has been written since. Only a large write begins one, so others never read the clock.
    sample: Option<(Instant, u64)>,
}

impl SendQueue {
    pub fn new() -> Self {
        Self { limit_bytes: MIN_BYTES, sample: None }
    }

    /// Returns the limit if it has changed.
    pub fn record_write(&mut self, bytes: usize, now: impl FnOnce() -> Instant) -> Option<u32> {
        if self.sample.is_none() && bytes < MIN_BYTES as usize / 2 {
            return None;
        }
        let now = now();
        let (began, sample_bytes) = self.sample.get_or_insert((now, 0));
        *sample_bytes += bytes as u64;
        let elapsed = now - *began;
        if elapsed < SAMPLE_TIME {
            return None;
        }
        let wanted_bytes = *sample_bytes as f64 * QUEUE_TIME.div_duration_f64(elapsed);
        let before = self.limit_bytes;
        self.limit_bytes = (wanted_bytes as u32).clamp(MIN_BYTES, MAX_BYTES);
        self.sample = (self.limit_bytes > MIN_BYTES).then_some((now, 0));
        (self.limit_bytes != before).then_some(self.limit_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_follows_the_rate_up_and_down() {
        let (mut queue, mut now) = (SendQueue::new(), Instant::now());
        let mut limit_after_a_second = |write_bytes, every_ms| {
            let writes = (0..1000 / every_ms).filter_map(|_| {
                now += Duration::from_millis(every_ms);
                queue.record_write(write_bytes, || now)
            });
            writes.last()
        };
        assert_eq!(limit_after_a_second(100_000, 20), None);
        assert_eq!(limit_after_a_second(400_000, 4), Some(1_600_000));
        assert_eq!(limit_after_a_second(4_000_000, 4), Some(MAX_BYTES));
        assert_eq!(limit_after_a_second(100, 4), Some(MIN_BYTES));
        assert_eq!(queue.record_write(100, || panic!("a small write read the clock")), None);
    }
}
