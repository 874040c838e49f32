//! Health: what a node measures of itself, for placement.
//!
//! ```text
//! roles ──measure──▶ HealthMonitor ──NodeHealth, in each heartbeat──▶ FailureDetector ──ClusterView──▶ placement
//! ```
//!
//! 1. **A role only measures.** It never moves a lane, nor decides that a node is sick.
//! 2. **Placement knows nothing of a node but its heartbeats:** whether they arrive, and the
//!    [`NodeHealth`](crate::messages::NodeHealth) in the newest. That holds for the controller's own node too.
//! 3. **Health affects only speed.** A wrong or stale report may cost a needless move, and never an entry.

use std::collections::VecDeque;
use std::time::Duration;

use sennit_storage::Store;
use sennit_wire::{Lane, Time};

use super::NodeContext;
use super::lag::Lag;
use super::state_writes::StateWrites;
use super::sync_times::SyncTimes;
use crate::messages::{ReplicaStatus, Vitals, Work};
use crate::timeouts::{DELAY_FLOOR_WINDOW, DELAY_SAMPLE_PERIOD, MIN_BACKLOG_AGE, SENT_HALF_LIFE};

pub(crate) struct HealthMonitor {
    sync_times: SyncTimes,
    /// A decaying maximum of the rate at which it sends. Bytes are counted as they are queued, and leave later.
    peak_sent: (u64, Time),
    pub lag: Lag,
    /// Of `sync_times`. Every append asks for it.
    quickest_sync: Duration,
    /// All the work that it had done at each recent heartbeat.
    work: VecDeque<(Time, Work)>,
    pub state_writes: StateWrites,
    /// When the disk was given the write that it has yet to finish.
    writing_since: Option<Time>,
    /// For each lane, how much live traffic this node has sent. The controller balances by it.
    sent_bytes: Vec<u64>,
}

impl HealthMonitor {
    pub fn new() -> Self {
        Self {
            sync_times: SyncTimes::default(),
            peak_sent: Default::default(),
            lag: Lag::default(),
            quickest_sync: Duration::ZERO,
            work: VecDeque::new(),
            state_writes: StateWrites::default(),
            writing_since: None,
            sent_bytes: Vec::new(),
        }
    }

    pub fn record_sent(&mut self, lane: Lane, bytes: u64) {
        let lane = usize::from(lane.0);
        if self.sent_bytes.len() <= lane {
            self.sent_bytes.resize(lane + 1, 0);
        }
        self.sent_bytes[lane] += bytes;
    }

    pub fn sent_bytes(&self, lane: Lane) -> u64 {
        self.sent_bytes.get(usize::from(lane.0)).copied().unwrap_or(0)
    }

    /// The recent peak of its live traffic.
    pub fn sent_bytes_per_s(&self) -> u64 {
        self.peak_sent.0
    }

    pub fn record_writing(&mut self, now: Time) {
        self.writing_since.get_or_insert(now);
    }

    /// For each job that the disk finishes. Returns how long the write took, if this ended one.
    pub fn handle_disk_job(&mut self, now: Time, store: &Store, has_synced: bool) -> Option<Duration> {
        self.state_writes.handle_synced(now, store.durable());
        if store.is_writing() && !has_synced {
            return None;
        }
        let took = now - self.writing_since.take()?;
        // The zeros are no part of its work, so their time would pass for a sickness. See journal/bug-3411.
        if !store.synced_mostly_zeros() {
            self.sync_times.record(now, took);
        }
        self.quickest_sync = self.sync_times.quickest();
        Some(took)
    }

    pub fn quickest_sync(&self) -> Duration {
        self.quickest_sync
    }

    /// What was measured before a node was set aside says nothing of it afterwards.
    pub fn forget_syncs(&mut self) {
        self.sync_times = SyncTimes::default();
    }

    /// How long the present write has taken so far.
    pub fn disk_busy_ms(&self, now: Time) -> u64 {
        self.writing_since.map_or(0, |since| (now - since).as_millis() as u64)
    }
}

impl NodeContext {
    /// For a heartbeat. Its work covers the same time as its syncs do, so that a burst does not look like a sickness.
    pub fn measure_vitals(&mut self, lanes: &[ReplicaStatus]) -> Vitals {
        let (now, links, health) = (self.now, &self.flow.links, &mut self.health);
        let total = Work {
            received: links.received_bytes,
            // The lanes leave out the pages that a move would not move. To count the others twice only errs toward patience.
            sent: lanes.iter().map(|lane| lane.sent_bytes).sum::<u64>() + self.totals.read_bytes,
            written: self.store.given_bytes(),
            messages: links.received_messages,
        };
        while health.work.pop_front_if(|(at, _)| now - *at > DELAY_FLOOR_WINDOW).is_some() {}
        health.work.push_back((now, total));
        let work_within = |window| {
            let (since, before) = health.work[health.work.partition_point(|(at, _)| now - *at > window)];
            total.rate_since(before, (now - since).max(DELAY_SAMPLE_PERIOD))
        };
        let work = work_within(DELAY_FLOOR_WINDOW);
        self.flow.scheduler.record_intake(work.received.max(work.written));
        let kept = 0.5_f64.powf((now - health.peak_sent.1).div_duration_f64(SENT_HALF_LIFE));
        health.peak_sent = (work.sent.max((health.peak_sent.0 as f64 * kept) as u64), now);
        Vitals {
            sync: health.sync_times.report(now),
            lag_us: health.lag.worst.as_micros() as u64,
            recurring_lag_us: health.lag.recurring.as_micros() as u64,
            work: Work { sent: health.peak_sent.0, ..work },
            latest_work: work_within(MIN_BACKLOG_AGE),
            ..links.vitals(now, &self.map)
        }
    }
}
