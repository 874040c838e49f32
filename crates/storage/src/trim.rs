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
        let claimed = match selection {
            Selection::All => self.newest.highest_before(Shard::CATALOGUE).max(self.blanket),
            Selection::Only(shards) => {
                let real = shards.iter().filter(|shard| **shard != Shard::ADMISSIONS);
                let newest =
                    |shard: &Shard| self.newest.get(*shard).map_or(self.blanket, |it| self.blanket.max(it));
                real.map(newest).max().unwrap_or_default()
            }
        };
        // A trim that was cut short at a local tip keeps the stamps of the whole one, and another region may take it over.
        claimed.min(self.through.clock)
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
    fn a_trim_that_is_cut_short_claims_no_entry_beyond_its_last_record() {
        let at = |epoch| {
            let clock = Stamp::start_of(Epoch(epoch)).plus(7);
            StreamState { clock, newest_entry: Epoch(epoch), ..StreamState::default() }
        };
        let mut trim = Trim { through: at(95), ..Trim::default() };
        trim.account_for(Shard(4), at(95).clock);
        trim.through = at(94);
        for selection in [Selection::All, Selection::Only(vec![Shard(4)])] {
            assert_eq!(trim.newest_dropped(&selection), at(94).clock);
        }
    }
}
