//! The parts of a workload that read.

use std::time::Duration;

use sennit_wire::Shard;
use serde::Deserialize;

/// The readers that follow every shard in every region, and whose deliveries are timed.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tail {
    /// How many readers in each region split the shards between them. With 0, nothing is checked.
    pub readers: usize,
    /// How many times each of them is run.
    pub copies: usize,
}

/// One more reader. Its deliveries are checked, and not timed.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExtraReader {
    pub kind: Manner,
    /// By default, the first.
    pub region: Option<String>,
    /// By default, all.
    pub shards: Option<Vec<Shard>>,
    #[serde(default, with = "humantime_serde")]
    pub at: Duration,
    /// The most entries that it takes in a second.
    pub rate: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Manner {
    /// From the oldest entry to the end as it then is. Its speed is reported.
    Replay,
    /// Follows from the present end until the load is over.
    Slow,
    /// Follows from the present end, takes one delivery, and never asks again.
    Stuck,
}

impl Default for Tail {
    fn default() -> Self {
        Self { readers: 4, copies: 1 }
    }
}
