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
//! See journal/174.

use sennit_wire::Wire;

use super::cluster_map::ControllerEpoch;

/// A node that has been away for more controller epochs than this is compared only lane by lane.
const REMEMBERED: usize = 64;

/// A controller epoch and its ancestors, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Ancestry(Vec<ControllerEpoch>);

impl Ancestry {
    /// For a controller epoch whose ancestors are not known.
    pub fn beginning_at(first: ControllerEpoch) -> Self {
        Self(vec![first])
    }

    /// For a controller epoch that descends from none, so that any disk with older records is of another history.
    pub fn without_ancestors(first: ControllerEpoch) -> Self {
        Self(vec![ControllerEpoch::default(), first])
    }

    pub fn with_child(mut self, child: ControllerEpoch) -> Self {
        self.0.drain(..self.0.len().saturating_sub(REMEMBERED - 1));
        self.0.push(child);
        self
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
        !higher.ancestry.may_include(lower.committed)
    }

    pub fn merge(&mut self, other: Self) {
        assert!(!self.has_diverged_from(&other), "C9: {self:?} was merged with {other:?}");
        self.committed = self.committed.max(other.committed);
        if (other.ancestry.newest(), other.ancestry.0.len()) > (self.ancestry.newest(), self.ancestry.0.len())
        {
            self.ancestry = other.ancestry;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn timeline(counts: &[u16], committed: u16) -> Timeline {
        let nth = |count: u16| (0..count).fold(ControllerEpoch::default(), |it, _| it.next(0));
        Timeline { ancestry: Ancestry(counts.iter().copied().map(nth).collect()), committed: nth(committed) }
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
