//! What retention has dropped from the front of a stream.
//!
//! A trim remembers each shard's newest dropped entry. So a bookmark on a quiet shard stays valid
//! however much is dropped around it, and a reader that did miss an entry is always told.

use sennit_wire::{Index, OpenReservation, Selection, Shard, ShardStamps, Stamp, StreamState, Wire};

/// Each trim accounts for the whole stream up to `through`, so of two the further one says it all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Trim {
    /// The last record dropped.
    pub through: StreamState,
    newest: ShardStamps,
    /// Records went unexamined, so any shard may have lost entries up to here.
    blanket: Stamp,
    /// The open reservations of `through`, unless it could not be read. A stream that ends there, here or on a
    /// peer that applies the trim, has no other copy of them.
    pub(crate) open_reservations: Option<Vec<OpenReservation>>,
}

impl Trim {
    /// The last record dropped, or zero.
    pub fn index(&self) -> Index {
        self.through.position.index
    }

    /// Whether an entry on a selected real shard, stamped above `after`, may have been dropped.
    pub fn dropped_above(&self, selection: &Selection, after: Stamp) -> bool {
        self.newest_dropped(selection) > after
    }

    /// The newest entry on a selected real shard that may have been dropped, or zero.
    pub fn newest_dropped(&self, selection: &Selection) -> Stamp {
        match selection {
            Selection::All => {
                self.newest.range(..Shard::CATALOGUE).map(|(_, stamp)| *stamp).fold(self.blanket, Stamp::max)
            }
            Selection::Only(shards) => {
                let real = shards.iter().filter(|shard| **shard != Shard::ADMISSIONS);
                let newest = |shard| self.newest.get(shard).map_or(self.blanket, |it| self.blanket.max(*it));
                real.map(newest).max().unwrap_or_default()
            }
        }
    }

    /// Each shard that has lost entries, and the newest of them.
    pub fn shards(&self) -> impl Iterator<Item = (Shard, Stamp)> {
        self.newest.iter().map(|(shard, stamp)| (*shard, *stamp))
    }

    /// Leaves out the shards that have lost nothing since `before`. [`Self::extend`] undoes that.
    pub fn since(&self, before: &Self) -> Self {
        let unshared = self.newest.not_shared_with(&before.newest).map(|(shard, stamp)| (*shard, *stamp));
        let changed = unshared.filter(|(shard, stamp)| before.newest.get(shard) < Some(stamp));
        let (newest, open_reservations) = (changed.collect(), self.open_reservations.clone());
        Self { through: self.through, newest, blanket: self.blanket, open_reservations }
    }

    /// Moves on to a later trim, of which `change` has what differs [since](Self::since) this one.
    pub fn extend(&mut self, change: Self) {
        self.newest.extend(change.newest);
        (self.through, self.open_reservations) = (change.through, change.open_reservations);
        self.blanket = self.blanket.max(change.blanket);
    }

    /// Notes that `shard` lost entries up to `stamp`, or up to the trim's clock if that is lower.
    pub(crate) fn account_for(&mut self, shard: Shard, stamp: Stamp) {
        if shard != Shard::ADMISSIONS {
            self.newest.raise(shard, stamp.min(self.through.clock));
        }
    }

    pub(crate) fn cover_all_shards(&mut self) {
        self.blanket = self.through.clock;
    }
}
