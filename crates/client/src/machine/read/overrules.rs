//! Asking a lane where it has been overruled.

use sennit_wire::{Generation, Lane, OverrulePlace, Request, Response};

use crate::ReadError;
use crate::machine::calls::{CallId, Target};
use crate::machine::{OpContext, Operation};

/// Gives the places of all the lane's overrules that the client has heard of, oldest first.
pub struct FindOverrulePlaces {
    lane: Lane,
    generation: Generation,
    call: Option<CallId>,
}

impl FindOverrulePlaces {
    /// `generation` is the last that was allowed to open by an overrule.
    pub fn new(lane: Lane, generation: Generation) -> Self {
        Self { lane, generation, call: None }
    }
}

impl Operation for FindOverrulePlaces {
    type Output = Result<Vec<OverrulePlace>, ReadError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        if let Some(outage) = ctx.view.outage {
            return Some(Err(outage.into()));
        }
        let Self { lane, generation, .. } = *self;
        let ask = || ctx.ask(Target::Head(lane), |id| Request::OverrulePlaces { id, lane, generation });
        let call = *self.call.get_or_insert_with(ask);
        Some(match ctx.calls.take(call)? {
            Response::OverrulePlaces { places, .. } => Ok(places),
            Response::Refused { refusal, .. } => Err(refusal.into()),
            _ => Err(sennit_wire::Malformed("an answer is for another request").into()),
        })
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(ReadError::Unavailable(self.lane))
    }
}
