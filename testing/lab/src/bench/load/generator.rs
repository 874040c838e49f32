//! One thread's appends. Each step submits those now due, and writes down those that have ended.
//!
//! A quiet generator wakes when an append is due or an answer comes. A busy one sleeps through the
//! rest of each step. Otherwise every answer would wake it, and on loopback the server pays for that.

use std::time::Duration;

use fastrand::Rng;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use sennit::Client;
use sennit_node::Alarm;
use sennit_wire::Origin;
use tokio::task::yield_now;

use super::flow::Flow;
use super::in_flight::InFlight;
use crate::bench::BenchError;
use crate::bench::check::Failure;
use crate::bench::run::Run;

/// How long after the end an overdue append may still be sent.
const GRACE_US: u64 = 2_000_000;

pub struct Generator<'run> {
    run: &'run Run,
    random: Rng,
    in_flight: InFlight<'run>,
}

impl<'run> Generator<'run> {
    pub async fn connect(
        run: &'run Run,
        origin: Origin,
        clients: usize,
        sessions: usize,
        random: Rng,
    ) -> Result<Self, BenchError> {
        let connecting = stream::repeat(origin).take(clients).map(|origin| run.connect(origin));
        let clients: Vec<Client> = connecting.buffered(32).try_collect().await?;
        Ok(Self { run, random, in_flight: InFlight::new(run, origin, &clients, sessions) })
    }

    /// The history's name for the first client.
    pub fn client_name(&self) -> u64 {
        self.in_flight.client_name()
    }

    /// Submits all that the flows hold, and returns with the last of it still in flight.
    pub async fn drive(&mut self, mut flows: Vec<Flow>) {
        let (mut alarm, workload) = (Alarm::new().expect("the system can make a timer"), &self.run.workload);
        let (step_us, cut_off_us) = (workload.load.step.as_micros() as u64, workload.end_us() + GRACE_US);
        let mut now_us = self.run.now_us();
        while now_us < cut_off_us {
            self.in_flight.meter.set_time(now_us);
            let mut is_behind = false;
            for flow in &mut flows {
                is_behind |= flow.submit_due(&mut self.in_flight, &mut self.random, now_us);
            }
            let Some(due_us) = flows.iter().filter_map(|flow| flow.due_us(now_us)).min() else { break };
            let (run, step_end_us) = (self.run, now_us + step_us);
            let until = |time_us: u64| Duration::from_micros(time_us.saturating_sub(run.now_us()));
            let rest = async {
                if is_behind {
                    yield_now().await;
                } else if due_us > step_end_us {
                    alarm.sleep(until(due_us)).await;
                } else {
                    // The connections write, then they read, and then the whole thread sleeps.
                    yield_now().await;
                    yield_now().await;
                    std::thread::sleep(until(step_end_us));
                }
            };
            tokio::select! {
                biased;
                () = self.in_flight.settle_all().then(|()| std::future::pending()) => {}
                () = rest => {}
            }
            now_us = self.run.now_us();
        }
        flows.into_iter().for_each(|flow| flow.write_off(&mut self.in_flight, now_us));
    }

    /// Waits for every answer.
    pub async fn drain(mut self) {
        let workload = &self.run.workload;
        let deadline_us = self.run.now_us().max(workload.end_us()) + workload.patience.as_micros() as u64;
        tokio::select! {
            () = self.in_flight.settle_all() => {}
            () = self.run.sleep_until(deadline_us) => {
                self.run.violation(format!("{} appends never ended, one way or another", self.in_flight.unanswered()));
            }
        }
        self.give_up(Failure::Unknown);
    }

    /// Writes off whatever is in flight.
    pub fn give_up(self, failure: Failure) {
        self.in_flight.close(failure);
    }
}
