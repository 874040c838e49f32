//! Whether the region takes in much more than it usually does, as in a burst and while its queues drain afterwards.
//!
//! The fullest nodes then look late, and each lane shows what it can carry and not what it is offered. Moves made for that
//! would slow the draining, and have to be undone. So no node is weighed, the seats keep their figures, and no lane
//! moves for balance.

use sennit_wire::Time;

use crate::timeouts::{BURST_QUIET_PERIOD, MAX_BURST_HOLD};

/// A burst begins at this many times the usual intake, and ends at the second. A full region takes in little more than usual.
const BEGINS_AT: f64 = 1.3;
const ENDS_AT: f64 = 1.1;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Burst {
    #[default]
    None,
    UnderWay {
        since: Time,
        high_at: Time,
    },
    /// It has lasted so long that it is the load.
    Outlasted,
}

impl Burst {
    /// `excess` is the last sample's intake over the usual one.
    pub fn after(self, now: Time, excess: f64) -> Self {
        match self {
            Self::None if excess > BEGINS_AT => Self::UnderWay { since: now, high_at: now },
            Self::UnderWay { since, .. } if now - since >= MAX_BURST_HOLD => Self::Outlasted,
            Self::UnderWay { since, .. } if excess > ENDS_AT => Self::UnderWay { since, high_at: now },
            Self::UnderWay { high_at, .. } if now - high_at < BURST_QUIET_PERIOD => self,
            _ => Self::None,
        }
    }
}
