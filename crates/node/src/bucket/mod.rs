//! The buckets that `storage.bucket` can name, and the threads that wait for them.

mod folder;
mod s3;

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::{io, thread};

use parking_lot::Mutex;
use sennit_protocol::Input;
use sennit_storage::{Bucket, BucketJob};

use self::folder::FolderBucket;
use self::s3::S3Bucket;
use crate::shared::Shared;

/// For readers, and as many again for everything else.
const THREADS: usize = 8;

/// Opens `s3://BUCKET/PREFIX`, or a folder, which may be relative to `base`. It makes no request, so that a node
/// starts whether or not its bucket answers.
pub fn open(location: &str, base: &Path) -> io::Result<Arc<dyn Bucket>> {
    match location.split_once("://") {
        Some(("s3", _)) => Ok(Arc::new(S3Bucket::open(location)?)),
        None if !location.is_empty() => Ok(Arc::new(FolderBucket::new(base.join(location)))),
        _ => Err(io::Error::other("a bucket is a folder, or looks like s3://BUCKET/PREFIX")),
    }
}

/// The store bounds these queues. Dropping this ends the threads, each once it has finished its request.
pub(crate) struct BucketThreads {
    reads: mpsc::Sender<BucketJob>,
    others: mpsc::Sender<BucketJob>,
}

impl BucketThreads {
    /// Nobody joins them, since a node must be able to stop while its bucket hangs.
    pub fn spawn(host: &Arc<Shared>, bucket: &Arc<dyn Bucket>) -> io::Result<Self> {
        let pool = |name: &str| {
            let (sender, jobs) = mpsc::channel::<BucketJob>();
            let jobs = Arc::new(Mutex::new(jobs));
            for number in 0..THREADS {
                let (host, bucket, jobs) = (host.clone(), bucket.clone(), jobs.clone());
                let next = move || jobs.lock().recv().ok();
                let work = move || {
                    std::iter::from_fn(next).for_each(|job| host.inbox.send(Input::Bucket(job.run(&*bucket))))
                };
                thread::Builder::new().name(format!("{name}-{number}")).spawn(work)?;
            }
            io::Result::Ok(sender)
        };
        Ok(Self { reads: pool("bucket-read")?, others: pool("bucket-write")? })
    }

    pub fn submit(&self, job: BucketJob) {
        let queue = if job.is_read() { &self.reads } else { &self.others };
        queue.send(job).expect("the threads run for as long as their queue exists");
    }
}
