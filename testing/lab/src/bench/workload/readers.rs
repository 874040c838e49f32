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
    pub kind: ReaderKind,
    /// By default, the first.
    pub region: Option<String>,
    /// Every region has such readers.
    #[serde(default)]
    pub every_region: bool,
    /// By default, all.
    pub shards: Option<Vec<Shard>>,
    #[serde(default, with = "humantime_serde")]
    pub at: Duration,
    /// The most entries that it takes in a second, or for `poll` the reads that it makes.
    pub rate: Option<f64>,
    /// How many such readers there are.
    #[serde(default = "one")]
    pub count: usize,
    /// How many clients they share. By default, each has its own.
    pub clients: Option<usize>,
    /// They all use the last client that an earlier table made in their region, if there is one.
    #[serde(default)]
    pub joins_last_client: bool,
    /// Each reads only this many of the shards, picked at random.
    pub width: Option<usize>,
    pub pause: Option<Pause>,
}

/// A time in which a reader asks for nothing.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pause {
    #[serde(with = "humantime_serde")]
    pub at: Duration,
    #[serde(with = "humantime_serde")]
    pub until: Duration,
}

fn one() -> usize {
    1
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReaderKind {
    /// From the oldest entry to the end as it then is. Its speed is reported.
    Replay,
    /// Follows from the present end until the load is over.
    #[serde(alias = "tail")]
    Slow,
    /// Reads from its last bookmark to the end, again and again. Each read is timed.
    Poll,
    /// Follows from the present end, takes one delivery, and never asks again.
    Stuck,
}

impl Default for Tail {
    fn default() -> Self {
        Self { readers: 4, copies: 1 }
    }
}
