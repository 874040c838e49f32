//! What a node keeps on its disk for the controller.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use sennit_wire::{BootId, Malformed, NodeId, NodeInfo, Origin, Trailing, Wire};

use super::cluster_map::{
    ClusterMap, ControllerEpoch, MapVersion, Member, NodeState, Placement, RegionUuids,
};

/// The first byte on disk. Version 0.2 began with an [`ControllerEpoch`], which is never 1.
pub(crate) const FORMAT: u8 = 1;

#[derive(Default, Wire)]
pub(crate) struct HardState {
    pub promised: ControllerEpoch,
    pub map: ClusterMap,
    /// These three are not the controller's, but the store keeps only one note.
    pub baseline: Baseline,
    pub addresses: LearnedAddresses,
    pub boots: RecentBoots,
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
    /// For the disk that a restore writes. Its map places no lane, so the first controller asks every node for its logs.
    pub fn of_restored_region(
        promised: ControllerEpoch,
        region_uuids: RegionUuids,
        retired: BTreeSet<Origin>,
    ) -> Bytes {
        let map = ClusterMap {
            version: MapVersion { controller_epoch: promised, number: 1 },
            region_uuids,
            retired,
            ..ClusterMap::default()
        };
        (FORMAT, Self { promised, map, ..Self::default() }).to_bytes()
    }

    pub fn load(bytes: Bytes) -> Result<Self, Malformed> {
        match bytes.first() {
            Some(&FORMAT) => Self::from_versioned_bytes(bytes.slice(1..)),
            _ => HardStateV1::from_bytes(bytes).map(Self::from),
        }
    }
}

/// The same as version 0.2 wrote it.
#[derive(Wire)]
struct HardStateV1 {
    promised: ControllerEpoch,
    version: MapVersion,
    controllers: Vec<Member>,
    nodes: BTreeMap<NodeId, (NodeInfo, NodeState)>,
    /// Each with the member that was about to leave it.
    lanes: Vec<(Placement, Option<NodeId>)>,
    region_uuids: RegionUuids,
    retired: BTreeSet<Origin>,
    baseline: Trailing<Baseline>,
}

impl From<HardStateV1> for HardState {
    fn from(old: HardStateV1) -> Self {
        let HardStateV1 { promised, version, controllers, nodes, lanes, region_uuids, retired, baseline } =
            old;
        let lanes = lanes.into_iter().map(|(placement, _)| placement).collect();
        let map =
            ClusterMap { version, controllers, nodes, lanes, region_uuids, retired, ..ClusterMap::default() };
        Self { promised, map, baseline: baseline.0, ..Self::default() }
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

/// A new region is owed the whole log, and that must not stop appends, so only growth counts. This
/// is kept on disk, or each restart in a split would lend the node another share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Baseline {
    pub regions: u8,
    /// The least that retention has had to hold back since the cluster has had so many regions.
    pub min_bytes: u64,
}
