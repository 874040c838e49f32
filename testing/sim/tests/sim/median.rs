//! Limits on times that depend on the schedule.

use std::time::Duration;

/// Asserts that `measure` gives less than `limit` in most of the seeds 1 to 7. It stops once that is decided.
/// No seed may take half as long again.
#[track_caller]
pub fn assert_median_below(limit: Duration, what: &str, measure: impl Fn(u64) -> Duration) {
    const MAJORITY: usize = 4;
    let mut times = Vec::new();
    for seed in 1.. {
        let time = measure(seed);
        times.push(time);
        let on_time = times.iter().filter(|time| **time < limit).count();
        assert!(time < limit * 3 / 2 && times.len() - on_time < MAJORITY, "{what}: {times:?}");
        if on_time == MAJORITY {
            break;
        }
    }
    println!("{what}: {times:?}");
}
