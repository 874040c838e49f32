//! Whether the region is split from another, or is catching up after that.
//!
//! A split's load says nothing of where the load will be, and a lane that moves leaves its backlog on its former members.
//! In a catch-up the nodes with the busiest streams look slow, and a move makes their feeds start afresh. So the
//! controller keeps still for both, within limits, since either can last for days.

use sennit_wire::Time;

use crate::control::health::view::ClusterView;
use crate::timeouts::{MAX_HEAL_HOLD, MAX_SPLIT_HOLD, MIN_HEAL_HOLD};

#[derive(Clone, Copy, Default)]
pub(crate) enum Heal {
    #[default]
    Whole,
    Split {
        since: Time,
    },
    CatchingUp {
        since: Time,
    },
}

impl Heal {
    pub fn update(&mut self, view: &ClusterView) {
        let now = view.ctx.now;
        let is_over =
            |since: Time| now - since >= MAX_HEAL_HOLD || (now - since >= MIN_HEAL_HOLD && !view.is_behind());
        let (map, regions) = (&view.ctx.map, &view.ctx.known.regions);
        // A region that has never been met has no backlog here.
        let mut met = view
            .ctx
            .remote_origins()
            .filter(|it| map.region_uuids.is_known(*it) && !map.retired.contains(it));
        let is_split = met.any(|origin| !regions.is_reachable(now, origin));
        *self = match (*self, is_split) {
            (Self::Whole | Self::CatchingUp { .. }, true) => Self::Split { since: now },
            (Self::Split { .. }, false) => Self::CatchingUp { since: now },
            (Self::CatchingUp { since }, false) if is_over(since) => Self::Whole,
            (state, _) => state,
        };
    }

    /// Whether no node is judged to be slow, unless its disk hangs, and no lane moves for balance.
    pub fn is_catching_up(self) -> bool {
        matches!(self, Self::CatchingUp { .. })
    }

    /// Whether a lane moves for load only to relieve a node that has been late.
    pub fn is_split(self, now: Time) -> bool {
        matches!(self, Self::Split { since } if now - since < MAX_SPLIT_HOLD)
    }
}
