//! How a client learns that lanes have [split](sennit_wire::Split).
//!
//! A node's routes have every split up to the newest fence that it has committed, and it sends them before anything from
//! beyond that fence. Should they be late, the client takes such an answer for lost. So an operation that has an answer
//! also has the layout as of that answer (X4), and need only notice that the layout has changed.

use sennit_wire::{Epoch, Lane, ReadAnswer, Receipt, Refusal, Response, Splits, Time};

use super::ClientCore;
use super::view::View;

impl View {
    /// Whether the answer is from beyond the fences whose splits are known.
    pub(super) fn is_beyond_known_splits(&self, response: &Response) -> bool {
        let is_local = |origin| origin == self.origin;
        let fence = match response {
            Response::Read { answer: ReadAnswer::Page(page), .. }
                if is_local(page.through.clock.origin()) =>
            {
                page.through.fence
            }
            Response::Update(update) => {
                let local = update.streams.iter().filter(|it| is_local(it.stream.origin));
                local.map(|it| it.through.fence).max().unwrap_or_default()
            }
            Response::End { stream_state, .. } => stream_state.fence,
            Response::Fenced { writer_state, .. } => writer_state.regions_fence,
            Response::Topics { topics, .. } => topics.first().map_or(Epoch(0), |topic| topic.fence),
            Response::Clocks { fence, .. }
            | Response::Receipt { receipt: Receipt::Refused(Refusal::Resized(fence)), .. } => *fence,
            _ => return false,
        };
        fence > self.splits_known_to
    }

    /// Whether no growth could give the cluster this lane.
    pub(super) fn is_impossible_lane(&self, lane: Lane) -> bool {
        lane.0 > self.layout.max_lanes()
    }

    /// Whether the lane exists or is planned, as far as the client has heard. Its routes may be old, or its region cut off,
    /// so a real stamp or anchor can name another.
    pub(super) fn may_have_lane(&self, lane: Lane) -> bool {
        let most = match self.routes.lanes.len() {
            0 if !self.has_pong => self.layout.max_lanes(),
            placed => self.routes.wanted_lanes.max(placed.saturating_sub(1) as u16),
        };
        self.layout.has_lane(lane) || lane.0 <= most
    }
}

impl ClientCore {
    /// Takes on the splits in the routes on offer. Under a new controller, the region may have lost some that are no longer on offer.
    pub(super) fn follow_splits(&mut self, now: Time, is_new_controller: bool) {
        let view = &mut self.view;
        let (mut splits, mut known_to) = match is_new_controller {
            true => (Splits::default(), Epoch(0)),
            false => (view.layout.splits().clone(), view.splits_known_to),
        };
        for routes in view.offers.values() {
            splits.merge(&routes.splits);
            known_to = known_to.max(routes.fence);
        }
        view.splits_known_to = known_to;
        if splits != *view.layout.splits() {
            view.layout = view.layout.with_splits(&splits);
            // A named writer begins an era at the newest fence that the client has heard of.
            view.layout.own_splits().for_each(|split| view.topics.hear_of_fence(split.epoch));
            self.appends.follow_layout(now, view);
        }
    }
}
