//! What happened in each second. It is all counts, so series from many threads and machines add up
//! exactly.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::bench::check::Failure;

/// A kind of wait. Each is counted in the second in which it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// From when a single-shard append was due until it was acknowledged.
    Append,
    Atomic,
    /// The same for appends to a hot spot's shards, which are left out of `Append`.
    HotAppend,
    /// Those of `Append` whose lane has no hot spot. It is counted only if some lane has one.
    OtherLanesAppend,
    GreedyAppend,
    /// Until an append was refused or given up.
    Failure,
    /// From when an append was due until a tailing reader had it.
    LocalDelivery,
    RemoteDelivery,
    /// The same, in its own region, for an append whose client was killed or frozen.
    DoomedDelivery,
    /// From when an append was due until it was submitted, with only the generator to blame.
    Lateness,
    /// The same, when the SDK had no room.
    Backpressure,
    /// One read from a bookmark to the end.
    Poll,
    /// From one entry under a contended tag to the next, whichever clients won.
    ContendedGap,
    /// From when a local append was due until a `[[reader]]` of the kind `tail` had it.
    ExtraDelivery,
}

/// Something that is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Count {
    Offered,
    Acked,
    AckedBytes,
    Refused,
    Unknown,
    /// Due, and still not submitted when the run ended.
    Unsent,
    Delivered,
    /// Acknowledged appends that name a cause.
    Effects,
    ServerCpuMs,
    GeneratorCpuMs,
    /// The part of `GeneratorCpuMs` that the emulated network used.
    NetworkCpuMs,
    DiskBytes,
    /// Changes of a lane's head.
    Failovers,
}

impl Wait {
    pub const ALL: [Wait; 14] = {
        use Wait::*;
        [
            Append,
            Atomic,
            HotAppend,
            OtherLanesAppend,
            GreedyAppend,
            Failure,
            LocalDelivery,
            RemoteDelivery,
            DoomedDelivery,
            Lateness,
            Backpressure,
            Poll,
            ContendedGap,
            ExtraDelivery,
        ]
    };
}

impl Count {
    const ALL: [Count; 13] = {
        use Count::*;
        [
            Offered,
            Acked,
            AckedBytes,
            Refused,
            Unknown,
            Unsent,
            Delivered,
            Effects,
            ServerCpuMs,
            GeneratorCpuMs,
            NetworkCpuMs,
            DiskBytes,
            Failovers,
        ]
    };
}

/// A histogram, as ascending pairs of microseconds and how many waits took that long. Each wait is
/// rounded up, by less than 1%.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latencies(Vec<(u64, u64)>);

impl Latencies {
    pub fn merge(&mut self, other: &Self) {
        self.0.extend(&other.0);
        self.0.sort();
        self.0.dedup_by(|later, kept| {
            kept.1 += if later.0 == kept.0 { later.1 } else { 0 };
            later.0 == kept.0
        });
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|(_, count)| count).sum()
    }

    /// The wait that this share of all waits did not exceed.
    pub fn quantile_ms(&self, share: f64) -> Option<f64> {
        let mut left = (self.count() as f64 * share).ceil() as u64;
        let reached = self.0.iter().find(|(_, count)| {
            left = left.saturating_sub(*count);
            left == 0
        });
        reached.map(|(wait_us, _)| *wait_us as f64 / 1e3)
    }
}

/// One second, or the sum of several.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Second {
    counts: BTreeMap<Count, u64>,
    waits: BTreeMap<Wait, Latencies>,
}

impl Second {
    pub fn sum<'a>(seconds: impl IntoIterator<Item = &'a Second>) -> Self {
        let mut sum = Self::default();
        seconds.into_iter().for_each(|second| sum.merge(second));
        sum
    }

    pub fn count(&self, count: Count) -> u64 {
        self.counts.get(&count).copied().unwrap_or(0)
    }

    pub fn waits(&self, wait: Wait) -> &Latencies {
        static NONE: Latencies = Latencies(Vec::new());
        self.waits.get(&wait).unwrap_or(&NONE)
    }

    fn merge(&mut self, other: &Self) {
        other.counts.iter().for_each(|(count, amount)| *self.counts.entry(*count).or_default() += amount);
        other
            .waits
            .iter()
            .for_each(|(wait, latencies)| self.waits.entry(*wait).or_default().merge(latencies));
    }
}

/// Every second from the start of the warm-up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Series(pub Vec<Second>);

impl Series {
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().enumerate().for_each(|(index, second)| self.at(index).merge(second));
    }

    pub fn add(&mut self, index: usize, count: Count, amount: u64) {
        *self.at(index).counts.entry(count).or_default() += amount;
    }

    pub fn at(&mut self, index: usize) -> &mut Second {
        self.0.resize_with(self.0.len().max(index + 1), Second::default);
        &mut self.0[index]
    }
}

/// One thread's share of the present second. It takes the series' lock only as the second ends.
pub struct Meter {
    series: Arc<Mutex<Series>>,
    index: usize,
    counts: [u64; Count::ALL.len()],
    waits: [Histogram<u64>; Wait::ALL.len()],
}

impl Meter {
    pub fn new(series: Arc<Mutex<Series>>) -> Self {
        let waits = Wait::ALL.map(|_| Histogram::new(2).expect("two significant digits are allowed"));
        Self { series, index: 0, counts: Default::default(), waits }
    }

    #[inline]
    pub fn set_time(&mut self, now_us: u64) {
        let index = (now_us / 1_000_000) as usize;
        if index != self.index {
            self.flush();
            self.index = index;
        }
    }

    #[inline]
    pub fn add(&mut self, count: Count, amount: u64) {
        self.counts[count as usize] += amount;
    }

    #[inline]
    pub fn acknowledged(&mut self, bytes: usize) {
        self.add(Count::Acked, 1);
        self.add(Count::AckedBytes, bytes as u64);
    }

    pub fn failed(&mut self, failure: Failure) {
        self.add(if failure == Failure::Refused { Count::Refused } else { Count::Unknown }, 1);
    }

    #[inline]
    pub fn record(&mut self, wait: Wait, from_us: u64, to_us: u64) {
        self.waits[wait as usize]
            .record(to_us.saturating_sub(from_us))
            .expect("the histogram grows as needed");
    }

    fn flush(&mut self) {
        let counts = Count::ALL.into_iter().zip(std::mem::take(&mut self.counts));
        let mut second =
            Second { counts: counts.filter(|(_, amount)| *amount > 0).collect(), ..Second::default() };
        for (wait, histogram) in Wait::ALL.into_iter().zip(&mut self.waits).filter(|(_, all)| !all.is_empty())
        {
            let pairs =
                histogram.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value()));
            second.waits.insert(wait, Latencies(pairs.collect()));
            histogram.reset();
        }
        self.series.lock().unwrap().at(self.index).merge(&second);
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.flush();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure(waits_us: impl Iterator<Item = u64>) -> Series {
        let series = Arc::<Mutex<Series>>::default();
        let mut meter = Meter::new(series.clone());
        for wait_us in waits_us {
            meter.set_time(wait_us * 30);
            meter.record(Wait::Backpressure, 0, wait_us);
            meter.add(Count::Failovers, 1);
        }
        drop(meter);
        Arc::into_inner(series).unwrap().into_inner().unwrap()
    }

    #[test]
    fn parts_merge_into_exactly_the_whole() {
        let mut merged = measure((1..=100_000).step_by(2));
        merged.merge(&measure((2..=100_000).step_by(2)));
        assert_eq!(merged, measure(1..=100_000));
        let all = Second::sum(&merged.0);
        assert_eq!(all.count(Count::Failovers), 100_000);
        assert!((99.0..100.0).contains(&all.waits(Wait::Backpressure).quantile_ms(0.99).unwrap()));
        assert_eq!(all.waits(Wait::Append).quantile_ms(0.99), None);
    }
}
