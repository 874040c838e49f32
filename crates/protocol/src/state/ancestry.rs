//! Which controller epochs a node's history has passed through.
//!
//! Each controller epoch has a random id and a parent, whose map it inherited, like a timeline in PostgreSQL. A region
//! that goes on without a node, or from old disks, can give one parent two children. Their numbers then say nothing: the
//! abandoned one may be the higher. So numbers are compared only after the ancestries have been found to agree (C9).
//!
//! A controller epoch that committed nothing may be abandoned without harm, as when a power cut ends it at once. One
//! that committed a record is on every disk of some replica set. So while promise 1 holds, it is an ancestor of
//! every later one, and no two nodes disagree.
//!
//! One time in 65,536, two children also draw the same number. Each therefore begins its count of
//! generations at random too. Their records then have different positions, and their ancestries different *bases*.
//!
//! See journal/174.

use sennit_wire::{Generation, Wire};

use super::cluster_map::ControllerEpoch;

/// A node that has been away for more controller epochs than this is compared only lane by lane.
const REMEMBERED: usize = 64;

/// A controller epoch and its ancestors, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Ancestry(
    Vec<ControllerEpoch>,
    /// The generation that each counts from. One that an older release formed may have none.
    #[wire(since = 5)]
    Vec<Generation>,
);

impl Ancestry {
    /// For a controller epoch whose ancestors are not known.
    pub fn beginning_at(first: ControllerEpoch) -> Self {
        Self(vec![first], Vec::new())
    }

    /// For a controller epoch that descends from none, so that any disk with older records is of another history.
    pub fn without_ancestors(first: ControllerEpoch) -> Self {
        Self(vec![ControllerEpoch::default(), first], Vec::new())
    }

    pub fn with_child(mut self, child: ControllerEpoch) -> Self {
        self.0.drain(..self.0.len().saturating_sub(REMEMBERED - 1));
        self.0.push(child);
        self
    }

    /// Has the newest count its generations from a random number.
    pub fn draw_base(&mut self, random: u32) {
        self.1.retain(|base| self.0.contains(&ControllerEpoch::of(*base)));
        self.1.push(self.newest().base(random));
    }

    pub fn base_of(&self, controller_epoch: ControllerEpoch) -> Option<Generation> {
        self.1.iter().copied().rfind(|base| ControllerEpoch::of(*base) == controller_epoch)
    }

    /// Whether both have a controller epoch of one number, and those are not the same one.
    fn clashes_with(&self, other: &Self) -> bool {
        let differs =
            |ours: &Generation| other.base_of(ControllerEpoch::of(*ours)).is_some_and(|it| it != *ours);
        self.1 != other.1 && self.1.iter().any(differs)
    }

    pub fn newest(&self) -> ControllerEpoch {
        self.0.last().copied().unwrap_or_default()
    }

    /// What is older than all that it remembers is presumed to be an ancestor.
    pub fn may_include(&self, controller_epoch: ControllerEpoch) -> bool {
        self.0.first().is_none_or(|oldest| controller_epoch < *oldest) || self.0.contains(&controller_epoch)
    }
}

/// What a node or a map knows of its region's history.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct Timeline {
    pub ancestry: Ancestry,
    /// The newest controller epoch that is known to have committed a record.
    pub committed: ControllerEpoch,
}

impl Timeline {
    /// Whether to follow the one with the higher number would abandon a controller epoch that has committed records.
    pub fn has_diverged_from(&self, other: &Self) -> bool {
        let is_lower = self.ancestry.newest() < other.ancestry.newest();
        let (lower, higher) = if is_lower { (self, other) } else { (other, self) };
        !higher.ancestry.may_include(lower.committed) || self.ancestry.clashes_with(&other.ancestry)
    }

    pub fn merge(&mut self, other: Self) {
        assert!(!self.has_diverged_from(&other), "C9: {self:?} was merged with {other:?}");
        self.committed = self.committed.max(other.committed);
        let rank = |it: &Ancestry| (it.newest(), it.0.len(), it.1.len());
        if rank(&other.ancestry) > rank(&self.ancestry) {
            self.ancestry = other.ancestry;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn timeline(counts: &[u16], committed: u16) -> Timeline {
        let nth = |count: u16| (0..count).fold(ControllerEpoch::default(), |it, _| it.next(0));
        Timeline {
            ancestry: Ancestry(counts.iter().copied().map(nth).collect(), Vec::new()),
            committed: nth(committed),
        }
    }

    /// BUG-350. Some thirty pairs of these share a controller epoch.
    #[test]
    fn no_two_children_of_one_controller_epoch_are_taken_for_one() {
        let (parent, mut random) = (timeline(&[7], 7), fastrand::Rng::with_seed(1));
        let children = Vec::from_iter((0..2000).map(|_| {
            let committed = parent.committed.next(random.u16(..));
            let mut ancestry = parent.ancestry.clone().with_child(committed);
            ancestry.draw_base(random.u32(..));
            Timeline { ancestry, committed }
        }));
        for (place, child) in children.iter().enumerate() {
            assert!(children[..place].iter().all(|other| child.has_diverged_from(other)), "{child:?}");
        }
    }

    #[test]
    fn only_a_branch_that_has_committed_records_is_another_history() {
        let ours = timeline(&[2, 4, 6], 6);
        for alike in [timeline(&[], 0), timeline(&[1], 1), timeline(&[2, 4], 4), timeline(&[2, 3], 2)] {
            assert!(!ours.has_diverged_from(&alike) && !alike.has_diverged_from(&ours), "{alike:?}");
        }
        for other in [timeline(&[2, 3], 3), timeline(&[2, 4, 7], 7), timeline(&[2, 4, 7], 4)] {
            assert!(ours.has_diverged_from(&other) && other.has_diverged_from(&ours), "{other:?}");
        }
        let restored = Timeline { ancestry: Ancestry::without_ancestors(ours.committed), ..ours };
        assert!(
            restored.has_diverged_from(&timeline(&[2, 4], 4))
                && !restored.has_diverged_from(&timeline(&[], 0))
        );
    }
}
