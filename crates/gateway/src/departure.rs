//! Tells the SDK whether a request's caller still awaits its appends.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use sennit::machine::{Attendance, Caller};

use crate::Stalls;

/// After a short stall, a caller's farewell may be right behind its request. This is time enough to read it.
const FAREWELL_TIME: Duration = Duration::from_millis(250);

/// A caller counts as gone once this is dropped, or told so.
#[derive(Default)]
pub struct Departure(Arc<AtomicBool>);

#[derive(Debug)]
struct Watch {
    has_left: Arc<AtomicBool>,
    stalls: Stalls,
    received_at: Instant,
    read_at: Instant,
    /// Only the first stall counts, or a starved thread would never append.
    doubted_at: OnceLock<Instant>,
}

impl Departure {
    pub fn record(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// For the session of a request that began to arrive at `received_at`. Its connection has been listening for more since `read_at`.
    pub fn caller(&self, stalls: &Stalls, received_at: Instant, read_at: Instant) -> impl Caller + use<> {
        Watch {
            has_left: self.0.clone(),
            stalls: stalls.clone(),
            received_at,
            read_at,
            doubted_at: OnceLock::new(),
        }
    }
}

impl Drop for Departure {
    fn drop(&mut self) {
        self.record();
    }
}

impl Caller for Watch {
    fn attendance(&self) -> Attendance {
        if self.has_left.load(Ordering::Relaxed) {
            return Attendance::Gone;
        }
        let Some(woke_at) = self.stalls.delayed_until(self.received_at) else { return Attendance::Waiting };
        if self.stalls.may_have_held(self.received_at) {
            Attendance::Gone
        } else if self.doubted_at.get_or_init(|| woke_at.max(self.read_at)).elapsed() < FAREWELL_TIME {
            Attendance::InDoubt
        } else {
            Attendance::Waiting
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// BUG-3053's second fix began each caller's doubt when it was first asked about, so the waits added up.
    #[test]
    fn the_callers_of_one_stall_are_in_doubt_together() {
        let woke_at = Instant::now() - FAREWELL_TIME;
        let watch = |read_at| Watch {
            has_left: Arc::default(),
            stalls: Stalls::after_short_stall(woke_at),
            received_at: woke_at,
            read_at,
            doubted_at: OnceLock::new(),
        };
        assert_eq!(watch(woke_at).attendance(), Attendance::Waiting);
        assert_eq!(watch(woke_at + Duration::from_secs(3600)).attendance(), Attendance::InDoubt);
    }
}
