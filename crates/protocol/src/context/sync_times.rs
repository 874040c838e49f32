//! How long this node's syncs have lately taken.

use std::collections::VecDeque;
use std::time::Duration;

use sennit_wire::Time;

use crate::messages::SyncTime;
use crate::timeouts::{DELAY_FLOOR_TIMEOUT, DELAY_FLOOR_WINDOW, DELAY_SAMPLE_PERIOD, SLOW_DISK_SLACK};

const FLOOR_MOMENTS: usize = 3;

/// When each sample began, and its longest sync.
#[derive(Default)]
pub(crate) struct SyncTimes(VecDeque<(Time, Duration)>);

impl SyncTimes {
    pub fn record(&mut self, now: Time, took: Duration) {
        let moments = &mut self.0;
        match moments.back_mut().filter(|(began, _)| now - *began < DELAY_SAMPLE_PERIOD) {
            Some((_, highest)) => *highest = took.max(*highest),
            None => moments.push_back((now, took)),
        }
        while moments.len() > FLOOR_MOMENTS && now - moments[0].0 > DELAY_FLOOR_WINDOW {
            moments.pop_front();
        }
    }

    /// The least that any recent sample took, which no hiccup can raise.
    pub fn quickest(&self) -> Duration {
        self.0.iter().map(|(_, took)| *took).min().unwrap_or_default()
    }

    pub fn report(&self, now: Time) -> Option<SyncTime> {
        let moments = &self.0;
        if moments.len() < FLOOR_MOMENTS || now - moments[0].0 >= DELAY_FLOOR_TIMEOUT {
            return None;
        }
        let mut delays: Vec<_> = moments.iter().map(|(_, took)| took.as_micros() as u64).collect();
        let latest_us = *delays.last()?;
        let mut floor_us = *delays.select_nth_unstable(moments.len() / 3).1;
        if !has_lasted(moments, floor_us) {
            floor_us = floor_us.min(SLOW_DISK_SLACK.as_micros() as u64);
        }
        Some(SyncTime { floor_us, latest_us })
    }
}

/// Whether a floor rests on more than a moment. After a lull, as when a node has just been given lanes, one hiccup can
/// be in most of the samples. Such a floor is reported as too low to be late.
fn has_lasted(moments: &VecDeque<(Time, Duration)>, floor_us: u64) -> bool {
    let mut long = moments.iter().filter(|(_, took)| took.as_micros() as u64 >= floor_us / 2);
    long.next().zip(long.next_back()).is_some_and(|(first, last)| last.0 - first.0 >= DELAY_FLOOR_WINDOW / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The floor after each fsync, given when it ended and how long it took.
    fn floors_ms<const N: usize>(fsyncs: [(u64, u64); N]) -> [Option<u64>; N] {
        let mut delays = SyncTimes::default();
        fsyncs.map(|(now_ms, took_ms)| {
            let now = Time(0) + Duration::from_millis(now_ms);
            (0..16).for_each(|_| delays.record(now, Duration::from_millis(took_ms)));
            delays.report(now).map(|it| it.floor_us / 1000)
        })
    }

    #[test]
    fn one_slow_fsync_raises_no_floor() {
        let fsyncs = [(0, 1), (100, 1), (200, 1), (900, 300), (1000, 1), (1100, 1), (1500, 200), (1900, 200)];
        assert_eq!(floors_ms(fsyncs), [None, None, Some(1), Some(1), Some(1), Some(1), Some(1), Some(200)]);
    }

    #[test]
    fn nor_do_two_in_a_busy_lane() {
        let fsyncs = [(0, 1), (50, 1), (100, 1), (150, 1), (200, 1), (300, 100), (400, 100)];
        assert_eq!(floors_ms(fsyncs)[6], Some(1));
    }

    /// BUG-611.
    #[test]
    fn a_hiccup_after_a_lull_is_no_floor_until_it_has_lasted() {
        let slack_ms = SLOW_DISK_SLACK.as_millis() as u64;
        let fsyncs = [(0, 33), (50, 33), (100, 33), (250, 33)];
        assert_eq!(floors_ms(fsyncs), [None, None, Some(slack_ms), Some(33)]);
    }
}
