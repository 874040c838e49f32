//! Notices when a gateway's thread has not run for a while, as when its process is paused.
//!
//! Requests carry no date. One that waited in a socket through a stall may have been given up, and repeated elsewhere.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sennit::machine::CALLERS_PATIENCE;

/// In a stall of this length a caller may have hung up, but is taken to have said so.
const SHORT_STALL: Duration = Duration::from_millis(500);
const TICK: Duration = Duration::from_millis(250);
/// A request that is read this soon after a stall may have been sent during it.
pub const BACKLOG_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct Stalls(Arc<Mutex<State>>);

#[derive(Clone, Copy, Debug, Default)]
struct State {
    ran_at: Option<Instant>,
    ended_at: Option<Instant>,
    /// The same, counting short stalls too.
    short_ended_at: Option<Instant>,
}

impl Stalls {
    /// The thread must run this for as long as it serves.
    pub async fn watch(&self) {
        loop {
            self.update();
            tokio::time::sleep(TICK).await;
        }
    }

    /// Whether a request that was read at this time may have waited through a stall, before that or since.
    pub fn may_have_held(&self, received_at: Instant) -> bool {
        self.update().ended_at.is_some_and(|end| received_at < end + BACKLOG_TIME)
    }

    /// When a stall of any length that can be noticed last ended, if such a request may have waited through it.
    pub fn delayed_until(&self, received_at: Instant) -> Option<Instant> {
        self.update().short_ended_at.filter(|end| received_at < *end + BACKLOG_TIME)
    }

    #[cfg(test)]
    pub(crate) fn after_short_stall(end: Instant) -> Self {
        Self(Arc::new(Mutex::new(State { short_ended_at: Some(end), ..State::default() })))
    }

    /// Whoever runs first after a stall notices it.
    fn update(&self) -> State {
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        if state.ran_at.is_some_and(|ran_at| now - ran_at >= CALLERS_PATIENCE) {
            state.ended_at = Some(now);
        }
        if state.ran_at.is_some_and(|ran_at| now - ran_at >= SHORT_STALL) {
            state.short_ended_at = Some(now);
        }
        state.ran_at = Some(now);
        *state
    }
}
