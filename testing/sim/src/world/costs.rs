//! Counts what costs a real server its CPU. The counts are exact, so a test can fail when they grow.

use std::ops::Sub;

use sennit_protocol::Output;
use sennit_wire::walks;

/// What all the servers have done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    /// Each is a wake-up of the protocol's thread.
    pub rounds: u64,
    /// Between servers.
    pub messages: u64,
    /// The writes to sockets that those take: one for each round, peer and channel.
    pub sends: u64,
    pub disk_jobs: u64,
    /// How many chunks of applications' entries were walked, by the protocol and by jobs for the disk and the bucket.
    pub walks: u64,
    /// How many compressed chunks the same work expanded.
    pub expansions: u64,
}

impl Costs {
    pub(super) fn count_walks<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let (walks_before, expansions_before, outcome) = (walks::count(), walks::expansions(), work());
        self.walks += walks::count() - walks_before;
        self.expansions += walks::expansions() - expansions_before;
        outcome
    }

    pub(super) fn count_round(&mut self, outputs: &[Output]) {
        let mut connections = Vec::new();
        for output in outputs {
            match output {
                Output::Peer { to, message } => connections.push((*to, message.channel())),
                Output::Disk(_) => self.disk_jobs += 1,
                _ => {}
            }
        }
        self.rounds += 1;
        self.messages += connections.len() as u64;
        connections.sort_unstable();
        connections.dedup();
        self.sends += connections.len() as u64;
    }
}

impl Sub for Costs {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            rounds: self.rounds - earlier.rounds,
            messages: self.messages - earlier.messages,
            sends: self.sends - earlier.sends,
            disk_jobs: self.disk_jobs - earlier.disk_jobs,
            walks: self.walks - earlier.walks,
            expansions: self.expansions - earlier.expansions,
        }
    }
}
