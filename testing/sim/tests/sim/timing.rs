//! Limits on times that depend on the schedule.

use std::time::Duration;

/// Asserts that `measure` gives less than `limit` in all but one of the seeds 1 to 5, and that this one takes less than half
/// as long again. That catches a delay in one schedule of seven more often than a single seed would.
#[track_caller]
pub fn assert_usually_below(limit: Duration, what: &str, measure: impl Fn(u64) -> Duration) {
    let mut times = [1, 2, 3, 4, 5].map(measure);
    println!("{what}: {times:?}");
    times.sort();
    assert!(times[3] < limit && times[4] < limit * 3 / 2, "{what}: {times:?}");
}
