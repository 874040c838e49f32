//! The task that runs the protocol. In each round it gives the server a burst of inputs, advances it once, and sends
//! each thread its share of the outputs in one message.
//!
//! It runs on the first network thread, so that most messages reach it without waking another thread.

pub mod disks;
mod offload;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use sennit_protocol::{Input, Output, QueueSize, Server};
use sennit_storage::Failure;
use sennit_wire::Time;

use self::disks::{BucketThreads, Disks};
use self::offload::Offload;
use crate::clock::now;
use crate::shared::Shared;
use crate::shared::inbox::Delivery;
use crate::shared::io_threads::Round;

pub struct Engine {
    shared: Arc<Shared>,
    server: Server,
    disks: Disks,
    bucket: Option<BucketThreads>,
    /// How many jobs the bucket's threads have been given and have not finished.
    bucket_jobs: usize,
    round: Round,
    offload: Offload,
    started: Instant,
}

impl Engine {
    pub fn new(
        shared: Arc<Shared>,
        server: Server,
        started: Instant,
        disks: Disks,
        bucket: Option<BucketThreads>,
    ) -> Self {
        Self {
            round: Round::new(&shared.io_threads),
            offload: Offload::new(),
            shared,
            server,
            disks,
            bucket,
            bucket_jobs: 0,
            started,
        }
    }

    /// Runs until the server has left or halted.
    pub async fn run(mut self) -> Result<(), Failure> {
        let mut burst = Vec::new();
        let mut alarm = pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            self.server.advance(now(self.started));
            self.shared.version.store(self.server.version(), Ordering::Relaxed);
            if let Some(ending) = self.send_outputs().await {
                return ending;
            }
            self.shared.rounds.set_batching(self.server.is_batching());
            let wake_at = (self.started + (self.server.wake_at() - Time::default())).into();
            if alarm.deadline() != wake_at || alarm.is_elapsed() {
                alarm.as_mut().reset(wake_at);
            }
            tokio::select! {
                biased;
                () = self.shared.inbox.ready() => {}
                () = &mut alarm => {}
            }
            self.shared.inbox.take(&mut burst);
            self.handle(&mut burst);
        }
    }

    fn handle(&mut self, burst: &mut Vec<Delivery>) {
        let now = now(self.started);
        for delivery in burst.drain(..) {
            match delivery {
                Delivery::Inputs { inputs, .. } => {
                    self.bucket_jobs -= inputs.iter().filter(|it| matches!(it, Input::Bucket(_))).count();
                    inputs.into_iter().for_each(|input| self.server.handle(now, input));
                }
                Delivery::Clients(mut batch) => {
                    batch.inputs.drain(..).for_each(|input| self.server.handle(now, input));
                }
                Delivery::ReportRequest(answer) => {
                    *self.shared.metrics.queues.lock() = self.queues();
                    drop(answer.send(self.server.report()));
                }
            }
        }
    }

    fn queues(&self) -> Vec<QueueSize> {
        let own = [self.shared.inbox.queue(), QueueSize::items("bucket_jobs", self.bucket_jobs)];
        [&self.server.queues()[..], &self.disks.queues(), &own].concat()
    }

    async fn send_outputs(&mut self) -> Option<Result<(), Failure>> {
        self.round.is_offloading = self.offload.is_on();
        self.shared.metrics.sender_in_use.set(self.round.is_offloading.into());
        let mut ending = None;
        while let Some(output) = self.server.poll_output() {
            match output {
                Output::Peer { to, message } => self.round.send(&self.shared.io_threads, to, message),
                Output::Response { to, response } => {
                    self.round.respond(&self.shared.io_threads, to, response)
                }
                Output::Disk(job) => self.disks.submit(job),
                Output::Bucket(job) => {
                    self.bucket_jobs += 1;
                    self.bucket.as_ref().expect("only a store with a bucket uses one").submit(job)
                }
                Output::Meet(origin, node) => self.shared.directory.insert(origin, node),
                Output::Left => ending = Some(Ok(())),
                Output::Halt(failure) => return Some(Err(failure)),
            }
        }
        self.round.finish(&self.shared.io_threads).await;
        ending
    }
}
