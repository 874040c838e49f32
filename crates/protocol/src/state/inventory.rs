//! What one node says that it holds. All of a region's inventories make its range map.

use std::collections::{BTreeMap, BTreeSet};

use sennit_storage::{HeldRange, Marker};
use sennit_wire::{BucketMismatch, Generation, Index, Lane, Stream, StreamState, Wire};

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Inventory {
    pub streams: BTreeMap<Stream, Holding>,
    /// The marker of the bucket that it sees.
    pub marker: Marker,
    /// What it has found in that bucket, for the lanes that it is a member of.
    pub verdicts: Verdicts,
    /// O11: the pause that it has been keeping since before it took this inventory, or zero.
    pub eviction_pause: u64,
    pub settings_revision: u64,
    pub purge: PurgeProgress,
}

/// How far a node has got with its region's [purge](sennit_storage::Purge).
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct PurgeProgress {
    /// The one that it has been given.
    pub version: u64,
    pub is_disk_purged: bool,
    /// What each lane that it is an up-to-date member of has committed.
    pub buckets: BTreeMap<Lane, Option<super::PurgedBucket>>,
}

impl PurgeProgress {
    pub fn has_purged(&self, version: u64) -> bool {
        self.version == version && self.is_disk_purged
    }
}

/// O8: which lanes' logs account for a bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Verdicts {
    /// Which bucket this is about.
    pub marker: Marker,
    /// None if the lane accounts for it. A lane of which that is not known is left out.
    pub lanes: BTreeMap<Lane, Option<BucketMismatch>>,
    /// The lanes whose newest manifest there, if any, is of their present controller epoch. It stops any other history.
    pub claimed: BTreeSet<Lane>,
}

impl Verdicts {
    pub fn is_accounted(&self, lane: Lane) -> bool {
        self.lanes.get(&lane) == Some(&None)
    }

    /// The worst, in the first lane that has it.
    pub fn mismatch(&self) -> Option<(Lane, BucketMismatch)> {
        self.lanes.iter().rev().filter_map(|(lane, it)| Some((*lane, (*it)?))).max_by_key(|(_, it)| *it)
    }
}

/// One node's part of one stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Holding {
    /// The newest generation of the lane that these ranges were verified against.
    pub verified: Generation,
    /// The newest generation of the lane that the node knows of.
    pub sealed: Generation,
    /// The node has records that its lane has lost, so it can hold nothing of the lane until it starts on an empty folder.
    pub has_diverged: bool,
    /// How far the node knows the lane to have trimmed the stream.
    pub trimmed: Index,
    /// The version of the stream's cutoffs that it has.
    pub cutoffs: u64,
    /// It lacks records that are admitted, so its growing range may yet leap over some and not get them.
    pub may_leap: bool,
    /// How far it knows the stream to be in the bucket.
    pub archived: Index,
    /// The revision of that archive.
    pub archive_version: u64,
    /// The first and last of the records that it gave up after seeing them in the bucket. That stands for its copy.
    pub evicted: Vec<(Index, Index)>,
    /// The same for those that it has found the bucket to have lost.
    pub lost_in_bucket: Vec<(Index, Index)>,
    /// With a bucket: how each range's first extent ends. No range tells where the evicted records before it do, so a
    /// seek by clock needs these to see that it is not among those.
    pub landmarks: Vec<StreamState>,
    /// Of a local stream: the atomic entries that it shares with each lane that is being overruled (A8).
    pub shared: BTreeMap<Lane, super::SharedWith>,
    /// Ascending.
    pub ranges: Vec<(HeldRange, RangeState)>,
}

impl Holding {
    /// Whether the node is a member that is up to date.
    pub fn is_growing(&self) -> bool {
        self.ranges.iter().any(|(_, state)| *state == RangeState::Growing)
    }

    pub fn has_evicted(&self, index: Index) -> bool {
        self.evicted.iter().any(|(first, last)| (*first..=*last).contains(&index))
    }

    /// The range that has this record, or is going to.
    pub fn range_at(&self, index: Index) -> Option<&(HeldRange, RangeState)> {
        let begun = &self.ranges[..self.ranges.partition_point(|(it, _)| it.first <= index)];
        begun.last().filter(|(it, state)| index <= it.last || *state == RangeState::Growing)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub(crate) enum RangeState {
    Complete,
    /// A member's newest range, which will get all later records too. It may be empty so far.
    Growing,
    /// The node has yet to learn whether the lane committed and kept these records.
    Unverified,
    /// There is no learning that any more. It counts as no copy, and is released once others have these records.
    Suspect,
    /// It is being merged into its neighbours, and counts as no copy.
    Leaving,
}

impl RangeState {
    pub fn is_verified(self) -> bool {
        !matches!(self, Self::Unverified | Self::Suspect)
    }
}
