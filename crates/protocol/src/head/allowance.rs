//! How much a lane may have uncommitted.
//!
//! No fixed size suits every machine: what a fast one commits in a moment keeps a slow one's link full
//! for so long that it seems to have failed. So, as in TCP, the allowance falls by a share while commits
//! stay slow, and grows otherwise. A hiccup is no queue, and must cut nothing.

use std::time::Duration;

use sennit_wire::Time;

pub(super) const MOST_BYTES: usize = 6 << 20;
const LEAST_BYTES: usize = 128 << 10;

/// For each allowance that is committed, it grows by a step, or by this fraction of itself while commits are
/// far from slow. Only equal steps even out the shares of lanes that fill one link.
const GROWTH_FRACTION: usize = 8;
const STEP_BYTES: usize = 32 << 10;

/// A commit is slow if it takes this fraction of the failure timeout.
const SLOW_FRACTION: u32 = 2;

#[derive(Debug)]
pub(super) struct Allowance {
    bytes: usize,
    slow: Duration,
    /// When a slow commit was last heeded. Records that began earlier say nothing new.
    slow_at: Option<Time>,
}

impl Allowance {
    pub fn new(failure_timeout: Duration) -> Self {
        Self { bytes: MOST_BYTES, slow: failure_timeout / SLOW_FRACTION, slow_at: None }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// `uncommitted_bytes` includes the record that is being committed.
    pub fn note_commit(&mut self, now: Time, began: Time, record_bytes: usize, uncommitted_bytes: usize) {
        if self.slow_at.is_some_and(|at| began < at) {
            return;
        }
        let took = now - began;
        if took < self.slow {
            let leap_bytes = if took < self.slow / 2 { self.bytes / GROWTH_FRACTION } else { 0 };
            let step_bytes = STEP_BYTES.max(leap_bytes);
            self.bytes = MOST_BYTES.min(self.bytes + (step_bytes * record_bytes).div_ceil(self.bytes));
            self.slow_at = None;
        } else if self.slow_at.replace(now).is_some() {
            reached!("a lane took less at once, because its commits were slow");
            self.bytes = LEAST_BYTES.max(self.bytes.min(uncommitted_bytes) / 4 * 3);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn hiccups_cut_nothing() {
        let (mut allowance, mut now) = (Allowance::new(Duration::from_millis(400)), Time::default());
        for took_ms in [300, 50].repeat(20) {
            let began = now;
            now = now + Duration::from_millis(took_ms);
            allowance.note_commit(now, began, 1 << 20, 1 << 20);
        }
        assert_eq!(allowance.bytes(), MOST_BYTES);
    }

    #[test]
    fn it_settles_at_what_the_link_carries_in_half_of_the_failure_timeout() {
        for bytes_per_ms in [2_000, 20_000] {
            let (mut allowance, mut now) = (Allowance::new(Duration::from_millis(400)), Time::default());
            for round in 0..200 {
                let (began, bytes) = (now, allowance.bytes());
                let took_ms = bytes as u64 / bytes_per_ms;
                now = now + Duration::from_millis(took_ms);
                allowance.note_commit(now, began, bytes, bytes);
                assert!(round < 20 || (140..230).contains(&took_ms), "{took_ms} ms");
            }
        }
    }

    #[test]
    fn lanes_that_fill_one_link_come_to_share_it_evenly() {
        const RECORD_BYTES: usize = 16 << 10;
        let new = |bytes| (Allowance { bytes, ..Allowance::new(Duration::from_millis(400)) }, 0);
        let (mut lanes, mut link) = ([MOST_BYTES, LEAST_BYTES, LEAST_BYTES].map(new), VecDeque::new());
        let mut now = Time::default();
        for _ in 0..60_000 {
            for (lane, (allowance, uncommitted_bytes)) in lanes.iter_mut().enumerate() {
                while *uncommitted_bytes < allowance.bytes() {
                    *uncommitted_bytes += RECORD_BYTES;
                    link.push_back((lane, now));
                }
            }
            now = now + Duration::from_millis(1);
            let (lane, began) = link.pop_front().unwrap();
            let (allowance, uncommitted_bytes) = &mut lanes[lane];
            allowance.note_commit(now, began, RECORD_BYTES, *uncommitted_bytes);
            *uncommitted_bytes -= RECORD_BYTES;
        }
        let shares = lanes.map(|(allowance, _)| allowance.bytes());
        assert!(*shares.iter().max().unwrap() < 2 * shares.iter().min().unwrap(), "{shares:?}");
    }
}
