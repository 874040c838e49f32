//! Checking that the region still has the history that this client has seen.
//!
//! A region that is restored from a backup forms a new controller. So whenever the routes come from
//! another incarnation, the client sends no append and opens no reader until a replica has confirmed
//! the newest record that it had seen. That takes one round trip.

use sennit_wire::{Anchor, Outage, Refusal, Selection, Stamp, Time};

use super::calls::{CallId, Mailbox};
use super::{Client, Desk};

/// Asks whether the region's history has diverged from an anchor's.
///
/// A replica cannot judge an anchor that is newer than all it has, since it may itself be out of date.
/// So for a local anchor the lane's head is asked for its end too, which is never out of date.
#[derive(Clone, Copy)]
pub(super) struct Verification {
    anchor: Anchor,
    replica: CallId,
    head: Option<CallId>,
}

impl Verification {
    pub fn begin(desk: &mut Desk, stamp: Stamp, anchor: Anchor) -> Self {
        let is_local = stamp.origin() == desk.view.origin;
        let head = is_local.then(|| desk.ask_end(anchor.lane, Selection::Only(Vec::new())));
        Self { anchor, replica: desk.ask_to_verify(stamp, anchor), head }
    }

    pub fn poll(&mut self, desk: &mut Desk) -> Option<Result<bool, Refusal>> {
        if let Some(end) = self.head.and_then(|call| desk.take_end(call)) {
            self.head = None;
            if end.is_ok_and(|end| end.position.index < self.anchor.position.index) {
                return Some(Ok(true));
            }
        }
        desk.take_verified(self.replica)
    }
}

#[derive(Default)]
pub struct History {
    /// The newest local stamp that has an anchor, and that anchor.
    newest: (Stamp, Anchor),
    state: State,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Verified,
    Verifying(Mailbox, Verification),
    RolledBack,
}

impl History {
    #[inline]
    pub fn see(&mut self, stamp: Stamp, anchor: Anchor) {
        if stamp > self.newest.0 && anchor.position.index > 0 && self.is_verified() {
            self.newest = (stamp, anchor);
        }
    }

    pub fn is_verified(&self) -> bool {
        matches!(self.state, State::Verified)
    }

    pub fn outage(&self) -> Option<Outage> {
        matches!(self.state, State::RolledBack).then_some(Outage::RolledBack)
    }
}

impl Client {
    /// The routes have come from another incarnation of the controller.
    pub(super) fn verify_history(&mut self, now: Time) {
        let History { newest: (stamp, anchor), state } = self.view.history;
        match state {
            _ if stamp == Stamp::ZERO || !self.view.tuning.stops_on_rollback => return,
            State::RolledBack => return,
            State::Verifying(mailbox, _) => self.close(mailbox),
            State::Verified => {}
        }
        let mailbox = self.calls.open();
        let verification = Verification::begin(&mut self.desk(mailbox, now), stamp, anchor);
        self.view.history.state = State::Verifying(mailbox, verification);
    }

    /// A call has been answered, which may be one of the verification's.
    pub(super) fn handle_verified(&mut self, now: Time) {
        let State::Verifying(mailbox, mut verification) = self.view.history.state else { return };
        let Some(answer) = verification.poll(&mut self.desk(mailbox, now)) else {
            self.view.history.state = State::Verifying(mailbox, verification);
            return;
        };
        self.close(mailbox);
        self.view.history.state = if answer == Ok(true) { State::RolledBack } else { State::Verified };
        self.update_outage(now);
        self.wake_everything(now);
    }
}
