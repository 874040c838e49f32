//! What a node keeps on its disk for the controller.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use sennit_wire::{Malformed, NodeId, NodeInfo, Origin, RunId, Trailing, Wire};

use super::map::{Births, Incarnation, Map, Member, Placement, Service, Version};
use crate::addresses::LearnedAddresses;
use crate::host::Host;
use crate::shipping::Baseline;

/// The first byte on disk. Version 0.2 began with an [`Incarnation`], which is never 1.
const FORMAT: u8 = 1;

#[derive(Default, Wire)]
pub(crate) struct HardState {
    pub promised: Incarnation,
    pub map: Map,
    /// These three are not the controller's, but the store keeps only one note.
    pub baseline: Baseline,
    pub addresses: LearnedAddresses,
    pub boots: RecentBoots,
}

/// The last few runs of a node that have used one disk, oldest first. An empty disk begins afresh.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct RecentBoots(Vec<RunId>);

impl RecentBoots {
    /// Forgetting one is safe: a lane may then wait where it need not.
    const MAX: usize = 16;

    pub fn and(mut self, run: RunId) -> Self {
        self.0.drain(..self.0.len().saturating_sub(Self::MAX - 1));
        self.0.push(run);
        self
    }

    pub fn contains(&self, run: RunId) -> bool {
        self.0.contains(&run)
    }
}

impl HardState {
    pub(super) fn save(host: &mut Host, promised: Incarnation, map: Map) {
        let (baseline, addresses) = (host.backlog.baseline, host.addresses.learned.clone());
        let boots = host.boots.clone();
        let state = Self { promised, map, baseline, addresses, boots }.to_versioned_bytes(host.version());
        host.store.set_note([&[FORMAT], &state[..]].concat().into());
        host.addresses.is_unsaved = false;
    }

    /// For the disk that a restore writes. Its map places no lane, so the first controller asks every node for its logs.
    pub fn of_restored_region(promised: Incarnation, births: Births, retired: BTreeSet<Origin>) -> Bytes {
        let map =
            Map { version: Version { incarnation: promised, number: 1 }, births, retired, ..Map::default() };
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
    promised: Incarnation,
    version: Version,
    controllers: Vec<Member>,
    nodes: BTreeMap<NodeId, (NodeInfo, Service)>,
    /// Each with the member that was about to leave it.
    lanes: Vec<(Placement, Option<NodeId>)>,
    births: Births,
    retired: BTreeSet<Origin>,
    baseline: Trailing<Baseline>,
}

impl From<HardStateV1> for HardState {
    fn from(old: HardStateV1) -> Self {
        let HardStateV1 { promised, version, controllers, nodes, lanes, births, retired, baseline } = old;
        let lanes = lanes.into_iter().map(|(placement, _)| placement).collect();
        let map = Map { version, controllers, nodes, lanes, births, retired, ..Map::default() };
        Self { promised, map, baseline: baseline.0, ..Self::default() }
    }
}
