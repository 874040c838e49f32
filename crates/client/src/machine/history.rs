//! Checking that the region still has the history that this client has seen.
//!
//! A region that is restored from a backup forms a new controller. So whenever the routes come from
//! another incarnation, the client sends no append and opens no reader until a replica has confirmed
//! the newest record that it had seen. That takes one round trip.

use sennit_wire::{Anchor, Outage, Stamp, Time};

use super::Client;
use super::calls::{CallId, Mailbox};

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
    Verifying(Mailbox, CallId),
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
        let call = self.desk(mailbox, now).ask_to_verify(stamp, anchor);
        self.view.history.state = State::Verifying(mailbox, call);
    }

    /// Some verification has been answered, which may be this one.
    pub(super) fn handle_verified(&mut self, now: Time) {
        let State::Verifying(mailbox, call) = self.view.history.state else { return };
        let Some(answer) = self.desk(mailbox, now).take_verified(call) else { return };
        self.close(mailbox);
        self.view.history.state = if answer == Ok(true) { State::RolledBack } else { State::Verified };
        self.update_outage(now);
        self.wake_everything(now);
    }
}
