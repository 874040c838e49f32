//! The map: all that a region's controller has decided. Every node keeps the newest on its disk.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{
    BootId, Cluster, Generation, Lane, Layout, NodeId, NodeInfo, OffsetNumberings, Origin, PerOrigin,
    Position, RegionUuid, RestoredNumbering, Route, Routes, Splits, Wire,
};

use super::ancestry::{Ancestry, Timeline};
use crate::signing_key::SigningKey;

/// One life of a region's controller. It is the high bits of every generation that it issues: a
/// count, and then some random bits so that two lives seldom share a number. The higher need not
/// descend from the lower: see [`Ancestry`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub(crate) struct ControllerEpoch(u64);

impl ControllerEpoch {
    const RANDOM_BITS: u32 = 16;

    pub fn of(generation: Generation) -> Self {
        Self(generation.controller_epoch())
    }

    pub fn next(self, random: u16) -> Self {
        Self(((self.0 >> Self::RANDOM_BITS) + 1) << Self::RANDOM_BITS | u64::from(random))
    }

    /// A generation to count from. It leaves at least half of the count.
    pub fn base(self, random: u32) -> Generation {
        Generation(
            (self.0 << Generation::COUNT_BITS) + u64::from(random) % (1 << (Generation::COUNT_BITS - 1)),
        )
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub(crate) struct MapVersion {
    pub controller_epoch: ControllerEpoch,
    pub number: u64,
}

/// One process of one node: its id, and its boot id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub(crate) struct Member {
    pub node: NodeId,
    pub boot_id: BootId,
}

/// A generation's members, the head first.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub(crate) struct ReplicaSet {
    pub generation: Generation,
    pub members: Vec<Member>,
}

impl ReplicaSet {
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().map(|member| member.node)
    }

    fn has_same_members(&self, other: &Self) -> bool {
        self.members.len() == other.members.len()
            && self.members.iter().all(|member| other.members.contains(member))
    }
}

/// Where one lane is.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub(crate) struct Placement {
    pub replica_set: ReplicaSet,
    /// The newest generation known to have committed a record.
    pub active: Generation,
    /// Every earlier generation from that one on. The head must account for each.
    pub earlier: Vec<ReplicaSet>,
    /// An operator has let the lane go on from the best log that can be found.
    pub overruled: bool,
    /// A record that some node knew to be committed when the lane last moved, or a controller was formed. The head must have it (C10).
    #[wire(since = 5)]
    pub committed: Position,
    /// The newest generation that was allowed to open by an overrule.
    #[wire(since = 7)]
    pub last_overruled: Generation,
    /// Its [`LaneNumbering`](sennit_wire::LaneNumbering). The lane's own log could lose that.
    #[wire(since = 7)]
    pub numbering: u32,
}

impl Placement {
    /// For a lane of which no map knows. In case a disk does, every node must be heard from.
    pub fn first(base: Generation, members: Vec<Member>, nodes: impl Iterator<Item = NodeId>) -> Self {
        let generation = Generation(base.0 + 1);
        let everyone = ReplicaSet {
            generation,
            members: nodes.map(|node| Member { node, boot_id: BootId(0) }).collect(),
        };
        let replica_set = ReplicaSet { generation, members };
        Self {
            replica_set,
            active: Generation(0),
            earlier: vec![everyone],
            overruled: false,
            committed: Position::default(),
            last_overruled: Generation(0),
            numbering: 0,
        }
    }

    /// Moves the lane to its next generation, which is above the controller's [base](ClusterMap::base).
    pub fn reconfigure(&mut self, base: Generation, members: Vec<Member>) {
        let generation = Generation(self.generation().max(base).0 + 1);
        let replaced = std::mem::replace(&mut self.replica_set, ReplicaSet { generation, members });
        // Whoever vouches for the later of two like replica sets vouches for the earlier.
        self.earlier.retain(|replica_set| {
            replica_set.generation == self.active || !replica_set.has_same_members(&replaced)
        });
        self.earlier.push(replaced);
        if self.overruled {
            self.last_overruled = generation;
        }
    }

    /// C10: no head may open the lane without this record, which some node has heard to be committed. Only an overrule
    /// gives it up, since only that tells readers. Excluding or forgetting a member does not.
    pub fn require(&mut self, heard: Position, ancestry: &Ancestry) {
        if heard.generation <= self.generation()
            && ancestry.may_include(ControllerEpoch::of(heard.generation))
        {
            self.committed = self.committed.max(heard);
        }
    }

    /// Notes that a generation has committed a record, which accounts for all before it.
    pub fn confirm(&mut self, generation: Generation) {
        if self.active < generation && generation <= self.generation() {
            (self.active, self.overruled) = (generation, false);
            let is_present = generation == self.generation();
            self.earlier.retain(|replica_set| !is_present && replica_set.generation >= generation);
        }
    }

    fn assert_is_followed_by(&self, lane: Lane, next: &Self) {
        assert!(next.active >= self.active, "C4: lane {lane}: its active generation went back");
        if next.replica_set != self.replica_set {
            assert!(next.generation() > self.generation(), "C2: lane {lane} changed within a generation");
            assert_eq!(next.earlier.last(), Some(&self.replica_set), "C4: lane {lane} forgot a generation");
        }
    }

    /// Whether the lane may not open on that replica set's empty disks. If no generation is known to have committed
    /// anything, the first still may have, since the map may be an old copy.
    pub fn needs_a_disk_of(&self, replica_set: &ReplicaSet) -> bool {
        let has_processes = |it: &&ReplicaSet| it.members.iter().all(|member| member.boot_id != BootId(0));
        match self.active {
            Generation(0) => self.earlier.iter().find(has_processes) == Some(replica_set),
            active => replica_set.generation == active,
        }
    }

    pub fn is_active(&self) -> bool {
        self.active == self.generation()
    }

    pub fn generation(&self) -> Generation {
        self.replica_set.generation
    }

    pub fn head(&self) -> Member {
        self.replica_set.members[0]
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.replica_set.nodes()
    }

    pub fn without(&self, node: NodeId) -> Vec<Member> {
        self.replica_set.members.iter().copied().filter(|member| member.node != node).collect()
    }

    /// Whether some process of the node is a member.
    pub fn has_node(&self, node: NodeId) -> bool {
        self.nodes().any(|member| member == node)
    }

    pub fn includes(&self, member: Member) -> bool {
        self.replica_set.members.contains(&member)
    }
}

/// For each origin, the random number that its region drew when it was created, once that is known.
/// A region made anew under the same name draws another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct RegionUuids(pub PerOrigin<RegionUuid>);

impl RegionUuids {
    pub fn is_known(&self, origin: Origin) -> bool {
        self.0[origin].is_known()
    }

    pub fn is_same(&self, other: &Self, origin: Origin) -> bool {
        self.is_known(origin) && self.0[origin] == other.0[origin]
    }

    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.0.iter().any(|(origin, region_uuid)| other.is_known(origin) && other.0[origin] != region_uuid)
    }

    /// The first region UUID heard of is the one that counts.
    pub fn fill_from(&mut self, other: &Self) {
        for (origin, region_uuid) in other.0.iter() {
            if !self.is_known(origin) {
                self.0[origin] = region_uuid;
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub(crate) enum NodeState {
    #[wire(tag = 0)]
    Serving,
    #[wire(tag = 1)]
    Draining,
    #[wire(tag = 2)]
    Forgotten,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct ClusterMap {
    pub version: MapVersion,
    /// It ends with the version's controller epoch.
    pub ancestry: Ancestry,
    /// The members of the controller.
    pub controllers: Vec<Member>,
    pub nodes: BTreeMap<NodeId, (NodeInfo, NodeState)>,
    /// Indexed by lane, or empty until the first placing.
    pub lanes: Vec<Placement>,
    pub region_uuids: RegionUuids,
    pub retired: BTreeSet<Origin>,
    /// Nodes that are down, and are not waited for. A node leaves this list when it returns.
    pub excluded: BTreeMap<NodeId, Exclusion>,
    /// Nodes that have shown another history of the region. One leaves this list when it shows ours.
    pub diverged: BTreeSet<NodeId>,
    /// Nodes that have slowed their lanes down. They get none until they have passed probes.
    pub set_aside: BTreeSet<NodeId>,
    /// The regions whose copies of our streams have been compared with our logs since this
    /// controller was formed, and are prefixes of them. See [`crate::region::rollback`].
    /// It has this region itself as the mark of [`Self::is_retired_by_someone`].
    pub verified_regions: BTreeSet<Origin>,
    /// The regions that hold records of ours which we have lost.
    pub regions_ahead: BTreeSet<Origin>,
    /// Nothing reads this. Stored maps have it.
    #[wire(since = 5)]
    pub cut_off: BTreeSet<NodeId>,
    /// The regions that have been heard to have retired this one, and are believed.
    #[wire(since = 5)]
    pub retired_by: BTreeSet<Origin>,
    /// That of the first leader which found the map without one.
    #[wire(since = 5)]
    pub signing_key: Option<SigningKey>,
    /// An operator has begun to retire this region, so it takes no appends (C11).
    #[wire(since = 6)]
    pub is_retiring: bool,
    /// The buckets that the region had when its disks were copied or moved. They may be the original's (O17).
    #[wire(since = 6)]
    pub inherited_buckets: BTreeSet<String>,
    /// One bit for each origin that was founded before this region (K5).
    #[wire(since = 7)]
    pub elders: u16,
    /// The retired regions of which the survivors have once agreed that no more will turn up.
    #[wire(since = 7)]
    pub written_off: BTreeSet<Origin>,
    /// How often the region has been restored from a bucket. It is zero if an older release made the last restore.
    #[wire(since = 7)]
    pub restores: u32,
    /// A region that is added to a restored cluster takes it from the others.
    #[wire(since = 8)]
    pub restored_numbering: RestoredNumbering,
    /// Set as the region is founded, when no reader can hold an offset of its numbered shards.
    #[wire(since = 8)]
    pub has_shards_apart: bool,
    /// How many data lanes an operator has asked for, here or in another region. Zero until then.
    #[wire(since = 8)]
    pub wanted_lanes: u16,
    /// Those that some lane has committed. They are here too for nodes that have no lane, and for a lane that loses its log.
    #[wire(since = 8)]
    pub splits: Splits,
    /// The node that Kafka's clients are told leads each lane, indexed by lane. It is empty if no node has that port.
    #[wire(since = 9)]
    pub brokers: Vec<NodeId>,
    /// Like `has_shards_apart`, for the topics that are not numbered apart in every region.
    #[wire(since = 9)]
    pub has_topics_apart: bool,
}

/// Who decided to go on without a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub(crate) enum Exclusion {
    /// An operator, with `sennit admin exclude`.
    #[wire(tag = 0)]
    Manual,
    /// The controller, after `exclude_after`.
    #[wire(tag = 1)]
    Automatic,
}

impl Exclusion {
    /// How many of a lane's own disks must answer before it goes on without the node. With nobody
    /// to vouch for the disks, there must be a second in case one is an old copy.
    pub fn min_disks(self) -> usize {
        match self {
            Self::Manual => 1,
            Self::Automatic => 2,
        }
    }
}

impl ClusterMap {
    /// Whether some region has retired this one, which is `home`. It is for when `retired_by` cannot say which.
    /// The mark can mean nothing else, since no region is compared with itself.
    pub fn is_retired_by_someone(&self, home: Origin) -> bool {
        self.verified_regions.contains(&home)
    }

    pub fn set_retired_by_someone(&mut self, home: Origin, is_retired: bool) {
        self.verified_regions.remove(&home);
        self.verified_regions.extend(is_retired.then_some(home));
    }

    /// Checks a plan before it is proposed. A failure stops only the leader, and nobody has acted on the plan.
    pub fn assert_is_followed_by(&self, next: &Self, min_members: usize) {
        let version = MapVersion { number: self.version.number + 1, ..self.version };
        assert_eq!(next.version, version, "C2: the next map's version");
        assert!(next.lanes.len() >= self.lanes.len(), "C2: a map dropped a lane");
        assert!(next.retired.is_superset(&self.retired), "C2: a retired region came back");
        assert!(
            next.is_retiring || !self.is_retiring || !next.retired.is_empty(),
            "C11: a map forgot that its region is being retired"
        );
        assert!(
            self.nodes_in(NodeState::Forgotten).all(|it| next.is_forgotten(it)),
            "C2: a forgotten node came back"
        );
        assert!(next.regions_ahead.is_superset(&self.regions_ahead), "C7: a map forgot a rollback");
        let is_kept = |(origin, region_uuid)| next.region_uuids.0[origin] == region_uuid;
        assert!(self.region_uuids.0.iter().all(is_kept), "C8: a region's UUID changed");
        for (lane, placement) in next.placements() {
            let before = self.placement(lane);
            before.inspect(|before| before.assert_is_followed_by(lane, placement));
            if before.is_none_or(|before| before.generation() != placement.generation()) {
                let (nodes, members) =
                    (BTreeSet::from_iter(placement.nodes()), &placement.replica_set.members);
                assert_eq!(nodes.len(), members.len(), "C3: lane {lane} has a node twice");
                assert!(members.len() >= min_members, "C3: lane {lane} has only {members:?}");
            }
        }
    }

    /// The generation that its controller counts from.
    pub fn base(&self) -> Generation {
        let controller_epoch = self.version.controller_epoch;
        self.ancestry.base_of(controller_epoch).unwrap_or(controller_epoch.base(0))
    }

    /// The name of a controller in [`Routes::version`].
    pub fn controller_name(&self, controller_epoch: ControllerEpoch) -> u64 {
        self.ancestry.base_of(controller_epoch).map_or(controller_epoch.0, |base| base.0)
    }

    pub fn routes_version(&self) -> (u64, u64) {
        (self.controller_name(self.version.controller_epoch), self.version.number)
    }

    pub fn placement(&self, lane: Lane) -> Option<&Placement> {
        self.lanes.get(usize::from(lane.0))
    }

    pub fn placements(&self) -> impl Iterator<Item = (Lane, &Placement)> {
        (0..).map(Lane).zip(&self.lanes)
    }

    pub fn has_history(&self) -> bool {
        self.lanes.iter().any(|placement| placement.active > Generation(0))
    }

    pub fn timeline(&self) -> Timeline {
        let active = self.lanes.iter().map(|placement| placement.active).max().unwrap_or_default();
        Timeline { ancestry: self.ancestry.clone(), committed: ControllerEpoch::of(active) }
    }

    pub fn nodes_in(&self, state: NodeState) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().filter(move |(_, (_, theirs))| *theirs == state).map(|(node, _)| *node)
    }

    /// All nodes but the forgotten.
    pub fn present_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.keys().copied().filter(|node| !self.is_forgotten(*node))
    }

    pub fn node_state(&self, node: NodeId) -> Option<NodeState> {
        self.nodes.get(&node).map(|(_, state)| *state)
    }

    pub fn is_serving(&self, node: NodeId) -> bool {
        self.node_state(node) == Some(NodeState::Serving)
    }

    pub fn is_forgotten(&self, node: NodeId) -> bool {
        self.node_state(node) == Some(NodeState::Forgotten)
    }

    pub fn excluded_by(&self, how: Exclusion) -> impl Iterator<Item = NodeId> {
        self.excluded.iter().filter(move |(_, theirs)| **theirs == how).map(|(node, _)| *node)
    }

    /// Whether a new controller must hear from the node, unless it has been silent for `exclude_after`.
    pub fn is_required(&self, node: NodeId) -> bool {
        !self.is_forgotten(node) && self.excluded.get(&node) != Some(&Exclusion::Manual)
    }

    pub fn name_of(&self, node: NodeId) -> String {
        self.nodes.get(&node).map_or_else(|| format!("node {node}"), |(info, _)| info.name.clone())
    }

    pub fn share_a_zone(&self, one: NodeId, other: NodeId) -> bool {
        let zone = |node| self.nodes.get(&node).map(|(info, _)| &info.zone).filter(|zone| !zone.is_empty());
        zone(one).is_some() && zone(one) == zone(other)
    }

    pub fn zone_clashes(&self, node: NodeId, others: &[Member]) -> usize {
        others.iter().filter(|other| self.share_a_zone(node, other.node)).count()
    }

    pub fn routes(&self, cluster: &Cluster) -> Routes {
        let route = |it: &Placement| Route { generation: it.generation(), replicas: it.nodes().collect() };
        Routes {
            version: self.routes_version(),
            nodes: self.present_nodes().map(|node| self.nodes[&node].0.clone()).collect(),
            lanes: self.lanes.iter().map(route).collect(),
            regions: cluster.regions.iter().map(|region| region.name.clone()).collect(),
            outage: None,
            max_entry_bytes: Some(cluster.max_entry_bytes),
            restores: self.restores,
            numberings: self.numberings(cluster.layout()),
            splits: self.splits.clone(),
            fence: Default::default(),
            wanted_lanes: self.wanted_lanes,
            open_lanes: self.open_lanes(),
            brokers: self.brokers.clone(),
        }
    }

    /// How many data lanes have committed a record, counting from the first.
    pub fn open_lanes(&self) -> u16 {
        (self.lanes.iter().take_while(|it| it.active > Generation(0)).count() as u16).saturating_sub(1)
    }

    /// A shard has the numbering of its founding lane, wherever it has gone since.
    pub fn numberings(&self, layout: Layout) -> OffsetNumberings {
        let lanes = self.lanes.iter().take(layout.founding_lanes().into()).map(|it| it.numbering).collect();
        OffsetNumberings {
            restored: self.restored_numbering,
            lanes,
            has_shards_apart: self.has_shards_apart,
            has_topics_apart: self.has_topics_apart,
        }
    }

    /// N4: gives a new numbering to every offset that an overrule of the lane may change. The epoch lane orders the other
    /// regions' entries among the region's own, on every shard.
    pub fn renumber(&mut self, layout: Layout, overruled: Lane) {
        let next = self.numberings(layout).next_for_lane().0;
        for (lane, placement) in (0..layout.founding_lanes()).map(Lane).zip(&mut self.lanes) {
            if overruled == layout.epoch_lane() || layout.founding_ancestor(overruled) == lane {
                assert!(next > placement.numbering, "N4: the numbering of lane {lane} did not rise");
                placement.numbering = next;
            }
        }
    }
}
