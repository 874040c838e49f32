//! How much a world's hardware can do in a second. By default there is no limit.
//!
//! See journal/81.

use std::time::Duration;

use fastrand::Rng;
use sennit_wire::{NodeId, Time};

use crate::rng::RngExt;

const HOPS_OF_A_BURST: u32 = 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Limits {
    /// What a node may send, and also what it may receive. Clients have no such limit.
    pub node_bytes_per_s: Option<u64>,
    /// What one connection may carry in each direction.
    pub connection_bytes_per_s: Option<u64>,
    /// What a disk may read and write, together.
    pub disk_bytes_per_s: Option<u64>,
    pub cpu: CpuCost,
    pub noise: Noise,
}

/// How shared machines differ from each other, and from one second to the next, with no fault at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Noise {
    /// In each second a quarter of the nodes are late, each by up to this, with every message to or from them.
    pub delay: Duration,
    /// Each region's second node has half the CPU.
    pub has_weak_node: bool,
    pub seed: u64,
}

impl Noise {
    /// About what a busy host does to its virtual machines.
    pub fn of(seed: u64) -> Self {
        Self { delay: Duration::from_millis(8), has_weak_node: true, seed }
    }

    /// This draws on nothing that the rest of the seed does.
    pub(crate) fn delay_of(&self, node: NodeId, now: Time) -> Duration {
        if self.delay.is_zero() {
            return Duration::ZERO;
        }
        let second = now.0 / 1_000_000_000;
        let mut random = Rng::with_seed(self.seed << 40 ^ u64::from(node.0) << 24 ^ second).fork();
        if random.one_in(4) { random.up_to(self.delay) } else { Duration::ZERO }
    }
}

/// What a server's work costs its one CPU. It does not run again until that time has passed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CpuCost {
    /// For each time that it wakes.
    pub per_round: Duration,
    /// For each input, and each output.
    pub per_event: Duration,
    /// For each KiB that it sends.
    pub per_kib: Duration,
}

impl CpuCost {
    /// About what version 0.2 costs on a server core, with each socket write shared by a few events.
    pub const SERVER: Self = Self {
        per_round: Duration::from_micros(84),
        per_event: Duration::from_micros(5),
        per_kib: Duration::from_micros(1),
    };
}

impl Limits {
    /// One seed in eight has limits. They make messages and disk jobs queue, but are far above a random
    /// workload's mean rate, so that every timed check applies unless there is a flood. This draws on
    /// nothing that the rest of the seed does. One seed in eight is noisy, and half of those have limits.
    pub(crate) fn of(seed: u64) -> Self {
        let noise = if matches!(seed % 16, 2 | 14) { Noise::of(seed) } else { Noise::default() };
        if seed % 8 != 6 {
            return Self { noise, ..Self::default() };
        }
        let mut random = Rng::with_seed(!seed);
        let mut bytes_per_s = |mb: &[u64]| Some(random.pick(mb) * 1_000_000);
        Self {
            node_bytes_per_s: bytes_per_s(&[10, 60]),
            connection_bytes_per_s: bytes_per_s(&[4, 40]),
            disk_bytes_per_s: bytes_per_s(&[50, 500]),
            cpu: CpuCost::SERVER,
            noise,
        }
    }

    /// How long a burst may take to reach all of its readers. It crosses several hops in turn, some of which send it
    /// more than once, and the timed promises hold only given the links for that.
    pub(crate) fn time_to_spread(&self, bytes: u64) -> Duration {
        let rates = [self.node_bytes_per_s, self.connection_bytes_per_s, self.disk_bytes_per_s];
        HOPS_OF_A_BURST * rates.into_iter().map(|rate| transfer_time(bytes, rate)).max().unwrap_or_default()
    }

    pub(crate) fn limits_network(&self) -> bool {
        self.node_bytes_per_s.or(self.connection_bytes_per_s).is_some()
    }
}

/// How long so many bytes take at a rate, which may be unlimited.
pub(crate) fn transfer_time(bytes: u64, bytes_per_s: Option<u64>) -> Duration {
    bytes_per_s.map_or(Duration::ZERO, |rate| Duration::from_nanos(bytes * 1_000_000_000 / rate))
}
