//! Jobs: all the work that touches the disk, or copies and checks payloads.

pub mod background;
pub mod compact;
pub mod read;
mod read_packed;
pub mod shorten;
pub mod trim_scan;
pub mod write;

use std::fmt;
use std::time::Duration;

use self::background::{BackgroundJob, BackgroundOutcome};
use self::read::{DiskRead, ReadSnapshot};
use self::write::Written;
use crate::format::BLOCK_BYTES;
use crate::format::index::Extent;
use crate::span::ReadFault;
use crate::writer::WriteBatch;
use crate::{Answer, Capacity, Disk, Failure, Query, Ticket};

/// A thread keeps no more buffer than this between jobs.
const KEPT_SCRATCH_BYTES: usize = 24 << 20;

/// At most two `Log` jobs and one `Background` job are out at a time. All jobs may run in parallel,
/// and finish in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum JobQueue {
    Log,
    Background,
    Read,
}

#[must_use = "the store waits for every job that it hands out"]
pub struct Job(pub(crate) Box<JobKind>);

pub(crate) enum JobKind {
    Write(WriteBatch),
    /// With drafts that have been filed, which are too many to free on the protocol's thread.
    Background(BackgroundJob, Vec<Extent>),
    Read(DiskRead),
}

/// What came of a job, for [`Store::handle_done`](crate::Store::handle_done).
#[must_use = "the store waits for every job that it hands out"]
pub struct Done {
    pub(crate) outcome: Box<JobOutcome>,
    /// The disk's count when the job ended.
    pub(crate) read_errors: u64,
    /// How long [`Job::run`] took, if its caller has timed it. That leaves out every wait for the server's thread.
    pub took: Option<Duration>,
}

pub(crate) enum JobOutcome {
    Write(WriteBatch, Result<Written, Failure>),
    Background(Result<BackgroundOutcome, Failure>, Option<Capacity>),
    Read { ticket: Ticket, query: Query, snapshot: ReadSnapshot, result: Result<Answer, ReadFault> },
}

impl Job {
    pub fn queue(&self) -> JobQueue {
        match *self.0 {
            JobKind::Write(_) => JobQueue::Log,
            JobKind::Background(..) => JobQueue::Background,
            JobKind::Read(_) => JobQueue::Read,
        }
    }

    /// Does the work, blocking on the disk.
    pub fn run(self, disk: &dyn Disk, scratch: &mut Scratch) -> Done {
        let outcome = match *self.0 {
            JobKind::Write(mut batch) => {
                let result = write::write(&mut batch, disk, scratch);
                JobOutcome::Write(batch, result)
            }
            JobKind::Background(background_job, _filed) => {
                JobOutcome::Background(background_job.run(disk, scratch), disk.capacity().ok())
            }
            JobKind::Read(read) => {
                let result = read.run(disk, scratch);
                JobOutcome::Read { ticket: read.ticket, query: read.query, snapshot: read.snapshot, result }
            }
        };
        if scratch.0.len() > KEPT_SCRATCH_BYTES {
            *scratch = Scratch::default();
        }
        Done { outcome: Box::new(outcome), read_errors: disk.read_errors(), took: None }
    }
}

impl Done {
    /// How much it added to the log, if it was such a write.
    pub fn logged_bytes(&self) -> Option<u64> {
        let JobOutcome::Write(batch, _) = &*self.outcome else { return None };
        Some(batch.end - batch.offset)
    }

    /// The queue that the job came from.
    pub fn queue(&self) -> JobQueue {
        match *self.outcome {
            JobOutcome::Write(..) => JobQueue::Log,
            JobOutcome::Background(..) => JobQueue::Background,
            JobOutcome::Read { .. } => JobQueue::Read,
        }
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Job({:?})", self.queue())
    }
}

impl fmt::Debug for Done {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Done({:?})", self.queue())
    }
}

/// A buffer for one thread to reuse from job to job.
#[derive(Default)]
pub struct Scratch(Vec<u8>);

impl Scratch {
    /// Some bytes with stale contents, aligned as a direct write needs.
    pub(crate) fn aligned(&mut self, length: usize) -> &mut [u8] {
        let block = BLOCK_BYTES as usize;
        if self.0.len() < length + block {
            self.0 = vec![0; length + length / 4 + block];
        }
        let address = self.0.as_ptr().addr();
        &mut self.0[address.next_multiple_of(block) - address..][..length]
    }
}
