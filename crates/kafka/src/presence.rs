//! Whether a request's caller may have given it up.
//!
//! A client whose request times out repeats it elsewhere, and goes on. If the first copy is carried out later, it deletes
//! a later topic, trims later records, or appends a stale value last. Kafka's requests carry no date. So a handler binds
//! its request to a target, [checks](Presence::check) that the caller is still waiting, and then acts only on that target.

use std::time::{Duration, Instant};

use kafka_protocol::ResponseError;
use parking_lot::Mutex;
use sennit::{Client, Session};
use sennit_gateway::{BACKLOG_TIME, CALLERS_PATIENCE, Departure, Stalls, may_have_left};

use crate::failure::Failure;

/// What one connection knows of its caller. Its requests begin one at a time.
pub struct Presence {
    stalls: Stalls,
    departure: Departure,
    state: Mutex<PresenceState>,
}

struct PresenceState {
    standing: Standing,
    /// Of the request that is beginning.
    received_at: Instant,
    step_began_at: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Waiting,
    /// Its requests may be old. Those behind an old one may be as old, so this lasts until it has been silent.
    Doubtful,
    HungUp,
    /// A request has been refused for one of those.
    TurnedAway,
}

impl Presence {
    pub fn new(stalls: Stalls) -> Self {
        let now = Instant::now();
        let state = PresenceState { standing: Standing::Waiting, received_at: now, step_began_at: now };
        Self { stalls, departure: Departure::default(), state: Mutex::new(state) }
    }

    pub fn begin_request(&self, received_at: Instant, after_silence: Duration) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let was_queued = received_at < state.step_began_at;
        if state.standing == Standing::Doubtful && after_silence >= BACKLOG_TIME && !was_queued {
            state.standing = Standing::Waiting;
        }
        (state.received_at, state.step_began_at) = (received_at, now);
        self.end_step(state, now);
    }

    /// A request that only reads may be slow too, and has then held up those behind it.
    pub fn end_request(&self) {
        self.end_step(&mut self.state.lock(), Instant::now());
    }

    /// Of the request that is beginning.
    pub fn received_at(&self) -> Instant {
        self.state.lock().received_at
    }

    /// A session for the request that is beginning. Its appends are withdrawn if the caller leaves.
    pub fn session(&self, client: &Client) -> Session {
        let received_at = self.received_at();
        client.session().on_behalf_of(self.departure.caller(&self.stalls, received_at, received_at))
    }

    pub fn record_hang_up(&self) {
        self.departure.record();
        let state = &mut *self.state.lock();
        state.standing = state.standing.max(Standing::HungUp);
    }

    /// Fails unless the caller is still waiting. The connection then takes no more requests.
    pub fn check(&self) -> Result<(), Failure> {
        let state = &mut *self.state.lock();
        self.end_step(state, Instant::now());
        if state.standing == Standing::Waiting {
            return Ok(());
        }
        state.standing = Standing::TurnedAway;
        Err(Failure::new(ResponseError::RequestTimedOut, "the request was held up, and was not carried out"))
    }

    /// For a request that waits by design, and so cannot be [checked](Self::check) by how long its steps take.
    pub fn has_gone(&self, client: impl FnOnce() -> Option<Client>) -> bool {
        let state = &mut *self.state.lock();
        let has_gone =
            state.standing >= Standing::HungUp || may_have_left(&self.stalls, state.received_at, client);
        if has_gone {
            state.standing = Standing::TurnedAway;
        }
        has_gone
    }

    pub fn has_just_stalled(&self) -> bool {
        self.stalls.delayed_until(Instant::now()).is_some()
    }

    /// Another thread would know nothing of this one's stall, or of the doubt that it left.
    pub fn may_move(&self) -> bool {
        !self.has_just_stalled() && self.state.lock().standing == Standing::Waiting
    }

    pub fn is_turned_away(&self) -> bool {
        self.state.lock().standing == Standing::TurnedAway
    }

    fn end_step(&self, state: &mut PresenceState, now: Instant) {
        // A slow step is how a node that is cut off from its region, and perhaps from the caller too, stalls.
        if self.stalls.may_have_held(state.received_at) || now - state.step_began_at >= CALLERS_PATIENCE {
            state.standing = state.standing.max(Standing::Doubtful);
        }
        state.step_began_at = now;
    }
}
