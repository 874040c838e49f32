//! How fast a link delivers while it has something to deliver.

use std::collections::VecDeque;
use std::time::Duration;

use sennit_wire::Time;

/// A link has a backlog while its bytes arrive this long after they would on an empty one.
pub(super) const BACKLOG_DELAY: Duration = Duration::from_millis(25);

/// A backlog outlives a lull of this long, since a sender that waits for answers leaves gaps.
const BACKLOG_MEMORY: Duration = Duration::from_millis(400);

/// Fewer bytes than this are too few to time.
const MIN_TIMED_BYTES: u64 = 8 << 10;

/// So many bytes with no wait end a backlog.
const CLEARING_BYTES: u64 = 256 << 10;

/// The usual rate is the median of so many samples of this size, so that a passing delay does not count.
const SAMPLES: usize = 16;
const SAMPLE_BYTES: u64 = 64 << 10;

/// A backlog's rate is that of its last two periods of about this length.
const BACKLOG_PERIOD_US: u64 = 100_000;

/// Some bytes, and how long the link was busy with them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Carried {
    bytes: u64,
    busy_us: u64,
}

impl Carried {
    pub fn bytes_per_s(self) -> u64 {
        self.bytes.saturating_mul(1_000_000) / self.busy_us.max(1)
    }

    fn plus(self, bytes: u64, busy: Duration) -> Self {
        Self { bytes: self.bytes + bytes, busy_us: self.busy_us + busy.as_micros() as u64 }
    }
}

/// A time in which the link has been the bottleneck.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    /// Not counting lulls.
    pub lasted: Duration,
    /// In its last moments.
    pub carried: Carried,
}

#[derive(Debug, Default)]
pub(super) struct Rate {
    arrived_at: Time,
    sample: Carried,
    rates: VecDeque<u64>,
    backlog: Backlog,
    period: Carried,
    /// When bytes last came late, and how many have come on time since.
    late_at: Time,
    timely_bytes: u64,
}

impl Rate {
    /// These bytes have been on their way for `queued` longer than they would on an empty link.
    pub fn record(&mut self, now: Time, bytes: u64, queued: Duration) {
        let busy = queued.min(now - self.arrived_at);
        self.arrived_at = now;
        if bytes >= MIN_TIMED_BYTES {
            self.sample = self.sample.plus(bytes, busy);
        }
        if self.sample.bytes >= SAMPLE_BYTES {
            self.rates.truncate(SAMPLES - 1);
            self.rates.push_front(std::mem::take(&mut self.sample).bytes_per_s());
        }
        if queued < BACKLOG_DELAY {
            self.timely_bytes += bytes;
            return;
        }
        let has_ended = self.timely_bytes >= CLEARING_BYTES || now - self.late_at >= busy + BACKLOG_MEMORY;
        if has_ended {
            (self.backlog, self.period) = Default::default();
        } else if self.period.busy_us >= BACKLOG_PERIOD_US {
            self.backlog.carried = std::mem::take(&mut self.period);
        }
        self.period = self.period.plus(bytes, busy);
        self.backlog =
            Backlog { lasted: self.backlog.lasted + busy, carried: self.backlog.carried.plus(bytes, busy) };
        (self.late_at, self.timely_bytes) = (now, 0);
    }

    /// Bytes have arrived that cannot be timed.
    pub fn skip_to(&mut self, now: Time) {
        self.arrived_at = now;
    }

    pub fn usual_bytes_per_s(&self) -> Option<u64> {
        let mut rates: smallvec::SmallVec<[_; SAMPLES]> = self.rates.iter().copied().collect();
        rates.sort_unstable();
        rates.get(rates.len() / 2).copied()
    }

    /// In the middle of a message, the wait for its next part counts too.
    pub fn backlog(&self, now: Time, is_mid_message: bool) -> Option<Backlog> {
        let is_current = self.timely_bytes < CLEARING_BYTES && now - self.late_at < BACKLOG_MEMORY;
        let backlog = Some(self.backlog).filter(|it| is_current && it.carried.bytes >= MIN_TIMED_BYTES);
        let waited = now - self.arrived_at;
        if !is_mid_message || waited < BACKLOG_DELAY {
            return backlog.filter(|_| now - self.late_at < BACKLOG_MEMORY / 4);
        }
        let Backlog { lasted, carried } = backlog.unwrap_or_default();
        let at_best = carried.plus(crate::PART_BYTES as u64, waited);
        let is_slower = backlog.is_none() || at_best.bytes_per_s() < carried.bytes_per_s();
        Some(Backlog { lasted: lasted + waited, carried: if is_slower { at_best } else { carried } })
    }
}
