//! Between the heads of different lanes: clocks, epochs, and the messages of atomic appends.

use sennit_wire::{
    Epoch, EpochVector, Erasure, Generation, Lane, Origin, Position, Shard, Splits, Stamp, TopicId,
    TopicRetention, Wire,
};

use super::atomic::AtomicMessages;
use super::handover::{HandoverPage, HandoverQuery};
use super::retention::{HeadTime, Horizons, Usage};
use crate::state::{Admission, ControllerEpoch, KEPT_ADMISSIONS, RaisedTopic, RegionUuids, Tally};

/// What a lane keeps of some topics.
#[derive(Clone, Debug, Default, Wire)]
pub struct LaneTopics {
    pub(crate) counts: Vec<(TopicId, u32)>,
    pub(crate) raised: Vec<(TopicId, RaisedTopic)>,
}

/// From one head to another.
#[derive(Clone, Debug, Wire)]
pub enum HeadMessage {
    /// Asks for a clock update from a lane that has `admissions` so far.
    ClockQuery {
        from: Lane,
        admissions: u64,
        unknown: Stamp,
    },
    /// The lane that the stamp names never issued it.
    StampUnknown(Stamp),
    /// The sender's clock, and any steps of atomic agreement.
    ClockUpdate {
        from: Lane,
        clock_update: ClockUpdate,
        steps: AtomicMessages,
    },
    /// The lane has a new head, which has missed whatever was sent before it opened.
    Opened(Lane),
    /// To the epoch lane.
    Progress(Lane, Box<LaneProgress>),
    /// To the epoch lane, if there is retention.
    Usage(Lane, Box<Usage>),
    /// From the epoch lane: what retention lets go of.
    Horizons(Box<Horizons>),
    /// To the epoch lane: a client has named a shard of this topic that the sender does not know.
    TopicQuery(Lane, TopicId),
    /// From the epoch lane: topics that it has committed, with their counts of shards.
    ShardCounts(LaneTopics),
    /// From an epoch lane that has lost records, and has logged so many admissions: what does this lane know of topics?
    KnownTopicsQuery {
        admissions: u64,
    },
    KnownTopics(Lane, LaneTopics),
    /// From the epoch lane: how many shards of deleted topics has this lane committed?
    DeletedQuery,
    Deleted(Lane, u64),
    /// To the epoch lane, from that of a region whose retention waits to read this one's log.
    CatalogueQuery(Origin, HeadTime),
    /// The answer: the newest epoch in which the region has logged a topic.
    Catalogued {
        region: Origin,
        asked: HeadTime,
        newest_definition: Epoch,
    },
    /// From an epoch lane that has yet to read so far, perhaps because its disks are full.
    RetentionsQuery(Origin, HeadTime),
    /// The answer: every topic of the region.
    Retentions {
        region: Origin,
        asked: HeadTime,
        topics: Vec<(TopicId, TopicRetention)>,
    },
    /// To every region's epoch lane, from a head that still does not know a shard that a client has named.
    ShardQuery {
        region: Origin,
        lane: Lane,
        shard: Shard,
        asked: HeadTime,
    },
    /// The answer, from a region in which no topic has that shard.
    ShardUnknown {
        region: Origin,
        shard: Shard,
        asked: HeadTime,
    },
    /// To the same lane of every other region, from a head that has missed records of `origin`.
    TotalsQuery {
        region: Origin,
        origin: Origin,
        from: Shard,
    },
    /// The answer.
    Totals(Box<TotalsPage>),
    /// From a lane that a split has added, to its parent.
    HandoverQuery(HandoverQuery),
    /// The answer.
    Handover(Box<HandoverPage>),
    /// From the epoch lane.
    Hide(Box<HideRequest>),
    /// The answer, once that is committed, in this epoch at the latest.
    Hidden {
        lane: Lane,
        id: u64,
        epoch: Epoch,
    },
}

/// Asks a lane to hide erased entries from its readers.
#[derive(Clone, Debug, Wire)]
pub(crate) struct HideRequest {
    pub id: u64,
    pub erasure: Erasure,
    /// How many shards each of its topics has.
    pub counts: Vec<(TopicId, u32)>,
}

/// A lane's committed totals of one stream, for some shards from `from` on.
#[derive(Clone, Debug, Wire)]
pub(crate) struct TotalsPage {
    pub origin: Origin,
    pub region_uuids: RegionUuids,
    pub from: Shard,
    pub tally: Tally,
}

/// A lane's committed clock, and the admissions that lead up to its epoch.
#[derive(Clone, Debug, Wire)]
pub(crate) struct ClockUpdate {
    pub clock: Stamp,
    pub count: u64,
    pub latest: Vec<Admission>,
    pub fence: Epoch,
    /// The newest committed record.
    pub position: Position,
    /// How many splits the sender has logged.
    pub split_count: u32,
    /// All of those, or none in an update that only travels with the steps of atomic appends.
    pub splits: Splits,
}

impl ClockUpdate {
    /// All the admissions after the first `count`, unless some are left out.
    pub fn admissions_after(&self, count: u64) -> Option<&[Admission]> {
        let missed = usize::try_from(self.count.checked_sub(count)?).ok()?;
        self.latest.get(self.latest.len().checked_sub(missed)?..)
    }

    /// How many admissions come before those that it has, if its sender keeps none of them.
    pub fn forgotten_admissions(&self) -> Option<u64> {
        self.count.checked_sub(KEPT_ADMISSIONS).filter(|_| self.latest.len() as u64 == KEPT_ADMISSIONS)
    }
}

/// What a lane's head tells the epoch lane. Within a generation, every number only rises.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct LaneProgress {
    pub admissions: u64,
    pub epoch: Epoch,
    /// The newest epoch with an entry, for every origin, the local one too.
    pub newest_entries: EpochVector,
    /// How many entries the head's copies of the remote streams have had.
    pub remote_entries: u64,
    /// The newest epoch of each other origin that all of the lane's replicas have on disk.
    pub copied: EpochVector,
    /// Roughly how large an epoch of its copies is, if they have a backlog. It is a power of two, so it seldom changes.
    pub backlog_epoch_bytes: u64,
    /// Which controller epoches of each other origin the head's copies have come through.
    pub spans: Vec<CopySpan>,
    /// The generation whose replicas have those copies.
    pub generation: Generation,
    /// With that, the lane's newest committed record (C10).
    pub index: u64,
    /// The lane has been given shards by a split, and has yet to commit what its parent knew of them (X3).
    pub awaits_handover: bool,
}

/// The part of a copy that one controller epoch of its origin's controller wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub(crate) struct CopySpan {
    pub origin: Origin,
    pub controller_epoch: ControllerEpoch,
    /// The newest epoch that it is known to have closed.
    pub closed: Epoch,
    /// It is known to close no later epoch.
    pub is_final: bool,
}
