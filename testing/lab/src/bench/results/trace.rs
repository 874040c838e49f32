//! How far one reader had got through one origin's entries, moment by moment.
//!
//! Lag, the size of a backlog and the time to catch up are all read from these afterwards, so a
//! reader needs to know nothing of the faults.

use sennit_wire::Origin;
use serde::{Deserialize, Serialize};

const SAMPLE_EVERY_MS: u32 = 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trace {
    pub region: Origin,
    pub origin: Origin,
    samples: Vec<Sample>,
}

/// Written as a bare list, since a long run has many.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(from = "(u32, u32, u64)", into = "(u32, u32, u64)")]
pub struct Sample {
    pub at_ms: u32,
    /// When the newest entry delivered so far was due.
    pub reached_ms: u32,
    /// Entries delivered so far. An atomic one is counted by only one of a region's readers.
    pub count: u64,
}

impl Trace {
    pub fn new(region: Origin, origin: Origin) -> Self {
        Self { region, origin, samples: Vec::new() }
    }

    /// The last sample is kept up to date, until it is far enough from the one before it.
    pub fn note(&mut self, sample: Sample) {
        match &mut self.samples[..] {
            [.., last] if last.reached_ms == sample.reached_ms && last.count == sample.count => {}
            [.., before, last] if sample.at_ms < before.at_ms + SAMPLE_EVERY_MS => *last = sample,
            _ => self.samples.push(sample),
        }
    }

    /// The newest sample from before this time.
    pub fn before(&self, time_ms: u32) -> Option<Sample> {
        self.samples[..self.samples.partition_point(|sample| sample.at_ms < time_ms)].last().copied()
    }

    /// The first sample from this time on.
    pub fn after(&self, time_ms: u32) -> Option<Sample> {
        self.samples.get(self.samples.partition_point(|sample| sample.at_ms < time_ms)).copied()
    }

    /// When the reader had all that was due before a heal, and how many entries that took.
    pub fn catch_up(&self, heal_ms: u32) -> Option<(u32, u64)> {
        let (older, newer) =
            self.samples.split_at(self.samples.partition_point(|at| at.reached_ms < heal_ms));
        let last = older.last().copied().unwrap_or_default();
        // The entries between two samples are taken to have fallen due evenly.
        let between = newer.first().map_or(0, |next| {
            let (before_heal_ms, all_ms) = (heal_ms - last.reached_ms, next.reached_ms - last.reached_ms);
            (next.count - last.count) * u64::from(before_heal_ms) / u64::from(all_ms.max(1))
        });
        let backlog = (last.count + between).saturating_sub(self.before(heal_ms).unwrap_or_default().count);
        Some((newer.first().or(older.last())?.at_ms, backlog))
    }
}

impl From<(u32, u32, u64)> for Sample {
    fn from((at_ms, reached_ms, count): (u32, u32, u64)) -> Self {
        Self { at_ms, reached_ms, count }
    }
}

impl From<Sample> for (u32, u32, u64) {
    fn from(Sample { at_ms, reached_ms, count }: Sample) -> Self {
        (at_ms, reached_ms, count)
    }
}
