//! What a server is told as it starts.
//!
//! See journal/13.

use std::time::Duration;

use sennit_wire::{Cluster, NodeId, Wire};
use serde::{Deserialize, Serialize};

use crate::signing_key::SigningKey;

const DEFAULT_FAILURE_TIMEOUT: Duration = Duration::from_millis(400);

#[derive(Clone, Debug)]
pub struct Config {
    pub cluster: Cluster,
    /// This node, which must be in `cluster`.
    pub node: NodeId,
    pub tuning: Tuning,
    /// It becomes the region's, if this node leads the controller while the region has none.
    pub spare_signing_key: Option<SigningKey>,
    pub folder: FolderId,
}

/// What tells a data folder from a copy of it. Renaming it changes neither part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub struct FolderId {
    pub inode: u64,
    /// Its birth time, or zero if the file system keeps none.
    pub created_ns: u64,
}

/// Settings with good defaults. All nodes of a region must have the same, but for `round`, `relay_above_bytes_per_s` and
/// `unsynced_copy_bytes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How many replicas each lane should have.
    pub replicas: u8,
    /// With fewer than this many, a lane takes no appends. A region needs as many nodes to start, so one of a single node must set 1.
    pub min_replicas: u8,
    /// A lane that writes more than this sends each record to one follower, which passes it on. That
    /// halves what its head sends, and adds a hop. It does not if each follower is about as busy as a head itself.
    pub relay_above_bytes_per_s: u64,
    /// The time between epochs, to within a `round`. Longer is cheaper, and makes other regions lag more.
    #[serde(with = "humantime_serde")]
    pub epoch: Duration,
    /// The longest that a busy node lets appends gather before it writes them. Longer is cheaper, and slower.
    #[serde(with = "humantime_serde")]
    pub round: Duration,
    /// How long a node may be silent, or hold up a record, before it is replaced. Above the default, the waits for a
    /// failover and for an atomic append grow in proportion.
    #[serde(with = "humantime_serde")]
    pub failure_timeout: Duration,
    /// If set, a node that has been silent for this long is no longer waited for, by lanes that can
    /// hear from two of their own disks. docs/PROMISES.md says what that assumes.
    #[serde(with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    pub exclude_after: Option<Duration>,
    /// How long a node may be down before its history is copied to others. A range with one copy left is
    /// copied at once.
    #[serde(with = "humantime_serde")]
    pub repair_after: Duration,
    /// With a bucket: the longest that a stream's entries gather before they are uploaded. A restore loses about this much, and halving it doubles what S3's requests cost.
    #[serde(with = "humantime_serde")]
    pub upload_after: Duration,
    /// How many ranges of one stream the nodes may hold between them before the smallest are merged.
    pub max_ranges: u32,
    /// How many recent clients each lane remembers, to deduplicate their retries of appends without a key.
    pub remembered: u32,
    /// How many idempotent producers each lane has room for, counting each once for every shard that it has written in the last 15 minutes.
    pub remembered_producers: u32,
    /// How many of its newest tags each lane remembers. A guard from before them is refused as stale.
    pub remembered_tags: u32,
    /// An idempotency key is remembered for at least this long.
    #[serde(with = "humantime_serde")]
    pub key_window: Duration,
    /// How many idempotency keys the region has room for, at 50 bytes each. The lanes have equal
    /// shares, and one token can take four fifths.
    pub max_keys: u64,
    /// The scale of how many bytes of copied records may wait for the disk. That begins at an eighth of this, and follows the
    /// disk's speed up to eight times this, so that a local append's write takes about half as long again.
    pub unsynced_copy_bytes: u64,
    /// For tests: controller epochs get no random bits, so that all children of one share a number.
    #[doc(hidden)]
    #[serde(skip)]
    pub numbers_controllers_alike: bool,
    /// For tests: a node fetches a state of more than this before it joins the lane.
    #[doc(hidden)]
    #[serde(skip)]
    pub large_state_bytes: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            replicas: 3,
            min_replicas: 2,
            relay_above_bytes_per_s: 8 << 20,
            epoch: Duration::from_millis(10),
            round: Duration::from_millis(4),
            failure_timeout: DEFAULT_FAILURE_TIMEOUT,
            exclude_after: None,
            repair_after: Duration::from_secs(300),
            upload_after: Duration::from_secs(35),
            max_ranges: 48,
            remembered: 1 << 16,
            remembered_producers: 1 << 18,
            remembered_tags: 1 << 16,
            key_window: Duration::from_secs(600),
            max_keys: 12_000_000,
            unsynced_copy_bytes: 2 << 20,
            numbers_controllers_alike: false,
            large_state_bytes: 1 << 20,
        }
    }
}

impl Tuning {
    /// Lengthens a timeout in proportion to `failure_timeout`, if that is above its default. This is for every wait that
    /// must outlast an fsync, or a complaint of a slow one.
    pub(crate) fn scaled(&self, timeout: Duration) -> Duration {
        let millis = |duration: Duration| duration.as_millis() as u32;
        timeout.max(timeout * millis(self.failure_timeout) / millis(DEFAULT_FAILURE_TIMEOUT))
    }

    pub fn check(&self) -> Result<(), String> {
        let require = |holds: bool, rule: &str| if holds { Ok(()) } else { Err(rule.to_owned()) };
        let milliseconds = |duration: Duration| duration.as_millis();
        require((1..=7).contains(&self.replicas), "replicas must be from 1 to 7")?;
        require((1..=self.replicas).contains(&self.min_replicas), "min_replicas must be from 1 to replicas")?;
        require((1..=1000).contains(&milliseconds(self.epoch)), "epoch must be from 1ms to 1s")?;
        require(milliseconds(self.round) <= 50, "round must be at most 50ms")?;
        require(
            (100..=60_000).contains(&milliseconds(self.failure_timeout)),
            "failure_timeout must be from 100ms to 1m",
        )?;
        require(
            (1..=30 * 86_400).contains(&self.key_window.as_secs()),
            "key_window must be from 1s to 30days",
        )?;
        require(
            (100..=3_600_000).contains(&milliseconds(self.upload_after)),
            "upload_after must be from 100ms to 1h",
        )?;
        require(self.max_keys > 0, "max_keys must be at least 1")?;
        require(
            self.exclude_after.is_none_or(|delay| delay >= self.failure_timeout),
            "exclude_after must be at least failure_timeout",
        )?;
        require(
            self.exclude_after.is_none() || self.min_replicas >= 2,
            "exclude_after needs a min_replicas of at least 2",
        )?;
        require(self.remembered > 0, "remembered must be at least 1")?;
        require(self.remembered_producers > 0, "remembered_producers must be at least 1")?;
        require((1..=1 << 20).contains(&self.remembered_tags), "remembered_tags must be from 1 to 1048576")?;
        require(self.unsynced_copy_bytes > 0, "unsynced_copy_bytes must be at least 1")
    }
}
