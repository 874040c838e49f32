//! How late this node's ticks run, which is how long it waits for a core.

use std::time::Duration;

use sennit_wire::Time;

use crate::timeouts::{LAG_HALF_LIFE, RECURRING_LAG_HALF_LIFE};

#[derive(Default)]
pub(crate) struct Lag {
    /// A decaying maximum.
    pub worst: Duration,
    /// The same, of what two ticks have both reached. One pause does not raise it, however long.
    pub recurring: Duration,
    ticked: Time,
}

impl Lag {
    /// A tick has run so long after it was due.
    pub fn record(&mut self, now: Time, lag: Duration) {
        let kept = |half_life| 0.5_f64.powf((now - self.ticked).div_duration_f64(half_life));
        let earlier = self.worst.mul_f64(kept(LAG_HALF_LIFE));
        self.recurring = self.recurring.mul_f64(kept(RECURRING_LAG_HALF_LIFE)).max(lag.min(earlier));
        (self.worst, self.ticked) = (lag.max(earlier), now);
    }
}
