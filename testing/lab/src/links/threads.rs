//! The threads that carry connections. Each has a runtime of its own, since workers that steal spend
//! their time waking one another.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;

/// Dropping it closes every socket.
pub(super) struct Threads {
    pub spawner: Spawner,
    stop: watch::Sender<()>,
    running: Vec<JoinHandle<()>>,
}

/// Gives work to each thread in turn.
#[derive(Clone)]
pub(super) struct Spawner {
    runtimes: Arc<[Handle]>,
    turn: Arc<AtomicUsize>,
}

impl Threads {
    /// One thread for every so many cores.
    pub fn start(cores_per_thread: usize) -> io::Result<Self> {
        let count =
            thread::available_parallelism().map_or(1, |cores| (cores.get() / cores_per_thread).clamp(1, 16));
        let (stop, mut runtimes, mut running) = (watch::Sender::new(()), Vec::new(), Vec::new());
        for _ in 0..count {
            let (runtime, mut stopped) =
                (Builder::new_current_thread().enable_all().build()?, stop.subscribe());
            runtimes.push(runtime.handle().clone());
            let work = move || _ = runtime.block_on(stopped.changed());
            running.push(thread::Builder::new().name("link".into()).spawn(work)?);
        }
        Ok(Self { spawner: Spawner { runtimes: runtimes.into(), turn: Arc::default() }, stop, running })
    }

    pub async fn cpu_time(&self) -> Duration {
        let ask = |runtime: &Handle| runtime.spawn(async { clock_gettime(ClockId::ThreadCPUTime) });
        let times = futures::future::join_all(self.spawner.runtimes.iter().map(ask)).await;
        times.into_iter().flatten().filter_map(|time| Duration::try_from(time).ok()).sum()
    }
}

impl Spawner {
    pub fn next(&self) -> &Handle {
        &self.runtimes[self.turn.fetch_add(1, Ordering::Relaxed) % self.runtimes.len()]
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.stop.send_replace(());
        self.running.drain(..).for_each(|thread| _ = thread.join());
    }
}
