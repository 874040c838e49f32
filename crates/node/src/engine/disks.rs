//! The threads that wait for the disk, so that the engine never does.
//!
//! The store bounds these queues: it has two log jobs, one background job and a limited number of
//! reads out at a time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use parking_lot::Mutex;
use sennit_protocol::{Input, QueueSize};
use sennit_storage::{Disk, Job, JobQueue, Scratch};

use crate::shared::inbox::Inbox;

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
}

#[derive(Default)]
struct JobList {
    jobs: VecDeque<Job>,
    /// The last to fall idle is woken first, since its buffer is still in the processor's cache.
    idle: Vec<thread::Thread>,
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

    /// The jobs that no thread has taken yet.
    pub fn queues(&self) -> [QueueSize; 3] {
        let queues =
            [("log_jobs", &self.log), ("background_jobs", &self.background), ("read_jobs", &self.reads)];
        queues.map(|(name, jobs)| QueueSize::items(name, jobs.waiting.lock().jobs.len()))
    }

    pub fn submit(&self, job: Job) {
        let jobs = match job.queue() {
            JobQueue::Log => &self.log,
            JobQueue::Background => &self.background,
            JobQueue::Read => &self.reads,
        };
        let mut waiting = jobs.waiting.lock();
        waiting.jobs.push_back(job);
        if let Some(thread) = waiting.idle.pop() {
            drop(waiting);
            thread.unpark();
        }
    }
}

impl Drop for Disks {
    fn drop(&mut self) {
        for jobs in [&self.log, &self.background, &self.reads] {
            let mut waiting = jobs.waiting.lock();
            waiting.closed = true;
            waiting.idle.iter().for_each(thread::Thread::unpark);
        }
    }
}

impl Jobs {
    pub fn run(&self, disk: &dyn Disk, inbox: &Inbox) {
        let mut scratch = Scratch::default();
        while let Some(job) = self.next() {
            let began = Instant::now();
            let mut done = job.run(disk, &mut scratch);
            done.took = Some(began.elapsed());
            inbox.send(Input::Disk(done));
        }
    }

    fn next(&self) -> Option<Job> {
        let own = thread::current();
        loop {
            let mut waiting = self.waiting.lock();
            // A thread can wake without being chosen.
            waiting.idle.retain(|idle| idle.id() != own.id());
            if waiting.closed {
                return None;
            }
            if let Some(job) = waiting.jobs.pop_front() {
                return Some(job);
            }
            waiting.idle.push(own.clone());
            drop(waiting);
            thread::park();
        }
    }
}
