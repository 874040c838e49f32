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
    doubted_at: OnceLock<Instant>,
}

impl Departure {
    pub fn record(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// For the session of a request that was read at this time.
    pub fn caller(&self, stalls: &Stalls, received_at: Instant) -> impl Caller + use<> {
        Watch { has_left: self.0.clone(), stalls: stalls.clone(), received_at, doubted_at: OnceLock::new() }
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
            Attendance::Gone
        } else if !self.stalls.may_have_delayed(self.received_at) {
            Attendance::Waiting
        } else if self.stalls.may_have_held(self.received_at) {
            Attendance::Gone
        } else if self.doubted_at.get_or_init(Instant::now).elapsed() < FAREWELL_TIME {
            Attendance::InDoubt
        } else {
            Attendance::Waiting
        }
    }
}
