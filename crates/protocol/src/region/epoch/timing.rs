//! When the next epoch may be opened.
//!
//! An epoch makes every lane write a record and ship it, however few entries it has. At a trickle that is nearly all
//! the work, and two epochs in three would only admit one remote entry. So a few remote entries wait until
//! [`SMALL_ADMISSION_EPOCHS`] after the last epoch, and meanwhile ride on any that closes local entries. Those never
//! wait longer than `tuning.epoch`, since local readers need them. See journal/271.

use std::time::Duration;

use sennit_wire::Time;

use crate::flow::Interval;
use crate::timeouts::MAX_SMALL_ADMISSION_DELAY;

/// In multiples of `tuning.epoch`.
const SMALL_ADMISSION_EPOCHS: u32 = 4;

/// An admission is small if the region has copied fewer entries than this since the last.
const SMALL_ADMISSION_ENTRIES: u64 = 16;

#[derive(Debug, Default)]
pub(super) struct EpochTiming {
    earliest: Time,
    earliest_small: Time,
    /// How many remote entries the region had copied by the last admission that left none of them out.
    admitted_entries: u64,
    /// A small admission is waiting for its time.
    is_waiting: bool,
}

impl EpochTiming {
    /// When to look for work again. `has_news` says that a lane has reported since the last look.
    pub fn due_at(&self, has_news: bool) -> Time {
        match (has_news, self.is_waiting) {
            (true, _) => self.earliest,
            (false, true) => self.earliest_small,
            (false, false) => Time::NEVER,
        }
    }

    pub fn begin_look(&mut self) {
        self.is_waiting = false;
    }

    /// Whether an epoch that would only admit should wait, now that the region has copied so many entries in all.
    pub fn is_too_small(&self, now: Time, copied_entries: u64) -> bool {
        now < self.earliest_small && copied_entries.abs_diff(self.admitted_entries) < SMALL_ADMISSION_ENTRIES
    }

    pub fn wait(&mut self) {
        self.is_waiting = true;
    }

    pub fn record_all_admitted(&mut self, copied_entries: u64) {
        self.admitted_entries = copied_entries;
    }

    /// Batching lanes enter an epoch only at an interval's start, so its length is in whole intervals. That is rounded
    /// up, unless slow commits already make deliveries late.
    pub fn record_opened(&mut self, now: Time, epoch: Duration, interval: &Interval) {
        let rounding = if interval.is_overrun() && !sennit_wire::x!("noround") { interval.delay() * 3 / 4 } else { Duration::ZERO };
        self.earliest = now + epoch.saturating_sub(rounding);
        self.earliest_small = now + epoch.max(MAX_SMALL_ADMISSION_DELAY.min(SMALL_ADMISSION_EPOCHS * epoch));
    }
}
