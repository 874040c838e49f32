//! What a node keeps on its disk for the controller.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use sennit_storage::OpenError;
use sennit_wire::{BootId, Cluster, NodeId, NodeInfo, Origin, RestoredNumbering, STORE_FORMAT, Splits, Wire};

use super::ancestry::Ancestry;
use super::cluster_map::{ClusterMap, ControllerEpoch, MapVersion, RegionUuids};
use super::seen_commits::SeenCommits;
use super::successions::SeenSuccessions;
use crate::config::FolderId;

#[derive(Default, Wire)]
pub(crate) struct HardState {
    pub promised: ControllerEpoch,
    pub map: ClusterMap,
    /// The rest are not the controller's, but the store keeps only one note.
    pub baseline: Baseline,
    pub addresses: LearnedAddresses,
    pub boots: RecentBoots,
    pub successions: SeenSuccessions,
    #[wire(since = 5)]
    pub commits: SeenCommits,
    #[wire(since = 6)]
    pub location: Option<Location>,
    /// The names in the cluster file that the node last ran with.
    #[wire(since = 6)]
    pub regions: Vec<String>,
    #[wire(since = 6)]
    pub peer_version: u32,
    #[wire(since = 8)]
    pub rooms: BTreeMap<Origin, RelativeRoom>,
}

/// Where a node's data is. A copy of it that exists beside the original is in another folder, or at another address (O17).
///
/// It has no host name or device number, since those change whenever a container is started again.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub(crate) struct Location {
    pub address: String,
    pub folder: FolderId,
}

/// The last few processes of a node that have used one disk, oldest first. An empty disk begins afresh.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct RecentBoots(Vec<BootId>);

impl RecentBoots {
    /// Forgetting one is safe: a lane may then wait where it need not.
    const MAX: usize = 16;

    pub fn and(mut self, boot_id: BootId) -> Self {
        self.0.drain(..self.0.len().saturating_sub(Self::MAX - 1));
        self.0.push(boot_id);
        self
    }

    pub fn contains(&self, boot_id: BootId) -> bool {
        self.0.contains(&boot_id)
    }
}

impl HardState {
    /// Refuses a cluster file from which a region that has been met was removed, or in which it was moved. Readers
    /// would wait for its entries for ever, and retention would stop waiting for it. A region may be renamed.
    pub fn check_regions(&self, cluster: &Cluster) -> Result<(), OpenError> {
        for (origin, name) in (0..).map(Origin).zip(&self.regions) {
            let is_removed = cluster.region(origin).is_none();
            let is_moved = cluster.origin_named(name).is_some_and(|listed| listed != origin);
            if self.map.region_uuids.is_known(origin) && (is_removed || is_moved) {
                return Err(OpenError::OtherRegions(self.regions.join(", ")));
            }
        }
        Ok(())
    }

    /// For the disk that a restore writes. Its map places no lane, so the first controller asks every node for its logs.
    pub fn of_restored_region(
        promised: ControllerEpoch,
        region_uuids: RegionUuids,
        retired: BTreeSet<Origin>,
        restores: u32,
        restored_numbering: RestoredNumbering,
        (wanted_lanes, splits): (u16, Splits),
    ) -> Bytes {
        let map = ClusterMap {
            version: MapVersion { controller_epoch: promised, number: 1 },
            ancestry: Ancestry::without_ancestors(promised),
            region_uuids,
            retired,
            restores,
            restored_numbering,
            wanted_lanes,
            splits,
            ..ClusterMap::default()
        };
        Self { promised, map, ..Self::default() }.to_versioned_bytes(STORE_FORMAT)
    }
}

/// Only the nodes that the cluster file lacks, or describes otherwise.
pub(crate) type LearnedAddresses = BTreeMap<NodeId, LearnedAddress>;

#[derive(Clone, Debug, Wire)]
pub(crate) struct LearnedAddress {
    pub origin: Origin,
    pub info: NodeInfo,
    /// What the cluster file said at the time. If an operator has edited that since, the file wins.
    pub listed: Option<NodeInfo>,
}

/// Another region's room for backlogs, in sixteenths of this node's when they were last in touch.
///
/// It is a ratio so that growing a disk in a split still lets appends go on. It is at least an eighth, so that a region which
/// was full when it failed does not stop the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub(crate) struct RelativeRoom(u8);

impl RelativeRoom {
    const WHOLE: u8 = 16;

    pub fn new(their_bytes: u64, own_bytes: u64) -> Self {
        let nearest = (their_bytes / (own_bytes / u64::from(2 * Self::WHOLE)).max(1)).div_ceil(2);
        let parts = if their_bytes < own_bytes { nearest } else { Self::WHOLE.into() };
        Self(parts.clamp((Self::WHOLE / 8).into(), Self::WHOLE.into()) as u8)
    }

    pub fn of(self, own_bytes: u64) -> u64 {
        own_bytes / u64::from(Self::WHOLE) * u64::from(self.0)
    }
}

impl Default for RelativeRoom {
    fn default() -> Self {
        Self(Self::WHOLE)
    }
}

/// A new region is owed the whole log, and that must not stop appends, so only growth counts. This
/// is kept on disk, or each restart in a split would lend the node another share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Baseline {
    pub regions: u8,
    /// The least that retention has had to hold back since the cluster has had so many regions.
    pub min_bytes: u64,
}

impl Baseline {
    /// It begins afresh if the cluster has gained a region.
    pub fn among(self, regions: u8) -> Self {
        if self.regions == regions { self } else { Self { regions, min_bytes: u64::MAX } }
    }
}
