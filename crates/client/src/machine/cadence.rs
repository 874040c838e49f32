//! When to send to a node that is batching: once in each of its batch intervals, just before its group commit.
//!
//! The node would hold an earlier batch until then anyway. So the wait costs little, and each of its lanes
//! gets one batch in an interval, all in one packet.
//!
//! A batch that is late waits for a whole interval, and timers, threads and networks are all late by varying amounts.
//! So the planned time tracks a low quantile of the times that would just have done: it moves quickly toward an earlier
//! one, and slowly toward a later. See journal/162.
//!
//! A client that seldom sends to the node has nothing to gather, and too few receipts to learn from. It sends at once.

use std::time::Duration;

use sennit_wire::{BatchTiming, Time};

/// A node's timing is trusted for this many intervals after it last told of it.
const TRUSTED_INTERVALS: u32 = 4;

/// A client begins to aim after this many receipts, if that trust has not lapsed between them. See journal/491.
const STEADY_RECEIPTS: u32 = 16;

/// The latest batches aim to be early by this fraction of an interval. A client begins with twice as much.
const MARGIN_FRACTION: u32 = 8;

/// A receipt moves the plan by this fraction of the way to an earlier time, and to a later one.
const EARLIER_FRACTION: u32 = 4;
const LATER_FRACTION: u32 = 512;

/// An overloaded node's queue empties whenever it waits for another, and clients must not take that for the end.
const HOLD_TIME: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Cadence {
    /// A good time to plan to send, and the time between such.
    anchor: Time,
    period: Duration,
    trusted_until: Time,
    /// How many receipts have come since the trust last lapsed.
    receipts: u32,
    /// The last two times that were chosen. All lane writers to the node share them.
    last: Time,
    next: Time,
    /// The anchor began as a guess at this time, so batches from before it were not planned.
    began: Time,
    /// Renewed by each receipt that says that the node is short of CPU.
    pub hold: Hold,
}

/// While it lasts, a lane is sent one batch at a time, or two lone entries.
#[derive(Default)]
pub struct Hold {
    until: Time,
}

impl Hold {
    pub fn renew(&mut self, now: Time) {
        self.until = now + HOLD_TIME;
    }

    pub fn is_on(&self, now: Time) -> bool {
        now < self.until
    }
}

impl Cadence {
    /// Takes what the node said of a batch that was sent at `sent`.
    pub fn record(&mut self, now: Time, sent: Time, BatchTiming { waited_us, length_us }: BatchTiming) {
        let [waited, length] = [waited_us, length_us].map(|us| Duration::from_micros(us.into()));
        let (margin, is_known) =
            (length / MARGIN_FRACTION, now < self.trusted_until && length == self.period);
        // Had it been sent at this time, it would have come just as a group commit began.
        let last_chance = sent + (waited + length);
        self.trusted_until = now + TRUSTED_INTERVALS * length;
        self.receipts = if is_known { self.receipts.saturating_add(1) } else { 1 };
        if self.receipts <= STEADY_RECEIPTS {
            (self.anchor, self.period, self.began) = (before(last_chance, 2 * margin), length, now);
            return;
        }
        // The anchor may have moved on a little since the batch was planned.
        let delay = (length - self.until_planned(sent + margin)).saturating_sub(margin);
        // A longer delay is of a batch that filled, or waited for room.
        if sent < self.began || delay > length / 2 {
            return;
        }
        let too_late_by = self.until_planned(before(last_chance, delay + margin));
        self.anchor = if too_late_by < length / 2 {
            before(self.anchor + length, too_late_by / EARLIER_FRACTION)
        } else {
            self.anchor + (length - too_late_by) / LATER_FRACTION
        };
    }

    /// From this time to the next that is a whole number of periods from the anchor.
    fn until_planned(&self, time: Time) -> Duration {
        let ahead_ns = i128::from(self.anchor.0) - i128::from(time.0);
        Duration::from_nanos(ahead_ns.checked_rem_euclid(self.period.as_nanos() as i128).unwrap_or(0) as u64)
    }

    /// When to send what has been waiting since `since`, if the node is batching.
    pub fn send_at(&mut self, since: Time) -> Option<Time> {
        if since > self.next {
            if since >= self.trusted_until || self.receipts < STEADY_RECEIPTS {
                return None;
            }
            // The anchor wanders a little, and that must not give one interval two turns.
            let earliest = since.max(self.next + self.period / 2);
            (self.last, self.next) = (self.next, earliest + self.until_planned(earliest));
        }
        Some(if since <= self.last { self.last } else { self.next })
    }
}

fn before(time: Time, duration: Duration) -> Time {
    Time(time.0.saturating_sub(duration.as_nanos() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTH_US: u64 = 4000;

    /// The 99th percentile of the time from a planned send to its group commit, if the timer is up to so late.
    fn p99_us(timer_us: u64) -> u64 {
        let (mut cadence, mut random) = (Cadence::default(), fastrand::Rng::with_seed(1));
        let (mut now_us, mut waits) = (1_000_000, Vec::new());
        for _ in 0..5000 {
            let planned_us = cadence.send_at(Time(now_us * 1000)).map_or(now_us, |at| at.0 / 1000);
            let sent_us = planned_us + random.u64(..=timer_us);
            let arrived_us = sent_us + random.u64(200..400);
            let commit_us = arrived_us.next_multiple_of(LENGTH_US);
            let timing =
                BatchTiming { waited_us: (commit_us - arrived_us) as u32, length_us: LENGTH_US as u32 };
            now_us = sent_us + 1;
            cadence.record(Time(now_us * 1000), Time(sent_us * 1000), timing);
            waits.push(commit_us - planned_us);
        }
        waits.sort_unstable();
        waits[waits.len() * 99 / 100]
    }

    #[test]
    fn only_a_client_that_sends_steadily_waits_for_the_group_commit() {
        let waits = |gaps_ms: &[u64]| {
            let (mut cadence, mut now, mut waits) = (Cadence::default(), Time(0), 0);
            for gap_ms in gaps_ms.iter().cycle().take(100) {
                now = now + Duration::from_millis(*gap_ms);
                waits += u32::from(cadence.send_at(now).is_some());
                cadence.record(now, now, BatchTiming { waited_us: 3000, length_us: LENGTH_US as u32 });
            }
            waits
        };
        assert_eq!(waits(&[8]), 100 - STEADY_RECEIPTS);
        assert_eq!(waits(&[8, 8, 40]), 0);
    }

    #[test]
    fn a_client_with_a_late_timer_sends_earlier_by_as_much() {
        for timer_us in [0, 500, 1000, 1900] {
            let wait_us = p99_us(timer_us);
            assert!(wait_us <= timer_us + 1400, "{wait_us} us, with a timer that is {timer_us} us late");
        }
    }
}
