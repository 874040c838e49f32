//! The parts of a workload that append.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::Shard;
use serde::Deserialize;

use crate::bench::check::Filler;

/// The main load. Its rate, sessions, connections and threads are totals over all regions.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    /// Appends a second, whether or not the cluster keeps up.
    pub rate: f64,
    /// Ignores the rate, and keeps `window` appends in flight.
    pub flat_out: bool,
    pub window: usize,
    /// Each region's weight in the rate. A region that is not listed has 1.
    pub shares: BTreeMap<String, f64>,
    /// The rate rises from nothing over this much of the warm-up.
    #[serde(with = "humantime_serde")]
    pub ramp_up: Duration,
    pub curve: Vec<Point>,
    /// The shard of rank `n` is picked in proportion to `n` to the power of minus this.
    pub zipf: f64,
    #[serde(with = "humantime_serde")]
    pub skew_moves_every: Option<Duration>,
    pub payloads: Vec<Payload>,
    pub filler: Filler,
    pub atomic_share: f64,
    /// An atomic append's width is picked evenly from these.
    pub atomic_shards: Vec<usize>,
    /// A shard that every atomic append is on.
    pub atomic_includes: Option<Shard>,
    /// Whether each append writes and guards a tag of its own, on all of its shards, so that none conflict.
    pub conditional: bool,
    pub sessions: usize,
    /// At least this many. A client has one to each node of its region.
    pub connections: usize,
    /// Overrides `connections`.
    pub clients: Option<usize>,
    /// At least this many. A region gets more if its peak of entries, requests and packets needs them.
    pub threads: Option<usize>,
    /// The least time between a generator's looks at its schedule.
    #[serde(with = "humantime_serde")]
    pub step: Duration,
    /// These three override the SDK's defaults.
    pub batch_bytes: Option<usize>,
    pub batches_in_flight: Option<usize>,
    #[serde(with = "humantime_serde")]
    pub linger: Option<Duration>,
}

/// The rate is multiplied by a factor that moves in a straight line from point to point.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Point {
    #[serde(with = "humantime_serde")]
    pub at: Duration,
    pub factor: f64,
    /// By default, every region.
    pub region: Option<String>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Payload {
    pub bytes: usize,
    #[serde(default = "one")]
    pub share: f64,
}

/// Multiplies the rate for a while.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    #[serde(default, with = "humantime_serde")]
    pub at: Duration,
    #[serde(with = "humantime_serde")]
    pub lasts: Duration,
    #[serde(default, with = "humantime_serde")]
    pub every: Option<Duration>,
    pub factor: f64,
    /// By default, every region.
    pub region: Option<String>,
}

/// More single-shard appends on a few shards, from the main load's clients.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HotSpot {
    pub shards: Vec<Shard>,
    pub rate: f64,
    /// By default, the first.
    pub region: Option<String>,
    #[serde(default, with = "humantime_serde")]
    pub at: Duration,
    #[serde(default, with = "humantime_serde")]
    pub lasts: Option<Duration>,
}

/// One more client, which appends as fast as the SDK lets it.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Greedy {
    /// By default, the first.
    pub region: Option<String>,
    #[serde(default, with = "humantime_serde")]
    pub at: Duration,
    #[serde(default, with = "humantime_serde")]
    pub lasts: Option<Duration>,
}

/// Tailing readers hand their contexts to writers, whose entries name what caused them.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadThenWrite {
    /// At most this many a second, over all regions.
    pub rate: f64,
    /// The share that is written in another region than it was read in.
    #[serde(default)]
    pub abroad_share: f64,
}

/// Clients that use the whole SDK at random, for the history's checker to judge: keys, named
/// writers, reads to the end, and bookmarks and contexts carried between regions.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roaming {
    pub clients: usize,
    /// The most that each rests between its steps.
    #[serde(with = "humantime_serde")]
    pub rest: Duration,
}

/// Clients that all read, check and append under one tag, as fast as they can. They are in the first region.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contention {
    pub clients: usize,
    /// Each entry goes to all of these.
    pub shards: Vec<Shard>,
}

fn one() -> f64 {
    1.0
}

impl Default for Load {
    fn default() -> Self {
        Self {
            rate: 10_000.0,
            flat_out: false,
            window: 200_000,
            shares: BTreeMap::new(),
            ramp_up: Duration::ZERO,
            curve: Vec::new(),
            zipf: 0.0,
            skew_moves_every: None,
            payloads: vec![Payload { bytes: 200, share: 1.0 }],
            filler: Filler::Random,
            atomic_share: 0.0,
            atomic_shards: vec![2, 3],
            atomic_includes: None,
            conditional: false,
            sessions: 100,
            connections: 1,
            clients: None,
            threads: None,
            batch_bytes: None,
            batches_in_flight: None,
            linger: None,
            step: Duration::from_micros(200),
        }
    }
}
