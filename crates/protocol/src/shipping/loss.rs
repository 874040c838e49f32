//! Telling records that were lost from those that are only queued.
//!
//! After a cut they must be pulled again quickly. But on a full link they are merely late, and pulling
//! them again would fill it further, for ever. So the word that they were sent queues behind them, and
//! the wait begins only when that arrives. It is still a wait, since connections overtake each other.

use std::time::Duration;

use sennit_wire::Time;

/// Records that were announced this long ago, with none arriving since, are taken to be lost. It is
/// longer by a millisecond for each so many bytes of them, up to a limit.
const LOST_AFTER: Duration = Duration::from_millis(250);
const BYTES_PER_MS: u64 = 1 << 10;
/// Just after a cut, or as a pull begins, they are likely to be lost, and otherwise to be late.
const FIRST_LOST_AFTER: Duration = Duration::from_millis(60);
/// A keep-alive, two round trips and this must fit in the second that a heal may take.
const LOST_AFTER_AT_MOST: Duration = Duration::from_millis(400);

/// Each false alarm adds this much to the wait, up to a limit.
const CAUTION_STEP: Duration = Duration::from_millis(400);
const MAX_CAUTION: Duration = Duration::from_secs(2);
/// A source that was silent for this long was cut off, and not slow.
const CUT_AFTER: Duration = Duration::from_millis(350);

#[derive(Default)]
pub(super) struct LossDetector {
    awaited: Option<Awaited>,
    caution: Duration,
    /// Records have come, and the source has not been cut off since.
    is_flowing: bool,
    /// Records were given up for lost, and have not arrived after all.
    is_suspected: bool,
}

struct Awaited {
    /// The source's serial when it first said that they were sent.
    before_serial: u64,
    since: Time,
    timeout: Duration,
}

impl LossDetector {
    pub fn record_silence(&mut self, silence: Duration) {
        if silence >= CUT_AFTER {
            (self.caution, self.is_flowing) = (Duration::ZERO, false);
        }
    }

    /// `bytes` is what the source has sent and the receiver has not taken.
    pub fn expect(&mut self, now: Time, serial: u64, bytes: u64) {
        let least = if self.is_flowing { LOST_AFTER } else { FIRST_LOST_AFTER };
        let timeout = LOST_AFTER_AT_MOST.min(least + Duration::from_millis(bytes / BYTES_PER_MS));
        self.awaited.get_or_insert(Awaited { before_serial: serial, since: now, timeout });
    }

    /// Any feed's message from the same source shows that the queue is moving, if it is as old.
    pub fn handle_traffic(&mut self, now: Time, serial: u64) {
        if let Some(awaited) = self.awaited.as_mut().filter(|awaited| serial < awaited.before_serial) {
            awaited.since = now;
        }
    }

    pub fn handle_progress(&mut self) {
        (self.awaited, self.is_flowing) = (None, true);
    }

    /// The records that come next have arrived. They are late if they had been given up for lost.
    pub fn handle_next(&mut self, is_late: bool) {
        if std::mem::take(&mut self.is_suspected) {
            self.caution =
                if is_late { MAX_CAUTION.min(self.caution + CAUTION_STEP) } else { Duration::ZERO };
        }
    }

    pub fn take_due(&mut self, now: Time) -> bool {
        let is_due = self.awaited.take_if(|it| now - it.since >= it.timeout + self.caution).is_some();
        self.is_suspected |= is_due;
        is_due
    }
}
