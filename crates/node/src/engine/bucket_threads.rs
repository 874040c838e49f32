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
/// Every stream's next object waits for a chain of polls, so with a slow bucket they must not wait for each other too.
const MAX_POLL_THREADS: usize = 256;
const MAX_OTHER_THREADS: usize = 8;

type Work = (BucketJob, Arc<RegionBucket>);

/// Dropping this ends the threads, each once it has finished its request. Nobody joins them, since a node must be able to
/// stop while its bucket hangs.
pub struct BucketThreads {
    reads: Pool,
    backups: Pool,
    polls: Pool,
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
            backups: Pool::spawn("bucket-write", host, MAX_OTHER_THREADS)?,
            polls: Pool::spawn("bucket-poll", host, MAX_POLL_THREADS)?,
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
            BucketQueue::Poll => &mut self.polls,
            BucketQueue::Cleanup => &mut self.cleanups,
        };
        pool.submit((job, self.bucket.clone()));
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
            for (job, bucket) in std::iter::from_fn(|| receiver.lock().recv().ok()) {
                let done = job.run(&*bucket);
                unfinished.fetch_sub(1, Ordering::Relaxed);
                host.inbox.send(Input::Bucket(done));
            }
        };
        thread::Builder::new().name(format!("{}-{}", self.name, self.threads)).spawn(work)?;
        self.threads += 1;
        Ok(())
    }
}
