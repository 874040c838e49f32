//! All that a run measured, in a form that merges across machines, and what is made of it.

mod figures;
mod plot;
mod report;
mod series;
mod summary;
mod trace;
mod traffic;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;

pub use figures::{CatchUpCost, Figures, Percentiles, ReplayCost};
use sennit_wire::Origin;
use serde::{Deserialize, Serialize};
pub use series::{Count, Meter, Second, Series, Wait};
pub use summary::brief;
pub use trace::{Sample, Trace};
pub use traffic::{NodeRates, TrafficLog};

use super::check::{Seen, Sent, Tag, Violations, audit};
use super::workload::Recipe;
use super::{BenchError, ThreadLoad};

/// What one process measured, or several once they are merged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Results {
    pub(super) heading: Heading,
    /// The origins and parts that these results come from.
    pub(super) parts: BTreeSet<(Origin, u8)>,
    pub(super) series: Series,
    pub(super) traces: Vec<Trace>,
    pub(super) sent: Vec<Sent>,
    pub(super) seen: Vec<Seen>,
    pub(super) incidents: Vec<Incident>,
    pub(super) replays: Vec<Replay>,
    /// How often each recipe ran to completion.
    pub(super) recipes: BTreeMap<Recipe, u64>,
    /// When some lane of a region had too few replicas for its new appends.
    pub(super) short_of_replicas_ms: Vec<Range<u32>>,
    /// When that was so, or a replica had history to fill in.
    pub(super) rebuilding_ms: Vec<Range<u32>>,
    /// Empty unless all of the cluster's traffic passed through the emulated network.
    #[serde(default)]
    pub(super) traffic: TrafficLog,
    pub(super) peak_rss_bytes: u64,
    pub(super) generator_peak_rss_bytes: u64,
    pub(super) busiest_generator_thread: Option<ThreadLoad>,
    /// None unless the benchmark started the cluster.
    pub(super) busiest_server_thread: Option<ThreadLoad>,
    /// Those that the audit of `sent` and `seen` will not find again.
    pub(super) violations: Violations,
    pub(super) warnings: BTreeSet<String>,
}

/// What all parts of one run have in common.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Heading {
    pub name: String,
    pub tag: Tag,
    pub seed: u64,
    pub warm_up_s: usize,
    pub duration_s: usize,
    pub flat_out: bool,
    pub regions: Vec<String>,
    /// Every origin and part that appends.
    pub writers: Vec<(Origin, u8)>,
}

/// A fault as it happened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Incident {
    pub what: String,
    pub during_ms: Range<u32>,
    pub split: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replay {
    pub reader: String,
    pub shards: usize,
    pub entries: u64,
    pub seconds: f64,
    pub entries_per_s: f64,
    pub during_ms: Range<u32>,
}

impl Results {
    pub fn load(path: &Path) -> Result<Self, BenchError> {
        let results = std::fs::read(path).and_then(|json| Ok(serde_json::from_slice(&json)?));
        results.map_err(BenchError::at(path))
    }

    pub fn save(&self, path: &Path) -> Result<(), BenchError> {
        let json = serde_json::to_vec(self).expect("results are plain data");
        std::fs::write(path, json).map_err(BenchError::at(path))
    }

    pub(super) fn violations(&self) -> Violations {
        let mut violations = self.violations.clone();
        violations.merge(audit(&self.sent, &self.seen));
        violations
    }

    /// Adds another part of the same run.
    pub fn merge(mut self, other: Self) -> Result<Self, BenchError> {
        if self.heading != other.heading || !self.parts.is_disjoint(&other.parts) {
            return Err(BenchError::NotOneRun);
        }
        self.parts.extend(other.parts);
        self.series.merge(&other.series);
        self.traces.extend(other.traces);
        self.sent.extend(other.sent);
        self.seen.extend(other.seen);
        for incident in other.incidents {
            if !self.incidents.contains(&incident) {
                self.incidents.push(incident);
            }
        }
        self.replays.extend(other.replays);
        self.short_of_replicas_ms.extend(other.short_of_replicas_ms);
        self.rebuilding_ms.extend(other.rebuilding_ms);
        self.peak_rss_bytes = self.peak_rss_bytes.max(other.peak_rss_bytes);
        self.generator_peak_rss_bytes = self.generator_peak_rss_bytes.max(other.generator_peak_rss_bytes);
        let threads = [self.busiest_generator_thread, other.busiest_generator_thread];
        self.busiest_generator_thread = ThreadLoad::busiest(threads.into_iter().flatten());
        self.violations.merge(other.violations);
        self.warnings.extend(other.warnings);
        Ok(self)
    }
}
