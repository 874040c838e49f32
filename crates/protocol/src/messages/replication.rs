//! Between the replicas of one lane: records, acks, sealing and catch-up.

use std::collections::BTreeMap;

use bytes::Bytes;
use sennit_wire::{
    BootId, Cutoffs, EpochVector, Generation, Index, Origin, Position, Record, Rope, StreamState, Wire,
};

use super::retention::RetentionMessage;
use crate::state::{AdmittedHistories, Archives, GenerationHistory, Holds, RecentBoots, RunName, TrimPoint};

/// Between the replicas of one lane. A replica ignores generations older than its own.
#[derive(Clone, Debug, Wire)]
pub struct ReplicaMessage {
    pub generation: Generation,
    pub body: ReplicationMessage,
}

#[derive(Clone, Debug, Wire)]
pub enum ReplicationMessage {
    /// From a head: take no further part in older generations, and say where your log ends.
    Seal,
    LogStatus(LogStatus),
    /// From a recovering head whose log is not the best, or a node that is to repair history: send me what I lack.
    Fetch(LogStatus),
    /// From a head to a follower that stands still: by now you should have all of this.
    AckProbe(AckProbe),
    /// From a follower that has just joined, or that was probed and has less: send me what I lack.
    CatchUpRequest {
        log: LogStatus,
        catch_ups: u32,
    },
    CatchUp(Box<CatchUp>),
    Replicate(Replicate),
    /// From a head with no record to send: the log is committed through this index.
    Commit(Index),
    Ack(Ack),
    /// To the head: the newest epoch of each origin that this follower has wholly on disk.
    Copied(Box<EpochVector>),
    /// From a node outside the lane that holds some of its records: what is committed, and what is trimmed?
    CommitQuery,
    CommitInfo(Box<CommitInfo>),
    /// From a member that lacks a run of the lane's idempotency keys, to any node.
    KeyRunRequest(RunName),
    KeyRun {
        name: RunName,
        /// None if the sender lacks it too.
        body: Option<Bytes>,
    },
    Retention(RetentionMessage),
    /// Takes the place of a `CatchUp`, a `CommitInfo` or a `TrimScanned` that has much of the lane's state in it.
    CatchUpPart(CatchUpPart),
    CatchUpPartRequest {
        id: u64,
        offset: u64,
    },
    /// From the controller, to a node that is to join the lane: fetch its state first, and follow its changes.
    Prefetch,
    /// From such a node, to every member.
    KeepChanges,
}

/// Which message is being sent in parts. Two replicas have one transfer of each at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub(crate) enum Subject {
    CatchUp,
    CommitInfo,
    TrimScanned(Origin),
}

/// Some of an encoded [`ReplicationMessage`]. One with no bytes offers it.
#[derive(Clone, Debug, Wire)]
pub(crate) struct CatchUpPart {
    pub subject: Subject,
    /// No lane waits for it.
    pub is_background: bool,
    /// Drawn at random for each transfer.
    pub id: u64,
    pub total_bytes: u64,
    pub offset: u64,
    pub bytes: Rope,
}

/// Asks a follower whose acks have stopped whether it has lost a record. It is sent behind those records on the same
/// stream, so a follower that is only slow has them all by then.
#[derive(Clone, Copy, Debug, Wire)]
pub(crate) struct AckProbe {
    pub newest: Index,
    /// How many catch-ups the follower has been sent, to be echoed. An answer from before the last
    /// one is out of date.
    pub catch_ups: u32,
}

/// A record for a follower, and the commit index. Without a record it is a keep-alive.
#[derive(Clone, Debug, Wire)]
pub struct Replicate {
    pub record: Option<Record>,
    pub committed: Index,
    /// The head's newest barrier, to be echoed.
    pub barrier: u64,
    /// How many more followers it is to be passed on to.
    pub hops: u8,
}

/// A follower has fsynced the head's log through `index`. Acks may be repeated or reordered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Ack {
    pub index: Index,
    pub barrier: u64,
    pub room: Room,
    /// It wants to hear of each commit at once.
    pub has_readers: bool,
}

/// Which appends a disk has room for. The less room, the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub(crate) enum Room {
    #[default]
    Any,
    /// The disk counts as full, but takes [control records](sennit_wire::Shard::is_control).
    ControlOnly,
    Nothing,
}

/// A replica's account of its log, given once it has left all older generations.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub(crate) struct LogStatus {
    pub boot_id: BootId,
    pub boots: RecentBoots,
    pub last: Position,
    pub committed: Index,
    pub commit_seen: Index,
    /// C10: the furthest record of the lane that its node has heard to be committed.
    pub heard: Position,
}

/// What one replica needs to make its log another's.
#[derive(Clone, Debug, Wire)]
pub(crate) struct CatchUp {
    pub generation_history: GenerationHistory,
    pub tip: StreamState,
    /// The state at `tip`, unless the receiver can work it out from its own records, or from `changes`.
    pub state: Option<Rope>,
    /// The records from the receiver's tip to `tip`, without their entries, if the sender has kept them.
    pub changes: Vec<Record>,
    pub tail: Vec<Record>,
    pub admitted: AdmittedHistories,
    pub is_for_outsider: bool,
}

/// A member's account of the committed log, for a node outside the lane.
#[derive(Clone, Debug, Wire)]
pub(crate) struct CommitInfo {
    pub generation_history: GenerationHistory,
    pub tip: Position,
    pub trims: BTreeMap<Origin, TrimPoint>,
    pub cutoffs: BTreeMap<Origin, Cutoffs>,
    pub holds: Holds,
    /// The horizons that those trims and cutoffs were made for.
    pub expired: sennit_wire::Expired,
    pub archives: Archives,
    pub admitted: AdmittedHistories,
}
