//! The workload file. `docs/reference/workloads.md` describes it for people.
//!
//! Every time in a file counts from the end of the warm-up.

mod faults;
mod load;
mod readers;
mod retention;
mod rules;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub use faults::{Chaos, FaultKind, FaultSpec, Recipe, Target};
pub use load::{Burst, Contention, Greedy, HotSpot, Load, Payload, ReadThenWrite, Roaming};
pub use readers::{ExtraReader, Pause, ReaderKind, Tail};
use sennit_checker::Bounds;
use sennit_node::RegionConfig;
use serde::Deserialize;

use crate::cluster::{Bandwidth, Link, Plan};

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    pub seed: u64,
    /// Load that comes before `duration`, and is checked but not counted.
    #[serde(with = "humantime_serde")]
    pub warm_up: Duration,
    #[serde(with = "humantime_serde")]
    pub duration: Duration,
    /// How long anything may make no progress once the faults are over.
    #[serde(with = "humantime_serde")]
    pub patience: Duration,
    pub cluster: ClusterShape,
    pub load: Load,
    pub burst: Vec<Burst>,
    pub hot_spot: Vec<HotSpot>,
    pub greedy: Option<Greedy>,
    pub read_then_write: Option<ReadThenWrite>,
    pub roaming: Option<Roaming>,
    pub contention: Option<Contention>,
    pub tail: Tail,
    pub reader: Vec<ExtraReader>,
    pub fault: Vec<FaultSpec>,
    pub chaos: Option<Chaos>,
    /// The time limits that a recorded history is held to.
    pub bounds: Bounds,
}

/// The cluster to start, unless one is given.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterShape {
    pub regions: Vec<String>,
    /// In each region.
    pub nodes: usize,
    pub shards: u32,
    pub lanes: Option<u16>,
    /// Those are split into so many before the load begins.
    pub grown_lanes: Option<u16>,
    #[serde(with = "humantime_serde")]
    pub rtt: Duration,
    pub link: Vec<Link>,
    pub bandwidth: Bandwidth,
    /// Whether connections inside a region pass through the emulated network even with no limit or fault.
    pub proxy_all: bool,
    pub disk_mb_per_s: Option<f64>,
    /// Whether the cluster uses TLS and tokens.
    pub tls: bool,
    /// The data goes in a new folder inside this one. By default, the system's temporary folder.
    pub dir: Option<PathBuf>,
    /// The first region's data goes in a new folder inside this one, so that it can have a disk to itself.
    pub first_region_dir: Option<PathBuf>,
    /// Added to every node's config: `threads`, `[storage]`, `[tuning]`.
    pub node: toml::Table,
    /// Every region's `retain_age`, `retain_bytes` and `bucket`.
    pub settings: RegionConfig,
}

/// A mistake in a workload file.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadWorkload(pub String);

impl Workload {
    pub fn from_file(path: &Path) -> Result<Self, BadWorkload> {
        let text = std::fs::read_to_string(path).map_err(|error| BadWorkload(error.to_string()));
        let workload = text.and_then(|text| Self::parse(&text));
        workload.map_err(|error| BadWorkload(format!("{}: {error}", path.display())))
    }

    pub fn parse(text: &str) -> Result<Self, BadWorkload> {
        let workload: Self = toml::from_str(text).map_err(|error| BadWorkload(error.to_string()))?;
        workload.check().map(|()| workload)
    }

    /// Sets the load's rate over all regions, and scales hot spots and read-then-write with it.
    pub fn set_rate(&mut self, rate: f64) {
        let factor = if self.load.flat_out || self.load.rate == 0.0 { 1.0 } else { rate / self.load.rate };
        (self.load.rate, self.load.flat_out) = (rate, false);
        self.hot_spot.iter_mut().for_each(|hot_spot| hot_spot.rate *= factor);
        self.read_then_write.iter_mut().for_each(|reactions| reactions.rate *= factor);
    }

    /// The cluster to start for it.
    pub(super) fn plan(&self, binary: &Path, dir: &Path) -> Plan {
        let ClusterShape {
            regions,
            nodes,
            shards,
            lanes,
            grown_lanes,
            rtt,
            link: links,
            bandwidth,
            proxy_all,
            disk_mb_per_s,
            tls,
            node: node_config,
            settings,
            dir: _,
            first_region_dir: _,
        } = self.cluster.clone();
        let random = self.chaos.iter().flat_map(|chaos| chaos.faults.iter().copied());
        let isolates =
            self.fault.iter().map(|spec| spec.fault).chain(random).any(|it| it == FaultKind::Isolate);
        let proxy_all = proxy_all || isolates;
        Plan {
            regions,
            nodes,
            shards,
            lanes,
            grown_lanes,
            rtt,
            links,
            bandwidth,
            proxy_all,
            disk_mb_per_s,
            tls,
            node_config,
            settings,
            ..Plan::new(binary, dir)
        }
    }

    /// When the load ends, by the run's clock.
    pub(super) fn end_us(&self) -> u64 {
        self.time_us(self.duration)
    }

    /// A time in the file, by the run's clock.
    pub(super) fn time_us(&self, at: Duration) -> u64 {
        (self.warm_up + at).as_micros() as u64
    }

    /// When something that starts `at` is under way, by the run's clock.
    pub(super) fn stretches_us(
        &self,
        at: Duration,
        lasts: Option<Duration>,
        every: Option<Duration>,
    ) -> Vec<Range<u64>> {
        let starts = std::iter::successors(Some(at), |start| Some(*start + every?));
        let stretch = |start| {
            let end = lasts.map_or(self.duration, |lasts| self.duration.min(start + lasts));
            self.time_us(start)..self.time_us(end)
        };
        starts.take_while(|start| *start < self.duration).map(stretch).collect()
    }
}

impl ClusterShape {
    /// Whether the nodes drop old entries.
    pub(super) fn trims(&self) -> bool {
        self.settings.retain_age.is_some() || self.settings.retain_bytes.is_some()
    }
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            seed: 1,
            warm_up: Duration::from_secs(3),
            duration: Duration::from_secs(60),
            patience: Duration::from_secs(60),
            cluster: ClusterShape::default(),
            load: Load::default(),
            burst: Vec::new(),
            hot_spot: Vec::new(),
            greedy: None,
            read_then_write: None,
            roaming: None,
            contention: None,
            tail: Tail::default(),
            reader: Vec::new(),
            fault: Vec::new(),
            chaos: None,
            bounds: Bounds::default(),
        }
    }
}

impl Default for ClusterShape {
    fn default() -> Self {
        let Plan { nodes, shards, lanes, rtt, links: link, tls, node_config: node, settings, .. } =
            Plan::new("", "");
        let (bandwidth, proxy_all, disk_mb_per_s) = Default::default();
        Self {
            regions: vec!["east".into()],
            bandwidth,
            proxy_all,
            disk_mb_per_s,
            nodes,
            shards,
            lanes,
            grown_lanes: None,
            rtt,
            link,
            tls,
            settings,
            dir: None,
            first_region_dir: None,
            node,
        }
    }
}
