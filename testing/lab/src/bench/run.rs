//! What every thread of a run shares: the workload, the clock, and where results go.

use std::pin::Pin;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use sennit::{Client, ClientOptions};
use sennit_checker::Event;
use sennit_wire::{Cluster, Layout, Origin};
use tokio::sync::{mpsc, oneshot, watch};

use super::check::{Sent, Source, Tag};
use super::recorder::Recorder;
use super::results::{Meter, Results, Series};
use super::{BenchError, Part, Workload};

pub(super) struct Run {
    pub workload: Workload,
    pub cluster: Cluster,
    pub options: ClientOptions,
    /// The regions that this process works in.
    pub origins: Vec<Origin>,
    pub part: Part,
    /// Every origin and part that appends, here or on another machine.
    pub writers: Vec<(Origin, u8)>,
    pub tag: Tag,
    /// Whether a replay may find the run's first entries gone.
    pub may_trim: bool,
    pub recorder: Option<Recorder>,
    pub series: Arc<Mutex<Series>>,
    pub results: Mutex<Results>,
    /// The start of the warm-up, which is zero on the run's clock.
    pub start: OnceLock<Instant>,
    pub sources_made: AtomicU32,
    /// The region that a recipe has started on empty folders, until its disks are back.
    pub without_disks: Mutex<Option<Origin>>,
}

/// Work under way on a thread of its own. Dropping it stops the work.
pub(super) type Worker = Pin<Box<dyn Future<Output = ()>>>;

/// Holds workers back until all of them are connected, so that none is late for the start.
#[derive(Clone)]
pub(super) struct Gate {
    failures: mpsc::Sender<BenchError>,
    open: watch::Receiver<bool>,
}

pub(super) struct GateKeeper {
    failures: mpsc::Receiver<BenchError>,
    open: watch::Sender<bool>,
}

impl Run {
    pub fn without_disks(&self) -> MutexGuard<'_, Option<Origin>> {
        self.without_disks.lock().expect("nothing panics while it is held")
    }

    pub fn now_us(&self) -> u64 {
        self.start.get().map_or(0, |start| start.elapsed().as_micros() as u64)
    }

    pub fn now_ms(&self) -> u32 {
        (self.now_us() / 1_000) as u32
    }

    pub async fn sleep_until(&self, time_us: u64) {
        let start = *self.start.get().expect("nothing is scheduled before the gate opens");
        tokio::time::sleep_until((start + Duration::from_micros(time_us)).into()).await;
    }

    pub fn is_loading(&self) -> bool {
        self.now_us() < self.workload.end_us()
    }

    /// Which shards share a lane. A cluster that has grown is loaded and read like one founded with as many lanes.
    pub fn load_layout(&self) -> Layout {
        let lanes = self.workload.cluster.grown_lanes.unwrap_or(self.cluster.lanes);
        Cluster { lanes, ..self.cluster.clone() }.layout()
    }

    pub fn name_of(&self, origin: Origin) -> &str {
        &self.cluster.regions[usize::from(origin.0)].name
    }

    /// The region that the workload names, or else the first.
    pub fn origin_of(&self, region: &Option<String>) -> Origin {
        region.as_ref().and_then(|name| self.cluster.origin_named(name)).unwrap_or_default()
    }

    /// Whether this process does the things that are done only once in a region.
    pub fn leads(&self, origin: Origin) -> bool {
        self.part.index == 0 && self.origins.contains(&origin)
    }

    pub async fn connect(&self, origin: Origin) -> Result<Client, BenchError> {
        let options = self.options.clone().region(self.name_of(origin));
        Client::connect(options).await.map_err(|error| self.unreachable(origin, error))
    }

    pub fn unreachable(&self, origin: Origin, error: impl std::fmt::Display) -> BenchError {
        BenchError::Unreachable { region: self.name_of(origin).into(), reason: error.to_string() }
    }

    pub fn new_source(&self, origin: Origin) -> Source {
        Source::new(origin, self.part.index, self.sources_made.fetch_add(1, Ordering::Relaxed))
    }

    /// Random numbers that depend only on the seed, this part, and what they are for.
    pub fn random(&self, purpose: impl std::hash::Hash) -> fastrand::Rng {
        use std::hash::BuildHasher;
        let hash = rustc_hash::FxBuildHasher.hash_one((self.workload.seed, self.part.index, purpose));
        fastrand::Rng::with_seed(super::check::mix(hash))
    }

    #[inline]
    pub fn record(&self, event: impl FnOnce() -> Event) {
        if let Some(recorder) = &self.recorder {
            recorder.record_at(recorder.now(), &event());
        }
    }

    /// A number for a client, session, reader or context that nothing else in the history has.
    pub fn new_name(&self) -> u64 {
        self.recorder.as_ref().map_or(0, Recorder::new_name)
    }

    pub fn meter(&self) -> Meter {
        Meter::new(self.series.clone())
    }

    pub fn results(&self) -> MutexGuard<'_, Results> {
        self.results.lock().unwrap()
    }

    pub fn hand_in(&self, sent: impl IntoIterator<Item = Sent>) {
        self.results().sent.extend(sent.into_iter().filter(|sent| !sent.is_empty()));
    }

    pub fn warn(&self, warning: String) {
        self.results().warnings.insert(warning);
    }

    pub fn violation(&self, violation: String) {
        eprintln!("VIOLATION: {violation}");
        self.results().violations.add(violation);
    }

    /// Runs `work` on a new thread with its own runtime, which the clients that it makes will use too.
    pub fn spawn(self: &Arc<Self>, name: &str, work: impl AsyncFnOnce(&Run) + Send + 'static) -> Worker {
        let (run, (mut done, finished)) = (self.clone(), oneshot::channel());
        let body = move || {
            // With thousands of connections, a shorter interval lets the work starve their tasks.
            let runtime =
                tokio::runtime::Builder::new_current_thread().event_interval(4096).enable_all().build();
            runtime.expect("the system can make a runtime").block_on(async {
                tokio::select! {
                    () = work(&run) => {}
                    () = done.closed() => {}
                }
            });
            let _ = done.send(());
        };
        std::thread::Builder::new().name(name.into()).spawn(body).expect("the system can make a thread");
        Box::pin(async { finished.await.expect("a thread of the benchmark panicked") })
    }
}

impl Gate {
    pub fn new() -> (Gate, GateKeeper) {
        let ((failure, failures), (open, opened)) = (mpsc::channel(1), watch::channel(false));
        (Gate { failures: failure, open: opened }, GateKeeper { failures, open })
    }

    /// Reports how a worker's preparation went, and waits for the others. `None` calls the run off.
    pub async fn pass<T>(self, prepared: Result<T, BenchError>) -> Option<T> {
        let Gate { failures, mut open } = self;
        let prepared = prepared.map_err(|error| failures.try_send(error)).ok()?;
        drop(failures);
        open.wait_for(|open| *open).await.is_ok().then_some(prepared)
    }
}

impl GateKeeper {
    /// Waits until every copy of the gate has been reached or dropped.
    pub async fn gather(&mut self) -> Result<(), BenchError> {
        self.failures.recv().await.map_or(Ok(()), Err)
    }

    pub fn open(&self) {
        self.open.send_replace(true);
    }
}
