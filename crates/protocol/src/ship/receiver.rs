//! The receiving side of one feed: it grants credit, puts messages back in order, and notices loss.
//!
//! See journal/66.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use sennit_wire::{Index, NodeId, Origin, RateWindow, Record, Stamp, StreamState, Time};

use super::sender::{must_pause, weight};
use crate::context::NodeContext;
use crate::messages::{FeedKey, FeedStatus, Message, Pacing, Pull, ShippingMessage};
use crate::state::{GenerationHistory, TrimPoint};
use crate::timeouts::{
    BUSY_PULL_INTERVAL, CREDIT_PERIOD, CUT_SILENCE_THRESHOLD, FIRST_LOSS_TIMEOUT, IDLE_PULL_INTERVAL,
    LOSS_BACKOFF_STEP, LOSS_TIMEOUT, MAX_CREDIT_AGE, MAX_LIVE_COPY_AGE, MAX_LOSS_BACKOFF, MAX_LOSS_TIMEOUT,
    SOURCE_SILENCE_TIMEOUT, TICK,
};

const MIN_NEARBY_CREDIT_BYTES: u64 = 2 << 20;

/// Lanes share this between regions, so that together they do not swamp a link that may be thin.
const MIN_CREDIT_BYTES: u64 = 4 << 20;

/// While local entries are being written, a feed in a heal begins with an eighth of its share. A backlog uses all of its first credit
/// at once, before any queue in front of them can show.
const FIRST_CREDIT_DIVISOR: u64 = 8;

const MIN_SHARE_CREDIT_BYTES: u64 = 64 << 10;

/// Any feed from another region may have this much, and more only from [`NODE_CREDIT_BYTES`].
pub(super) const MAX_CREDIT_BYTES: u64 = 32 << 20;

/// A node's feeds share this besides. One alone can then take 2 GB a second over a round trip of 150 ms.
pub const NODE_CREDIT_BYTES: u64 = 256 << 20;

const MAX_NEARBY_CREDIT_BYTES: u64 = 8 << 20;

const MAX_HISTORY_CREDIT_BYTES: u64 = 4 << 20;

/// The most that is carried over a loss or to another source. The link may have become slow, and not been cut.
const CARRIED_CREDIT_BYTES: u64 = 8 << 20;

const BYTES_PER_MS: u64 = 1 << 10;

/// A node to pull from, and its region.
pub(super) type Source = (Origin, NodeId);

/// Why a source is of no further use.
pub(super) enum SourceFault {
    Silent,
    Missing,
    HeldBy(Vec<NodeId>),
    Trimmed(Box<TrimPoint>),
}

impl SourceFault {
    pub fn describe(&self) -> &'static str {
        match self {
            Self::Silent => "the last source fell silent",
            Self::Missing => "the last source is down, or lacks the records",
            Self::HeldBy(_) => "the last source named others that hold the records",
            Self::Trimmed(_) => "the last source has trimmed the records",
        }
    }
}

pub(super) struct MirrorReceiver {
    pub feed: FeedKey,
    pub source: Source,
    /// Whether it may be given records from another region, by its source or by one that it succeeded.
    pub is_foreign: bool,
    /// The next index wanted, and the last.
    pub next: Index,
    pub until: Index,
    /// The source's newest record, when it last said.
    pub offered: Option<StreamState>,
    /// When records were last taken, or else when the pull began.
    pub advanced: Time,
    pub fault: Option<SourceFault>,
    /// The records that the source has said that it does not have.
    pub lacks: Option<RangeInclusive<Index>>,
    /// The same for those that its region has uploaded, and whether its bucket has lost them.
    pub evicted: Option<(RangeInclusive<Index>, bool)>,
    pub is_requested: bool,
    /// As in [`Pull`].
    pub restore_points: Option<u64>,
    after: Stamp,
    committed: Option<(GenerationHistory, Index)>,
    /// Messages that have arrived and not been taken, by the index that they follow on from.
    arrived: BTreeMap<Index, Arrived>,
    pub arrived_bytes: u64,
    /// Its first feed id and its newest. It takes the next each time that it starts the feed afresh.
    first_feed_id: u64,
    feed_id: u64,
    /// Bytes that are off the feed's account: taken, or found to be repeats.
    taken: u64,
    allowed: u64,
    window: CreditWindow,
    pulled: Time,
    /// What a source in another region has yet to send, and the rate that it was last granted for that.
    pub backlog_bytes: u64,
    granted_bytes_per_s: u64,
    heard: Option<Time>,
    pub loss: LossDetector,
}

impl MirrorReceiver {
    pub fn new(
        ctx: &mut NodeContext,
        feed: FeedKey,
        source: Source,
        range: (Index, Index),
        after: Stamp,
    ) -> Self {
        let feed_id = ctx.random.u64(1..u64::MAX / 2);
        Self {
            feed,
            source,
            is_foreign: source.0 != ctx.origin,
            next: range.0,
            until: range.1,
            offered: None,
            advanced: ctx.now,
            fault: None,
            lacks: None,
            evicted: None,
            is_requested: false,
            restore_points: None,
            after,
            committed: None,
            arrived: BTreeMap::new(),
            arrived_bytes: 0,
            first_feed_id: feed_id,
            feed_id,
            taken: 0,
            allowed: 0,
            window: CreditWindow::new(ctx, feed, source.0),
            pulled: ctx.now,
            backlog_bytes: 0,
            granted_bytes_per_s: 0,
            heard: None,
            loss: LossDetector::default(),
        }
    }

    /// Tells the source what is committed along with each pull.
    pub fn vouching(self, committed: Option<(GenerationHistory, Index)>) -> Self {
        Self { committed, ..self }
    }

    /// Also takes the records that are still on their way to the receiver that this one replaces.
    /// Sources change most just after a heal, when to ask again would cost another round trip.
    pub fn succeeding(mut self, ctx: &NodeContext, earlier: Option<&mut Self>) -> Self {
        let age = Duration::from_millis(ctx.wall_ms.saturating_sub(ctx.store.tip(self.feed.stream).wall_ms));
        let was_keeping_up = ctx.regions.is_stable(ctx.now, self.source.0) && age < MAX_LIVE_COPY_AGE;
        match earlier.as_ref().filter(|it| it.source.0 != ctx.origin) {
            None if was_keeping_up => self.window.take_over(),
            _ => earlier.iter().for_each(|earlier| self.window.carry_from(&earlier.window)),
        }
        let Some(earlier) = earlier else { return self };
        self.is_foreign |= earlier.is_foreign;
        (self.first_feed_id, self.feed_id) = (earlier.first_feed_id, earlier.feed_id + 1);
        // The holder may be answering a forwarded pull already, and a new feed would have it send all that again.
        if earlier.named_holder() == Some(self.source.1) {
            (self.feed_id, self.taken) = (earlier.feed_id, earlier.taken);
            (self.arrived, self.arrived_bytes) =
                (std::mem::take(&mut earlier.arrived), earlier.arrived_bytes);
        }
        self
    }

    /// The first of the nodes that the source has said hold the next records.
    fn named_holder(&self) -> Option<NodeId> {
        let Some(SourceFault::HeldBy(nodes)) = &self.fault else { return None };
        nodes.first().copied()
    }

    pub fn is_answered(&self) -> bool {
        self.heard.is_some()
    }

    /// Whether its source has answered the last pull, and has nothing more.
    pub fn is_up_to_date(&self, now: Time) -> bool {
        self.is_idle(now)
            && !self.is_offered()
            && self.fault.is_none()
            && self.silence(now) <= IDLE_PULL_INTERVAL + TICK
    }

    fn is_idle(&self, now: Time) -> bool {
        self.is_answered() && now - self.advanced >= SOURCE_SILENCE_TIMEOUT
    }

    /// How long the source has said nothing.
    pub fn silence(&self, now: Time) -> Duration {
        now - self.heard.unwrap_or(self.advanced)
    }

    /// Sends a pull if there is enough new credit to be worth a message.
    pub fn extend_credit(&mut self, ctx: &mut NodeContext) {
        if self.window.is_worth_granting((self.taken + self.window.bytes()).saturating_sub(self.allowed)) {
            self.pull(ctx);
        }
    }

    /// How much of [`NODE_CREDIT_BYTES`] it may use, or has granted and not got back. An earlier feed's records use no
    /// credit, but they do use memory.
    fn borrowed_bytes(&self) -> u64 {
        let granted_bytes = self.allowed.saturating_sub(self.taken + MAX_CREDIT_BYTES);
        let held_bytes = self.arrived_bytes.saturating_sub(2 * MAX_CREDIT_BYTES);
        self.window.extra_bytes.max(granted_bytes).max(held_bytes)
    }

    /// Its backlog, unless it is too slow to use more credit than it has of its own.
    fn claim_bytes(&self) -> u64 {
        if self.window.taken.bytes() < MAX_CREDIT_BYTES / 8 { 0 } else { self.backlog_bytes }
    }

    fn grant(&self, ctx: &NodeContext) -> u64 {
        if self.source.0 == ctx.origin {
            u64::MAX
        } else if must_pause(ctx, self.feed, ctx.store.tip(self.feed.stream).wall_ms) {
            0
        } else {
            ctx.scheduler.grant(self.backlog_bytes)
        }
    }

    pub fn handle_pacing(
        &mut self,
        ctx: &mut NodeContext,
        Pacing { is_live, backlog_bytes }: Pacing,
        bytes: u64,
    ) {
        if self.source.0 != ctx.origin {
            ctx.scheduler.record_received_backlog(if is_live { 0 } else { bytes });
            self.backlog_bytes = backlog_bytes;
            self.window.is_starting &= backlog_bytes > 0;
        }
    }

    fn pull(&mut self, ctx: &mut NodeContext) {
        (self.allowed, self.pulled) = (self.allowed.max(self.taken + self.window.bytes()), ctx.now);
        self.window.record_grant(ctx.now, self.allowed, self.allowed.saturating_sub(self.taken));
        self.granted_bytes_per_s = self.grant(ctx);
        let pull = Pull {
            receiver: ctx.me.node,
            feed: self.feed,
            feed_id: self.feed_id,
            from: self.next,
            after: self.after,
            until: self.until,
            received: self.taken,
            allowed: self.allowed,
            backlog_bytes_per_s: self.granted_bytes_per_s,
            region: ctx.origin,
            region_uuids: ctx.map.region_uuids,
            copy_end: ctx.copy_end(self.feed.stream.lane, self.source.0),
            committed: self.committed.clone(),
            is_requested: self.is_requested,
            restore_points: self.restore_points,
        };
        ctx.send(self.source.1, Message::Shipping(ShippingMessage::Pull(Box::new(pull))));
    }

    /// Records that were given up for lost are as good as any, so a wrong guess costs only a repeat.
    pub fn handle_records(&mut self, ctx: &NodeContext, feed_id: u64, from: Index, records: Vec<Record>) {
        if !(self.first_feed_id..=self.feed_id).contains(&feed_id)
            || self.arrived_bytes >= 2 * MAX_CREDIT_BYTES + self.borrowed_bytes()
        {
            return;
        }
        // Records beyond a hole are no sign of a useful source: it may not be hearing the pulls.
        if (from <= self.next || self.is_ready()) && self.is_trusted(ctx) {
            self.heard = Some(ctx.now);
        }
        let end = |records: &[Record]| records.last().map_or(0, Record::index);
        let known = self.arrived.get(&from).map_or(0, |known| end(&known.records)).max(self.next - 1);
        let credit_bytes = if feed_id == self.feed_id { weight(&records) } else { 0 };
        if end(&records) <= known {
            self.taken += credit_bytes;
            return;
        }
        if from <= self.next {
            self.loss.handle_next(feed_id != self.feed_id);
        }
        self.arrived_bytes += weight(&records);
        if let Some(repeat) = self.arrived.insert(from, Arrived { records, credit_bytes }) {
            self.arrived_bytes -= weight(&repeat.records);
            self.taken += repeat.credit_bytes;
        }
    }

    /// Part of a large message has come from its source. Between regions, the answers to its pulls queue behind that.
    pub fn handle_part(&mut self, ctx: &NodeContext) {
        if self.source.0 != ctx.origin && self.is_answered() {
            self.heard = Some(ctx.now);
        }
    }

    pub fn handle_status(&mut self, now: Time, feed_id: u64, status: FeedStatus) {
        if feed_id != self.feed_id {
            return;
        }
        self.loss.record_silence(self.silence(now));
        self.heard = Some(now);
        match status {
            FeedStatus::Feeding { tip } => {
                self.offered = Some(tip);
                self.window.is_starting &= self.is_offered();
            }
            FeedStatus::Missing => self.fault = Some(SourceFault::Missing),
            FeedStatus::HeldBy(nodes) => self.fault = Some(SourceFault::HeldBy(nodes)),
            FeedStatus::Lacks { first, last } => {
                (self.fault, self.lacks) = (Some(SourceFault::Missing), Some(first..=last))
            }
            FeedStatus::Evicted { first, last, is_lost } => {
                (self.fault, self.evicted) = (Some(SourceFault::Missing), Some((first..=last, is_lost)))
            }
            FeedStatus::Trimmed(point) => {
                self.lacks = Some(0..=point.trim.index());
                self.fault = Some(SourceFault::Trimmed(Box::new(point)));
            }
        }
    }

    pub fn handle_sent(&mut self, now: Time, feed_id: u64, next: Index, bytes: u64, serial: u64) {
        if feed_id == self.feed_id && next > self.next {
            self.loss.record_silence(self.silence(now));
            self.loss.expect(now, serial, bytes.saturating_sub(self.taken));
        }
    }

    /// Whether the source has said that it has the next record.
    pub fn is_offered(&self) -> bool {
        self.offered.is_some_and(|tip| tip.position.index >= self.next)
    }

    pub fn is_ready(&self) -> bool {
        self.arrived.first_key_value().is_some_and(|(from, _)| *from <= self.next)
    }

    /// Whether its records may be stored yet: see [`crate::region::rollback`]. History lies behind what is here
    /// already, and so depends on nothing that this region has lost.
    pub fn is_trusted(&self, ctx: &NodeContext) -> bool {
        self.feed.is_backfill || ctx.may_exchange_with(self.source.0)
    }

    /// The next records in order.
    pub fn take(&mut self, now: Time) -> Option<Vec<Record>> {
        let (from, Arrived { records, credit_bytes }) =
            self.is_ready().then(|| self.arrived.pop_first())??;
        assert!(from <= self.next, "M2: {:?} skipped from {} to {from}", self.feed, self.next);
        let bytes = weight(&records);
        self.arrived_bytes -= bytes;
        assert!(
            !self.arrived.is_empty() || self.arrived_bytes == 0,
            "B1: a receiver has bytes, and no record"
        );
        self.taken += credit_bytes;
        self.window.record_taken(now, bytes);
        self.window.time_grant(now, self.taken, self.backlog_bytes > 0);
        self.next = records.last().map_or(self.next, |last| self.next.max(last.index().saturating_add(1)));
        self.advanced = now;
        self.loss.handle_progress();
        Some(records)
    }

    pub fn tick(&mut self, ctx: &mut NodeContext) {
        if self.silence(ctx.now) >= SOURCE_SILENCE_TIMEOUT {
            self.fault.get_or_insert(SourceFault::Silent);
        }
        if !self.is_ready() && self.loss.take_due(ctx.now) {
            reached!("shipped records were lost and pulled again");
            // What lies beyond the hole is kept, in case that was only late.
            if self.arrived_bytes > MAX_CREDIT_BYTES {
                (self.arrived, self.arrived_bytes) = Default::default();
            }
            (self.feed_id, self.taken, self.allowed) = (self.feed_id + 1, 0, 0);
            self.window.record_loss();
            self.pull(ctx);
        }
        let is_idle = self.is_idle(ctx.now);
        let is_due = if is_idle {
            ctx.is_period_start(IDLE_PULL_INTERVAL)
        } else {
            ctx.now - self.pulled >= BUSY_PULL_INTERVAL
        };
        let has_new_rate = self.grant(ctx).abs_diff(self.granted_bytes_per_s) > self.granted_bytes_per_s / 16;
        if is_due || (!is_idle && self.backlog_bytes > 0 && has_new_rate) {
            self.pull(ctx);
        }
    }
}

/// Divides [`NODE_CREDIT_BYTES`] in proportion to backlogs. Credit cannot be recalled, so a share grows only by what is free.
pub(super) fn share_node_credit(mut receivers: Vec<&mut MirrorReceiver>) {
    receivers.retain(|it| !it.feed.is_backfill);
    let all_bytes = 1 + receivers.iter().map(|it| u128::from(it.claim_bytes())).sum::<u128>();
    receivers.iter_mut().for_each(|it| it.window.extra_bytes = 0);
    let mut free_bytes =
        NODE_CREDIT_BYTES.saturating_sub(receivers.iter().map(|it| it.borrowed_bytes()).sum());
    for receiver in receivers {
        let share_bytes = u128::from(NODE_CREDIT_BYTES) * u128::from(receiver.claim_bytes()) / all_bytes;
        let held_bytes = receiver.borrowed_bytes();
        receiver.window.extra_bytes = (share_bytes as u64).min(held_bytes + free_bytes);
        free_bytes -= receiver.window.extra_bytes.saturating_sub(held_bytes);
    }
}

struct Arrived {
    records: Vec<Record>,
    /// What they used of the present feed's credit. If an earlier feed's counted, each change of source would add all that
    /// was on its way to the window, for good.
    credit_bytes: u64,
}

/// How much a feed may have on its way.
///
/// It is twice what was lately taken in a quarter of a second. So it grows to fill a long link, and when
/// the link or the disk is the limit, no more than half a second's worth queues for it. That matters most
/// when a pull begins again: what the last one asked for cannot be recalled, and will arrive first.
///
/// Feeds that share a thin link each get their credit's worth in one burst, which says nothing of their share. So one
/// grant at a time is also timed, and if a backlog takes too long to use it up, the window is cut in proportion.
///
/// But the wait may be the link's own delay, which no window can shorten. The burst shows how fast the link is at least, as a
/// packet train does. So a window is never cut below what every feed together could have without making that queue.
pub(super) struct CreditWindow {
    taken: RateWindow,
    min_bytes: u64,
    max_bytes: u64,
    /// Its share of [`NODE_CREDIT_BYTES`], which is added to `max_bytes`.
    extra_bytes: u64,
    /// It may have [less](FIRST_CREDIT_DIVISOR) than `min_bytes` until the copy is level with its source.
    is_starting: bool,
    /// How many feeds may be sharing its link.
    feeds: u64,
    timed: Option<Grant>,
    /// What would have been used up in [`MAX_CREDIT_AGE`], if the last grant took longer.
    limit_bytes: Option<u64>,
}

#[derive(Clone, Copy)]
struct Grant {
    made: Time,
    /// The count of bytes taken at which it is used up.
    allowed: u64,
    outstanding_bytes: u64,
    /// What has been taken since it was made, and when that last grew.
    taken_bytes: u64,
    taken_at: Time,
    /// The longest wait for a message, and that message's size. The other messages are the burst.
    longest_wait: (Duration, u64),
}

impl Grant {
    fn record_taken(&mut self, now: Time, bytes: u64) {
        self.longest_wait = self.longest_wait.max((now - self.taken_at, bytes));
        (self.taken_bytes, self.taken_at) = (self.taken_bytes + bytes, now);
    }

    /// What the link carries in [`MAX_CREDIT_AGE`], at the speed of the burst.
    fn link_bytes(&self) -> u64 {
        let (wait, first_bytes) = self.longest_wait;
        let took = (self.taken_at - self.made).saturating_sub(wait).max(Duration::from_millis(1));
        ((self.taken_bytes - first_bytes) as f64 * MAX_CREDIT_AGE.div_duration_f64(took)) as u64
    }
}

impl CreditWindow {
    pub fn new(ctx: &NodeContext, feed: FeedKey, region: Origin) -> Self {
        let share_bytes =
            (MIN_CREDIT_BYTES / ctx.layout.all_lanes().count() as u64).max(MIN_SHARE_CREDIT_BYTES);
        let (min_bytes, max_bytes) = if region == ctx.origin {
            (MIN_NEARBY_CREDIT_BYTES, MAX_NEARBY_CREDIT_BYTES)
        } else {
            (share_bytes, MAX_CREDIT_BYTES)
        };
        let max_bytes = if feed.is_backfill { MAX_HISTORY_CREDIT_BYTES } else { max_bytes };
        let feeds = (ctx.layout.all_lanes().count() * ctx.remote_origins().count().max(1)) as u64;
        let taken = RateWindow::new(CREDIT_PERIOD);
        let idle = Duration::from_millis(ctx.wall_ms.saturating_sub(ctx.tip(feed.stream.lane).wall_ms));
        let is_starting = region != ctx.origin
            && !feed.is_backfill
            && idle < MAX_LIVE_COPY_AGE
            && !ctx.regions.is_stable(ctx.now, region);
        Self {
            taken,
            min_bytes,
            max_bytes,
            extra_bytes: 0,
            is_starting,
            feeds,
            timed: None,
            limit_bytes: None,
        }
    }

    pub fn bytes(&self) -> u64 {
        let min_bytes = if self.is_starting {
            (self.min_bytes / FIRST_CREDIT_DIVISOR).max(MIN_SHARE_CREDIT_BYTES)
        } else {
            self.min_bytes
        };
        let bytes = (2 * self.taken.bytes()).clamp(min_bytes, self.max_bytes + self.extra_bytes);
        self.limit_bytes.map_or(bytes, |limit| limit.clamp(MIN_SHARE_CREDIT_BYTES, bytes))
    }

    fn record_grant(&mut self, made: Time, allowed: u64, outstanding_bytes: u64) {
        let (taken_bytes, taken_at, longest_wait) = (0, made, Default::default());
        self.timed.get_or_insert(Grant {
            made,
            allowed,
            outstanding_bytes,
            taken_bytes,
            taken_at,
            longest_wait,
        });
    }

    fn time_grant(&mut self, now: Time, taken: u64, has_backlog: bool) {
        // A source with nothing more to send leaves its credit unused, however fast the link is.
        let Some(grant) = self.timed.filter(|_| has_backlog) else {
            (self.timed, self.limit_bytes) = (None, None);
            return;
        };
        let (age, is_used_up) = (now - grant.made, taken >= grant.allowed);
        if age > MAX_CREDIT_AGE || (is_used_up && self.limit_bytes.is_some()) {
            let share = MAX_CREDIT_AGE.div_duration_f64(age.max(TICK));
            let harmless_bytes = grant.link_bytes() / self.feeds;
            self.limit_bytes = Some(harmless_bytes.max((grant.outstanding_bytes as f64 * share) as u64));
        }
        if is_used_up {
            self.timed = None;
        }
    }

    /// Whether so much new credit is worth a message.
    pub fn is_worth_granting(&self, bytes: u64) -> bool {
        bytes >= self.bytes().min(MIN_NEARBY_CREDIT_BYTES) / 4
    }

    pub fn record_taken(&mut self, now: Time, bytes: u64) {
        self.taken.record(now, bytes);
        self.timed.iter_mut().for_each(|grant| grant.record_taken(now, bytes));
    }

    /// For a stream that was keeping up until its lane moved, and so needs no probing of the link. A backlog would
    /// use all of this credit at once, however thin the link.
    pub fn take_over(&mut self) {
        self.taken.set(CARRIED_CREDIT_BYTES / 4);
    }

    /// The limit is kept too, since the new source's records may have to share the old one's queue.
    pub fn carry_from(&mut self, earlier: &Self) {
        self.limit_bytes = earlier.limit_bytes;
        self.taken.set(earlier.taken.bytes().min(CARRIED_CREDIT_BYTES / 2));
    }

    pub fn record_loss(&mut self) {
        (self.timed, self.limit_bytes) = (None, None);
        self.taken.set(self.taken.bytes().min(CARRIED_CREDIT_BYTES / 2));
    }
}

/// Telling records that were lost from those that are only queued.
///
/// After a cut they must be pulled again quickly. But on a full link they are merely late, and pulling
/// them again would fill it further, for ever. So the word that they were sent queues behind them, and
/// the wait begins only when that arrives. It is still a wait, since connections overtake each other.
#[derive(Default)]
pub(super) struct LossDetector {
    awaited: Option<Awaited>,
    caution: Duration,
    /// Records have come, and the source has not been cut off since.
    pub is_flowing: bool,
    /// Records were given up for lost, and have not arrived after all.
    is_suspected: bool,
}

struct Awaited {
    /// The source's serial when it first said that they were sent.
    before_serial: u64,
    since: Time,
    timeout: Duration,
}

impl LossDetector {
    pub fn record_silence(&mut self, silence: Duration) {
        if silence >= CUT_SILENCE_THRESHOLD {
            (self.caution, self.is_flowing) = (Duration::ZERO, false);
        }
    }

    /// `bytes` is what the source has sent and the receiver has not taken.
    pub fn expect(&mut self, now: Time, serial: u64, bytes: u64) {
        let least = if self.is_flowing { LOSS_TIMEOUT } else { FIRST_LOSS_TIMEOUT };
        let timeout = MAX_LOSS_TIMEOUT.min(least + Duration::from_millis(bytes / BYTES_PER_MS));
        self.awaited.get_or_insert(Awaited { before_serial: serial, since: now, timeout });
    }

    /// Any feed's message from the same source shows that the queue is moving, if it is as old.
    pub fn handle_traffic(&mut self, now: Time, serial: u64) {
        if let Some(awaited) = self.awaited.as_mut().filter(|awaited| serial < awaited.before_serial) {
            awaited.since = now;
        }
    }

    pub fn handle_progress(&mut self) {
        (self.awaited, self.is_flowing) = (None, true);
    }

    /// The records that come next have arrived. They are late if they had been given up for lost.
    pub fn handle_next(&mut self, is_late: bool) {
        if std::mem::take(&mut self.is_suspected) {
            self.caution =
                if is_late { MAX_LOSS_BACKOFF.min(self.caution + LOSS_BACKOFF_STEP) } else { Duration::ZERO };
        }
    }

    pub fn take_due(&mut self, now: Time) -> bool {
        let is_due = self.awaited.take_if(|it| now - it.since >= it.timeout + self.caution).is_some();
        self.is_suspected |= is_due;
        is_due
    }
}

#[cfg(test)]
mod tests {
    use sennit_storage::MemoryDisk;
    use sennit_wire::{Lane, Region, Stream};

    use super::*;
    use crate::tests::{Process, cluster, member};

    /// Feeds from another region, each with a backlog that it has been taking as fast as any window allows.
    fn busy_feeds<const N: usize>() -> [MirrorReceiver; N] {
        let mut cluster = cluster(1, 1);
        cluster.regions.push(Region { name: "far".into(), nodes: Vec::new() });
        let mut process = Process::start(&cluster, member(0, 0), MemoryDisk::new()).0;
        let feed = FeedKey { stream: Stream { lane: Lane(0), origin: Origin(1) }, is_backfill: false };
        [(); N].map(|()| {
            let (ctx, source) = (process.server.parts().0, (Origin(1), NodeId(9)));
            let mut receiver = MirrorReceiver::new(ctx, feed, source, (1, Index::MAX), Stamp::ZERO);
            receiver.backlog_bytes = 1 << 30;
            receiver.window.taken.set(1 << 30);
            receiver
        })
    }

    /// Backlogs change, records arrive and are taken, and feeds begin afresh with what has arrived.
    #[test]
    fn a_nodes_feeds_never_hold_more_than_its_budget() {
        let (mut feeds, mut random, mut most) = (busy_feeds::<8>(), fastrand::Rng::with_seed(1), 0);
        for _ in 0..20_000 {
            let it = &mut feeds[random.usize(..8)];
            let outstanding = it.allowed.saturating_sub(it.taken);
            match random.u8(..8) {
                0 | 1 => it.backlog_bytes = [0, 0, 0, 1 << 30, u64::MAX][random.usize(..5)],
                2 | 3 => it.allowed = it.allowed.max(it.taken + it.window.bytes()),
                4 | 5 => it.arrived_bytes = it.arrived_bytes.max(outstanding),
                6 => it.taken += outstanding.min(std::mem::take(&mut it.arrived_bytes)),
                _ => it.allowed = 0,
            }
            share_node_credit(feeds.iter_mut().collect());
            let held = |it: &MirrorReceiver| it.arrived_bytes.max(it.allowed.saturating_sub(it.taken));
            let borrowed: u64 = feeds.iter().map(|it| held(it).saturating_sub(2 * MAX_CREDIT_BYTES)).sum();
            assert!(borrowed <= NODE_CREDIT_BYTES, "they hold {borrowed} bytes more than their own");
            most = most.max(borrowed);
        }
        assert!(most > NODE_CREDIT_BYTES / 2, "the budget was never used");
    }

    #[test]
    fn a_feed_on_a_thin_link_leaves_the_budget_to_one_that_can_use_it() {
        let [mut slow, mut fast] = busy_feeds();
        slow.backlog_bytes *= 100;
        slow.window.taken.set(1 << 20);
        share_node_credit(vec![&mut slow, &mut fast]);
        assert!(fast.window.bytes() > NODE_CREDIT_BYTES, "{}", fast.window.bytes());
    }
}
