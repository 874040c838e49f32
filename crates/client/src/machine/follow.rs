//! Taking on a context: waiting until the region is known to be past all that it names.
//!
//! The context's own stamps never raise the client's clock, and are never sent to a node. Only
//! answers from heads do that, so a forged context can move nothing.

use std::collections::BTreeMap;

use sennit_wire::{Context, Epoch, Lane, Links, Origin, Selection, Stamp, Time};

use super::calls::CallId;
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
        }
    }

    fn check(&self, view: &View) -> Result<(), ContextError> {
        if self.context.cluster != view.cluster.id {
            return Err(ContextError::OtherCluster);
        }
        // Until a node has spoken, there may be regions that the cluster file does not list.
        let unknown = |origin: Origin| view.has_pong && origin.0 >= view.origins;
        let impossible = |(origin, stamp): &(Origin, Stamp)| {
            stamp.origin() != *origin || unknown(*origin) || stamp.lane() > view.layout.epoch_lane()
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
            if answer.map_err(ContextError::Refused)?.clock < local && lane == local.lane() {
                return Err(ContextError::Forged(local));
            }
        }
        Ok(())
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
        if let Err(error) = self.check(desk.view).and_then(|()| self.take_answers(desk)) {
            return Some(Err(error));
        }
        if self.missing(desk.view).is_none() {
            self.session.see_all(&self.context.seen);
            return Some(Ok(()));
        }
        if desk.now >= self.ask_at {
            self.ask_next(desk);
        }
        desk.wake_at(self.ask_at);
        None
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
