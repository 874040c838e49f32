//! The parts of a workload that do harm.

use std::time::Duration;

use sennit_wire::Shard;
use serde::{Deserialize, Serialize};

/// A fault on the timeline. It is undone after `lasts`, or else when the load ends.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultSpec {
    pub fault: FaultKind,
    #[serde(with = "humantime_serde")]
    pub at: Duration,
    #[serde(default, with = "humantime_serde")]
    pub lasts: Option<Duration>,
    #[serde(default, with = "humantime_serde")]
    pub every: Option<Duration>,
    /// Where a role or a client is looked for, or the region to cut off. By default, the first.
    pub region: Option<String>,
    pub node: Option<Target>,
    /// The other side of a split. By default, every other region.
    pub from: Option<String>,
    /// A split loses only what `region` sends.
    #[serde(default)]
    pub one_way: bool,
    /// An isolated node keeps its links to other regions.
    #[serde(default)]
    pub own_region_only: bool,
    /// What a slow disk adds to each fsync. By default 200 ms, or nothing if `mb_per_s` is given.
    #[serde(default, with = "humantime_serde")]
    pub sync_delay: Option<Duration>,
    /// What a slow disk may read and write.
    pub mb_per_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    /// A clean shutdown.
    Stop,
    Pause,
    /// The node is killed, and comes back with an empty disk.
    Wipe,
    /// The node is killed, and comes back with its disk as it was a second earlier.
    RollBack,
    /// The node is killed, and comes back without the last bytes that it wrote.
    Tear,
    /// Some bytes on the disk are inverted under the running node.
    Corrupt,
    SlowDisk,
    /// The disk has no room but what the node itself frees.
    FillDisk,
    /// The node is silently cut off from nodes and clients.
    Isolate,
    /// Every node of the region is killed at once.
    Blackout,
    Split,
    /// A busy client's connections close.
    KillClient,
    /// A busy client stops with its connections open, and dies when the fault is over.
    FreezeClient,
    /// The same, but it wakes and carries on.
    PauseClient,
}

/// A node, by its name or by what it is doing when the fault strikes.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Target {
    Named(String),
    Head(Shard),
    Follower(Shard),
    EpochHead,
    ControllerLeader,
}

/// Random faults from the seed. The run's history is always recorded and checked.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Chaos {
    pub faults: Vec<FaultKind>,
    /// The longest that one lasts.
    #[serde(with = "humantime_serde")]
    pub longest: Duration,
    /// These take turns with the faults. A run fails unless each of them was completed.
    pub recipes: Vec<Recipe>,
}

/// Something that `docs/OPERATIONS.md` tells an operator to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Recipe {
    AddNode,
    DrainAndForget,
    DrainAndEnlist,
    RollingRestart,
    /// A machine is replaced at the same address, with an empty disk.
    ReplaceDisk,
    /// A machine is replaced by a node at another address, and forgotten.
    ReplaceNode,
    /// Every disk of a region is replaced in turn, with a wait for health after each.
    ReplaceEveryDisk,
    /// A node is restored from a copy of its disk that was made as the run began.
    RestoreNode,
    /// A region starts with none of its disks mounted, and later with all of them.
    UnmountDisks,
    /// After a power cut one node stays down, and is excluded until it returns.
    ExcludeNode,
    /// A whole region is restored from snapshots. It must stop, and then gets its newer disks back.
    RestoreRegion,
}

impl FaultKind {
    pub fn needs_node(self) -> bool {
        self.loses_data()
            || self.is_healed_in_place()
            || matches!(self, Self::Kill | Self::Stop | Self::Pause)
    }

    /// Whether the process runs on through the fault and its end.
    pub fn is_healed_in_place(self) -> bool {
        matches!(self, Self::SlowDisk | Self::FillDisk | Self::Isolate)
    }

    pub fn loses_data(self) -> bool {
        matches!(self, Self::Wipe | Self::RollBack | Self::Tear | Self::Corrupt)
    }

    pub fn strikes_client(self) -> bool {
        matches!(self, Self::KillClient | Self::FreezeClient | Self::PauseClient)
    }
}

impl TryFrom<String> for Target {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let shard = |number: &str| number.parse().map(Shard).map_err(|_| format!("{number} is not a shard"));
        match text.split_whitespace().collect::<Vec<_>>()[..] {
            ["head", "of", "shard", number] => shard(number).map(Self::Head),
            ["follower", "of", "shard", number] => shard(number).map(Self::Follower),
            ["epoch", "head"] => Ok(Self::EpochHead),
            ["controller", "leader"] => Ok(Self::ControllerLeader),
            [name] => Ok(Self::Named(name.into())),
            _ => Err("give a node's name, \"head of shard N\", \"follower of shard N\", \"epoch head\" or \
                      \"controller leader\""
                .into()),
        }
    }
}

impl Default for Chaos {
    fn default() -> Self {
        use FaultKind::*;
        let servers = [Kill, Stop, Pause, Wipe, RollBack, Tear, Corrupt, Blackout, Split];
        let clients = [KillClient, FreezeClient, PauseClient];
        Self {
            faults: [&servers[..], &clients].concat(),
            longest: Duration::from_secs(4),
            recipes: Vec::new(),
        }
    }
}
