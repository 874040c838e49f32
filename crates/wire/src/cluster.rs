//! The cluster file: what every node and client of one cluster must agree on.

use std::collections::BTreeSet;
use std::fmt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::{
    Key, Lane, MAX_ATOMIC_SHARDS, MAX_ENTRY_SHARDS, MAX_ORIGINS, NodeId, Origin, Placing, Refusal, Shard,
    Stamp, Stream, Tagging, Wire, WriterId,
};

const MIN_DEFAULT_LANES: u16 = 16;

/// The most that `max_entry_bytes` may be.
pub const LARGEST_ENTRY_BYTES: u32 = 4 << 20;

/// Chosen at random when a cluster is made, so that its nodes, disks and contexts fit no other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Wire)]
#[serde(try_from = "String", into = "String")]
pub struct ClusterId(pub u64);

/// How one origin's shards map to lanes. All but `max_entry_bytes` is fixed for the life of a cluster.
///
/// ```text
/// stagger = 2      lane 0    lane 1    lane 2    lane 3
/// origin 0         0 4 8     1 5 9     2 6       3 7
/// origin 1         2 6       3 7       0 4 8     1 5 9
/// ```
///
/// Shards that share a lane do so for every origin. With a stagger, a shard that is hot everywhere has each origin's
/// stream on another lane, and so on other nodes. See journal/133.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct Layout {
    pub shards: u32,
    /// The lanes that hold shards. The epoch lane is one more.
    pub lanes: u16,
    pub max_entry_bytes: u32,
    /// How many lanes further on a shard is for each origin than for the one before.
    pub stagger: u16,
    pub origin: Origin,
}

impl Layout {
    /// With no stagger.
    pub const fn new(shards: u32, lanes: u16, max_entry_bytes: u32) -> Self {
        Self { shards, lanes, max_entry_bytes, stagger: 0, origin: Origin(0) }
    }

    /// The same cluster's layout for another origin.
    pub fn of(self, origin: Origin) -> Self {
        Self { origin, ..self }
    }

    /// Whether the two put every shard on the same lane.
    pub fn has_same_lanes(&self, other: &Self) -> bool {
        (self.shards, self.lanes, self.stagger) == (other.shards, other.lanes, other.stagger)
    }

    fn offset(&self) -> u32 {
        u32::from(self.stagger) * u32::from(self.origin.0)
    }

    #[inline]
    pub fn lane_of(&self, shard: Shard) -> Lane {
        // A topic's shards take consecutive lanes, from one that its id chooses.
        let place = shard.topic().map_or(shard.0, |topic| topic.0 + u64::from(shard.number()));
        Lane(((place + u64::from(self.offset())) % u64::from(self.lanes)) as u16)
    }

    /// The lane's numbered shards.
    pub fn shards_of(&self, lane: Lane) -> impl Iterator<Item = Shard> + use<> {
        let first = if lane == self.epoch_lane() { self.shards } else { self.first_shard(lane) };
        (first..self.shards).step_by(self.lanes.into()).map(Shard::from)
    }

    fn first_shard(&self, lane: Lane) -> u32 {
        let lanes = u32::from(self.lanes);
        (u32::from(lane.0) + lanes - self.offset() % lanes) % lanes
    }

    /// The stream in which `origin` writes the shards that this layout has on `lane`.
    pub fn stream_of(&self, lane: Lane, origin: Origin) -> Stream {
        Stream { lane: self.of(origin).lane_of(self.first_shard(lane).into()), origin }
    }

    /// The lane with no shards, whose head opens the region's epochs.
    pub fn epoch_lane(&self) -> Lane {
        Lane(self.lanes)
    }

    /// Every lane, the epoch lane last.
    pub fn all_lanes(&self) -> impl Iterator<Item = Lane> + use<> {
        (0..=self.lanes).map(Lane)
    }

    /// The lane that decides an atomic append. Retries agree on it, and hot shards share the work.
    ///
    /// A key alone chooses its lane, which may hold none of the shards. Otherwise two lanes could each
    /// take the key for another entry.
    ///
    /// Tags are locked in ascending order of lane, and the coordinator checks last. So the highest lane with
    /// tags needs no lock if it decides.
    pub fn coordinator(
        &self,
        writer: WriterId,
        key: Option<Key>,
        tagging: Option<&Tagging>,
        ascending: &[Shard],
    ) -> Lane {
        match (key, tagging.and_then(|tagging| tagging.lanes(*self).max())) {
            (Some(key), _) => self.home(key.hash.0),
            (None, Some(highest)) => highest,
            (None, None) => {
                self.lane_of(ascending[(writer.key % ascending.len().min(MAX_ATOMIC_SHARDS) as u64) as usize])
            }
        }
    }

    /// Which of a lane's replicas, counted from the head, is the *gateway* for an origin: the one
    /// that gets its records first and hands them on. Each origin has its own, to share the sending.
    pub fn gateway(here: Origin, origin: Origin, replicas: usize) -> usize {
        let rank = if origin == here { 0 } else { origin.0 + u8::from(origin < here) };
        usize::from(rank) % replicas.max(1)
    }

    /// The lane that hands out a named writer's incarnations, or that remembers an idempotency key.
    pub fn home(&self, hash: u64) -> Lane {
        Lane((hash % u64::from(self.lanes)) as u16)
    }

    /// Only clients check that a topic exists, so that no append waits for the catalogue.
    #[inline]
    pub fn check_entry(&self, shard: Shard, data: &[u8]) -> Result<(), Refusal> {
        if shard.0 >= self.shards.into() && shard.topic().is_none() {
            Err(Refusal::UnknownShard(shard))
        } else if data.len() > self.max_entry_bytes as usize {
            Err(Refusal::TooLarge { limit_bytes: self.max_entry_bytes.into() })
        } else {
            Ok(())
        }
    }

    pub fn check_atomic(&self, ascending: &[Shard], placing: &Placing, data: &[u8]) -> Result<(), Refusal> {
        // Each shard has a copy, and all of them may be no larger than without a raise.
        let is_spread_by_raises = || {
            (1..=MAX_ENTRY_SHARDS).contains(&ascending.len())
                && placing.all_as_at_first(ascending).len() <= MAX_ATOMIC_SHARDS
                && ascending.len() * data.len() <= MAX_ATOMIC_SHARDS * self.max_entry_bytes as usize
        };
        let has_few_enough = (1..=MAX_ATOMIC_SHARDS).contains(&ascending.len()) || is_spread_by_raises();
        if !has_few_enough || !ascending.is_sorted_by(|a, b| a < b) {
            return Err(Refusal::BadShardList);
        }
        let charged = &data[..crate::commit::charged_bytes(ascending, data)];
        ascending.iter().try_for_each(|shard| self.check_entry(*shard, charged))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Wire)]
#[serde(deny_unknown_fields)]
pub struct NodeInfo {
    /// A number that no other node of the cluster has ever had.
    pub id: NodeId,
    /// Unique in the cluster, such as `east-1`.
    pub name: String,
    /// Where clients and other nodes reach it, as `host:port`.
    pub address: String,
    /// Where it serves HTTP, the console and metrics, as `host:port`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub http: Option<String>,
    /// Nodes that may fail together share a zone. Empty means a zone of its own.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub zone: String,
    /// Where Kafka's clients reach it, as `host:port`. Without one, the node is no Kafka broker.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[wire(since = 6)]
    pub kafka: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Region {
    /// What clients and commands call it. A retired region's name is not used again.
    pub name: String,
    pub nodes: Vec<NodeInfo>,
}

/// The contents of `cluster.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    /// Chosen at random, so that the cluster's disks and bookmarks fit no other.
    pub id: ClusterId,
    /// How many numbered shards there are, besides those of topics. `sennit init` gives 400.
    pub shards: u32,
    /// How many lanes hold the shards. Allow two for each node of a region. `sennit init` gives that, and at least 16.
    pub lanes: u16,
    /// How many lanes apart the regions write one shard. That spreads a shard that is hot everywhere over more nodes, but its
    /// readers then need several lanes. `sennit init` sets it when there are more than 16 lanes. It can never change.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub stagger: u16,
    /// The size of the largest entry. The default is 1 MiB. Clients learn it from their region's nodes, and take the least.
    #[serde(default = "Cluster::default_max_entry_bytes")]
    pub max_entry_bytes: u32,
    /// The certificate authority's PEM file, relative to this one. With it, everything speaks TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authority: Option<PathBuf>,
    /// Only ever add to the end: stamps identify a region by its position here, which is its [`Origin`].
    pub regions: Vec<Region>,
}

/// A mistake in a cluster file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadCluster(pub String);

impl Cluster {
    pub const fn default_max_entry_bytes() -> u32 {
        1 << 20
    }

    /// How many lanes a new cluster gets, if its largest region has so many nodes.
    pub fn default_lanes(shards: u32, nodes: usize) -> u16 {
        (2 * nodes).clamp(MIN_DEFAULT_LANES.into(), 1024).min(shards.max(1) as usize) as u16
    }

    /// Few lanes mean few nodes, each of which can take a hot shard's three streams. Otherwise it is about two fifths of
    /// the lanes, so that any number of origins lie well apart.
    pub fn default_stagger(lanes: u16) -> u16 {
        if lanes > MIN_DEFAULT_LANES { (u32::from(lanes) * 382 / 1000) as u16 } else { 0 }
    }

    pub fn parse(text: &str) -> Result<Self, BadCluster> {
        let cluster: Self = toml::from_str(text).map_err(|error| BadCluster(error.to_string()))?;
        cluster.check().map(|()| cluster)
    }

    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every cluster can be written as TOML")
    }

    pub fn check(&self) -> Result<(), BadCluster> {
        let require = |holds: bool, rule: &str| if holds { Ok(()) } else { Err(BadCluster(rule.into())) };
        let nodes = || self.regions.iter().flat_map(|region| &region.nodes);
        require((1..=1 << 20).contains(&self.shards), "shards must be from 1 to 1048576")?;
        require((1..Stamp::MAX_LANE.0).contains(&self.lanes), "lanes must be from 1 to 4094")?;
        require(u32::from(self.lanes) <= self.shards, "there must be no more lanes than shards")?;
        require(self.stagger < self.lanes, "stagger must be less than lanes")?;
        require(
            (1..=LARGEST_ENTRY_BYTES).contains(&self.max_entry_bytes),
            "max_entry_bytes must be from 1 to 4194304",
        )?;
        require((1..=MAX_ORIGINS).contains(&self.regions.len()), "there must be 1 to 16 regions")?;
        require(distinct(self.regions.iter().map(|region| &region.name)), "two regions have the same name")?;
        require(distinct(nodes().map(|node| node.id)), "two nodes have the same id")?;
        require(distinct(nodes().map(|node| &node.name)), "two nodes have the same name")?;
        require(distinct(nodes().map(|node| &node.address)), "two nodes have the same address")
    }

    /// The first origin's. [`Layout::of`] gives the others'.
    pub fn layout(&self) -> Layout {
        Layout { stagger: self.stagger, ..Layout::new(self.shards, self.lanes, self.max_entry_bytes) }
    }

    pub fn origins(&self) -> impl Iterator<Item = Origin> + use<> {
        (0..self.regions.len() as u8).map(Origin)
    }

    pub fn region(&self, origin: Origin) -> Option<&Region> {
        self.regions.get(usize::from(origin.0))
    }

    pub fn origin_named(&self, name: &str) -> Option<Origin> {
        self.origins().zip(&self.regions).find(|(_, region)| region.name == name).map(|(origin, _)| origin)
    }

    /// Whether any of these regions has another place here. Stamps and orders would then be taken for another's.
    pub fn has_other_order(&self, names: &[String]) -> bool {
        let mut places = names.iter().map(|name| self.origin_named(name)).enumerate();
        places.any(|(theirs, ours)| ours.is_some_and(|it| usize::from(it.0) != theirs))
    }

    pub fn nodes(&self) -> impl Iterator<Item = (Origin, &NodeInfo)> {
        let regions = self.origins().zip(&self.regions);
        regions.flat_map(|(origin, region)| region.nodes.iter().map(move |node| (origin, node)))
    }
}

fn is_zero(number: &u16) -> bool {
    *number == 0
}

fn distinct<T: Ord>(mut items: impl Iterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    items.all(|item| seen.insert(item))
}

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl From<ClusterId> for String {
    fn from(id: ClusterId) -> String {
        id.to_string()
    }
}

impl TryFrom<String> for ClusterId {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u64::from_str_radix(&text, 16).map(Self).map_err(|_| "a cluster's id is up to 16 hexadecimal digits")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_origin_has_a_lanes_shards_together_on_a_lane_of_its_own() {
        let layout = Layout { stagger: Cluster::default_stagger(18), ..Layout::new(400, 18, 1) };
        let origins = [0, 1, 2].map(Origin);
        for (here, lane) in
            origins.into_iter().flat_map(|it| (0..18).map(move |lane| (layout.of(it), Lane(lane))))
        {
            let streams = origins.map(|origin| here.stream_of(lane, origin));
            assert!(distinct(streams.iter().map(|stream| stream.lane)));
            for Stream { lane: theirs, origin } in streams {
                assert!(layout.of(origin).shards_of(theirs).eq(here.shards_of(lane)));
                assert!(here.shards_of(lane).all(|shard| layout.of(origin).lane_of(shard) == theirs));
            }
        }
    }
}
