//! What a lane remembers of the remote epochs that its region has admitted. [`crate::epoch`] decides them.

use std::collections::VecDeque;

use sennit_wire::{Epoch, EpochVector, Origin, PerOrigin, Position, Wire};

use super::cluster_map::ControllerEpoch;

/// How many admissions each lane keeps for the others. None is allowed to fall further behind.
pub(crate) const KEPT_ADMISSIONS: u64 = 64;

/// An epoch whose dependencies differ from those of the one before.
#[derive(Clone, Copy, Debug, Wire)]
pub(crate) struct Admission {
    pub epoch: Epoch,
    pub deps: EpochVector,
}

/// The region's most recent admissions.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct Admissions {
    pub count: u64,
    pub recent: VecDeque<Admission>,
}

impl Admissions {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn push(&mut self, admission: Admission) {
        self.count += 1;
        self.recent.push_back(admission);
        if self.recent.len() as u64 > KEPT_ADMISSIONS {
            self.recent.pop_front();
        }
    }
}

/// For each origin that an admission depends on, where the admitting region's copy of that origin's
/// epoch lane ended.
pub(crate) type Sources = PerOrigin<Position>;

/// How many admitted ones a lane remembers, of all origins together.
const MAX_SUCCESSIONS: usize = 64;

/// The place in a remote stream where one controller epoch gave way to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub(crate) struct Succession {
    pub origin: Origin,
    /// The earlier controller epoch's last record.
    pub last: Position,
    pub next: ControllerEpoch,
}

/// The part of a lane's replicated state that says which history of each origin the region has admitted.
///
/// A node that was away may have copied further than the members had, and those records may since have been lost
/// and written again. It would leap over the end of its copy, and so never compare that with anything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Successions(pub VecDeque<Succession>);

impl Successions {
    pub fn push(&mut self, succession: Succession) {
        self.0.push_back(succession);
        if self.0.len() > MAX_SUCCESSIONS {
            self.0.pop_front();
        }
    }

    pub fn newest(&self) -> Option<Succession> {
        self.0.back().copied()
    }

    /// Whether a copy that ends here is of another history.
    pub fn contradict(&self, origin: Origin, end: Position) -> bool {
        let controller_epoch = ControllerEpoch::of(end.generation);
        self.0.iter().filter(|it| it.origin == origin).any(|it| match end.index > it.last.index {
            true => controller_epoch < it.next,
            false => controller_epoch > ControllerEpoch::of(it.last.generation),
        })
    }
}
