//! Taking on a context: waiting until the region is known to be past all that it names.
//!
//! The context's own stamps never raise the client's clock, and are never sent to a head. Only
//! answers from heads do that, so a forged context can move nothing.
//!
//! A stamp does not say which history it is from, so replicas are then asked to verify its anchor.

use std::collections::BTreeMap;

use sennit_wire::{Context, Epoch, Lane, Links, Origin, Outage, Selection, Stamp, Time};

use super::calls::CallId;
use super::history::Verification;
use super::view::{SHORT_WAIT, View};
use super::{Desk, Errand, Session};
use crate::ContextError;

/// Makes a session's later appends and reads come after a context from any region.
pub struct Follow {
    session: Session,
    context: Context,
    asked: BTreeMap<Lane, CallId>,
    next_lane: Option<Lane>,
    ask_at: Time,
    turns: u32,
    has_answer: bool,
    /// For each origin whose anchor has been sent to be verified, the verification until it has ended.
    verifying: BTreeMap<Origin, Option<Verification>>,
}

/// Whether `links` admit the remote entry with this stamp.
pub(super) fn admits(links: &Links, stamp: Stamp) -> bool {
    links[stamp.origin()] >= stamp.epoch().max(Epoch(1))
}

impl Follow {
    pub fn new(session: &Session, context: Context) -> Self {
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
            if stamp.origin() == view.origin { *stamp > view.after } else { !admits(&view.links, *stamp) }
        })
    }

    fn take_answers(&mut self, desk: &mut Desk) -> Result<(), ContextError> {
        let local = self.context.seen[desk.view.origin];
        for (lane, call) in self.asked.clone() {
            let Some(answer) = desk.take_end(call) else { continue };
            self.asked.remove(&lane);
            self.has_answer = true;
            let is_unissued = answer.map_err(ContextError::Refused)?.clock < local && lane == local.lane();
            // A stamp from a lost history is not forged, and its anchor is about to show that.
            if is_unissued && self.verifying.get(&desk.view.origin).is_none_or(Option::is_none) {
                return Err(ContextError::Forged(local));
            }
        }
        Ok(())
    }

    /// Returns whether every anchor is verified. A remote one can be only once its stamp is admitted.
    fn verify(&mut self, desk: &mut Desk) -> Result<bool, ContextError> {
        let mut is_verified = desk.view.history.is_verified();
        for (origin, stamp) in self.context.seen.iter() {
            let (anchor, view) = (self.context.anchors.0[origin], &desk.view);
            let is_local = origin == view.origin;
            if anchor.position.index == 0
                || (is_local && anchor.position.generation.incarnation() == view.routes.version.0)
            {
                continue;
            } else if !view.has_pong || (!is_local && !admits(&view.links, stamp)) {
                is_verified = false;
                continue;
            }
            let begin = || Some(Verification::begin(desk, stamp, anchor));
            let verification = self.verifying.entry(origin).or_insert_with(begin);
            match verification.as_mut().and_then(|it| it.poll(desk)) {
                Some(Ok(true)) => {
                    return Err(ContextError::OtherHistory { region: desk.view.region_name(origin) });
                }
                Some(Ok(false)) => *verification = None,
                Some(Err(refusal)) => return Err(ContextError::Refused(refusal)),
                None => is_verified &= verification.is_none(),
            }
        }
        Ok(is_verified)
    }

    fn step(&mut self, desk: &mut Desk) -> Result<bool, ContextError> {
        self.check(desk.view)?;
        let is_verified = self.verify(desk)?;
        self.take_answers(desk)?;
        // An answer may have shown a stamp to be admitted.
        let is_verified = is_verified || self.verify(desk)?;
        let is_missing = self.missing(desk.view).is_some();
        match desk.view.outage {
            Some(outage) if is_missing || outage != Outage::Stopped => {
                return Err(ContextError::Outage(outage));
            }
            _ if is_missing => {
                if desk.now >= self.ask_at {
                    self.ask_next(desk);
                }
                desk.wake_at(self.ask_at);
            }
            _ => {}
        }
        Ok(is_verified && !is_missing)
    }

    /// Asks one more lane, without waiting for the last, which may be dead.
    fn ask_next(&mut self, desk: &mut Desk) {
        let (local, lanes) = (self.context.seen[desk.view.origin], desk.view.layout.lanes);
        let lane = match self.next_lane {
            Some(lane) => lane,
            None if local > desk.view.after => local.lane(),
            None => Lane(desk.view.random.u16(..lanes)),
        };
        self.asked.entry(lane).or_insert_with(|| desk.ask_end(lane, Selection::Only(Vec::new())));
        self.next_lane = Some(Lane((lane.0 + 1) % lanes));
        self.ask_at = desk.now + desk.view.backoff(SHORT_WAIT, (self.turns / 16).min(4));
        self.turns += 1;
    }
}

impl Errand for Follow {
    type Output = Result<(), ContextError>;

    fn poll(&mut self, desk: &mut Desk) -> Option<Self::Output> {
        match self.step(desk) {
            Ok(false) => None,
            Ok(true) => {
                let (Context { seen, anchors, .. }, here) = (&self.context, desk.view.origin);
                desk.view.history.see(seen[here], anchors.0[here]);
                self.session.see_all(seen, &anchors.0);
                Some(Ok(()))
            }
            Err(error) => Some(Err(error)),
        }
    }

    fn give_up(&mut self, desk: &mut Desk) -> Self::Output {
        Err(match self.missing(desk.view) {
            Some(stamp) if self.has_answer && stamp.origin() != desk.view.origin => {
                ContextError::NotYetHere { region: desk.view.region_name(stamp.origin()), stamp }
            }
            _ => ContextError::Unavailable,
        })
    }
}
