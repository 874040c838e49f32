//! That a shard of Kafka's groups has lost records, which may have held any of its groups' commits.
//!
//! Nothing says whose they were, and a group that was lost whole looks like a new one. So the doubt covers every name on
//! the shard, until its group is deleted or an operator forgets the loss. Snapshots carry it past the trim of the lost records.
//!
//! Damage leaves a gap in the shard. A *rollback*, which is an overrule or a restore, leaves only a new numbering of offsets.

use std::collections::BTreeMap;

use sennit_wire::{Rollbacks, Wire};

use super::stored::{Stored, Version};
use crate::Origin;

/// [Merging](Self::merge) is a join.
#[derive(Clone, Debug, Default, PartialEq, Wire)]
pub struct Losses {
    /// By the region that found it.
    damage: BTreeMap<Origin, Counts>,
    /// An overrule is one region's. A restore is under None, so that forgetting it once will do for all regions.
    rollbacks: BTreeMap<Option<Origin>, Rollback>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Wire)]
struct Rollback {
    /// Both are as in [`Rollbacks`].
    last_found: u64,
    last_forgotten: u64,
    /// The count of the shard's Lamport clock when the last was found.
    found_at: u64,
}

/// Both are counts of the shard's Lamport clock, from when a loss was found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Wire)]
struct Counts {
    last_found: u64,
    last_forgotten: u64,
}

impl Losses {
    pub fn add_damage(&mut self, found_at: Version) {
        self.damage.entry(found_at.origin).or_default().last_found = found_at.count;
    }

    /// Adds those of a region's rollbacks that are new, and returns whether any is.
    pub fn add_rollbacks(&mut self, rollbacks: Rollbacks, here: Origin, clock: u64) -> bool {
        let mut has_news = false;
        for (scope, last_found) in [(None, rollbacks.restore), (Some(here), rollbacks.overrule)] {
            if last_found > self.rollbacks.get(&scope).map_or(0, |it| it.last_found) {
                let known = self.rollbacks.entry(scope).or_default();
                (known.last_found, known.found_at) = (last_found, clock);
                has_news = true;
            }
        }
        has_news
    }

    pub fn forgotten(mut self) -> Self {
        self.damage.values_mut().for_each(|it| it.last_forgotten = it.last_found);
        self.rollbacks.values_mut().for_each(|it| it.last_forgotten = it.last_found);
        self
    }

    pub fn merge(&mut self, other: Self) {
        for (origin, new) in other.damage {
            let known = self.damage.entry(origin).or_default();
            known.last_found = known.last_found.max(new.last_found);
            known.last_forgotten = known.last_forgotten.max(new.last_forgotten);
        }
        for (scope, new) in other.rollbacks {
            let known = self.rollbacks.entry(scope).or_default();
            (known.last_found, known.found_at) =
                (known.last_found, known.found_at).max((new.last_found, new.found_at));
            known.last_forgotten = known.last_forgotten.max(new.last_forgotten);
        }
    }

    /// Whether this group may have lost commits. None stands for one of which no record is left.
    pub fn may_affect(&self, group: Option<&Stored>) -> bool {
        let deleted_at = group.map_or(0, |it| it.deleted.count);
        self.damage.values().any(|it| it.last_found > it.last_forgotten.max(deleted_at))
            || self
                .rollbacks
                .values()
                .any(|it| it.last_found > it.last_forgotten && it.found_at >= deleted_at)
    }

    /// Only damage holds trims back. Otherwise a restored cluster whose groups are all in order would fill its disks.
    pub fn holds_trims(&self) -> bool {
        self.damage.values().any(|it| it.last_found > it.last_forgotten)
    }

    /// The highest of its counts.
    pub fn clock(&self) -> u64 {
        let counts = self.damage.values().map(|it| it.last_found.max(it.last_forgotten));
        counts.chain(self.rollbacks.values().map(|it| it.found_at)).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forgetting_covers_only_the_losses_that_were_known() {
        let found = |count, origin| {
            let mut losses = Losses::default();
            losses.add_damage(Version { term: 0, count, origin: Origin(origin) });
            losses
        };
        for (other, is_left) in [(found(9, 0), false), (found(10, 0), true), (found(2, 1), true)] {
            let mut all = found(9, 0).forgotten();
            all.merge(other);
            assert_eq!(all.may_affect(None), is_left);
        }
    }

    #[test]
    fn a_restore_is_forgotten_in_every_region_and_an_overrule_only_in_its_own() {
        let found = |restore, overrule, origin, clock| {
            let mut losses = Losses::default();
            losses.add_rollbacks(Rollbacks { restore, overrule }, Origin(origin), clock);
            losses
        };
        assert_eq!(found(0, 0, 0, 1), Losses::default());
        for (other, is_left) in [
            (found(64, 65, 0, 9), false),
            (found(64, 0, 1, 9), false),
            (found(64, 65, 1, 9), true),
            (found(64, 66, 0, 0), true),
            (found(128, 0, 0, 0), true),
        ] {
            let mut all = found(64, 65, 0, 5).forgotten();
            all.merge(other);
            assert_eq!((all.may_affect(None), all.holds_trims()), (is_left, false));
        }
    }
}
