//! The one thread that decides. Each round it takes a burst of inputs, advances the server once,
//! and hands every other thread all of its share of the outputs at once.

pub mod disks;
pub mod inbox;

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use sennit_protocol::{Config, Now, Output, Server};
use sennit_storage::{Failure, Recovered, Store};
use sennit_wire::Time;

use self::disks::Disks;
use self::inbox::Delivery;
use crate::host::Host;
use crate::net::switchboard::Round;

pub struct Engine {
    host: Arc<Host>,
    server: Server,
    disks: Disks,
    round: Round,
    started: Instant,
}

impl Engine {
    pub fn new(host: Arc<Host>, config: Config, store: Store, recovered: Recovered, disks: Disks) -> Self {
        let started = Instant::now();
        let server = Server::new(config, host.run, store, recovered, now(started));
        Self { round: Round::new(&host.switchboard), host, server, disks, started }
    }

    /// Runs until the server has left or halted, or the inbox is closed.
    pub fn run(mut self) -> Result<(), Failure> {
        sharpen_timers();
        self.host.inbox.read_on_this_thread();
        let mut burst = Vec::new();
        loop {
            self.server.advance(now(self.started));
            if let Some(ending) = self.send_outputs() {
                return ending;
            }
            if !self.wait_for_work(&mut burst) {
                return Ok(());
            }
            self.handle(&mut burst);
        }
    }

    /// Returns false if the inbox is closed.
    fn wait_for_work(&self, burst: &mut Vec<Delivery>) -> bool {
        let wake_at = self.server.wake_at();
        while self.host.inbox.take(burst) {
            if !burst.is_empty() {
                return true;
            }
            match wake_at - (Time::default() + self.started.elapsed()) {
                Duration::ZERO => return true,
                left => thread::park_timeout(left),
            }
        }
        false
    }

    fn handle(&mut self, burst: &mut Vec<Delivery>) {
        let now = now(self.started);
        for delivery in burst.drain(..) {
            match delivery {
                Delivery::Inputs { inputs, .. } => {
                    inputs.into_iter().for_each(|input| self.server.handle(now, input));
                }
                Delivery::Question(answer) => drop(answer.send(self.server.report())),
            }
        }
    }

    fn send_outputs(&mut self) -> Option<Result<(), Failure>> {
        let mut ending = None;
        while let Some(output) = self.server.poll_output() {
            match output {
                Output::Peer { to, message } => self.round.send(&self.host.switchboard, to, message),
                Output::Response { to, response } => self.round.respond(&self.host.switchboard, to, response),
                Output::Disk(job) => self.disks.submit(job),
                Output::Meet(origin, node) => self.host.directory.meet(origin, node),
                Output::Left => ending = Some(Ok(())),
                Output::Halt(failure) => return Some(Err(failure)),
            }
        }
        self.round.finish(&self.host.switchboard);
        ending
    }
}

fn now(started: Instant) -> Now {
    Now { time: Time::default() + started.elapsed(), wall_ms: wall_ms() }
}

pub fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

/// Linux otherwise lets every sleep run 50 µs over, which is longer than some of the server's waits.
fn sharpen_timers() {
    #[cfg(target_os = "linux")]
    rustix::thread::set_current_timer_slack(std::num::NonZeroU64::new(1000)).ok();
}
