//! Checking that all lanes' copies of a remote epoch are of one history.
//!
//! Lanes copy independently, and from any region. So after a restore, one lane could take an origin's
//! old history and another its new one. A history forks only where a controller was formed, and each
//! controller gives every lane a generation. So an epoch is of one history if there is a controller epoch
//! that every lane's copy has records of, and by whose end every copy had closed the epoch.

use std::collections::{BTreeMap, VecDeque};

use sennit_wire::{Epoch, EpochVector, Lane, Origin, Position, Record, Stream, StreamState, Wire};

use super::LaneProgress;
use crate::context::NodeContext;
use crate::controller::ControllerEpoch;

/// How many unadmitted controller epoches of a stream are remembered.
const MAX_SPANS: usize = 16;

/// How many admitted ones a lane remembers, of all origins together.
const MAX_SUCCESSIONS: usize = 64;

/// The part of a copy that one controller epoch of its origin's controller wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub(super) struct CopySpan {
    origin: Origin,
    controller_epoch: ControllerEpoch,
    /// The newest epoch that it is known to have closed.
    closed: Epoch,
    /// It is known to close no later epoch.
    is_final: bool,
}

/// The place in a remote stream where one controller epoch gave way to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub(crate) struct Succession {
    origin: Origin,
    /// The earlier controller epoch's last record.
    last: Position,
    next: ControllerEpoch,
}

/// The part of a lane's replicated state that says which history of each origin the region has admitted.
///
/// A node that was away may have copied further than the members had, and those records may since have been lost
/// and written again. It would leap over the end of its copy, and so never compare that with anything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Successions(VecDeque<Succession>);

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

    /// Those that this node has seen, that `deps` admit, and that have yet to be logged.
    pub fn unlogged(&self, ctx: &NodeContext, lane: Lane, deps: &EpochVector) -> Vec<Succession> {
        let is_new = |new: &Succession| self.0.iter().all(|it| it.origin != new.origin || it.next < new.next);
        let streams =
            ctx.remote_origins().filter_map(|origin| ctx.copy_spans.0.get(&Stream { lane, origin }));
        let admitted = streams.flatten().filter(|(it, _)| it.is_final && it.closed < deps[it.origin]);
        admitted.map(|(_, succession)| *succession).filter(is_new).collect()
    }
}

/// The spans that this process has seen its copies leave behind.
#[derive(Default)]
pub(crate) struct CopySpans(BTreeMap<Stream, VecDeque<(CopySpan, Succession)>>);

impl CopySpans {
    /// `record` is about to be added to a copy that ends at `tip`.
    pub fn handle_record(&mut self, stream: Stream, tip: &StreamState, record: &Record) {
        let (controller_epoch, next) =
            (ControllerEpoch::of(tip.position.generation), ControllerEpoch::of(record.position().generation));
        if controller_epoch < next && tip.position.index > 0 {
            // A bundle can hide where a controller epoch ends.
            let is_final = record.generation_at(tip.position.index + 1).map(ControllerEpoch::of)
                == Some(next)
                && record.first_index() == tip.position.index + 1;
            let spans = self.0.entry(stream).or_default();
            let span = CopySpan { origin: stream.origin, controller_epoch, closed: tip.closed, is_final };
            spans.push_back((span, Succession { origin: stream.origin, last: tip.position, next }));
            if spans.len() > MAX_SPANS {
                spans.pop_front();
            }
        }
    }

    pub(super) fn spans(ctx: &NodeContext, lane: Lane) -> Vec<CopySpan> {
        let mut spans = Vec::new();
        for origin in ctx.remote_origins() {
            let (stream, admitted) = (Stream { lane, origin }, ctx.tip(lane).deps[origin]);
            let earlier = ctx.copy_spans.0.get(&stream).into_iter().flatten().map(|(span, _)| span);
            spans.extend(earlier.filter(|it| it.closed >= admitted));
            // What has been copied bounds the last span.
            let controller_epoch = ControllerEpoch::of(ctx.copy_end(lane, origin).generation);
            spans.push(CopySpan { origin, controller_epoch, closed: Epoch(u64::MAX), is_final: false });
        }
        spans
    }
}

/// The newest epoch of `origin` through which the lanes' copies are of one history.
///
/// A head that has restarted no longer knows where a controller epoch ended. If the origin died just after
/// an ordinary power cut, the other lanes never catch up with it. So such a lane is trusted as far as
/// `vouched`, which another region has admitted. Otherwise that region's entries would wait for ever.
pub(super) fn agreed(lanes: &[LaneProgress], origin: Origin, vouched: Epoch) -> Epoch {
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
    let closed_by_all = |controller_epoch| lanes.iter().map(|lane| closed_in(lane, controller_epoch)).min();
    controller_epochs.into_iter().filter_map(closed_by_all).max().unwrap_or_default()
}
