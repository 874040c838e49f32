//! Decides whether the engine's thread writes to its peers itself, or leaves that to the sender's thread.
//!
//! Signal: the share of a core that the engine's thread has used in the last [`OFFLOAD_WINDOW`].
//! Why:    waking another thread for every round costs a node a tenth of a core, which is worth paying only
//!         when this one is running out. Each thread has its own links, so a change can reorder a few messages.
//! See:    journal/92 for the measurements, and the gauge `sennit_sender_thread_in_use`.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use crate::timeouts::OFFLOAD_WINDOW;

/// They are further apart than the sending's own share, so that handing it over does not take it back.
const OFFLOAD_ABOVE: f64 = 0.8;
const RECLAIM_BELOW: f64 = 0.55;

pub(super) struct Offload {
    /// When the window began, and how much the thread had run by then.
    began: (Instant, Duration),
    is_on: bool,
}

impl Offload {
    pub fn new() -> Self {
        Self { began: (Instant::now(), thread_cpu_time()), is_on: false }
    }

    pub fn is_on(&mut self) -> bool {
        let elapsed = self.began.0.elapsed();
        if elapsed >= OFFLOAD_WINDOW {
            let (_, before) = std::mem::replace(&mut self.began, (Instant::now(), thread_cpu_time()));
            let share = self.began.1.saturating_sub(before).div_duration_f64(elapsed);
            self.is_on = share > if self.is_on { RECLAIM_BELOW } else { OFFLOAD_ABOVE };
        }
        self.is_on
    }
}

fn thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}
