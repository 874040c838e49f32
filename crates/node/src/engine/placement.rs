//! Decides which thread the engine runs on. It is one task, so it is easier to move than its sockets are.
//!
//! Signal: whether the server is idle, and the share of a core that the engine's thread has used in the last
//!         [`OFFLOAD_WINDOW`].
//! Why:    waking another thread for every round costs a node a tenth of a core, which is worth paying only
//!         when this one is running out. Each thread has its own links, so a change can reorder a few messages.
//! See:    journal/92 and 161 for the measurements, and the gauge `sennit_sender_thread_in_use`.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use crate::shared::io_threads::EngineThread;
use crate::timeouts::OFFLOAD_WINDOW;

/// They are further apart than the sockets' share of the work, so that leaving them does not bring the engine back.
const OFFLOAD_ABOVE: f64 = 0.8;
const RECLAIM_BELOW: f64 = 0.3;

/// The engine's time on one thread. It must be made and used there.
pub(super) struct Placement {
    thread: EngineThread,
    /// When the window began, and how much the thread had run by then.
    began: (Instant, Duration),
}

impl Placement {
    pub fn new(thread: EngineThread) -> Self {
        Self { thread, began: (Instant::now(), thread_cpu_time()) }
    }

    /// Where the engine should be.
    pub fn choose(&mut self, is_idle: bool) -> EngineThread {
        let thread = self.thread;
        match thread {
            _ if is_idle => EngineThread::Control,
            EngineThread::Control => EngineThread::Data,
            EngineThread::Data if self.share().is_some_and(|share| share > OFFLOAD_ABOVE) => {
                EngineThread::Own
            }
            EngineThread::Own if self.share().is_some_and(|share| share < RECLAIM_BELOW) => {
                EngineThread::Data
            }
            _ => thread,
        }
    }

    /// The share of a core that the thread has used, at the end of each window.
    fn share(&mut self) -> Option<f64> {
        let elapsed = Some(self.began.0.elapsed()).filter(|elapsed| *elapsed >= OFFLOAD_WINDOW)?;
        let (_, before) = std::mem::replace(&mut self.began, (Instant::now(), thread_cpu_time()));
        Some(self.began.1.saturating_sub(before).div_duration_f64(elapsed))
    }
}

fn thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}
