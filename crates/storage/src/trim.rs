//! What retention has dropped from the front of a stream.
//!
//! A trim remembers each shard's newest dropped entry. So a bookmark on a quiet shard stays valid
//! however much is dropped around it, and a reader that did miss an entry is always told.

use sennit_wire::{
    Index, OpenReservation, Selection, Shard, ShardStamps, Stamp, Stream, StreamState, Trailing, Wire,
};

/// A trim of up to this many shards is written whole, so that it can be read though the one before is damaged.
pub(crate) const MAX_REPEATED_SHARDS: usize = 256;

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
            Selection::All => self.newest.highest_before(Shard::CATALOGUE).max(self.blanket),
            Selection::Only(shards) => {
                let real = shards.iter().filter(|shard| **shard != Shard::ADMISSIONS);
                let newest =
                    |shard: &Shard| self.newest.get(*shard).map_or(self.blanket, |it| self.blanket.max(it));
                real.map(newest).max().unwrap_or_default()
            }
        }
    }

    /// Each shard that has lost entries, and the newest of them.
    pub fn shards(&self) -> impl Iterator<Item = (Shard, Stamp)> {
        self.newest.iter()
    }

    pub(crate) fn shard_count(&self) -> usize {
        self.newest.len()
    }

    /// Leaves out the shards that have lost nothing since `before`. [`Self::extend`] undoes that.
    pub fn since(&self, before: &Self) -> Self {
        let differences = self.newest.differences(&before.newest);
        let changed =
            differences.filter_map(|(shard, stamp, was)| (was < Some(stamp)).then_some((shard, stamp)));
        let (newest, open_reservations) = (changed.collect(), self.open_reservations.clone());
        Self { through: self.through, newest, blanket: self.blanket, open_reservations }
    }

    /// Moves on to a later trim, of which `change` has what differs [since](Self::since) this one.
    pub fn extend(&mut self, change: Self) {
        self.newest.extend(change.newest);
        (self.through, self.open_reservations) = (change.through, change.open_reservations);
        self.blanket = self.blanket.max(change.blanket);
    }

    /// Notes that `shard` lost entries up to `stamp`, which may be that of an entry beyond the trim.
    ///
    /// The trim's clock is no bound for that. It may be ahead of entries that must be kept, which `oldest` would then skip.
    pub(crate) fn account_for(&mut self, shard: Shard, stamp: Stamp) {
        if shard != Shard::ADMISSIONS {
            self.newest.raise(shard, stamp.min(self.through.entry_ceiling()));
        }
    }

    pub(crate) fn cover_all_shards(&mut self) {
        self.blanket = self.through.entry_ceiling();
    }
}

/// What is written before a segment is deleted.
#[derive(Default, Wire)]
pub(crate) struct TrimsFile {
    pub whole: Vec<(Stream, Trim)>,
    /// From version 5: what has changed since the stream's trim of this index, which is in an earlier file.
    pub changes: Trailing<Vec<(Stream, (Index, Trim))>>,
}

impl TrimsFile {
    /// Adds its trims to those that were found before it. A change is lost with what it changes, and the lane then tells
    /// the store of both again.
    pub fn add_to(self, trims: &mut Vec<(Stream, Trim)>) {
        trims.extend(self.whole);
        for (stream, (before, change)) in self.changes.0 {
            if let Some(mut found) =
                trims.iter().rfind(|it| it.0 == stream && it.1.index() == before).cloned()
            {
                found.1.extend(change);
                trims.push(found);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use sennit_wire::Epoch;

    use super::*;

    /// BUG-4145.
    #[test]
    fn a_trim_claims_no_entry_beyond_the_last_epoch_that_had_one() {
        let (clock, newest_entry) = (Stamp::start_of(Epoch(95)).plus(7), Epoch(94));
        let trim =
            Trim { through: StreamState { clock, newest_entry, ..Default::default() }, ..Trim::default() };
        let (mut indexed, mut unexamined) = (trim.clone(), trim);
        indexed.account_for(Shard(4), Stamp::start_of(Epoch(96)));
        unexamined.cover_all_shards();
        for trim in [indexed, unexamined] {
            assert_eq!(trim.newest_dropped(&Selection::All), Stamp::end_of(newest_entry));
        }
    }
}
