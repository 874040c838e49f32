//! What cluster to run, and whether the data in a folder was made for it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use sennit_node::RegionConfig;
use serde::{Deserialize, Serialize};

use super::error::{At, ClusterError};
use super::replace_file;
use crate::links::{Bandwidth, Link};

const MAX_REGIONS: usize = 8;
const MAX_NODES: usize = 64;

/// Each pair of proxied nodes takes two ports, and several connections.
pub const MAX_PROXIED_NODES: usize = 72;

#[derive(Clone, Debug)]
pub struct Plan {
    /// The `sennit` program.
    pub binary: PathBuf,
    pub dir: PathBuf,
    /// Where a new cluster's first region keeps its data, if not in `dir`.
    pub first_region_dir: Option<PathBuf>,
    pub regions: Vec<String>,
    /// In each region.
    pub nodes: usize,
    /// How many more each region of several can be given later.
    pub spare_links: usize,
    pub shards: u32,
    /// By default one for each node of a region, or for each shard if there are fewer.
    pub lanes: Option<u16>,
    /// How many lanes `sennit admin grow` is to give the cluster once it has started.
    pub grown_lanes: Option<u16>,
    /// Between any two regions that `links` does not mention.
    pub rtt: Duration,
    pub links: Vec<Link>,
    pub bandwidth: Bandwidth,
    /// Whether connections inside a region, clients' included, pass through the emulated network too,
    /// so that a node can be isolated. Any limit on `bandwidth` implies it.
    pub proxy_all: bool,
    /// What each node's disk may read and write, together.
    pub disk_mb_per_s: Option<f64>,
    /// The nodes' ports count up from here. By default free ones are found.
    pub port: Option<u16>,
    /// With no `port`: whether to try 7400, 7401, … for the first region and 7410, … for the next, with
    /// HTTP 1000 higher. A cluster keeps its ports for good, so those that run side by side should not.
    pub prefer_usual_ports: bool,
    /// Whether a new cluster has certificates and asks for tokens, as in production.
    pub tls: bool,
    /// Added to every node's config: `threads`, `[storage]` and `[tuning]`.
    pub node_config: toml::Table,
    /// What each region is given as it is founded.
    pub settings: RegionConfig,
    /// For a new cluster's file.
    pub kafka: sennit_wire::KafkaSettings,
}

/// The parts of a plan that a folder's data depends on. They are kept in the folder.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Shape {
    regions: Vec<String>,
    nodes: usize,
    shards: u32,
    lanes: u16,
    port: Option<u16>,
}

impl Plan {
    /// Three regions of four nodes, 150 ms apart, with 400 shards.
    pub fn new(binary: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            dir: dir.into(),
            first_region_dir: None,
            regions: ["east", "central", "far"].map(String::from).into(),
            nodes: 4,
            spare_links: 2,
            shards: 400,
            lanes: None,
            grown_lanes: None,
            rtt: Duration::from_millis(150),
            links: Vec::new(),
            bandwidth: Bandwidth::default(),
            proxy_all: false,
            disk_mb_per_s: None,
            port: None,
            prefer_usual_ports: false,
            tls: false,
            node_config: toml::Table::new(),
            settings: RegionConfig::default(),
            kafka: Default::default(),
        }
    }

    /// Takes on the shape of the cluster that the folder holds, if it holds one.
    pub fn resuming(self) -> Result<Self, ClusterError> {
        Ok(match Shape::read(&self.dir)? {
            Some(Shape { regions, nodes, shards, lanes, port }) => {
                Self { regions, nodes, shards, lanes: Some(lanes), port, ..self }
            }
            None => self,
        })
    }

    /// Sets `key` in a table of every node's config, such as `storage` or `tuning`.
    pub fn set(&mut self, table: &str, key: &str, value: impl Into<toml::Value>) {
        let table = self.node_config.entry(table).or_insert_with(|| toml::Table::new().into());
        if let Some(table) = table.as_table_mut() {
            table.insert(key.into(), value.into());
        }
    }

    pub fn lane_count(&self) -> u16 {
        self.lanes.unwrap_or(sennit_wire::Cluster::default_lanes(self.shards, self.nodes))
    }

    pub fn proxies_all(&self) -> bool {
        self.proxy_all || self.bandwidth.is_limited()
    }

    pub(super) fn check(&self) -> Result<(), ClusterError> {
        let require =
            |holds: bool, rule: String| if holds { Ok(()) } else { Err(ClusterError::BadPlan(rule)) };
        let regions = self.regions.len();
        require((1..=MAX_REGIONS).contains(&regions), format!("there must be 1 to {MAX_REGIONS} regions"))?;
        require((1..=MAX_NODES).contains(&self.nodes), format!("a region must have 1 to {MAX_NODES} nodes"))?;
        self.regions.iter().try_for_each(|name| check_region_name(name))?;
        let ports = 2 * regions * self.nodes;
        let fits = self.port.is_none_or(|port| port > 0 && usize::from(port) + ports <= 1 << 16);
        require(fits, format!("the first port must be from 1 to {}", (1 << 16) - ports))?;
        let Bandwidth { node_mb_per_s, connection_mb_per_s } = self.bandwidth;
        let mut rates = [node_mb_per_s, connection_mb_per_s, self.disk_mb_per_s].into_iter().flatten();
        require(
            rates.all(|mb| mb >= 0.01),
            "a node, connection or disk must carry at least 0.01 MB/s".into(),
        )?;
        let few = !self.proxies_all() || regions * self.nodes <= MAX_PROXIED_NODES;
        require(few, format!("at most {MAX_PROXIED_NODES} nodes can have limited bandwidth or be isolated"))?;
        for Link { between: [a, b], mbit_per_s, .. } in &self.links {
            let joins = a != b && self.regions.contains(a) && self.regions.contains(b);
            require(joins, format!("a link must join two of {}, not {a} and {b}", self.regions.join(", ")))?;
            let carries = mbit_per_s.is_none_or(|mbit| mbit >= 0.01);
            require(carries, "a link must carry at least 0.01 Mbit/s".into())?;
        }
        Ok(())
    }

    /// Refuses a folder that was made for another plan.
    pub(super) fn check_against_folder(&self) -> Result<(), ClusterError> {
        let Some(old) = Shape::read(&self.dir)? else { return Err(ClusterError::Foreign(self.dir.clone())) };
        let difference = if old.regions != self.regions {
            format!("regions {}, not {}", old.regions.join(","), self.regions.join(","))
        } else if old.nodes != self.nodes {
            format!("{} nodes in a region, not {}", old.nodes, self.nodes)
        } else if old.shards != self.shards {
            format!("{} shards, not {}", old.shards, self.shards)
        } else if old.lanes != self.lane_count() {
            format!("{} lanes, not {}", old.lanes, self.lane_count())
        } else if let Some(port) = self.port.filter(|port| old.port != Some(*port)) {
            format!("ports from {}, not {port}", old.port.unwrap_or_default())
        } else {
            return Ok(());
        };
        Err(ClusterError::Conflict { dir: self.dir.clone(), difference })
    }

    pub(super) fn mark_folder(&self, first_port: u16) -> Result<(), ClusterError> {
        let Self { nodes, shards, .. } = *self;
        let (regions, lanes) = (self.regions.clone(), self.lane_count());
        let shape = Shape { regions, nodes, shards, lanes, port: Some(first_port) };
        replace_file(&self.dir.join(Shape::FILE), &toml::to_string(&shape).expect("a shape is plain data"))
    }
}

/// A region's name becomes part of file names.
pub(super) fn check_region_name(name: &str) -> Result<(), ClusterError> {
    let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    if plain && (1..=32).contains(&name.len()) {
        return Ok(());
    }
    Err(ClusterError::BadPlan(format!("{name:?} cannot name a region: use 1 to 32 letters, digits, - or _")))
}

impl Shape {
    const FILE: &str = sennit::ClientOptions::DEV_FILE;

    fn read(dir: &Path) -> Result<Option<Self>, ClusterError> {
        let path = dir.join(Self::FILE);
        if !path.exists() {
            return Ok(None);
        }
        let text = std::fs::read_to_string(&path).at(&path)?;
        toml::from_str(&text).map_err(std::io::Error::other).at(&path)
    }
}
