//! The task that runs the protocol. In each round it gives the server a burst of inputs, advances it once, and sends
//! each thread its share of the outputs in one message.
//!
//! It runs on the thread that reads most of its messages, so that they reach it without a wake-up, until it needs a
//! core to itself.

pub mod disks;
mod placement;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use sennit_protocol::{Input, Output, QueueSize, Server};
use sennit_storage::Failure;
use sennit_wire::Time;
use tokio::sync::{mpsc, oneshot};
use tokio::task::yield_now;

use self::disks::{BucketThreads, Disks};
use self::placement::Placement;
use crate::alarm::Alarm;
use crate::clock::now;
use crate::shared::Shared;
use crate::shared::inbox::Delivery;
use crate::shared::io_threads::{EngineThread, Round};
use crate::timeouts::ROUND_REQUESTS_TIMEOUT;

pub struct Engine {
    shared: Arc<Shared>,
    server: Server,
    disks: Disks,
    bucket: BucketThreads,
    /// How many jobs the bucket's threads have been given and have not finished.
    bucket_jobs: usize,
    round: Round,
    started: Instant,
    /// How to reach each thread that it may run on.
    threads: BTreeMap<EngineThread, mpsc::Sender<Box<Engine>>>,
    end: oneshot::Sender<Result<(), Failure>>,
}

/// One thread's side of the engine's moves.
pub struct EngineRunner {
    thread: EngineThread,
    arrivals: mpsc::Receiver<Box<Engine>>,
}

impl EngineRunner {
    /// Runs the engine whenever it is on this thread, until the server has left or halted.
    pub async fn run(mut self) {
        let mut batch_alarm = Alarm::new();
        while let Some(mut engine) = self.arrivals.recv().await {
            match engine.run(self.thread, &mut batch_alarm).await {
                Stop::Move(thread) => engine.move_to(thread),
                Stop::End(ending) => drop(engine.end.send(ending)),
            }
        }
    }
}

enum Stop {
    Move(EngineThread),
    End(Result<(), Failure>),
}

impl Engine {
    pub fn new(
        shared: Arc<Shared>,
        server: Server,
        started: Instant,
        disks: Disks,
        bucket: BucketThreads,
        end: oneshot::Sender<Result<(), Failure>>,
    ) -> Self {
        let round = Round::new(&shared.io_threads);
        Self { shared, server, disks, bucket, bucket_jobs: 0, round, started, threads: BTreeMap::new(), end }
    }

    /// Lets the engine use a thread, which must run what is returned.
    pub fn add_thread(&mut self, thread: EngineThread) -> EngineRunner {
        let (sender, arrivals) = mpsc::channel(1);
        self.threads.insert(thread, sender);
        EngineRunner { thread, arrivals }
    }

    /// It fails only if the node is stopping.
    pub fn move_to(self: Box<Self>, thread: EngineThread) {
        self.threads[&thread].clone().try_send(self).ok();
    }

    async fn run(&mut self, thread: EngineThread, batch_alarm: &mut Alarm) -> Stop {
        let (mut burst, mut placement) = (Vec::new(), Placement::new(thread));
        let mut alarm = pin!(tokio::time::sleep(Duration::ZERO));
        self.round.is_offloading = thread == EngineThread::Own;
        self.shared.metrics.sender_in_use.set(self.round.is_offloading.into());
        loop {
            self.server.advance(now(self.started));
            self.shared.version.store(self.server.version(), Ordering::Relaxed);
            if let Some(ending) = self.send_outputs().await {
                return Stop::End(ending);
            }
            let chosen = placement.choose(self.server.is_idle());
            if chosen != thread && self.threads.contains_key(&chosen) {
                return Stop::Move(chosen);
            }
            let instant = |time: Time| self.started + (time - Time::default());
            let batch_due = self.server.batch_due_at().map(instant);
            self.shared.rounds.set_batch_due(batch_due);
            let wake_at = instant(self.server.wake_at()).into();
            if alarm.deadline() != wake_at || alarm.is_elapsed() {
                alarm.as_mut().reset(wake_at);
            }
            tokio::select! {
                biased;
                () = self.shared.inbox.ready() => {}
                // The sockets that are ready get their turn, so that the group commit takes what they have.
                () = batch_alarm.sleep_until(batch_due.unwrap_or(self.started)), if batch_due.is_some() => yield_now().await,
                () = &mut alarm, if batch_due != Some(wake_at.into_std()) => {}
            }
            self.shared.inbox.take(&mut burst);
            self.handle(&mut burst);
        }
    }

    fn handle(&mut self, burst: &mut Vec<Delivery>) {
        let now = now(self.started);
        let mut deliveries = burst.drain(..);
        while let Some(delivery) = deliveries.next() {
            match delivery {
                Delivery::Inputs { inputs, .. } => {
                    self.bucket_jobs -= inputs.iter().filter(|it| matches!(it, Input::Bucket(_))).count();
                    inputs.into_iter().for_each(|input| self.server.handle(now, input));
                }
                Delivery::Clients(mut batch) => {
                    batch.inputs.drain(..).for_each(|input| self.server.handle(now, input));
                    if self.started.elapsed() >= now.time - Time::default() + ROUND_REQUESTS_TIMEOUT {
                        return self.shared.inbox.put_back(deliveries);
                    }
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
        let mut ending = None;
        while let Some(output) = self.server.poll_output() {
            match output {
                Output::Peer { to, message } => self.round.send(to, message),
                Output::Response { to, response } => self.round.respond(to, response),
                Output::Disk(job) => self.disks.submit(job),
                Output::Bucket(job) => {
                    self.bucket_jobs += 1;
                    self.bucket.submit(job, self.server.bucket_url())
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
