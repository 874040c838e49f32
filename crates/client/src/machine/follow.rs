//! Taking on a context: waiting until the region is known to be past all that it names.
//!
//! The context's own stamps never raise the client's clock, and are never sent to a head. Only
//! answers from heads do that, so a forged context can move nothing.
//!
//! A stamp does not say which history it is from, so replicas are then asked to verify its anchor.

use std::collections::BTreeMap;

use sennit_wire::{Context, Epoch, EpochVector, Lane, Origin, Outage, Selection, Stamp, Time};

use super::calls::CallId;
use super::history::VerifyCall;
use super::view::{SHORT_WAIT, View};
use super::{OpContext, Operation, SessionState};
use crate::ContextError;

/// Makes a session's later appends and reads come after a context from any region.
pub struct Follow {
    session: SessionState,
    context: Context,
    asked: BTreeMap<Lane, CallId>,
    next_lane: Option<Lane>,
    ask_at: Time,
    turns: u32,
    has_answer: bool,
    /// For each origin whose anchor has been sent to be verified, the verification until it has ended.
    verifying: BTreeMap<Origin, Option<VerifyCall>>,
}

/// Whether `deps` admit the remote entry with this stamp.
pub(super) fn admits(deps: &EpochVector, stamp: Stamp) -> bool {
    deps[stamp.origin()] >= stamp.epoch().max(Epoch(1))
}

impl Follow {
    pub fn new(session: &SessionState, context: Context) -> Self {
        let (asked, ask_at) = (BTreeMap::new(), Time::default());
        Self {
            session: session.clone(),
            context,
            asked,
            next_lane: None,
            ask_at,
            turns: 0,
            has_answer: false,
            verifying: BTreeMap::new(),
        }
    }

    fn check(&self, view: &View) -> Result<(), ContextError> {
        if self.context.cluster != view.cluster.id {
            return Err(ContextError::OtherCluster);
        }
        // Until a node has spoken, there may be regions that the cluster file does not list.
        let unknown = |origin: Origin| view.has_pong && origin.0 >= view.origins;
        let impossible = |(origin, stamp): &(Origin, Stamp)| {
            stamp.origin() != *origin
                || unknown(*origin)
                || stamp.lane().max(self.context.anchors.0[*origin].lane) > view.layout.epoch_lane()
        };
        self.context
            .seen
            .iter()
            .find(impossible)
            .map_or(Ok(()), |(_, stamp)| Err(ContextError::Forged(stamp)))
    }

    /// A stamp of the context that the region is not yet known to be past.
    fn missing(&self, view: &View) -> Option<Stamp> {
        self.context.seen.iter().map(|(_, stamp)| stamp).find(|stamp| {
            if stamp.origin() == view.origin { *stamp > view.after } else { !admits(&view.deps, *stamp) }
        })
    }

    fn take_answers(&mut self, ctx: &mut OpContext) -> Result<(), ContextError> {
        let local = self.context.seen[ctx.view.origin];
        for (lane, call) in self.asked.clone() {
            let Some(answer) = ctx.take_end(call) else { continue };
            self.asked.remove(&lane);
            self.has_answer = true;
            let is_unissued = answer.map_err(ContextError::Refused)?.clock < local && lane == local.lane();
            // A stamp from a lost history is not forged, and its anchor is about to show that.
            if is_unissued && self.verifying.get(&ctx.view.origin).is_none_or(Option::is_none) {
                return Err(ContextError::Forged(local));
            }
        }
        Ok(())
    }

    /// Returns whether every anchor is verified. A remote one can be only once its stamp is admitted.
    fn verify(&mut self, ctx: &mut OpContext) -> Result<bool, ContextError> {
        let mut is_verified = ctx.view.history.is_verified();
        for (origin, stamp) in self.context.seen.iter() {
            let (anchor, view) = (self.context.anchors.0[origin], &ctx.view);
            let is_local = origin == view.origin;
            if anchor.position.index == 0
                || (is_local && anchor.position.generation.controller_epoch() == view.routes.version.0)
            {
                continue;
            } else if !view.has_pong || (!is_local && !admits(&view.deps, stamp)) {
                is_verified = false;
                continue;
            }
            let begin = || Some(VerifyCall::begin(ctx, stamp, anchor));
            let verification = self.verifying.entry(origin).or_insert_with(begin);
            match verification.as_mut().and_then(|it| it.poll(ctx)) {
                Some(Ok(true)) => {
                    return Err(ContextError::OtherHistory { region: ctx.view.region_name(origin) });
                }
                Some(Ok(false)) => *verification = None,
                Some(Err(refusal)) => return Err(ContextError::Refused(refusal)),
                None => is_verified &= verification.is_none(),
            }
        }
        Ok(is_verified)
    }

    fn step(&mut self, ctx: &mut OpContext) -> Result<bool, ContextError> {
        self.check(ctx.view)?;
        let is_verified = self.verify(ctx)?;
        self.take_answers(ctx)?;
        // An answer may have shown a stamp to be admitted.
        let is_verified = is_verified || self.verify(ctx)?;
        let is_missing = self.missing(ctx.view).is_some();
        match ctx.view.outage {
            Some(outage) if is_missing || outage != Outage::Stopped => {
                return Err(ContextError::Outage(outage));
            }
            _ if is_missing => {
                if ctx.now >= self.ask_at {
                    self.ask_next(ctx);
                }
                ctx.wake_at(self.ask_at);
            }
            _ => {}
        }
        Ok(is_verified && !is_missing)
    }

    /// Asks one more lane, without waiting for the last, which may be dead.
    fn ask_next(&mut self, ctx: &mut OpContext) {
        let (local, lanes) = (self.context.seen[ctx.view.origin], ctx.view.layout.lanes);
        let lane = match self.next_lane {
            Some(lane) => lane,
            None if local > ctx.view.after => local.lane(),
            None => Lane(ctx.view.random.u16(..lanes)),
        };
        self.asked.entry(lane).or_insert_with(|| ctx.ask_end(lane, Selection::Only(Vec::new())));
        self.next_lane = Some(Lane((lane.0 + 1) % lanes));
        self.ask_at = ctx.now + ctx.view.backoff(SHORT_WAIT, (self.turns / 16).min(4));
        self.turns += 1;
    }
}

impl Operation for Follow {
    type Output = Result<(), ContextError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        match self.step(ctx) {
            Ok(false) => None,
            Ok(true) => {
                let (Context { seen, anchors, .. }, here) = (&self.context, ctx.view.origin);
                ctx.view.history.see(seen[here], anchors.0[here]);
                self.session.see_all(seen, &anchors.0);
                Some(Ok(()))
            }
            Err(error) => Some(Err(error)),
        }
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        Err(match self.missing(ctx.view) {
            Some(stamp) if self.has_answer && stamp.origin() != ctx.view.origin => {
                ContextError::NotYetHere { region: ctx.view.region_name(stamp.origin()), stamp }
            }
            _ => ContextError::Unavailable,
        })
    }
}
