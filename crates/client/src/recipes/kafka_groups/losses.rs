//! That a shard of Kafka's groups has lost records, which may have held any of its groups' commits.
//!
//! Nothing says whose they were, and a group that was lost whole looks like a new one. So the doubt covers every name on
//! the shard, until its group is deleted or an operator forgets the loss. Snapshots carry it past the trim of the lost records.

use std::collections::BTreeMap;

use sennit_wire::Wire;

use super::stored::{Stored, Version};
use crate::Origin;

/// By the region that found them. [Merging](Self::merge) is a join.
#[derive(Clone, Debug, Default, PartialEq, Wire)]
pub struct Losses(BTreeMap<Origin, Counts>);

/// Both are counts of the shard's Lamport clock, from when a loss was found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Wire)]
struct Counts {
    last_found: u64,
    last_forgotten: u64,
}

impl Losses {
    pub fn add(&mut self, found_at: Version) {
        self.0.entry(found_at.origin).or_default().last_found = found_at.count;
    }

    pub fn forgotten(mut self) -> Self {
        self.0.values_mut().for_each(|it| it.last_forgotten = it.last_found);
        self
    }

    pub fn merge(&mut self, other: Self) {
        for (origin, new) in other.0 {
            let known = self.0.entry(origin).or_default();
            known.last_found = known.last_found.max(new.last_found);
            known.last_forgotten = known.last_forgotten.max(new.last_forgotten);
        }
    }

    /// Whether this group may have lost commits. None stands for one of which no record is left.
    pub fn may_affect(&self, group: Option<&Stored>) -> bool {
        let deleted_at = group.map_or(0, |it| it.deleted.count);
        self.0.values().any(|it| it.last_found > it.last_forgotten.max(deleted_at))
    }

    /// The highest of its counts.
    pub fn clock(&self) -> u64 {
        self.0.values().map(|it| it.last_found.max(it.last_forgotten)).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forgetting_covers_only_the_losses_that_were_known() {
        let found = |count, origin| {
            let mut losses = Losses::default();
            losses.add(Version { term: 0, count, origin: Origin(origin) });
            losses
        };
        for (other, is_left) in [(found(9, 0), false), (found(10, 0), true), (found(2, 1), true)] {
            let mut all = found(9, 0).forgotten();
            all.merge(other);
            assert_eq!(all.may_affect(None), is_left);
        }
    }
}
