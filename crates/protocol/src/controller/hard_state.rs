//! What a node keeps on its disk for the controller.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use sennit_wire::{BootId, Malformed, NodeId, NodeInfo, Origin, Trailing, Wire};

use super::map::{ClusterMap, ControllerEpoch, MapVersion, Member, NodeState, Placement, RegionUuids};
use crate::addresses::LearnedAddresses;
use crate::context::NodeContext;
use crate::shipping::Baseline;

/// The first byte on disk. Version 0.2 began with an [`ControllerEpoch`], which is never 1.
const FORMAT: u8 = 1;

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
    pub(super) fn save(ctx: &mut NodeContext, promised: ControllerEpoch, map: ClusterMap) {
        let (baseline, addresses) = (ctx.disk_quota.baseline, ctx.addresses.learned.clone());
        let boots = ctx.boots.clone();
        let state = Self { promised, map, baseline, addresses, boots }.to_versioned_bytes(ctx.version());
        ctx.store.set_hard_state([&[FORMAT], &state[..]].concat().into());
        ctx.addresses.is_unsaved = false;
    }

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
