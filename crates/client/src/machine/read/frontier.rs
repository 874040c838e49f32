//! Finding the newest admission that any reader in the region can have seen.
//!
//! A remote atomic entry may have been delivered on one of its shards while the lane of another has
//! yet to hear of the admission. So a reader's own lanes cannot say where the end is. The epoch lane
//! can, and if it is down then all the other lanes together can.

use std::collections::BTreeMap;

use sennit_wire::{Lane, Refusal, Selection, StreamState, Time};

use super::place::keep_newer;
use crate::machine::OpContext;
use crate::machine::calls::CallId;

#[derive(Default)]
pub struct Frontier {
    /// The call to each lane that has been asked, until it answers.
    asked: BTreeMap<Lane, Option<CallId>>,
    /// When to stop relying on an epoch lane whose head is connected, but silent. One that is only busy must not cause more requests.
    widen_at: Option<Time>,
}

impl Frontier {
    /// Raises `end`, and returns whether it now covers every admission that has been acted on.
    pub fn poll(&mut self, ctx: &mut OpContext, end: &mut StreamState) -> Result<bool, Refusal> {
        let layout = ctx.view.layout;
        if ctx.view.origins == 1 || self.ask(ctx, layout.epoch_lane(), end)? {
            return Ok(true);
        }
        let widen_at = *self.widen_at.get_or_insert(ctx.now + ctx.view.tuning.resend_after);
        let head = ctx.view.replicas(layout.epoch_lane()).first();
        let is_down = head.is_some_and(|head| ctx.view.reach(*head).is_lost());
        if !is_down && !ctx.has_come(widen_at) {
            return Ok(false);
        }
        layout.data_lanes().try_fold(true, |all, lane| Ok(self.ask(ctx, lane, end)? && all))
    }

    /// Returns whether the lane has answered.
    fn ask(&mut self, ctx: &mut OpContext, lane: Lane, end: &mut StreamState) -> Result<bool, Refusal> {
        let call =
            self.asked.entry(lane).or_insert_with(|| Some(ctx.ask_end(lane, Selection::Only(Vec::new()))));
        if let Some(stream_state) = call.and_then(|call| ctx.take_end(call)).transpose()? {
            keep_newer(end, &stream_state);
            *call = None;
        }
        Ok(call.is_none())
    }
}
