//! The one task that decides. Each round it takes a burst of inputs, advances the server once, and
//! hands every thread all of its share of the outputs at once.
//!
//! It lives on the first network thread, so that most messages reach it without a wake-up.

pub mod disks;
pub mod inbox;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use sennit_protocol::{Output, Server};
use sennit_storage::{Failure, Queue};
use sennit_wire::Time;

use self::disks::Disks;
use self::inbox::Delivery;
use crate::clock::now;
use crate::host::Host;
use crate::net::switchboard::Round;
use crate::rounds::Rounds;

pub struct Engine {
    host: Arc<Host>,
    server: Server,
    disks: Disks,
    round: Round,
    started: Instant,
    has_left: bool,
}

impl Engine {
    pub fn new(host: Arc<Host>, server: Server, started: Instant, disks: Disks) -> Self {
        Self { round: Round::new(&host.switchboard), host, server, disks, started, has_left: false }
    }

    /// Runs until the server has left or halted.
    pub async fn run(mut self) -> Result<(), Failure> {
        let mut burst = Vec::new();
        let mut is_beat = false;
        let mut alarm = pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            let has_begun_write = self.advance()?;
            let timeout = self.host.rounds.remaining();
            if has_begun_write && !is_beat && !timeout.is_zero() && crate::rounds::knob!("PX_S", 1) > 0 {
                self.await_sync(timeout).await?;
            }
            self.round.send_messages(&self.host.switchboard).await;
            if crate::rounds::knob!("PX_H", 0) == 0
                || is_beat
                || self.server.batching_until().is_none()
                || !self.server.is_committing()
            {
                self.round.send_responses(&self.host.switchboard).await;
            }
            if self.has_left {
                return Ok(());
            }
            let wake_at = (self.started + (self.server.wake_at() - Time::default())).into();
            if alarm.deadline() != wake_at || alarm.is_elapsed() {
                alarm.as_mut().reset(wake_at);
            }
            tokio::select! {
                biased;
                () = self.host.inbox.ready() => {}
                () = &mut alarm => {}
            }
            is_beat = self.host.rounds.is_beat_due();
            if is_beat {
                // The connections read, and then their worker delivers what they have read.
                Rounds::release_connections();
                yield_without_polling().await;
                yield_without_polling().await;
            }
            self.host.inbox.take(&mut burst);
            self.handle(&mut burst);
        }
    }

    fn handle(&mut self, burst: &mut Vec<Delivery>) {
        let now = now(self.started);
        for delivery in burst.drain(..) {
            match delivery {
                Delivery::Inputs { inputs, .. } => {
                    inputs.into_iter().for_each(|input| self.server.handle(now, input));
                }
                Delivery::Clients(mut tray) => {
                    tray.inputs.drain(..).for_each(|input| self.server.handle(now, input));
                }
                Delivery::Question(answer) => drop(answer.send(self.server.report())),
            }
        }
    }

    /// Lets the round's write end before the peers are written to. Then each gets its records and its
    /// acknowledgements in one write, and a follower needs one round for a record instead of two.
    async fn await_sync(&mut self, timeout: Duration) -> Result<(), Failure> {
        self.host.inbox.expect_sync();
        self.round.send_responses(&self.host.switchboard).await;
        yield_without_polling().await;
        let synced = self.host.inbox.take_synced(timeout);
        let now = now(self.started);
        synced.into_iter().for_each(|input| self.server.handle(now, input));
        self.advance().map(drop)
    }

    /// Starts the disk's jobs, and gathers the other outputs. Returns whether it began a write to the log.
    fn advance(&mut self) -> Result<bool, Failure> {
        self.server.advance(now(self.started));
        self.host
            .rounds
            .set_beat(self.server.batching_until().map(|beat| self.started + (beat - Time::default())));
        let mut has_begun_write = false;
        while let Some(output) = self.server.poll_output() {
            match output {
                Output::Peer { to, message } => self.round.send(&self.host.switchboard, to, message),
                Output::Response { to, response } => self.round.respond(&self.host.switchboard, to, response),
                Output::Disk(job) => {
                    has_begun_write |= job.queue() == Queue::Log;
                    self.disks.submit(job);
                }
                Output::Meet(origin, node) => self.host.directory.meet(origin, node),
                Output::Left => self.has_left = true,
                Output::Halt(failure) => return Err(failure),
            }
        }
        Ok(has_begun_write)
    }
}

/// Lets the tasks that are ready run. Tokio's own `yield_now` would poll the sockets for more.
async fn yield_without_polling() {
    let mut has_yielded = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}
