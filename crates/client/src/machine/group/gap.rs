//! The part of a group's log that had expired where it was loaded.
//!
//! A plan stands for all earlier records, but its author cannot speak for those that it never read. Another region may still
//! have them, and with them an earlier place. So each plan names its **gap**, until one from such a region fills that.

use sennit_wire::{PerOrigin, Stamp, Wire};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub struct Gap {
    /// The records up to here may not have been read.
    unread: PerOrigin<Stamp>,
    /// The furthest that any gap is known to have gone. It may be beyond an origin's last record, where no reader's place gets.
    widest: PerOrigin<Stamp>,
}

impl Gap {
    pub fn before(oldest: PerOrigin<Stamp>) -> Self {
        Self { unread: oldest, widest: oldest }
    }

    pub fn is_empty(&self) -> bool {
        self.unread == PerOrigin::default()
    }

    /// Whether it lacks records that `other` does not.
    pub fn exceeds(&self, other: &Self) -> bool {
        !other.unread.covers(&self.unread)
    }

    /// Takes in that of a plan which is trusted in place of the records before it.
    pub fn widen(&mut self, other: &Self) {
        self.unread.merge(&other.unread);
        self.widest.merge(&other.widest);
    }

    /// Takes in that of a plan whose author had read up to `read`.
    pub fn narrow(&mut self, other: &Self, mut read: PerOrigin<Stamp>) {
        read.merge(&other.widest);
        self.widest.merge(&other.widest);
        let former = self.unread;
        for (origin, unread) in former.iter().filter(|(origin, unread)| *unread <= read[*origin]) {
            self.unread[origin] = unread.min(other.unread[origin]);
        }
    }
}
