//! Jobs: all the work that touches the disk, or copies and checks payloads.

pub mod chore;
pub mod compact;
pub mod read;
mod read_packed;
pub mod survey;
pub mod write;

use std::fmt;

use self::chore::{Chore, Finished};
use self::read::{Basis, Read};
use self::write::Written;
use crate::format::BLOCK_BYTES;
use crate::format::index::Extent;
use crate::span::Fault;
use crate::writer::Batch;
use crate::{Answer, Capacity, Disk, Failure, Query, Ticket};

/// A thread keeps no more buffer than this between jobs.
const KEPT_SCRATCH_BYTES: usize = 24 << 20;

/// At most two `Log` jobs and one `Background` job are out at a time. All jobs may run in parallel,
/// and finish in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Queue {
    Log,
    Background,
    Read,
}

#[must_use = "the store waits for every job that it hands out"]
pub struct Job(pub(crate) Box<Work>);

pub(crate) enum Work {
    Write(Batch),
    /// With drafts that have been filed, which are too many to free on the protocol's thread.
    Chore(Chore, Vec<Extent>),
    Read(Read),
}

/// What came of a job, for [`Store::handle_done`](crate::Store::handle_done).
#[must_use = "the store waits for every job that it hands out"]
pub struct Done {
    pub(crate) outcome: Box<Outcome>,
    /// The disk's count when the job ended.
    pub(crate) read_errors: u64,
}

pub(crate) enum Outcome {
    Write(Batch, Result<Written, Failure>),
    Chore(Result<Finished, Failure>, Option<Capacity>),
    Read { ticket: Ticket, query: Query, basis: Basis, result: Result<Answer, Fault> },
}

impl Job {
    pub fn queue(&self) -> Queue {
        match *self.0 {
            Work::Write(_) => Queue::Log,
            Work::Chore(..) => Queue::Background,
            Work::Read(_) => Queue::Read,
        }
    }

    /// Does the work, blocking on the disk.
    pub fn run(self, disk: &dyn Disk, scratch: &mut Scratch) -> Done {
        let outcome = match *self.0 {
            Work::Write(mut batch) => {
                let result = write::write(&mut batch, disk, scratch);
                Outcome::Write(batch, result)
            }
            Work::Chore(chore, _filed) => Outcome::Chore(chore.run(disk, scratch), disk.capacity().ok()),
            Work::Read(read) => {
                let result = read.run(disk, scratch);
                Outcome::Read { ticket: read.ticket, query: read.query, basis: read.basis, result }
            }
        };
        if scratch.0.len() > KEPT_SCRATCH_BYTES {
            *scratch = Scratch::default();
        }
        Done { outcome: Box::new(outcome), read_errors: disk.read_errors() }
    }
}

impl Done {
    /// The queue that the job came from.
    pub fn queue(&self) -> Queue {
        match *self.outcome {
            Outcome::Write(..) => Queue::Log,
            Outcome::Chore(..) => Queue::Background,
            Outcome::Read { .. } => Queue::Read,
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
