//! Between a head and the other nodes, about what it puts in the bucket.

use sennit_storage::{Archive, Marker, Object, Upload};
use sennit_wire::{Epoch, EpochVector, Index, Lane, Stream, TimestampLeads, Wire};

#[derive(Clone, Debug, Wire)]
pub enum ArchiveMessage {
    /// From the epoch lane's head, to a node whose inventory names another.
    Purge(Box<sennit_storage::Purge>),
    Upload(Box<UploadRequest>),
    Progress {
        stream: Stream,
        id: u64,
        progress: UploadProgress,
    },
    /// Is this object, which the head is about to commit, in the bucket that has this marker?
    LookFor {
        stream: Stream,
        object: Box<Object>,
        marker: Marker,
        is_disputed: bool,
    },
    Sighting {
        stream: Stream,
        object: Box<Object>,
        sighting: Sighting,
    },
    /// To the head of `lane`: how far does its backup go?
    BackupQuery {
        asker: Lane,
        id: u64,
        lane: Lane,
    },
    Backup {
        asker: Lane,
        id: u64,
        point: Box<BackupPoint>,
    },
}

#[derive(Clone, Debug, Wire)]
pub struct BackupPoint {
    pub lane: Lane,
    /// How far each origin's stream goes in the lane's manifest.
    pub closed: EpochVector,
    /// The epoch of the newest entry that the lane has committed.
    pub newest_entry: Epoch,
}

/// Of two answers from one node, the later in this order counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub(crate) enum Sighting {
    /// Its bucket has failed, or has another marker.
    Unknown,
    Found,
    Missing,
}

#[derive(Clone, Debug, Wire)]
pub struct UploadRequest {
    /// Random, and repeated for as long as the head waits.
    pub id: u64,
    pub stream: Stream,
    /// What the object is to follow, or to replace some of.
    pub archive: Archive,
    pub first: Index,
    /// The object ends at the latest with this record, or the bundle that has it.
    pub last: Index,
    /// The object ends at the latest with the first record that closes this epoch.
    pub through: Epoch,
}

#[derive(Clone, Debug, Wire)]
pub(crate) enum UploadProgress {
    Working,
    Uploaded(Box<Upload>, TimestampLeads),
    Failed,
}
