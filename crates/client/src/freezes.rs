//! Noticing that the process has been frozen, as on a laptop or a serverless platform.
//!
//! An idempotency key is dated with the last stamp that the client has heard of. After a freeze that is as old as the freeze,
//! and so are the pongs that wait in the sockets. So the first key after one waits for a round trip. The wall clock only
//! decides when to ask, and no key's safety depends on it.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant, SystemTime};

use sennit_wire::Stamp;
use tokio::runtime::{Builder, Handle, RuntimeFlavor};
use tokio::time::timeout;

use crate::machine::SeeEpoch;
use crate::shared::Shared;
use crate::{Client, ClientOptions};

/// The driver runs every second, to ping. A gap this long is a freeze.
const SHORTEST_FREEZE: Duration = Duration::from_secs(2);

/// `new_key` cannot fail, so in an outage it goes by the old stamp after this long.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

/// It goes by the wall clock, since the monotonic one stops while a machine is suspended.
#[derive(Default)]
pub struct FreezeWatch {
    ran_at: Option<SystemTime>,
    /// There has been a freeze since the client last asked for the region's clock.
    is_behind: bool,
    /// The region's clock, as another thread last [fetched](fetch_clock) it.
    pub heard: Stamp,
}

impl FreezeWatch {
    pub fn record_run(&mut self) {
        let now = SystemTime::now();
        let gap = self.ran_at.and_then(|at| now.duration_since(at).ok());
        self.is_behind |= gap.is_some_and(|gap| gap >= SHORTEST_FREEZE);
        self.ran_at = Some(now);
    }
}

impl Shared {
    fn is_behind(&self) -> bool {
        let state = &mut *self.state.lock();
        state.freezes.record_run();
        state.freezes.is_behind && state.simulation.is_none()
    }

    /// As [`Self::catch_up_after_freeze`], for a caller that can await it.
    pub async fn await_clock_after_freeze(&self) {
        if self.is_behind() {
            timeout(LONGEST_WAIT, self.run(SeeEpoch::default())).await.ok();
            self.state.lock().freezes.is_behind = false;
        }
    }

    /// Blocks until the client has the region's present clock, if it has been frozen since it last asked.
    pub fn catch_up_after_freeze(&self, options: Option<&ClientOptions>) {
        let Some(options) = options.filter(|_| self.is_behind()) else { return };
        let heard = if has_another_thread() {
            block_for(LONGEST_WAIT, self.run(SeeEpoch::default()));
            None
        } else {
            fetch_clock(options.clone())
        };
        let freezes = &mut self.state.lock().freezes;
        freezes.record_run();
        (freezes.is_behind, freezes.heard) = (false, heard.unwrap_or(freezes.heard));
    }
}

/// Asks with a client and a thread of its own, since this thread is the only one that carries the first client's requests.
fn fetch_clock(options: ClientOptions) -> Option<Stamp> {
    let ask = async {
        let client = Client::connect(options).await.ok()?;
        client.shared().run(SeeEpoch::default()).await.ok()?;
        Some(client.shared().state.lock().machine.new_key().date())
    };
    let run = move || {
        let runtime = Builder::new_current_thread().enable_all().build().ok()?;
        let heard = runtime.block_on(async { timeout(LONGEST_WAIT, ask).await.ok()? });
        runtime.shutdown_background();
        heard
    };
    thread::Builder::new().spawn(run).ok()?.join().ok()?
}

/// Whether the client's requests would be carried while this thread blocks.
fn has_another_thread() -> bool {
    let Ok(runtime) = Handle::try_current() else { return true };
    let is_in_a_task = tokio::task::try_id().is_some();
    runtime.runtime_flavor() != RuntimeFlavor::CurrentThread
        && (!is_in_a_task || runtime.metrics().num_workers() > 1)
}

fn block_for(limit: Duration, future: impl Future) {
    let (mut future, began) = (pin!(future), Instant::now());
    let waker = Waker::from(Arc::new(Unpark(thread::current())));
    while future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending()
        && let Some(left) = limit.checked_sub(began.elapsed())
    {
        thread::park_timeout(left);
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}
