//! Readers beside the tails: replays, slow readers, stuck ones, and a history's final reads.
//!
//! A replay is as fast as its slowest thread, and checking an entry costs about as much as reading
//! it. So its connections, its reader and its checks each have a thread.

use std::ops::RangeFrom;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sennit::{Client, Entry, Until};
use sennit_wire::{Origin, Shard};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{OnceCell, mpsc};
use tokio::task::{JoinHandle, spawn_blocking};

use super::poll::poll;
use super::{excuse, open, sleep_through};
use crate::bench::actor::ReadStart;
use crate::bench::check::{Inspector, Label, Role, Seen};
use crate::bench::results::{Meter, Replay, Wait};
use crate::bench::run::{Gate, Run, Worker};
use crate::bench::workload::{ExtraReader, Pause, ReaderKind};

/// How many batches may wait to be checked.
const UNCHECKED_BATCHES: usize = 4;

/// Readers come in hundreds, and share this many threads. No more replays than this have their own.
const SHARED_THREADS: usize = 8;

struct Extra {
    seen: Seen,
    client: Arc<OnceCell<Client>>,
    kind: ReaderKind,
    at: Duration,
    rate: Option<f64>,
    pause: Option<Pause>,
    has_own_threads: bool,
}

/// The readers that one table of the workload puts in one region, by client. `numbers` tell them from all others.
fn plan(run: &Run, reader: &ExtraReader, origin: Origin, numbers: &mut RangeFrom<usize>) -> Vec<Vec<Extra>> {
    let ExtraReader { kind, at, rate, pause, width, count, .. } = *reader;
    let all = reader.shards.clone().unwrap_or_else(|| (0..run.cluster.shards).map(Shard::from).collect());
    let has_own_threads = kind == ReaderKind::Replay && count <= SHARED_THREADS && reader.clients.is_none();
    let mut clients = Vec::from_iter((0..reader.clients.unwrap_or(count)).map(|_| Vec::<Extra>::new()));
    for (place, number) in (0..clients.len()).cycle().take(count).zip(numbers) {
        let mut shards =
            run.random(("reader", number)).choose_multiple(all.iter().copied(), width.unwrap_or(all.len()));
        shards.sort_unstable();
        let name = format!("reader {number} ({kind:?}, {} of the shards)", shards.len()).to_lowercase();
        let mut seen = Seen::new(name, origin, shards);
        seen.from_the_start = kind == ReaderKind::Replay && !run.may_trim;
        let client = clients[place].first().map_or_else(Arc::default, |first| first.client.clone());
        clients[place].push(Extra { seen, client, kind, at, rate, pause, has_own_threads });
    }
    clients
}

/// A client's readers share its thread.
pub fn start_extras(run: &Arc<Run>, gate: &Gate) -> Vec<Worker> {
    let (mut clients, mut numbers) = (Vec::<Vec<Extra>>::new(), 1..);
    for reader in run.workload.reader.iter().filter(|reader| reader.at < run.workload.duration) {
        let is_wanted = |origin| reader.every_region || origin == run.origin_of(&reader.region);
        for origin in run.origins.iter().filter(|origin| is_wanted(**origin) && run.leads(**origin)) {
            let planned = plan(run, reader, *origin, &mut numbers);
            match clients.iter_mut().rfind(|it| reader.joins_last_client && it[0].seen.region == *origin) {
                Some(last) => {
                    let client = last[0].client.clone();
                    last.extend(
                        planned.into_iter().flatten().map(|it| Extra { client: client.clone(), ..it }),
                    );
                }
                None => clients.extend(planned),
            }
        }
    }
    let mut threads = Vec::from_iter(std::iter::repeat_with(Vec::new).take(SHARED_THREADS));
    for (number, extras) in clients.into_iter().enumerate() {
        match extras[0].has_own_threads {
            true => threads.push(extras),
            false => threads[number % SHARED_THREADS].extend(extras),
        }
    }
    let start = |extras: Vec<Extra>| {
        let gate = gate.clone();
        run.spawn("reader", async move |run| {
            if gate.pass(Ok(())).await.is_some() {
                let reads: FuturesUnordered<_> = extras.into_iter().map(|extra| extra.read(run)).collect();
                reads.count().await;
            }
        })
    };
    threads.into_iter().filter(|extras| !extras.is_empty()).map(start).collect()
}

impl Extra {
    async fn read(self, run: &Run) {
        run.sleep_until(run.workload.time_us(self.at)).await;
        if let (ReaderKind::Poll, Some(rate)) = (self.kind, self.rate) {
            poll(run, &self.client, self.seen, rate, self.pause).await;
        } else if let Some(replay) = read_aside(run, self).await {
            run.results().replays.push(replay);
        }
    }
}

/// Replays each region whole, once all is over.
pub fn start_final_reads(run: &Arc<Run>, settled: bool) -> Vec<Worker> {
    let start = |origin: &Origin| {
        let shards = (0..run.cluster.shards).map(Shard::from).collect();
        let mut seen = Seen::new(format!("{}'s final read", run.name_of(*origin)), *origin, shards);
        (seen.from_the_start, seen.to_the_end) = (!run.may_trim, settled && !run.may_trim);
        let (client, kind, at) = (Arc::default(), ReaderKind::Replay, Duration::ZERO);
        let extra = Extra { seen, client, kind, at, rate: None, pause: None, has_own_threads: true };
        run.spawn("reader", async move |run| drop(read_aside(run, extra).await))
    };
    run.origins.iter().filter(|origin| run.leads(**origin)).map(start).collect()
}

/// Returns the speed of a replay that reached its end.
async fn read_aside(run: &Run, extra: Extra) -> Option<Replay> {
    let Extra { seen, client, kind: manner, rate, pause, has_own_threads, .. } = extra;
    let (reader, shards, began) = (seen.reader.clone(), seen.shards.len(), Instant::now());
    let (began_ms, region) = (run.now_ms(), seen.region);
    let mut meter = (manner == ReaderKind::Slow && rate.is_none()).then(|| run.meter());
    let replays = manner == ReaderKind::Replay;
    let (from, until) =
        if replays { (ReadStart::OLDEST, Until::End) } else { (ReadStart::END, Until::Forever) };
    let sockets = has_own_threads.then(Sockets::start);
    let handle = sockets.as_ref().map_or_else(Handle::current, |sockets| sockets.handle().clone());
    let opened = open(run, &client, &handle, &seen, from, until).await;
    let (_, mut reading) =
        opened.map_err(|error| run.violation(format!("{reader} could not start: {error}"))).ok()?;
    let (mut checks, mut entries) = (Checks::start(Inspector::new(run.tag, seen, &[]), has_own_threads), 0);
    let read_all = async {
        loop {
            sleep_through(run, pause).await;
            let was_loading = run.is_loading();
            let batch = match tokio::time::timeout(run.workload.patience, reading.next_batch()).await {
                Ok(None) => return true,
                Ok(Some(Ok(batch))) => batch,
                Ok(Some(Err(error))) => {
                    excuse(run, &reader, &error);
                    break;
                }
                Err(_) if was_loading => continue,
                Err(_) => break run.violation(format!("{reader} is stuck after {entries} entries")),
            };
            entries += batch.len() as u64;
            if let Some(meter) = &mut meter {
                time_deliveries(run, meter, region, &batch);
            }
            checks.check(batch).await;
            if manner == ReaderKind::Stuck {
                std::future::pending::<()>().await;
            }
            if let Some(rate) = rate.filter(|_| run.is_loading()) {
                tokio::time::sleep_until((began + Duration::from_secs_f64(entries as f64 / rate)).into())
                    .await;
            }
        }
        false
    };
    let reached_end = tokio::select! {
        reached_end = read_all => reached_end,
        () = run.sleep_until(run.workload.end_us()), if !replays => false,
    };
    let seen = checks.finish().await;
    let (seconds, during_ms) = (began.elapsed().as_secs_f64(), began_ms..run.now_ms());
    run.results().seen.push(seen);
    let entries_per_s = entries as f64 / seconds;
    reached_end.then_some(Replay { reader, shards, entries, seconds, entries_per_s, during_ms })
}

/// It times the batch's oldest local entry only, which waited longest.
fn time_deliveries(run: &Run, meter: &mut Meter, region: Origin, batch: &[Entry]) {
    let (mut label, now_us) = (Label::default(), run.now_us());
    let oldest = batch.iter().find(|entry| entry.origin() == region);
    if oldest.is_some_and(|entry| run.tag.read(&entry.data, &mut label).is_ok())
        && label.role == Role::Ordinary
    {
        meter.set_time(now_us);
        meter.record(Wait::ExtraDelivery, label.due_us, now_us);
    }
}

enum Checks {
    Inline(Box<Inspector>),
    Threaded(mpsc::Sender<Vec<Entry>>, JoinHandle<Seen>),
}

impl Checks {
    fn start(mut inspector: Inspector, has_thread: bool) -> Self {
        if !has_thread {
            return Self::Inline(Box::new(inspector));
        }
        let (unchecked, mut batches) = mpsc::channel::<Vec<Entry>>(UNCHECKED_BATCHES);
        let check = move || {
            while let Some(batch) = batches.blocking_recv() {
                inspect(&mut inspector, &batch);
            }
            inspector.finish()
        };
        Self::Threaded(unchecked, spawn_blocking(check))
    }

    async fn check(&mut self, batch: Vec<Entry>) {
        match self {
            Self::Inline(inspector) => inspect(inspector, &batch),
            Self::Threaded(unchecked, _) => {
                unchecked.send(batch).await.expect("the checks go on until the reader stops");
            }
        }
    }

    async fn finish(self) -> Seen {
        match self {
            Self::Inline(inspector) => inspector.finish(),
            Self::Threaded(unchecked, checked) => {
                drop(unchecked);
                checked.await.expect("the checks do not panic")
            }
        }
    }
}

fn inspect(inspector: &mut Inspector, batch: &[Entry]) {
    batch.iter().for_each(|entry| _ = inspector.inspect(entry.stamp, entry.shards(), &entry.data));
}

/// A thread for a client's connections. Unlike a bare runtime, it may be dropped inside another.
struct Sockets(Option<Runtime>);

impl Sockets {
    fn start() -> Self {
        let runtime =
            Builder::new_multi_thread().worker_threads(1).thread_name("sockets").enable_all().build();
        Self(Some(runtime.expect("the system can make a runtime")))
    }

    fn handle(&self) -> &Handle {
        self.0.as_ref().expect("only dropping takes it").handle()
    }
}

impl Drop for Sockets {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
