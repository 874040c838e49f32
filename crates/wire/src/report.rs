//! What a node says about itself, for `sennit status` and for metrics.

use crate::{
    BootId, Damage, Epoch, Generation, Lane, NodeId, Origin, PerOrigin, RegionSettings, Routes, Shard, Stamp,
    StreamState, Wire,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Report {
    pub node: NodeId,
    /// The protocol version that it writes and sends to other nodes, and the newest that its program could.
    pub version: u32,
    pub max_version: u32,
    /// The node's wall clock.
    pub wall_ms: u64,
    /// These nine are filled in by the process around the protocol.
    pub pid: u32,
    pub cpu_ms: u64,
    pub peak_rss_bytes: u64,
    pub files: Vec<FileSetting>,
    /// Those of its files that have changed since it started, and that it cannot take up.
    pub refused_files: Vec<String>,
    /// Its tokens or its certificate have just changed on disk, and it has yet to take them up or refuse them.
    pub has_unread_files: bool,
    /// Its pools of connections that have refused one in the last minute, as the metrics name them.
    pub full_pools: Vec<String>,
    /// For each node that turns this one away for its version: its region, and the version that it speaks.
    pub other_versions: Vec<(Origin, u32)>,
    pub twins: Vec<TwinReport>,
    /// The nodes of its region that it does not hear, or hears only by a detour.
    pub unheard: Vec<NodeId>,
    /// The region's settings, as this node has learned them.
    pub settings: RegionSettings,
    pub routes: Routes,
    pub controller: ControllerReport,
    pub disk: DiskReport,
    pub bucket: BucketReport,
    /// The lanes that this node is a replica of.
    pub replicas: Vec<ReplicaReport>,
    /// The other regions.
    pub regions: Vec<RegionReport>,
    pub history: HistoryReport,
    pub scheduler: SchedulerReport,
    pub totals: Totals,
    /// Whether nothing expires until an operator confirms the settings. Only the epoch lane's head is sure to know.
    pub is_retention_suspended: bool,
    /// At the same head: how far each origin's entries have expired under the present `retain_age`.
    pub age_horizon: PerOrigin<Stamp>,
    /// At the same head: the region's log is as large as its `retain_bytes`.
    pub has_retain_bytes: bool,
    /// Some living region has been founded that this node's cluster file lacks, so it frees nothing.
    pub lacks_region: bool,
    /// Whether the region is new, and has yet to catch up on the others' topics and writers' names. The same head knows.
    pub is_joining: bool,
    /// Only the epoch lane's head has one.
    pub erasure: Option<crate::ErasureReport>,
    /// The purge that this node's disk has finished, or zero.
    pub purged: u64,
}

impl Report {
    /// Whether the node answers clients, but cannot write its promise to a new controller, and so awaits itself.
    pub fn is_disk_hung(&self) -> bool {
        self.controller.awaited.contains(&self.node) && self.disk.busy_ms >= 1000
    }

    /// The age of the oldest entry on this node's lanes that another region is not known to have admitted.
    pub fn lag_ms(&self, to: Origin) -> u64 {
        let Some(region) = self.regions.iter().find(|region| region.origin == to) else { return 0 };
        let missing = self.replicas.iter().filter_map(|replica| replica.oldest_after(region.admitted));
        missing.map(|oldest| oldest.age_ms).max().unwrap_or(0)
    }
}

/// A process that this node has refused, because another was running under the same name.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct TwinReport {
    pub name: String,
    /// The IP address that it called from.
    pub host: String,
    /// How long ago it last called.
    pub age_ms: u64,
}

/// Something in one of a node's files that must be the same on other nodes.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct FileSetting {
    pub file: NodeFile,
    /// These two are for people, as in `tuning.replicas` and `3`.
    pub name: String,
    pub value: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub enum NodeFile {
    /// It must agree with those of the node's region. The other two must agree in the whole cluster.
    Config,
    Cluster,
    Tokens,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct ControllerReport {
    /// The leader, if one has been heard from lately.
    pub leader: Option<NodeId>,
    pub members: Vec<NodeId>,
    /// With no leader: the nodes that must return, or be forgotten, before one can be formed again.
    pub awaited: Vec<NodeId>,
    pub draining: Vec<NodeId>,
    /// Nodes that have been slow, and get no lanes until they pass probes.
    pub set_aside: Vec<NodeId>,
    /// What a byte counts for on this node. It is over 100 if the node has been late, and so gets less load.
    pub weight_percent: u16,
    pub forgotten: Vec<NodeId>,
    /// Nodes that are down and are not waited for: on an operator's word, and after `exclude_after`.
    pub excluded: Vec<NodeId>,
    pub timed_out: Vec<NodeId>,
    /// Whether this node knows the region to have been founded. One with an empty disk does not,
    /// until it hears from one that does.
    pub founded: bool,
    /// The nodes that have another history of the region than this one.
    pub diverged: Vec<NodeId>,
    /// Whether this node serves nothing because of them.
    pub is_stopped: bool,
    /// The regions that hold entries of this one which it has lost. While there are any, it serves
    /// no appends.
    pub regions_ahead: Vec<Origin>,
    /// How many replicas each lane should have.
    pub replicas_wanted: u8,
    /// The region takes no appends, because it is being retired.
    pub is_retiring: bool,
    /// The lanes that keep changing generations.
    pub churning_lanes: Vec<Lane>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct DiskReport {
    pub used_bytes: u64,
    pub free_bytes: u64,
    /// Since this process started.
    pub written_bytes: u64,
    pub syncs: u64,
    /// Places found damaged since this process started.
    pub damage_found: u64,
    /// Reads that the operating system has failed since this process started.
    pub read_errors: u64,
    /// One of them was within the last minute.
    pub is_failing_reads: bool,
    /// Appends are being refused for want of space.
    pub full: bool,
    /// It has been full, and has regained too little room to be given lanes again.
    pub is_cramped: bool,
    /// How long the write in progress has taken so far.
    pub busy_ms: u64,
}

/// One node's use of its region's bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct BucketReport {
    /// Whether the node has one.
    pub is_set: bool,
    /// Of the lanes that it leads: the longest that anything has been waiting to be in the backup.
    pub lag_ms: u64,
    /// Whether that is much longer than `upload_after` explains.
    pub is_behind: bool,
    /// The region has objects, and the bucket that this node sees lacks its identity, or did until a moment ago.
    pub lacks_identity: bool,
    /// How many records it has found to be missing from the bucket, or damaged there.
    pub lost_records: u64,
    /// These four count since the process started.
    pub requests: BucketRequests,
    pub uploaded_bytes: u64,
    pub downloaded_bytes: u64,
    pub errors: u64,
    /// The last of those errors, if it was within ten seconds.
    pub error: Option<String>,
    /// Why the region changes nothing in the bucket, and the first lane that shows it. `lacks_identity` is set too.
    pub mismatch: Option<(Lane, BucketMismatch)>,
    /// It has read every object of the lanes that it leads within this time. None if it has yet to.
    pub scrub_age_ms: Option<u64>,
    /// Of the lanes that it leads: the lost records that every node of every living region has said that it lacks, or has trimmed in part.
    pub unrepairable: Vec<Damage>,
    /// Of those lanes: the untrimmed records whose loss an operator has accepted.
    pub accepted: Vec<Damage>,
    /// The request asked for a later check of the bucket than one of those lanes has had.
    pub is_unchecked: bool,
    /// The region's disks were copied or moved, so the bucket may be the original's. `lacks_identity` is set too.
    pub is_inherited: bool,
}

/// How many requests a node has made of its bucket. Each page of a listing counts, and a request's quick retries do not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub struct BucketRequests {
    pub get: u64,
    pub put: u64,
    pub list: u64,
    pub delete: u64,
}

impl std::ops::AddAssign for BucketRequests {
    fn add_assign(&mut self, other: Self) {
        self.get += other.get;
        self.put += other.put;
        self.list += other.list;
        self.delete += other.delete;
    }
}

/// How a bucket differs from what a lane's log accounts for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub enum BucketMismatch {
    /// It is an old copy of the region's bucket, or was rolled back.
    Behind,
    /// It has a backup of records that the log lacks.
    Foreign,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct ReplicaReport {
    pub lane: Lane,
    pub generation: Generation,
    pub head: bool,
    /// Why the replica is not serving in this generation, if it is not.
    pub waiting: Option<String>,
    /// It has just joined, and has yet to get the idempotency keys or the newest remote entries.
    pub learner: bool,
    /// The lane's records that nobody has.
    pub damaged: Vec<Damage>,
    /// The last such loss that this process has gone on without, on an operator's order.
    pub last_accepted: Option<Damage>,
    /// The newest committed local record.
    pub tip: StreamState,
    /// At the head: for each shard with an open reservation, the oldest.
    pub reservations: Vec<ReservationReport>,
    pub copies: Vec<CopyReport>,
    /// How many idempotency keys the lane remembers, and how many it has room for.
    pub keys: u64,
    pub key_capacity: u64,
    /// Its table of idempotent producers is full, and none of them has been idle for long enough to forget.
    pub refuses_producers: bool,
    /// For each origin that the lane has trimmed, the last record dropped.
    pub trimmed: Vec<(Origin, StreamState)>,
    /// For each origin, the cutoff of the shards that have the region's retention, if some topic outlasts that.
    pub expired: PerOrigin<Stamp>,
    /// The local entries that some other region is not known to have admitted, oldest first.
    pub unshipped: Vec<UnshippedReport>,
    /// The entries through this epoch were written before this process joined the lane, so only their dates give their age.
    #[wire(since = 7)]
    pub untimed_through: Epoch,
    /// At the head, in a region that is being retired: the epoch of the lane's last append, once it can have no other.
    pub final_epoch: Option<Epoch>,
    /// A split has given the lane shards, and it takes no appends until its parent has handed them over.
    pub awaits_handover: bool,
}

impl ReplicaReport {
    /// The oldest local entries that a region lacks, if it has admitted no more than this epoch.
    pub fn oldest_after(&self, admitted: Epoch) -> Option<&UnshippedReport> {
        self.unshipped.iter().find(|it| it.through > admitted)
    }
}

/// A lane's entries in the epochs after those of the one before, up to and including `through`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub struct UnshippedReport {
    pub through: Epoch,
    /// How long ago the first of them was written.
    pub age_ms: u64,
    /// How many entries the lane had before that one.
    pub entries_before: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct ReservationReport {
    pub shard: Shard,
    pub coordinator: Lane,
    pub age_ms: u64,
}

/// A replica's copy of one remote stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct CopyReport {
    pub origin: Origin,
    pub tip: StreamState,
    /// The newest record that a source has said it has.
    pub offered: StreamState,
    /// The region that is feeding it, if any is answering.
    pub source: Option<Origin>,
    pub source_node: Option<NodeId>,
    pub waits_for: CopyWait,
}

/// What keeps a copy that is behind from going faster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub enum CopyWait {
    /// The node that sends it, or the link from there.
    #[default]
    Source,
    /// This node has slowed it, because appends were queueing.
    Pacer,
    /// Its records have arrived, and are not yet stored.
    Disk,
}

impl CopyWait {
    pub fn name(self) -> &'static str {
        match self {
            Self::Source => "source",
            Self::Pacer => "pacer",
            Self::Disk => "disk",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct RegionReport {
    pub origin: Origin,
    /// What this node's cluster file calls it.
    #[wire(since = 7)]
    pub name: Option<String>,
    pub reachable: bool,
    /// The newest of our epochs that it is known to have admitted.
    pub admitted: Epoch,
    pub retired: bool,
    /// It answers, but it or we have been created anew since we first met.
    pub is_recreated: bool,
    /// This region has met it, and will accept no other under its name.
    pub met: bool,
    /// It has admitted another history of this origin than we have, so its entries are not admitted.
    pub disagrees_about: Option<Origin>,
    /// It is out of reach of this node, and of the region of every node that has lately pinged this one.
    pub has_no_path: bool,
    /// How long ago this node last heard from it, directly or not. None if it has not since it started.
    pub silent_ms: Option<u64>,
}

impl RegionReport {
    /// The node's name for the region, if that cluster file has another name in its place.
    pub fn other_name(&self, cluster: &crate::Cluster) -> Option<&str> {
        let listed = &cluster.region(self.origin)?.name;
        self.name.as_deref().filter(|name| name != listed)
    }
}

/// The region's history, by this node's range map. A range is consecutive records that the same nodes hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct HistoryReport {
    /// Whether it has the inventories of every lane's members, and every copy that a range needs is verified.
    /// If not, it may miss a range that is short.
    pub is_complete: bool,
    /// The size of the map: how many ranges the nodes hold between them.
    pub ranges: u64,
    /// The ranges that fewer than `replicas` running nodes hold.
    pub short_ranges: u64,
    pub short_bytes: u64,
    /// Those of them that none holds.
    pub unavailable_ranges: u64,
    /// The ranges that would be short without the nodes that are draining.
    pub unkept_ranges: u64,
    /// This node's ranges that would be short without it. A drain is over when there are none.
    pub needed_ranges: u64,
    pub needed_bytes: u64,
    /// The nodes of its region that it does not hear from. What they hold is not counted.
    pub unheard: Vec<NodeId>,
    /// The lanes that have lost records which this node holds.
    pub diverged_lanes: Vec<Lane>,
    /// The inventories that these counts were made from.
    pub inventories: Vec<(NodeId, InventoryVersion)>,
    /// This node still has the copies in its inventories from this one on. It is None while it may be about to release some.
    pub holds_since: Option<InventoryVersion>,
}

/// The life of a process, and how many times its inventory has changed.
pub type InventoryVersion = (BootId, u64);

/// The rates that backlogs, repair and replays are held to, and the queues that set those rates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct SchedulerReport {
    pub egress_bytes_per_s: u64,
    pub ingress_bytes_per_s: u64,
    pub compaction_bytes_per_s: u64,
    pub egress_delay_us: u64,
    pub ingress_delay_us: u64,
    /// How long its heads let appends gather. It is zero while they write them at once.
    pub batch_delay_us: u64,
    /// On the append path, with its queues: the mean to each peer, and the median of those. None in a lull.
    pub peer_round_trip_us: Option<u64>,
}

/// Counts since this process started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Totals {
    /// Entries stamped by this node's heads.
    pub entries: u64,
    pub entry_bytes: u64,
    pub atomic_entries: u64,
    /// Conditional appends that found a tag busy, and went on to lock their lanes one at a time.
    pub guard_fallbacks: u64,
    pub refusals: u64,
    pub duplicates: u64,
    pub read_bytes: u64,
    pub shipped_bytes: u64,
    /// History that was copied to this node, to repair or to merge it.
    pub repaired_bytes: u64,
    /// Generations that this node has opened as a head.
    pub generations: u64,
}
