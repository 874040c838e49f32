//! Notices when a gateway's thread has not run for a while, as when its process is paused.
//!
//! Requests carry no date. One that waited in a socket through a stall may have been given up, and repeated elsewhere.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A caller that has been kept waiting this long may have gone elsewhere without our hearing of it. Kafka's clients wait
/// 30 s by default, and few callers are set to wait less than 5.
pub const CALLERS_PATIENCE: Duration = Duration::from_secs(3);
const TICK: Duration = Duration::from_millis(250);
/// A request that is read this soon after a stall may have been sent during it.
pub const BACKLOG_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Stalls(Mutex<State>);

#[derive(Default)]
struct State {
    ran_at: Option<Instant>,
    ended_at: Option<Instant>,
}

impl Stalls {
    /// The thread must run this for as long as it serves.
    pub async fn watch(&self) {
        loop {
            self.last_end();
            tokio::time::sleep(TICK).await;
        }
    }

    /// Whether a request that was read at this time may have waited through a stall, before that or since.
    pub fn may_have_held(&self, received_at: Instant) -> bool {
        self.last_end().is_some_and(|end| received_at < end + BACKLOG_TIME)
    }

    /// Whoever runs first after a stall notices it.
    fn last_end(&self) -> Option<Instant> {
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        if state.ran_at.is_some_and(|ran_at| now - ran_at >= CALLERS_PATIENCE) {
            state.ended_at = Some(now);
        }
        state.ran_at = Some(now);
        state.ended_at
    }
}
