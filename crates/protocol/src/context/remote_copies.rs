//! What this process has seen of copies between regions, from which it can tell that a region was restored.
//!
//! [`crate::rollback`] and [`crate::epoch`] act on it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use sennit_wire::{Epoch, Lane, Origin, Position, Record, Stream, StreamState};

use super::NodeContext;
use crate::messages::CopySpan;
use crate::state::{ControllerEpoch, Succession};

/// What this process has heard of the other regions' copies of its region's streams.
#[derive(Default)]
pub(crate) struct RemoteCopies {
    /// The furthest that any replica in each region has said it holds of each lane.
    ends: BTreeMap<(Lane, Origin), Position>,
    /// A lane has heard from a region for the first time since [`Self::take_has_new_region`].
    has_new_region: bool,
    /// The regions that this node's own replicas contradict. They stop it before the map can.
    pub regions_ahead: BTreeSet<Origin>,
}

impl RemoteCopies {
    pub fn record(&mut self, lane: Lane, region: Origin, end: Position) {
        self.has_new_region |= !self.ends.contains_key(&(lane, region));
        let known = self.ends.entry((lane, region)).or_insert(end);
        if end.index > known.index {
            *known = end;
        }
    }

    pub fn take_has_new_region(&mut self) -> bool {
        std::mem::take(&mut self.has_new_region)
    }

    pub fn of_lane(&self, lane: Lane) -> impl Iterator<Item = (Origin, Position)> {
        let ends = self.ends.range((lane, Origin(0))..=(lane, Origin(u8::MAX)));
        ends.map(|((_, region), end)| (*region, *end))
    }
}

/// How many unadmitted controller epoches of a stream are remembered.
const MAX_SPANS: usize = 16;

/// The spans that this process has seen its copies leave behind.
#[derive(Default)]
pub(crate) struct CopySpans(pub BTreeMap<Stream, VecDeque<(CopySpan, Succession)>>);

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

    pub fn spans(ctx: &NodeContext, lane: Lane) -> Vec<CopySpan> {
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
