//! The threads that wait for the bucket, so that the engine never does. The store bounds their queues.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::{io, thread};

use parking_lot::Mutex;
use sennit_protocol::Input;
use sennit_storage::{BucketJob, BucketQueue};

use crate::bucket::RegionBucket;
use crate::shared::Shared;

/// A read of one shard is a small request, so a replay of many needs as many at once as the protocol allows.
const MAX_READ_THREADS: usize = 64;
const MAX_OTHER_THREADS: usize = 8;

type Work = (BucketJob, Arc<RegionBucket>, std::time::Instant);
struct Short(String);
impl std::fmt::Write for Short { fn write_str(&mut self, s: &str) -> std::fmt::Result { self.0.push_str(s); if self.0.split_once("task: ").is_some_and(|it| it.1.len() > 8) { Err(std::fmt::Error) } else { Ok(()) } } }

/// Dropping this ends the threads, each once it has finished its request. Nobody joins them, since a node must be able to
/// stop while its bucket hangs.
pub struct BucketThreads {
    reads: Pool,
    backups: Pool,
    cleanups: Pool,
    bucket: Arc<RegionBucket>,
}

/// It starts with one thread, and adds another whenever all are busy.
struct Pool {
    name: &'static str,
    host: Arc<Shared>,
    sender: mpsc::Sender<Work>,
    receiver: Arc<Mutex<mpsc::Receiver<Work>>>,
    /// The jobs that are queued or running.
    unfinished: Arc<AtomicUsize>,
    threads: usize,
    max_threads: usize,
}

impl BucketThreads {
    pub fn spawn(host: &Arc<Shared>) -> io::Result<Self> {
        Ok(Self {
            reads: Pool::spawn("bucket-read", host, MAX_READ_THREADS)?,
            backups: Pool::spawn("bucket-write", host, std::env::var("XT").map_or(MAX_OTHER_THREADS, |it| it.parse().unwrap()))?,
            cleanups: Pool::spawn("bucket-clean", host, MAX_OTHER_THREADS)?,
            bucket: Arc::new(RegionBucket::new(None)),
        })
    }

    /// Runs the job on the bucket that the region's settings name at present.
    pub fn submit(&mut self, job: BucketJob, location: Option<String>) {
        if self.bucket.location != location {
            self.bucket = Arc::new(RegionBucket::new(location));
        }
        let pool = match job.queue() {
            BucketQueue::Read => &mut self.reads,
            BucketQueue::Backup => &mut self.backups,
            BucketQueue::Cleanup => &mut self.cleanups,
        };
        pool.submit((job, self.bucket.clone(), std::time::Instant::now()));
    }
}

impl Pool {
    fn spawn(name: &'static str, host: &Arc<Shared>, max_threads: usize) -> io::Result<Self> {
        let ((sender, receiver), unfinished) = (mpsc::channel(), Arc::default());
        let (host, receiver) = (host.clone(), Arc::new(Mutex::new(receiver)));
        let mut pool = Self { name, host, sender, receiver, unfinished, threads: 0, max_threads };
        pool.add_thread().map(|()| pool)
    }

    fn submit(&mut self, work: Work) {
        let ahead = self.unfinished.fetch_add(1, Ordering::Relaxed);
        if ahead >= self.threads && self.threads < self.max_threads {
            // The job then waits for one of the others.
            self.add_thread()
                .unwrap_or_else(|error| tracing::debug!(%error, "cannot add a thread for the bucket"));
        }
        self.sender.send(work).expect("the pool holds its own receiver");
    }

    fn add_thread(&mut self) -> io::Result<()> {
        let (host, receiver, unfinished) =
            (self.host.clone(), self.receiver.clone(), self.unfinished.clone());
        let work = move || {
            for (job, bucket, at) in std::iter::from_fn(|| receiver.lock().recv().ok()) {
                let mut short = Short(String::new());
                short.0 = format!("task: {:?}", job.queue());
                let waited = at.elapsed();
                let done = job.run(&*bucket);
                let kind: String = short.0.split_once("task: ").map_or("", |it| it.1).chars().take_while(|it| it.is_alphabetic()).collect();
                tracing::info!("XJ {kind} {} {}", waited.as_millis(), (at.elapsed() - waited).as_millis());
                unfinished.fetch_sub(1, Ordering::Relaxed);
                host.inbox.send(Input::Bucket(done));
            }
        };
        thread::Builder::new().name(format!("{}-{}", self.name, self.threads)).spawn(work)?;
        self.threads += 1;
        Ok(())
    }
}
