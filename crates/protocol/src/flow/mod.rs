//! Who gets the network, the disk and the protocol thread when they are short.
//!
//! | Class | Traffic | What it may take |
//! |---|---|---|
//! | 1 | Heartbeats and acknowledgements | Whatever it needs, on a connection and a thread of its own |
//! | 2 | Local appends and their replication | Whatever it needs, up to each lane's [`RateWindow`](sennit_wire::RateWindow) |
//! | 3 | Live shipping, and tailing readers | A quarter faster than the stream was written |
//! | 4 | Backlogs, repair, replays, uploads and compaction | What is left, as the [`Pacer`]s find it |
//!
//! Only class 4 is paced. Its signal is the standing queue in front of class 2, wherever that is:
//! on a link, at the disk, or waiting for this thread. docs/FLOW_CONTROL.md has the whole picture.

mod copy_window;
mod interval;
mod pacer;
mod rate;
mod shared_sync;

use std::time::Duration;

use rustc_hash::FxHashMap;
use sennit_wire::{NodeId, Time};

use self::copy_window::CopyWindow;
pub(crate) use self::interval::Interval;
pub(crate) use self::pacer::TokenBucket;
use self::pacer::{DelayFilter, Pacer};
pub(crate) use self::rate::Rate;
use crate::messages::Timing;
use crate::timeouts::{COMPACTION_HOLD, QUEUE_REPORT_TIMEOUT};

/// Compaction waits for a catch-up that moves this much in a tick. A slower one leaves it room, and may last for hours.
const FAST_CATCH_UP_BYTES: u64 = 512 << 10;

/// The kinds of class 4 work. Those that want more get equal shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Background {
    CatchUp,
    Repair,
    Replay,
    Upload,
}

#[derive(Default)]
pub(crate) struct Scheduler {
    paths: FxHashMap<NodeId, Path>,
    disk: DelayFilter,
    /// Paces what this node sends.
    egress: Pacer,
    /// Paces what other nodes send it.
    ingress: Pacer,
    /// Paces compaction, which uses no link, and so has a rate of its own.
    compaction: Pacer,
    compaction_bucket: TokenBucket,
    compacted_bytes: u64,
    foreground_bytes: (u64, u64),
    /// What backlogs have sent and received in this tick.
    catch_up_bytes: u64,
    catching_up_until: Time,
    pub copy_window: CopyWindow,
    shares: [Share; 4],
    /// When the first bucket that refused someone in this round will have tokens again.
    wake_at: Option<Time>,
    /// What all of this node's copies have yet to receive from other regions.
    pub inbound_backlog_bytes: u64,
    /// Bursts from other regions have been timed, and all came slowly.
    pub is_link_thin: bool,
    /// What this node's heads had in flight at the end of the last round.
    pub uncommitted_bytes: usize,
}

/// The queues between this node and another of its region.
#[derive(Default)]
struct Path {
    inbound: DelayFilter,
    /// The peer's latest echo, and when it came.
    outbound: Option<(Duration, Time)>,
}

#[derive(Default)]
struct Share {
    bucket: TokenBucket,
    /// Whether it was refused in this tick, and in the one before.
    is_short: bool,
    was_short: bool,
}

impl Scheduler {
    pub fn show(&self) -> String { format!("in {} out {} thin {}", self.ingress.show(), self.egress.show(), self.is_link_thin as u8 + 2 * self.is_overrun() as u8) } //TMP
    /// Takes all that classes 2 and 3 have ever sent, and all that this region's own records have brought.
    pub fn record_foreground(&mut self, sent_bytes: u64, received_bytes: u64) {
        let before = std::mem::replace(&mut self.foreground_bytes, (sent_bytes, received_bytes));
        self.egress.foreground.record(sent_bytes.saturating_sub(before.0));
        self.ingress.foreground.record(received_bytes.saturating_sub(before.1));
    }

    pub fn timing_for(&self, now: Time, to: NodeId, is_append_path: bool) -> Timing {
        let inbound = self.paths.get(&to).and_then(|path| path.inbound.standing(now));
        
        Timing {
            sent_us: if is_append_path { now.0 / 1000 + 1 } else { 0 },
            echo_us: inbound.map_or(0, |echo| (echo.as_micros() + 1).try_into().unwrap_or(u32::MAX)),
        }
    }

    pub fn handle_timing(&mut self, now: Time, from: NodeId, Timing { sent_us, echo_us }: Timing) {
        let path = self.paths.entry(from).or_default();
        path.outbound = echo_us.checked_sub(1).map(|us| (Duration::from_micros(us.into()), now));
        if sent_us != 0 {
            path.inbound.record(((now.0 / 1000) as i64).saturating_sub_unsigned(sent_us));
        }
    }

    /// A new process has a new clock.
    pub fn forget(&mut self, node: NodeId) {
        self.paths.remove(&node);
    }

    pub fn record_sync(&mut self, took: Duration) {
        self.disk.record(took.as_micros() as i64);
        self.copy_window.record_sync(took, self.inbound_backlog_bytes > 0);
    }

    /// A larger batch takes longer to write, which is no queue until it takes twice as long.
    fn disk_delay(&self, now: Time) -> Duration {
        self.disk.standing(now).unwrap_or_default().saturating_sub(self.disk.base())
    }

    pub fn tick(&mut self, now: Time) {
        self.disk.tick(now);
        self.paths.values_mut().for_each(|path| path.inbound.tick(now));
        // A queue at this node delays every path. One that delays only some is the peers' to answer.
        let inbound = self.paths.values().filter_map(|path| path.inbound.standing(now)).min();
        let echoes = self.paths.values().filter_map(|path| path.outbound);
        let outbound = echoes.filter(|(_, at)| now - *at < QUEUE_REPORT_TIMEOUT).map(|(echo, _)| echo).min();
        self.ingress.tick(now, inbound);
        if k!(FIXIN, 0) > 0.0 { self.ingress.bytes_per_s = (k!(FIXIN, 0) * 1e6) as u64; } //TMP
        self.compaction.tick(now, inbound.max(Some(self.disk_delay(now))));
        if self.catch_up_bytes >= FAST_CATCH_UP_BYTES {
            self.catching_up_until = now + COMPACTION_HOLD;
        }
        self.catch_up_bytes = 0;
        self.egress.tick(now, outbound);
        for share in &mut self.shares {
            share.was_short = std::mem::take(&mut share.is_short);
        }
    }

    /// Whether class 4 work of this kind may send now. If not, the server wakes when it may.
    pub fn may_send(&mut self, now: Time, kind: Background) -> bool {
        let rivals = self.shares.iter().enumerate();
        let rivals = rivals.filter(|(other, it)| *other != kind as usize && (it.is_short || it.was_short));
        let bytes_per_s = self.egress.bytes_per_s / (1 + rivals.count() as u64);
        let share = &mut self.shares[kind as usize];
        let ready_at = share.bucket.ready_at(now, bytes_per_s);
        share.is_short |= ready_at > now;
        self.has_come(now, ready_at)
    }

    /// Whether a catch-up must make do with class 3 for now. It ends even so, and so needs no least rate.
    pub fn is_overrun(&self) -> bool {
        self.egress.is_overrun(self.is_link_thin) || self.ingress.is_overrun(self.is_link_thin)
    }

    /// How far apart chance alone may put two messages that were sent here together.
    pub fn inbound_spread(&self) -> Duration {
        self.ingress.jitter.mul_f64(k!(SPREAD, 8))
    }

    /// Whether appends leave little of a thin link.
    pub fn is_link_cramped(&self) -> bool {
        self.is_link_thin && (self.is_overrun() || self.ingress.is_near_least())
    }

    pub fn is_catching_up(&self, now: Time) -> bool {
        now < self.catching_up_until
    }

    /// Whether compaction, which has read and written so much in all, may take another step. If not, the
    /// server wakes when it may.
    pub fn may_compact(&mut self, now: Time, total_bytes: u64) -> bool {
        let bytes = total_bytes - std::mem::replace(&mut self.compacted_bytes, total_bytes);
        self.compaction.used.record(bytes);
        self.compaction_bucket.spend(bytes);
        let ready_at = self.compaction_bucket.ready_at(now, self.compaction.bytes_per_s);
        self.has_come(now, ready_at)
    }

    /// Whether a bucket that is ready at this time is ready now. If not, the server wakes when it is.
    pub fn has_come(&mut self, now: Time, ready_at: Time) -> bool {
        if ready_at > now {
            self.wake_by(ready_at);
        }
        ready_at <= now
    }

    pub fn wake_by(&mut self, time: Time) {
        self.wake_at = Some(self.wake_at.map_or(time, |earlier| earlier.min(time)));
    }

    /// Takes tokens for what a disk read may bring. They are [refunded](Self::refund) once that is known.
    pub fn reserve(&mut self, kind: Background, bytes: u64) {
        self.shares[kind as usize].bucket.spend(bytes);
    }

    pub fn refund(&mut self, kind: Background, bytes: u64) {
        self.shares[kind as usize].bucket.refund(bytes);
    }

    pub fn record_sent(&mut self, kind: Background, bytes: u64) {
        self.shares[kind as usize].bucket.spend(bytes);
        self.egress.used.record(bytes);
        if kind == Background::CatchUp {
            self.catch_up_bytes += bytes;
        }
    }

    /// How much class 4 work should send at once: about a millisecond's worth.
    pub fn quantum_bytes(&self) -> u64 {
        self.egress.bytes_per_s / 1000
    }

    pub fn begin_round(&mut self) {
        self.wake_at = None;
    }

    pub fn wake_at(&self) -> Time {
        self.wake_at.unwrap_or(Time::NEVER)
    }

    pub fn record_received_copies(&mut self, live_bytes: u64, paced_bytes: u64) {
        self.ingress.foreground.record(live_bytes);
        self.ingress.used.record(paced_bytes);
        if self.inbound_backlog_bytes > 0 {
            self.catch_up_bytes = self.catch_up_bytes.saturating_add(paced_bytes);
        }
    }

    /// The rate to grant a source that has so much still to send. Shares are in
    /// proportion to backlogs, so that lanes go through the epochs together.
    pub fn grant(&self, backlog_bytes: u64) -> u64 {
        let own = u128::from(backlog_bytes) + 1;
        let all = own.max(self.inbound_backlog_bytes.into());
        (u128::from(self.ingress.bytes_per_s) * own / all).max(1) as u64
    }

    pub fn report(&self, interval: &Interval) -> sennit_wire::SchedulerReport {
        sennit_wire::SchedulerReport {
            egress_bytes_per_s: self.egress.bytes_per_s,
            ingress_bytes_per_s: self.ingress.bytes_per_s,
            compaction_bytes_per_s: self.compaction.bytes_per_s,
            egress_delay_us: self.egress.delay.as_micros() as u64,
            ingress_delay_us: self.ingress.delay.as_micros() as u64,
            batch_delay_us: interval.delay().as_micros() as u64,
        }
    }
}
