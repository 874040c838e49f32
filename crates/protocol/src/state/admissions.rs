//! What a lane remembers of the remote epochs that its region has admitted. [`crate::region::epoch`] decides them.

use std::collections::VecDeque;

use sennit_wire::{Epoch, EpochVector, PerOrigin, Position, Wire};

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

    /// The dependencies of an epoch, given the `newest`. One that is too old to be remembered gets none.
    pub fn deps_of(&self, epoch: Epoch, newest: EpochVector) -> EpochVector {
        match self.recent.partition_point(|it| it.epoch <= epoch) {
            earlier if earlier == self.recent.len() => newest,
            0 => EpochVector::default(),
            earlier => self.recent[earlier - 1].deps,
        }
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
