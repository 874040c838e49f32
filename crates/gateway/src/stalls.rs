//! Notices when a gateway's thread has not run for a while, as when its process is paused.
//!
//! Requests carry no date. One that waited in a socket through a stall may have been given up, and repeated elsewhere.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sennit::machine::CALLERS_PATIENCE;

use crate::turns::let_all_run;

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
    /// How many stalls have been noticed, and how many have ended. One lasts until each connection has run again.
    noticed: u64,
    ended: u64,
    /// Which of them was the last that was not short.
    last_long: u64,
}

impl Stalls {
    /// The thread must run this for as long as it serves.
    pub async fn watch(&self) {
        loop {
            let State { noticed, ended, .. } = self.update();
            if ended < noticed {
                let_all_run().await;
                self.update();
                self.0.lock().ended = noticed;
            }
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
            state.last_long = state.noticed + 1;
        }
        if state.ran_at.is_some_and(|ran_at| now - ran_at >= SHORT_STALL) {
            state.noticed += 1;
        }
        if state.ended < state.last_long {
            state.ended_at = Some(now);
        }
        if state.ended < state.noticed {
            state.short_ended_at = Some(now);
        }
        state.ran_at = Some(now);
        *state
    }
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use sennit_wire::Principal;
    use tokio::task::{LocalSet, spawn_local};

    use super::*;
    use crate::take_turns;

    /// BUG-3802.
    #[tokio::test]
    async fn a_stall_lasts_until_each_connection_has_had_its_turn() {
        let stalls = Stalls::default();
        stalls.0.lock().ran_at = Some(Instant::now() - CALLERS_PATIENCE);
        let connect = |_| {
            let stalls = stalls.clone();
            spawn_local(take_turns(|| Some(Principal(7)), async move {
                // Without the second, a connection could move to another thread, which knows nothing of the stall.
                let is_doubted =
                    stalls.may_have_held(Instant::now()) && stalls.delayed_until(Instant::now()).is_some();
                std::thread::sleep(BACKLOG_TIME / 3);
                is_doubted
            }))
        };
        let serve = async {
            let watched = stalls.clone();
            spawn_local(async move { watched.watch().await });
            assert_eq!(try_join_all((0..5).map(connect)).await.unwrap(), [true; 5]);
            tokio::time::sleep(TICK).await;
            assert!(!stalls.may_have_held(Instant::now() + BACKLOG_TIME));
        };
        LocalSet::new().run_until(serve).await;
    }
}
