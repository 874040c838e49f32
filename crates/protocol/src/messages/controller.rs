//! Between a region's nodes and its controller: heartbeats, maps, Raft, bootstrap and probes.

use std::time::Duration;

use bytes::Bytes;
use sennit_wire::{BootId, Lane, NodeId, NodeInfo, Origin, Position, Wire};

use crate::state::{ClusterMap, Comparison, ControllerEpoch, MapVersion, RegionUuids, SeenCommits, Timeline};

#[derive(Clone, Debug, Wire)]
pub enum ControlMessage {
    Heartbeat(Box<Heartbeat>),
    /// An agreed map, from anyone who has it.
    Map(Box<ClusterMap>),
    /// The leader's answer to a heartbeat.
    /// With the leader's `replicas`, which is in force while the nodes' settings differ, and the moves for balance that the
    /// region has yet to earn, from which the next leader goes on.
    Leading(ControllerEpoch, u8, u16),
    /// With that answer, if the node's weight has changed: what a byte counts for on it, in percent.
    Weight(u16),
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
    pub region_uuids: RegionUuids,
}

/// What a node says of its own condition.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct NodeHealth {
    /// The splits that its serving replicas have committed, and that its map lacks.
    pub new_splits: Vec<sennit_wire::Split>,
    /// It wants no lanes: it is stopping, or has records that some lane has gone on without.
    pub leaving: bool,
    /// How long its present write to disk has taken.
    pub disk_busy_ms: u64,
    pub disk_full: bool,
    /// Its disk has been full, and has regained so little room that lanes would soon fill it again.
    pub is_cramped: bool,
    /// A large message to it or from it is slow to arrive, and is making progress.
    pub is_transferring: bool,
    pub vitals: Vitals,
    /// From the prober: for how long each node that is set aside has passed its probes.
    pub passing_ms: Vec<(NodeId, u64)>,
    /// Every lane of which it has any records, in order.
    pub lanes: Vec<ReplicaStatus>,
    /// Its disk is busy with large states, or just was, and is fast enough.
    pub is_writing_state: bool,
    pub bucket: BucketAccess,
    /// Its cluster file [lacks a region](crate::context::RemoteRegions::lacks_region).
    pub lacks_region: bool,
    /// The nodes of its region whose inventories have stopped coming, or never came.
    pub unheard: Vec<NodeId>,
    /// It has a backlog to receive, or its lanes have old entries that a region within reach has yet to admit.
    pub is_behind: bool,
    /// What a leader last told it.
    pub weight_percent: u16,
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
    /// A new member should fetch the state before it joins.
    pub has_large_state: bool,
    /// From a node that has been told to.
    pub prefetch: Option<PrefetchStatus>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub(crate) enum PrefetchStatus {
    Fetching,
    /// The next part is overdue, though it may be on its way.
    Slow,
    Stalled,
    /// It has the state on disk, and lacks only the last few changes.
    Following,
}

/// What a node has measured of its disk, and of its links inside the region. Very slow nodes are found by these.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct Vitals {
    pub sync: Option<SyncTime>,
    /// How late its ticks have lately run, at worst, and more than once.
    pub lag_us: u64,
    pub recurring_lag_us: u64,
    /// To its nearest peer. A slow node is far from all, and makes no other seem so.
    pub round_trip_us: Option<u64>,
    /// On the append path, with its queues: the mean to each peer, and the median of those.
    pub mean_round_trip_us: Option<u64>,
    /// The rate of the fastest link to it.
    pub link_bytes_per_s: Option<u64>,
    pub backlogs: Vec<LinkBacklog>,
    /// The peers whose last message had waited in a queue, and whether any peer's had not.
    pub late_senders: Vec<NodeId>,
    pub hears_any_on_time: bool,
    /// A slow message is moving to it or from it, so others may queue.
    pub is_link_full: bool,
    /// In a second: over the time that its syncs cover, and over the time that a backlog must last.
    pub work: Work,
    pub latest_work: Work,
}

#[derive(Clone, Copy, Debug, Wire)]
pub(crate) struct SyncTime {
    /// What two thirds of the recent samples exceeded.
    pub floor_us: u64,
    pub latest_us: u64,
}

/// A link to this node that is not keeping up with its sender.
#[derive(Clone, Copy, Debug, Wire)]
pub(crate) struct LinkBacklog {
    pub from: NodeId,
    pub lasted_ms: u64,
    pub bytes_per_s: u64,
}

/// Bytes that a node has received, sent and written, and the messages and requests that it has handled.
#[derive(Clone, Copy, Debug, Default, Wire)]
pub(crate) struct Work {
    pub received: u64,
    pub sent: u64,
    pub written: u64,
    pub messages: u64,
}

impl Work {
    pub fn highest(self, other: Self) -> Self {
        self.combine(other, u64::max)
    }

    pub fn rate_since(self, before: Self, elapsed: Duration) -> Self {
        self.combine(before, |now, before| (now.saturating_sub(before) as f64 / elapsed.as_secs_f64()) as u64)
    }

    /// Whether it is more, of any kind, than so many times the other.
    pub fn exceeds(self, times: f64, other: Self) -> bool {
        let excess = self.combine(other, |own, other| own.saturating_sub((times * other as f64) as u64));
        [excess.received, excess.sent, excess.written, excess.messages] != [0; 4]
    }

    fn combine(self, other: Self, each: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            received: each(self.received, other.received),
            sent: each(self.sent, other.sent),
            written: each(self.written, other.written),
            messages: each(self.messages, other.messages),
        }
    }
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
    /// Marks an election that the leader itself asked for.
    pub context: Bytes,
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
