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
mod input_lag;
mod interval;
mod pacer;
mod shared_sync;
mod start;

use std::time::Duration;

use rustc_hash::FxHashMap;
use sennit_wire::{NodeId, Time};

use self::copy_window::CopyWindow;
pub(crate) use self::copy_window::SyncedWrite;
use self::input_lag::InputLag;
pub(crate) use self::interval::Interval;
pub(crate) use self::pacer::TokenBucket;
use self::pacer::{DelayFilter, Pacer};
use self::start::CatchUpStart;
use crate::messages::Timing;
use crate::timeouts::{BUSY_HOLD, COMPACTION_HOLD, DELAY_READING_TIMEOUT, QUEUE_REPORT_TIMEOUT};

/// A link is thin if no burst has come this fast.
pub(crate) const THIN_BYTES_PER_S: f64 = 6e6;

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
    /// Paces what other regions send it. Nodes of its own region see its queues for themselves.
    ingress: Pacer,
    /// Paces compaction, which uses no link, and so has a rate of its own.
    compaction: Pacer,
    compaction_bucket: TokenBucket,
    compacted_bytes: u64,
    /// What backlogs have sent and received in this tick.
    catch_up_bytes: u64,
    catching_up_until: Time,
    busy_until: Time,
    pub copy_window: CopyWindow,
    pub input_lag: InputLag,
    shares: [Share; 4],
    /// When the first bucket that refused someone in this round will have tokens again.
    wake_at: Option<Time>,
    /// What all of this node's copies have yet to receive from other regions.
    pub inbound_backlog_bytes: u64,
    /// Bursts from other regions have been timed, and all came slowly.
    pub is_link_thin: bool,
    start: CatchUpStart,
    /// What this node's heads had in flight at the end of the last round.
    pub uncommitted_bytes: usize,
}

/// The queues between this node and another of its region.
#[derive(Default)]
struct Path {
    inbound: DelayFilter,
    /// The peer's latest echo, and when it came.
    outbound: (Duration, Time),
    /// Until then, this node's class 4 may be the cause of a queue at the peer.
    fed_until: Time,
}

#[derive(Default)]
struct Share {
    bucket: TokenBucket,
    /// Whether it was refused in this tick, and in the one before.
    is_short: bool,
    was_short: bool,
}

impl Scheduler {
    pub fn timing_for(&self, now: Time, to: NodeId, is_append_path: bool) -> Timing {
        let inbound = self.paths.get(&to).and_then(|path| path.inbound.standing(now));
        let echo = inbound.unwrap_or(self.ingress.delay);
        Timing {
            sent_us: if is_append_path { now.0 / 1000 + 1 } else { 0 },
            echo_us: echo.as_micros().try_into().unwrap_or(u32::MAX),
        }
    }

    pub fn handle_timing(&mut self, now: Time, from: NodeId, Timing { sent_us, echo_us }: Timing) {
        let path = self.paths.entry(from).or_default();
        path.outbound = (Duration::from_micros(echo_us.into()), now);
        if sent_us != 0 {
            path.inbound.record(((now.0 / 1000) as i64).saturating_sub_unsigned(sent_us));
        }
    }

    /// Class 4 has gone to this node, so its queue counts even if no other peer sees one.
    pub fn record_fed(&mut self, now: Time, node: NodeId) {
        if let Some(path) = self.paths.get_mut(&node) {
            path.fed_until = now + DELAY_READING_TIMEOUT;
        }
    }

    /// A new process has a new clock.
    pub fn forget(&mut self, node: NodeId) {
        self.paths.remove(&node);
    }

    /// What this process is taking in, from peers and clients together.
    pub fn record_intake(&mut self, bytes_per_s: u64) {
        self.start.record_intake(bytes_per_s);
    }

    pub fn record_sync(&mut self, write: SyncedWrite) {
        self.disk.record(write.own_time().as_micros() as i64);
        self.copy_window.record_sync(write, self.inbound_backlog_bytes > 0);
    }

    /// A larger batch takes longer to write, which is no queue until it takes twice as long.
    fn disk_delay(&self, now: Time) -> Duration {
        self.disk.standing(now).unwrap_or_default().saturating_sub(self.disk.base())
    }

    pub fn tick(&mut self, now: Time) {
        self.disk.tick(now);
        self.paths.values_mut().for_each(|path| path.inbound.tick(now));
        let inbound = common_delay(self.paths.values().filter_map(|path| path.inbound.standing(now)));
        let echoing = || self.paths.values().filter(|path| now - path.outbound.1 < QUEUE_REPORT_TIMEOUT);
        let at_receivers = echoing().filter(|path| now < path.fed_until).map(|path| path.outbound.0);
        let outbound = at_receivers.fold(common_delay(echoing().map(|path| path.outbound.0)), Duration::max);
        let safe_bytes_per_s = self.start.tick(now, self.catch_up_bytes > 0);
        (self.ingress.safe_bytes_per_s, self.egress.safe_bytes_per_s) = (safe_bytes_per_s, safe_bytes_per_s);
        self.ingress.tick(now, inbound);
        self.compaction.tick(now, inbound.max(self.disk_delay(now)));
        if self.catch_up_bytes >= FAST_CATCH_UP_BYTES {
            self.catching_up_until = now + COMPACTION_HOLD;
        }
        self.catch_up_bytes = 0;
        self.egress.tick(now, outbound);
        let is_short = self.shares.iter().any(|share| share.is_short);
        if is_short || !self.egress.delay.is_zero() || self.is_overrun() {
            self.busy_until = now + BUSY_HOLD;
        }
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

    /// Whether what this node sends has lately queued, waited for its pacer, or had to pause.
    pub fn is_busy(&self, now: Time) -> bool {
        now < self.busy_until
    }

    /// Whether a catch-up must make do with class 3 for now. It ends even so, and so needs no least rate.
    pub fn is_overrun(&self) -> bool {
        // Jitter can make a link seem thin. The readings are of the node's own card, and one that has carried more is not.
        let is_thin = self.is_link_thin && (self.start.peak_bytes_per_s as f64) < THIN_BYTES_PER_S;
        self.egress.is_overrun(is_thin) || self.ingress.is_overrun(is_thin)
    }

    /// How far apart chance alone may put two messages that were sent here together.
    pub fn inbound_spread(&self) -> Duration {
        8 * self.ingress.jitter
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
        self.compaction.record(bytes);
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
        match kind {
            Background::Replay => self.egress.record_sent(bytes),
            _ => self.egress.record(bytes),
        }
        if kind == Background::CatchUp {
            self.catch_up_bytes += bytes;
        }
    }

    /// A reader has confirmed these bytes of a replay. Whole windows of pages can wait in the connections' outboxes.
    pub fn record_replayed(&mut self, bytes: u64) {
        self.egress.record_delivered(bytes);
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

    pub fn record_received_backlog(&mut self, bytes: u64) {
        self.ingress.record(bytes);
        self.catch_up_bytes += bytes;
    }

    /// The rate to grant a source in another region that has so much still to send. Shares are in
    /// proportion to backlogs, so that lanes go through the epochs together.
    pub fn grant(&self, backlog_bytes: u64) -> u64 {
        let own = u128::from(backlog_bytes) + 1;
        let all = own.max(self.inbound_backlog_bytes.into());
        (u128::from(self.ingress.bytes_per_s) * own / all).max(1) as u64
    }

    pub fn report(
        &self,
        interval: &Interval,
        peer_round_trip: Option<Duration>,
    ) -> sennit_wire::SchedulerReport {
        sennit_wire::SchedulerReport {
            egress_bytes_per_s: self.egress.bytes_per_s,
            ingress_bytes_per_s: self.ingress.bytes_per_s,
            compaction_bytes_per_s: self.compaction.bytes_per_s,
            egress_delay_us: self.egress.delay.as_micros() as u64,
            ingress_delay_us: self.ingress.delay.as_micros() as u64,
            batch_delay_us: interval.delay().as_micros() as u64,
            peer_round_trip_us: peer_round_trip.map(|it| it.as_micros() as u64),
        }
    }
}

/// The delay that half of the paths have, rounding their number down. A queue at this node's own card shows on all of them.
/// The longest would not do, since in a large region some peer is always slow (journal/470).
fn common_delay(delays: impl Iterator<Item = Duration>) -> Duration {
    let mut delays = Vec::from_iter(delays);
    delays.sort_unstable();
    delays.iter().rev().nth((delays.len() / 2).saturating_sub(1)).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeouts::TICK;

    /// The rates in and out, after a second of catching up in which so many of 17 peers have a queue of 50 ms both ways.
    fn rates(slow_peers: u16, fed: u16) -> [u64; 2] {
        let (mut scheduler, mut now) = (Scheduler::default(), Time::default() + Duration::from_secs(1));
        for tick in 0..90 {
            now = now + TICK;
            for peer in (0..17).cycle().take(4 * 17) {
                let queue_us = if peer < slow_peers && tick >= 40 { 50_000 } else { 0 };
                let timing = Timing { sent_us: now.0 / 1000 - u64::from(queue_us), echo_us: queue_us };
                scheduler.handle_timing(now, NodeId(peer), timing);
            }
            scheduler.record_received_backlog(1 << 20);
            scheduler.record_sent(Background::CatchUp, 1 << 20);
            scheduler.record_fed(now, NodeId(fed));
            scheduler.tick(now);
        }
        [scheduler.ingress.bytes_per_s, scheduler.egress.bytes_per_s]
    }

    /// The rate in, after a catch-up has grown to 5 MB a second in its first 400 ms, beside a queue of 50 ms.
    fn rate_at_the_start(peak_bytes_per_s: u64, live_bytes_per_s: u64) -> u64 {
        let (mut scheduler, mut now) = (Scheduler::default(), Time::default() + Duration::from_secs(1));
        [peak_bytes_per_s, live_bytes_per_s].into_iter().for_each(|it| scheduler.record_intake(it));
        for tick in 0..60_u64 {
            now = now + TICK;
            let queue_us = if tick >= 40 { 50_000 } else { 0 };
            for peer in (0..3).cycle().take(12) {
                scheduler.handle_timing(
                    now,
                    NodeId(peer),
                    Timing { sent_us: now.0 / 1000 - queue_us, echo_us: 0 },
                );
            }
            scheduler.record_received_backlog(tick.saturating_sub(40) * 5000);
            scheduler.tick(now);
        }
        scheduler.ingress.bytes_per_s
    }

    #[test]
    fn a_queue_does_not_brake_the_start_of_a_catch_up_on_a_link_that_is_known_to_have_room() {
        let is_braked =
            |peak_mb: u64, live_mb: u64| rate_at_the_start(peak_mb << 20, live_mb << 20) < 10 << 20;
        assert_eq!([is_braked(80, 1), is_braked(80, 79), is_braked(1, 1)], [false, true, true]);
    }

    /// BUG-2650.
    #[test]
    fn a_slow_peer_brakes_only_the_nodes_that_feed_it() {
        let is_braked = |slow_peers, fed| rates(slow_peers, fed).map(|bytes_per_s| bytes_per_s < 50 << 20);
        assert_eq!(is_braked(3, 16), [false, false]);
        assert_eq!(is_braked(3, 0), [false, true]);
        assert_eq!(is_braked(17, 16), [true, true]);
    }
}
