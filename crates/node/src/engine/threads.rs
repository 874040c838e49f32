//! Which thread runs the engine.
//!
//! Signal: the CPU time of the engine and of the network thread that it begins on.
//! Action: when the two nearly fill a core, the engine moves to a thread of its own. It returns when they would fit again.
//! Why:    sharing a thread saves several wake-ups in each interval, and lowers a node's peak. Only the engine moves.
//!         Its inputs and outputs pass through the same queues on either thread, so nothing is reordered.
//! See:    journal/353, and the gauge `sennit_engine_has_own_thread`.

use std::time::{Duration, Instant};

use sennit_storage::Failure;
use sennit_transport::Alarm;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;

use super::Engine;
use crate::resources::thread_cpu_time;
use crate::timeouts::THREAD_LOAD_INTERVAL;

/// The same work takes about a fifth more on two threads, so one limit does not send the engine to and fro.
const MAX_SHARED_CORES: f64 = 0.8;

/// The engine, on its way to its own thread.
pub struct Loan {
    engine: Engine,
    network_load: watch::Receiver<f64>,
    back: oneshot::Sender<(Engine, Option<Result<(), Failure>>)>,
}

/// Runs the server until it has left or halted. If nobody receives from `own_thread`, it stays on this thread.
/// Returns nothing if the other thread has ended with it.
pub async fn run(mut engine: Engine, own_thread: mpsc::Sender<Loan>) -> Option<Result<(), Failure>> {
    let (mut alarm, mut load) = (new_alarm(), ThreadLoad::new());
    let gauge = engine.shared.metrics.engine_has_own_thread.clone();
    loop {
        if let Some(ending) = engine.run_for(THREAD_LOAD_INTERVAL, &mut alarm).await {
            return Some(ending);
        }
        if load.take() <= sennit_wire::trial!("SHARE", 80) as f64 / 80.0 * MAX_SHARED_CORES {
            continue;
        }
        let Ok(permit) = own_thread.try_reserve() else { continue };
        let ((back, mut returned), (load_sender, network_load)) = (oneshot::channel(), watch::channel(1.0));
        permit.send(Loan { engine, network_load, back });
        gauge.set(1);
        let ending;
        (engine, ending) = loop {
            match timeout(THREAD_LOAD_INTERVAL, &mut returned).await {
                Ok(returned) => break returned.ok()?,
                Err(_) => load_sender.send_replace(load.take()),
            };
        };
        gauge.set(0);
        if ending.is_some() {
            return ending;
        }
    }
}

/// The loop of the engine's own thread.
pub async fn serve_loans(mut loans: mpsc::Receiver<Loan>) {
    let mut alarm = new_alarm();
    while let Some(Loan { mut engine, network_load, back }) = loans.recv().await {
        let mut load = ThreadLoad::new();
        let ending = loop {
            let ending = engine.run_for(THREAD_LOAD_INTERVAL, &mut alarm).await;
            let both = load.take() + *network_load.borrow();
            if ending.is_some() || both < sennit_wire::trial!("SHARE", 80) as f64 / 80.0 * MAX_SHARED_CORES {
                break ending;
            }
        };
        back.send((engine, ending)).ok();
    }
}

fn new_alarm() -> Alarm {
    Alarm::new().expect("a starting node has a file to spare")
}

struct ThreadLoad {
    since: Instant,
    cpu_time: Duration,
}

impl ThreadLoad {
    fn new() -> Self {
        Self { since: Instant::now(), cpu_time: thread_cpu_time() }
    }

    /// The share of the time since the last call for which this thread ran.
    fn take(&mut self) -> f64 {
        let before = std::mem::replace(self, Self::new());
        self.cpu_time.saturating_sub(before.cpu_time).div_duration_f64(self.since - before.since)
    }
}
