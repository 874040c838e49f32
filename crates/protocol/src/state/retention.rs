//! What a lane has trimmed, and how old its entries are. [`crate::keep::retention`] decides the trims.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_storage::Trim;
use sennit_wire::{
    Cutoffs, Epoch, EpochVector, Expired, Index, Origin, PerOrigin, ShardStamps, Stamp, StreamState, Wire,
};

use super::legacy::SUSPENSION_AGE_MS;

/// The key of [`RetentionState::topic_ages`] that counts the grace of groups' logs (T11). No topic has an age under a second.
pub(crate) const GRACE_AGE_MS: u64 = 1;

/// How far applications have trimmed a lane's shards, in each origin's stream.
pub(crate) type ExplicitCutoffs = BTreeMap<Origin, ShardStamps>;

/// For each origin's stream, the shards whose trimmed entries may be erased only up to a lower stamp, and that stamp.
pub(crate) type Holds = BTreeMap<Origin, ShardStamps>;

/// The part of a lane's replicated state that says what is gone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct RetentionState {
    /// A stream has none until its first trim is committed.
    pub trims: BTreeMap<Origin, TrimPoint>,
    pub ages: Ages,
    pub cutoffs: BTreeMap<Origin, Cutoffs>,
    /// O5: the epoch of the last explicit trim that an older release logged, and so left out of the undo log.
    pub undated_trim: Epoch,
    /// In the epoch lane: the same as `ages`, for each age in milliseconds that some topic is kept for.
    pub topic_ages: BTreeMap<u64, Ages>,
    /// Read it through [`Self::is_suspended()`], which also knows its older form.
    #[wire(since = 5)]
    pub is_suspended: bool,
    /// In the epoch lane: the catalogue has every topic that any region had logged by the time that these epochs were shipped.
    #[wire(since = 5)]
    pub checked: EpochVector,
    #[wire(since = 7)]
    pub holds: Holds,
    #[wire(since = 7)]
    pub expired: Expired,
    /// For each origin, the highest cutoff that the region took over from another as it joined.
    #[wire(since = 8)]
    pub missed: OrderPlace,
}

impl RetentionState {
    /// In the epoch lane: it may have lost a change of policy, so nothing expires until an operator confirms that (T9).
    pub fn is_suspended(&self) -> bool {
        self.is_suspended || self.topic_ages.contains_key(&SUSPENSION_AGE_MS)
    }

    pub fn apply(&mut self, change: RetentionChange) {
        match change {
            RetentionChange::Trim(origin, point) => drop(self.trims.insert(origin, point)),
            RetentionChange::ExtendTrim(origin, change) => {
                let point = self.trims.entry(origin).or_default();
                point.trim.extend(change.trim);
                point.regions = change.regions;
            }
            RetentionChange::Checked(shipped) => self.checked.merge(&shipped),
            RetentionChange::Expired(expired) => self.expired.merge(&expired),
            RetentionChange::Missed(origin, stamp) => self.missed[origin] = self.missed[origin].max(stamp),
            RetentionChange::Age(ages) => self.ages = ages,
            RetentionChange::Cutoffs(origin, change) => {
                let cutoffs = self.cutoffs.entry(origin).or_default();
                if let Some(holds) = self.holds.get_mut(&origin) {
                    for (shard, stamp) in change.shards.iter() {
                        if holds.get(shard).is_some() {
                            holds.raise(shard, stamp);
                        }
                    }
                    holds.retain(|shard, hold| {
                        Some(hold.max(cutoffs.of_retention(shard))) < cutoffs.shards.get(shard)
                    });
                }
                cutoffs.raise(change);
            }
            RetentionChange::HeldCutoffs(origin, shards) => {
                let (cutoffs, holds) =
                    (self.cutoffs.entry(origin).or_default(), self.holds.entry(origin).or_default());
                for (shard, _) in shards.iter() {
                    holds.insert(shard, cutoffs.erasable(shard, holds));
                }
                cutoffs.raise(Cutoffs { shards, ..Cutoffs::default() });
            }
            RetentionChange::TopicAge(age_ms, ages) if ages == Ages::default() => {
                drop(self.topic_ages.remove(&age_ms))
            }
            RetentionChange::TopicAge(age_ms, ages) => drop(self.topic_ages.insert(age_ms, ages)),
            RetentionChange::Suspend(is_suspended) => {
                self.is_suspended = is_suspended;
                self.topic_ages.remove(&SUSPENSION_AGE_MS);
            }
        }
    }

    /// The clocks of retention start again in a restored region.
    pub fn for_manifest(&self) -> Self {
        Self {
            ages: Ages::default(),
            topic_ages: BTreeMap::new(),
            is_suspended: self.is_suspended(),
            checked: EpochVector::default(),
            expired: Expired::default(),
            ..self.clone()
        }
    }

    pub fn explicit_cutoffs(&self) -> ExplicitCutoffs {
        let trimmed = self.cutoffs.iter().filter(|(_, cutoffs)| !cutoffs.shards.is_empty());
        trimmed.map(|(origin, cutoffs)| (*origin, cutoffs.shards.clone())).collect()
    }

    pub fn raise_explicit_cutoffs(&mut self, cutoffs: ExplicitCutoffs) {
        for (origin, shards) in cutoffs {
            self.apply(RetentionChange::Cutoffs(origin, Cutoffs { shards, ..Cutoffs::default() }));
        }
    }

    /// For each origin, the last record dropped.
    pub fn trimmed(&self) -> Vec<(Origin, StreamState)> {
        self.trims.iter().map(|(origin, point)| (*origin, point.trim.through)).collect()
    }

    pub fn default_cutoffs(&self) -> OrderPlace {
        let mut place = OrderPlace::default();
        self.cutoffs.iter().for_each(|(origin, cutoffs)| place[*origin] = cutoffs.default);
        place
    }

    pub fn trimmed_through(&self, origin: Origin) -> Index {
        self.trims.get(&origin).map_or(0, |point| point.trim.index())
    }

    /// The trim, if it took the record at `index` without waiting for `region`.
    pub fn missed_by(&self, region: Origin, origin: Origin, index: Index) -> Option<&TrimPoint> {
        self.trims.get(&origin).filter(|point| region.0 >= point.regions && index <= point.trim.index())
    }
}

/// The key of an age in [`RetentionState::topic_ages`].
pub(crate) fn age_ms(age: Duration) -> u64 {
    age.as_millis().try_into().unwrap_or(u64::MAX)
}

#[derive(Clone, Debug, Wire)]
pub(crate) enum RetentionChange {
    #[wire(tag = 0)]
    Trim(Origin, TrimPoint),
    #[wire(tag = 1)]
    Age(Ages),
    #[wire(tag = 2)]
    Cutoffs(Origin, Cutoffs),
    /// The default stops the counting of that age.
    #[wire(tag = 3)]
    TopicAge(u64, Ages),
    #[wire(tag = 4, since = 5)]
    Suspend(bool),
    /// A trim with only the shards that have lost entries since the last.
    #[wire(tag = 5, since = 5)]
    ExtendTrim(Origin, TrimPoint),
    #[wire(tag = 6, since = 5)]
    Checked(EpochVector),
    /// Explicit cutoffs, with a hold on the entries that they newly pass.
    #[wire(tag = 7, since = 7)]
    HeldCutoffs(Origin, ShardStamps),
    /// The horizons that the record's trims and cutoffs went by.
    #[wire(tag = 8, since = 7)]
    Expired(Box<Expired>),
    #[wire(tag = 9, since = 8)]
    Missed(Origin, Stamp),
}

impl RetentionChange {
    pub fn is_explicit_trim(&self) -> bool {
        matches!(self, Self::Cutoffs(_, change) if !change.shards.is_empty())
            || matches!(self, Self::HeldCutoffs(..))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct TrimPoint {
    pub trim: Trim,
    /// The first so many regions of the cluster file had all that it drops. A later one joined too late.
    pub regions: u8,
}

/// A place in the region's order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Horizon {
    /// Local entries are before it up to this stamp.
    pub stamp: Stamp,
    /// Remote entries are before it if these admit them.
    pub deps: EpochVector,
}

/// In the epoch lane: how old the region's entries are at the least. Only time that a head saw pass is counted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Ages {
    pub expired: Horizon,
    /// Oldest first.
    pub samples: Vec<AgeSample>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub(crate) struct AgeSample {
    pub horizon: Horizon,
    pub age_ms: u64,
}

/// A place in the region's order: the last stamp of each origin that comes before it.
pub(crate) type OrderPlace = PerOrigin<Stamp>;
