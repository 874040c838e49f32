//! Checking that all lanes' copies of a remote epoch are of one history.
//!
//! Lanes copy independently, and from any region. So after a restore, one lane could take an origin's
//! old history and another its new one. A history forks only where a controller was formed, and each
//! controller gives every lane a generation. So an epoch is of one history if there is a controller epoch
//! that every lane's copy has records of, and by whose end every copy had closed the epoch.

use sennit_wire::{Epoch, EpochVector, Lane, Layout, Origin, Stream};

use super::splits::empty_through;
use crate::context::NodeContext;
use crate::messages::LaneProgress;
use crate::state::{ControllerEpoch, Succession, Successions};

/// The newest epoch of `origin` through which the lanes' copies are of one history.
///
/// A head that leapt to the tip does not know where a controller epoch ended. If the origin died just after
/// an ordinary power cut, the other lanes never catch up with it. So such a lane is trusted as far as
/// `vouched`, which another region has admitted. Otherwise that region's entries would wait for ever.
pub(super) fn agreed(layout: Layout, lanes: &[LaneProgress], origin: Origin, vouched: Epoch) -> Epoch {
    let closed_in = |lane: &LaneProgress, controller_epoch: ControllerEpoch| {
        let spans = || lane.spans.iter().filter(|it| it.origin == origin);
        match spans().find(|it| it.controller_epoch == controller_epoch) {
            Some(it) if it.is_final => it.closed,
            Some(it) => it.closed.max(vouched),
            None if spans().any(|it| it.controller_epoch > controller_epoch) => vouched,
            None => Epoch(0),
        }
    };
    let all = lanes.iter().flat_map(|lane| &lane.spans).filter(|it| it.origin == origin);
    let mut controller_epochs: Vec<_> = all.map(|it| it.controller_epoch).collect();
    controller_epochs.sort_unstable();
    controller_epochs.dedup();
    let closed_by_all = |controller_epoch| {
        let closed = |(lane, it)| closed_in(it, controller_epoch).max(empty_through(layout, lane, origin));
        (0..).map(Lane).zip(lanes).map(closed).min()
    };
    controller_epochs.into_iter().filter_map(closed_by_all).max().unwrap_or_default()
}

impl Successions {
    /// Those that this node has seen, that `deps` admit, and that have yet to be logged.
    pub fn unlogged(&self, ctx: &NodeContext, lane: Lane, deps: &EpochVector) -> Vec<Succession> {
        let is_new = |new: &Succession| self.0.iter().all(|it| it.origin != new.origin || it.next < new.next);
        let seen = ctx
            .remote_origins()
            .flat_map(|origin| ctx.known.remembered.successions.of(Stream { lane, origin }));
        let admitted = seen.filter(|it| it.is_exact && it.closed < deps[it.succession.origin]);
        admitted.map(|it| it.succession).filter(is_new).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::messages::CopySpan;

    #[test]
    fn a_lane_that_missed_a_succession_is_trusted_as_far_as_another_region_has_admitted() {
        let (origin, first) = (Origin(1), ControllerEpoch::default().next(0));
        let lane_in = |controller_epoch| {
            let span = CopySpan { origin, controller_epoch, closed: Epoch(u64::MAX), is_final: false };
            LaneProgress { spans: vec![span], ..LaneProgress::default() }
        };
        assert_eq!(
            agreed(Layout::new(1, 1, 1), &[lane_in(first), lane_in(first.next(0))], origin, Epoch(7)),
            Epoch(7)
        );
    }
}
