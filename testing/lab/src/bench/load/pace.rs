//! When each append is due. The schedule never looks at how the cluster is coping.

use std::ops::Range;

/// A rate that changes over the run's time, in appends a second.
#[derive(Clone, Debug, Default)]
pub struct Rate {
    pub base: f64,
    /// Points of (time in µs, factor), joined by straight lines and level beyond both ends.
    pub curve: Vec<(u64, f64)>,
    pub pulses: Vec<Pulse>,
}

/// Multiplies a rate by `inside` during some stretches of time, and by `outside` otherwise.
#[derive(Clone, Debug)]
pub struct Pulse {
    pub during_us: Vec<Range<u64>>,
    pub inside: f64,
    pub outside: f64,
}

/// A rate is taken to be level for this long.
const SLICE_US: u64 = 1_000;

impl Rate {
    pub fn at(&self, time_us: u64) -> f64 {
        let (passed, ahead) = self.curve.split_at(self.curve.partition_point(|(at_us, _)| *at_us <= time_us));
        let curve = match (passed.last(), ahead.first()) {
            (Some(from), Some(to)) => {
                from.1 + (to.1 - from.1) * (time_us - from.0) as f64 / (to.0 - from.0) as f64
            }
            (Some(only), None) | (None, Some(only)) => only.1,
            (None, None) => 1.0,
        };
        let pulses = self.pulses.iter().map(|pulse| {
            let next = pulse.during_us.get(pulse.during_us.partition_point(|stretch| stretch.end <= time_us));
            if next.is_some_and(|stretch| stretch.start <= time_us) { pulse.inside } else { pulse.outside }
        });
        self.base * curve * pulses.product::<f64>()
    }

    pub fn times(&self, factor: f64) -> Self {
        Self { base: self.base * factor, ..self.clone() }
    }

    /// How many appends fall due in a stretch of time.
    pub fn count(&self, during_us: Range<u64>) -> f64 {
        let slices = during_us.clone().step_by(SLICE_US as usize);
        slices.map(|at_us| self.at(at_us) * SLICE_US.min(during_us.end - at_us) as f64 / 1e6).sum()
    }
}

/// Walks through the due times of a [`Rate`], evenly spaced.
pub struct Pacer {
    rate: Rate,
    due_us: f64,
    gap_us: f64,
    slice_end_us: u64,
    end_us: u64,
}

impl Pacer {
    /// `phase`, from 0 to 1, keeps pacers that share a load from falling due together.
    pub fn new(rate: Rate, during_us: Range<u64>, phase: f64) -> Self {
        let Range { start, end } = during_us;
        let mut pacer = Self { rate, due_us: start as f64, gap_us: 1.0, slice_end_us: start, end_us: end };
        pacer.cross_slices(phase);
        pacer
    }

    /// When the next append is due: `u64::MAX` once there are no more.
    #[inline]
    pub fn due_us(&self) -> u64 {
        self.due_us as u64
    }

    #[inline]
    pub fn advance(&mut self) {
        if self.due_us + self.gap_us < self.slice_end_us as f64 {
            self.due_us += self.gap_us;
        } else {
            self.cross_slices(1.0);
        }
    }

    /// How many appends are still to come.
    pub fn remaining(&self) -> u64 {
        self.rate.count(self.due_us().min(self.end_us)..self.end_us).ceil() as u64
    }

    /// Moves on until the rate has added up to `appends`.
    fn cross_slices(&mut self, mut appends: f64) {
        loop {
            let in_slice = (self.slice_end_us as f64 - self.due_us) / self.gap_us;
            if appends < in_slice {
                self.due_us += appends * self.gap_us;
                return;
            }
            if self.slice_end_us >= self.end_us {
                self.due_us = f64::INFINITY;
                return;
            }
            appends -= in_slice;
            self.due_us = self.slice_end_us as f64;
            self.gap_us = 1e6 / self.rate.at(self.slice_end_us);
            self.slice_end_us = self.end_us.min(self.slice_end_us + SLICE_US);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn due_times_follow_a_curve_and_its_pulses_at_any_rate() {
        let burst =
            Pulse { during_us: vec![2_000_000..2_500_000, 3_000_000..4_000_000], inside: 3.0, outside: 1.0 };
        for base in [10.0, 1_000.0, 300_000.0] {
            let rate =
                Rate { base, curve: vec![(1_000_000, 0.0), (2_000_000, 1.0)], pulses: vec![burst.clone()] };
            let (mut pacer, mut counts) = (Pacer::new(rate, 0..5_000_000, 0.5), [0.0; 5]);
            while pacer.due_us() < u64::MAX {
                counts[pacer.due_us() as usize / 1_000_000] += 1.0;
                pacer.advance();
            }
            assert_eq!(pacer.remaining(), 0);
            for (count, factor) in counts.into_iter().zip([0.0, 0.5, 2.0, 3.0, 1.0]) {
                assert!((count - base * factor).abs() <= 1.0 + base / 1_000.0, "{counts:?} at {base}");
            }
        }
    }
}
