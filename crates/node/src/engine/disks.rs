//! The threads that wait for the disk, so that the engine never does.
//!
//! The store bounds these queues: it has two log jobs, one background job and a limited number of
//! reads out at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use sennit_protocol::Input;
use sennit_storage::{Disk, Job, JobQueue, Scratch};

use super::inbox::Inbox;

const READ_THREADS: usize = 6;

/// Dropping this ends the threads.
#[derive(Default)]
pub struct Disks {
    log: Arc<Jobs>,
    background: Arc<Jobs>,
    reads: Arc<Jobs>,
}

#[derive(Default)]
pub struct Jobs {
    waiting: Mutex<JobList>,
    arrived: Condvar,
}

#[derive(Default)]
struct JobList {
    jobs: VecDeque<Job>,
    closed: bool,
}

impl Disks {
    /// The threads to start: each one's name, and the jobs that it should run.
    pub fn threads(&self) -> Vec<(String, Arc<Jobs>)> {
        let writers =
            [("disk-log-0", &self.log), ("disk-log-1", &self.log), ("disk-background", &self.background)];
        let writers = writers.map(|(name, jobs)| (name.into(), jobs.clone()));
        let readers = (0..READ_THREADS).map(|number| (format!("disk-read-{number}"), self.reads.clone()));
        writers.into_iter().chain(readers).collect()
    }

    pub fn submit(&self, job: Job) {
        let jobs = match job.queue() {
            JobQueue::Log => &self.log,
            JobQueue::Background => &self.background,
            JobQueue::Read => &self.reads,
        };
        jobs.waiting.lock().jobs.push_back(job);
        jobs.arrived.notify_one();
    }
}

impl Drop for Disks {
    fn drop(&mut self) {
        for jobs in [&self.log, &self.background, &self.reads] {
            jobs.waiting.lock().closed = true;
            jobs.arrived.notify_all();
        }
    }
}

impl Jobs {
    pub fn run(&self, disk: &dyn Disk, inbox: &Inbox) {
        let mut scratch = Scratch::default();
        while let Some(job) = self.next() {
            inbox.send(Input::Disk(job.run(disk, &mut scratch)));
        }
    }

    fn next(&self) -> Option<Job> {
        let mut waiting = self.waiting.lock();
        self.arrived.wait_while(&mut waiting, |waiting| waiting.jobs.is_empty() && !waiting.closed);
        if waiting.closed { None } else { waiting.jobs.pop_front() }
    }
}
