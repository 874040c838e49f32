//! About trims: between the heads and the epoch lane, and between a head and the holders of its records.

use std::collections::BTreeMap;

use sennit_storage::{CountedBytes, HeldRange, Trim};
use sennit_wire::{
    Cutoffs, Damage, Epoch, EpochVector, Generation, Index, Origin, Position, Stamp, TopicId, Wire,
};

use crate::state::{Horizon, OrderPlace, RestorePoint, TrimPoint};

/// Between a lane's head and the nodes that hold its records.
#[derive(Clone, Debug, Wire)]
pub enum RetentionMessage {
    /// To the head: another region trimmed this before ours joined the cluster.
    Missed(Origin, Box<TrimPoint>),
    /// To the head: the same, for single shards.
    MissedCutoffs(Origin, Box<Cutoffs>),
    /// From a head that lacks the oldest records, and so cannot work out the next trim itself.
    TrimScan(Box<TrimScanRequest>),
    TrimScanned(Origin, Box<Trim>),
    /// From a head, about records that it lacks.
    QuerySizes {
        origin: Origin,
        first: Index,
        last: Index,
    },
    Sizes(Origin, Vec<HeldRange>),
    /// To the head: the stream went through these before our region joined the cluster.
    MissedRestores(Origin, Vec<RestorePoint>),
}

/// Asks for the furthest trim of a stream that is within a limit.
#[derive(Clone, Debug, Wire)]
pub(crate) struct TrimScanRequest {
    pub origin: Origin,
    /// The trim so far.
    pub trimmed: Index,
    pub stamp: Stamp,
    pub deps: Option<EpochVector>,
    /// The records that no region has.
    pub lost: Vec<Damage>,
}

/// What a head tells the epoch lane.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Usage {
    pub closed: Epoch,
    /// The remote epochs that come before every entry of a later epoch than that.
    pub deps: EpochVector,
    pub newest_entry: Epoch,
    /// Empty without `retain_bytes`.
    pub sizes: Sizes,
    pub takes_appends: bool,
    pub sent: HeadTime,
}

/// A reading of one head's monotonic clock, which means nothing to any other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct HeadTime {
    pub generation: Generation,
    pub nanos: u64,
}

/// What the epoch lane tells each head.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Horizons {
    /// The revision of the region's settings that they follow from.
    pub revision: u64,
    /// All before it is older than `retain_age`.
    pub age: Horizon,
    /// The region has `retain_bytes` from here on.
    pub size: OrderPlace,
    /// None if every topic has the cluster's retention.
    pub topics: Option<TopicHorizons>,
    /// The epoch lane's newest committed record. The policy that they follow from is the one in force there.
    pub as_of: Position,
    /// The last epoch in which any of that policy was shortened.
    pub shortened_in: Epoch,
    /// When the lane sent the last [`Usage`] that came before them. Their lease counts from then.
    pub asked: HeadTime,
    /// Later epochs must stay: the lane has yet to close them, or some region has yet to admit them, or may have changed
    /// a topic's retention meanwhile.
    pub shipped: EpochVector,
    pub empty: EmptyEpochs,
}

/// No lane has an entry of an origin after its epoch in `newest_entries`, up to its epoch in `copied`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct EmptyEpochs {
    pub newest_entries: EpochVector,
    pub copied: EpochVector,
}

impl EmptyEpochs {
    /// The most that can be admitted with no entry beyond `deps`.
    pub fn extend(&self, mut deps: EpochVector) -> EpochVector {
        for (origin, copied) in self.copied.iter() {
            if self.newest_entries[origin] <= deps[origin] {
                deps[origin] = deps[origin].max(copied);
            }
        }
        deps
    }
}

/// How large one lane's streams are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Sizes {
    /// Oldest first.
    pub streams: BTreeMap<Origin, Vec<SizeAfter>>,
    /// The clock and dependencies of each local record that was sampled.
    pub records: Vec<(Stamp, EpochVector)>,
}

/// A stream has at least `bytes` in records whose clocks are at or above `stamp`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub(crate) struct SizeAfter {
    pub stamp: Stamp,
    pub bytes: CountedBytes,
}

/// The horizons of the topics that have a retention of their own.
///
/// It is made from the same committed state as the region's horizon that it travels with. A topic's definition precedes its
/// entries, so a topic that it leaves out had the cluster's retention for all that this horizon has passed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct TopicHorizons {
    /// The lowest of them, whichever lanes their shards are on.
    pub lowest: OrderPlace,
    /// Those with shards on the lane that is told.
    pub topics: Vec<(TopicId, OrderPlace)>,
}
