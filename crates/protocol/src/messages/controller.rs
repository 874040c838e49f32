//! Between a region's nodes and its controller: heartbeats, maps, Raft, bootstrap and probes.

use bytes::Bytes;
use sennit_wire::{BootId, Lane, NodeId, NodeInfo, Origin, Position, Wire};

use crate::state::{ClusterMap, Comparison, ControllerEpoch, MapVersion, RegionUuids, SeenCommits, Timeline};

#[derive(Clone, Debug, Wire)]
pub enum ControlMessage {
    Heartbeat(Box<Heartbeat>),
    /// An agreed map, from anyone who has it.
    Map(Box<ClusterMap>),
    /// The leader's answer to a heartbeat.
    /// With the leader's `replicas`, which is in force while the nodes' settings differ.
    Leading(ControllerEpoch, u8),
    Raft(ControllerEpoch, Box<RaftMessage>),
    /// Asks for a promise to have done with all earlier controller epoches.
    Prepare(ControllerEpoch),
    Promise(Box<Promise>),
    /// To a node that is set aside: write something, and send this back once it is durable.
    Probe(Probe),
    ProbeAck {
        probe: Probe,
        sync_us: u64,
    },
    /// To the sender of a large message that is slow to arrive: another part of it has.
    Receiving,
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct Promise {
    pub controller_epoch: ControllerEpoch,
    pub boot_id: BootId,
    pub map: ClusterMap,
    pub timeline: Timeline,
    pub commits: SeenCommits,
    /// Whether the node's folder or address has changed since it last followed a controller. None if it never has.
    pub has_moved: Option<bool>,
    /// The one that its disk's settings name.
    pub bucket: Option<String>,
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct Heartbeat {
    pub boot_id: BootId,
    pub info: NodeInfo,
    pub version: MapVersion,
    pub timeline: Timeline,
    pub promised: ControllerEpoch,
    pub leaderless: bool,
    /// It [knows of records](crate::context::NodeContext::knows_of_records), so the region has been founded.
    pub founded: bool,
    pub health: NodeHealth,
    pub work_bytes_per_s: u64,
    pub region_uuids: RegionUuids,
}

/// What a node says of its own condition.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct NodeHealth {
    /// It wants no lanes: it is stopping, or has records that some lane has gone on without.
    pub leaving: bool,
    /// How long its present write to disk has taken.
    pub disk_busy_ms: u64,
    pub disk_full: bool,
    /// Its disk has been full, and has regained so little room that lanes would soon fill it again.
    pub is_cramped: bool,
    /// A large message to it or from it is slow to arrive, and is making progress.
    pub is_transferring: bool,
    /// For each member of the lanes that it leads, how long that one has lately kept taking to sync records.
    pub delays_us: Vec<MemberDelay>,
    /// From the prober: for how long each node that is set aside has passed its probes.
    pub passing_ms: Vec<(NodeId, u64)>,
    /// Every lane of which it has any records, in order.
    pub lanes: Vec<ReplicaStatus>,
    /// Its disk is busy with large states, or just was, and is fast enough.
    pub is_writing_state: bool,
    /// It is sending a large record that may fill its link, so its heartbeats and acks may queue.
    pub is_sending_large_record: bool,
    pub bucket: BucketAccess,
}

/// Whether a node can use its region's bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) enum BucketAccess {
    /// Or else the region has none.
    #[default]
    Working,
    /// Every request has failed for a few seconds.
    Doubtful,
    Lacking,
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct ReplicaStatus {
    pub lane: Lane,
    /// The newest local record that the node knows to be committed.
    pub tip: Position,
    /// The lane's live traffic at this node, since its process started.
    pub received_bytes: u64,
    pub sent_bytes: u64,
    /// It is no learner.
    pub whole: bool,
    /// From a head: the members that are holding the lane up.
    pub laggards: Vec<NodeId>,
    /// From a head: appends have lately had to wait for room.
    pub is_crowded: bool,
    /// From a serving member: how each other region's copy of the lane compares with its log.
    pub remote_copies: Vec<(Origin, Comparison)>,
    /// It is fetching the lane's state in parts, or is sending it so to a member.
    pub is_moving_state: bool,
}

/// What a head reports of one member, which may be itself.
#[derive(Clone, Copy, Debug, sennit_wire::Wire)]
pub(crate) struct MemberDelay {
    pub member: NodeId,
    pub floor_us: u64,
    pub latest_us: u64,
}

#[derive(Clone, Debug, sennit_wire::Wire)]
pub(crate) struct Probe {
    pub id: u64,
    pub padding: Bytes,
}

/// A Raft message in Sennit's own encoding, so that no protobuf parser sees bytes from the network.
#[derive(Clone, Debug, Wire)]
pub(crate) struct RaftMessage {
    pub kind: u8,
    pub from: BootId,
    pub to: BootId,
    pub term: u64,
    pub log_term: u64,
    pub index: u64,
    pub commit: u64,
    pub commit_term: u64,
    pub reject: bool,
    pub reject_hint: u64,
    pub entries: Vec<RaftEntry>,
    pub snapshot: Option<RaftEntry>,
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct RaftEntry {
    pub term: u64,
    pub index: u64,
    pub changes_members: bool,
    /// An encoded map, or nothing in a new leader's first entry.
    pub map: Bytes,
}
