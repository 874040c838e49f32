//! A8: what a lane remembers of the atomic entries that it shares with other lanes, in case one of those is overruled.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use sennit_wire::{Lane, Layout, Position, Shard, Stamp, TopicId, Wire};

use super::SeenCommits;

/// Beyond this many shards, the older half is forgotten.
const MAX_SHARDS: usize = 4096;

/// Each stamp here is no lower than that of the newest such entry.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct SharedEntries {
    /// Other lanes' shards.
    shards: FxHashMap<Shard, Stamp>,
    /// The other lanes that decided them.
    coordinators: BTreeMap<Lane, Stamp>,
    /// Any shard may have had one up to this stamp. None until a head that keeps this table has opened the lane.
    forgotten: Option<Stamp>,
}

/// The shared entries of one record.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct SharedInRecord {
    pub shards: Vec<Shard>,
    pub coordinators: Vec<Lane>,
    pub newest: Stamp,
}

/// The part of [`SharedEntries`] that is about one other lane.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct SharedWith {
    pub shards: Vec<(Shard, Stamp)>,
    pub decided: Stamp,
    pub forgotten: Stamp,
    /// From the epoch lane: each topic's count of shards, since the overruled lane may have lost all word of a topic.
    pub topics: Vec<(TopicId, u32)>,
    pub standing: Standing,
}

/// How a lane's log stands to the other lanes' logs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Standing {
    pub last: Position,
    /// It has acted on no step of agreement from beyond these records (C10).
    pub follows: SeenCommits,
    /// [`LostCopies::through`], if the lane has itself been overruled.
    pub lost_through: Stamp,
}

/// What an overruled lane has found itself to lack.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct LostCopies {
    /// The shards that need another mark, once the lane has entered the epoch of `through`.
    pub unmarked: Vec<Shard>,
    /// No lost copy is stamped above this.
    pub through: Stamp,
}

impl SharedEntries {
    pub fn has_begun(&self) -> bool {
        self.forgotten.is_some()
    }

    /// The first change has the lane's clock, since nothing is known of the entries before it.
    pub fn apply(&mut self, SharedInRecord { shards, coordinators, newest }: SharedInRecord) {
        let forgotten = self.forgotten.get_or_insert(newest);
        let raise = |known: &mut Stamp| *known = newest.max(*known);
        shards.into_iter().for_each(|shard| raise(self.shards.entry(shard).or_default()));
        coordinators.into_iter().for_each(|lane| raise(self.coordinators.entry(lane).or_default()));
        if self.shards.len() > MAX_SHARDS {
            let mut stamps = Vec::from_iter(self.shards.values().copied());
            let (_, median, _) = stamps.select_nth_unstable(self.shards.len() / 2);
            self.shards.retain(|_, stamp| stamp > median);
            *forgotten = (*median).max(*forgotten);
        }
    }

    /// `clock` is that of the lane which remembers.
    pub fn with(&self, layout: Layout, lane: Lane, clock: Stamp) -> SharedWith {
        let shards = self.shards.iter().map(|(shard, stamp)| (*shard, *stamp));
        let mut shards = Vec::from_iter(shards.filter(|(shard, _)| layout.has_held(lane, *shard)));
        shards.sort_unstable();
        SharedWith {
            shards,
            decided: self.coordinators.get(&lane).copied().unwrap_or_default(),
            forgotten: self.forgotten.unwrap_or(clock),
            ..SharedWith::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use sennit_wire::{Epoch, Origin};

    use super::*;

    #[test]
    fn every_shard_is_remembered_or_covered_by_what_is_forgotten() {
        let stamp = |number: u32| Stamp::new(Epoch(1), number.into(), Lane(0), Origin(0));
        let (mut shared, count) = (SharedEntries::default(), 3 * MAX_SHARDS as u32);
        for number in 0..count {
            let shards = vec![number.into()];
            shared.apply(SharedInRecord { shards, coordinators: Vec::new(), newest: stamp(number) });
        }
        assert!((MAX_SHARDS / 4..=MAX_SHARDS).contains(&shared.shards.len()));
        for number in 0..count {
            let known = shared.shards.get(&number.into()).copied().or(shared.forgotten);
            assert!(known >= Some(stamp(number)));
        }
        assert!(shared.forgotten < Some(stamp(count - MAX_SHARDS as u32 / 4)));
    }
}
