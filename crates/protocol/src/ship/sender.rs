//! The sending side: a feed pushes committed records, as far as its receiver's credit allows.
//!
//! Records are live traffic, and go at once, up to a quarter faster than they were written. Anything beyond that
//! is backlog, which goes as bundles, oldest first, at the pace that the [scheduler](crate::flow) allows.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use sennit_storage::{Answer, Query, Store, Ticket, Want};
use sennit_wire::{Epoch, Index, NodeId, Origin, Record, Seek, Shard, Stream, Time};

use super::gap::GapFiller;
use super::receiver::MAX_CREDIT_BYTES;
use crate::context::{NodeContext, RangeMap, ReadWaiter, SenderKey};
use crate::diagnostics::QueueSize;
use crate::flow::{Background, TokenBucket};
use crate::keep::history::doubtful_end;
use crate::lane::replica::Replica;
use crate::messages::{FeedKey, FeedStatus, Message, Pacing, Pull, ShippingMessage};
use crate::state::TrimPoint;
use crate::timeouts::{
    BUNDLE_INTERVAL, FETCH_FOR_RECEIVER_TIMEOUT, FETCH_NEARBY_TIMEOUT, HEAD_START, MAX_LIVE_COPY_AGE,
    OPEN_EPOCH_SEND_DELAY, SENDER_IDLE_TIMEOUT,
};

/// Larger ones would need sizes of memory that the node has no other use for, and fresh pages are slow.
const MESSAGE_BYTES: u64 = 60 << 10;
const MIN_MESSAGE_BYTES: u64 = 16 << 10;

/// A feed has one read under way, of half this, so that sets the speed of a catch-up from a busy node.
const READ_BYTES: u64 = 8 << 20;

/// Records of an open epoch wait for it to close, until there are this many bytes of them or
/// [`OPEN_EPOCH_SEND_DELAY`] has passed.
const GATHER_BYTES: u64 = 128 << 10;

/// Each bundle costs its holders some memory for as long as they keep it, so only a backlog gets them.
const BACKLOG_RECORDS: Index = 256;

/// A new member that lacks at most so many of the records that another region wants next gets them from its peers. To
/// send the receiver there and back would take two long round trips.
const FETCH_NEARBY_RECORDS: Index = 32;

/// How many epochs of a backlog get a [`HeadStart`]. More do if they fit in the lane's share of these bytes, since the
/// first epochs may have no entries.
const HEAD_START_EPOCHS: u32 = 4;
const HEAD_START_BYTES: u64 = 128 << 10;

const RECORD_OVERHEAD_BYTES: u64 = 256;

#[derive(Default)]
pub(crate) struct MirrorSenders(BTreeMap<SenderKey, MirrorSender>);

struct MirrorSender {
    /// The receiver's.
    region: Origin,
    feed_id: u64,
    /// Whose share of the link it takes, for what is not live.
    kind: Background,
    /// The next record to send, and the next to read.
    next: Index,
    seek: Seek,
    /// The next record that the receiver wanted when it was last heard from.
    received: Index,
    /// It has come to a record that is not here, and will say so once the receiver has all before it.
    is_blocked: bool,
    /// Whether this node will get the stream's later records.
    is_member: bool,
    /// The receiver has had no answer from a holder that it was sent to.
    is_cut_from_holders: bool,
    /// The first of the records that it has asked its peers for.
    requested: Option<Index>,
    /// The record that it last lacked for a receiver that is cut from its holders, and since when.
    stalled_at: Option<(Index, Time)>,
    /// The last pull, if it came straight from another region. So a pull is forwarded at most once.
    remote_pull: Option<Pull>,
    /// The records from `next` up to `seek`, which are read and not yet sent.
    fetched: VecDeque<Record>,
    fetched_bytes: u64,
    /// The mean size of the records that were last read, to judge the rest by.
    record_bytes: u64,
    until: Index,
    sent: u64,
    allowed: u64,
    first_epoch: FirstEpoch,
    head_start: Option<HeadStart>,
    live: LiveBudget,
    /// Holds the backlog to the rate that the receiver has granted.
    granted: TokenBucket,
    granted_bytes_per_s: u64,
    began: Time,
    heard: Time,
    reading: Option<Ticket>,
    drained: Option<Drained>,
    /// It has come to an accepted loss.
    gap: Option<Box<GapFiller>>,
}

/// How far a feed to another region has got with the first epoch that has entries for it.
///
/// The receiver can admit nothing until that epoch is whole, so it is sent without waiting for credit, up to
/// the largest window. Credit starts small and grows once a round trip, which a heal has no time for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FirstEpoch {
    /// No entry has been sent yet.
    Unknown,
    Open(Epoch),
    Closed,
}

impl FirstEpoch {
    fn after_sending(self, record: &Record) -> Self {
        let stream_state = record.stream_state();
        let epoch = match self {
            Self::Open(epoch) => epoch,
            Self::Unknown if record.chunks().any(|chunk| chunk.shard != Shard::ADMISSIONS) => {
                stream_state.newest_entry
            }
            Self::Unknown | Self::Closed => return self,
        };
        if stream_state.closed >= epoch { Self::Closed } else { Self::Open(epoch) }
    }
}

/// A new feed to another region sends the first few epochs of a backlog, and the rest only after [`HEAD_START`].
///
/// An epoch can be admitted only when every lane has it, and lanes begin at different moments, on different nodes. On a thin
/// link, the last lane's first epoch would otherwise queue behind a whole window of each of the others.
struct HeadStart {
    /// When the feed first had records to send.
    since: Option<Time>,
    /// The newest epoch that the records which were sent have closed, and how many have closed one.
    closed: Epoch,
    epochs: u32,
    spare_bytes: u64,
}

impl HeadStart {
    fn new(ctx: &NodeContext) -> Self {
        let spare_bytes = HEAD_START_BYTES / ctx.layout.all_lanes().count() as u64;
        Self { since: None, closed: Epoch(0), epochs: 0, spare_bytes }
    }

    fn includes(&self, record: &Record) -> bool {
        self.epochs <= HEAD_START_EPOCHS || record.bytes().len() as u64 <= self.spare_bytes
    }

    fn record_sent(&mut self, now: Time, record: &Record) {
        let closed = record.stream_state().closed;
        self.since.get_or_insert(now);
        self.spare_bytes = self.spare_bytes.saturating_sub(record.bytes().len() as u64);
        self.epochs += u32::from(closed > std::mem::replace(&mut self.closed, closed));
    }
}

/// How far a feed may advance as live traffic. It counts the time that records took to write, and not their bytes.
/// So every catch-up ends and keeps its lanes level, even from a node that no longer sees the stream grow.
struct LiveBudget {
    balance_us: i64,
    topped_up: Time,
    /// When the last record that was sent was written.
    written_ms: Option<u64>,
}

impl LiveBudget {
    /// A feed that has had nothing to send may save up this much, for the burst that follows a stall.
    const MAX_BALANCE_US: i64 = 500_000;
    /// No message costs more, since the heads' clocks may jump. But one bundle may hold all of a [`BUNDLE_INTERVAL`].
    const MAX_STEP_MS: u64 = 250;
    /// A message may overdraw the balance by about this much. Larger steps would be admitted, and read, in bursts.
    const OVERDRAFT_MS: u64 = 40;

    fn top_up(&mut self, now: Time) {
        let elapsed_us = (now - std::mem::replace(&mut self.topped_up, now)).as_micros() as i64;
        self.balance_us = Self::MAX_BALANCE_US.min(self.balance_us + elapsed_us + elapsed_us / 4);
    }

    /// The newest time of writing in a live message that begins with this record.
    fn last_ms(&self, first: &Record) -> u64 {
        first.stream_state().wall_ms.saturating_add(self.balance_us.max(0) as u64 / 1000 + Self::OVERDRAFT_MS)
    }

    fn record_sent(&mut self, last: &Record, is_live: bool) {
        let written_ms = last.stream_state().wall_ms;
        let before_ms = self.written_ms.replace(written_ms).unwrap_or(written_ms);
        if is_live {
            let max_ms =
                if last.is_bundle() { BUNDLE_INTERVAL.as_millis() as u64 } else { Self::MAX_STEP_MS };
            let step_ms = written_ms.saturating_sub(before_ms).min(max_ms);
            self.balance_us = (self.balance_us - 1000 * step_ms as i64).max(-1000 * max_ms as i64);
        }
    }
}

/// The stream as it was when there was last nothing to send.
#[derive(Clone, Copy)]
struct Drained {
    index: Index,
    closed: Epoch,
    grown_bytes: u64,
    at: Time,
}

impl Drained {
    fn new(ctx: &NodeContext, stream: Stream) -> Self {
        let (tip, grown_bytes) = (ctx.committed(stream).tip(), ctx.committed(stream).grown_bytes());
        Self { index: tip.position.index, closed: tip.closed, grown_bytes, at: ctx.now }
    }

    /// Whether the stream has gained enough since then to be worth a message.
    fn is_outgrown_by(&self, present: &Self) -> bool {
        present.index != self.index
            && (present.closed > self.closed
                || present.at - self.at >= OPEN_EPOCH_SEND_DELAY
                || present.grown_bytes - self.grown_bytes >= GATHER_BYTES)
    }
}

impl MirrorSenders {
    pub fn handle_pull(&mut self, ctx: &mut NodeContext, from: NodeId, pull: &Pull, replica: &Replica) {
        let (key, feed_id) = ((pull.receiver, pull.feed), pull.feed_id);
        if pull.region_uuids.conflicts_with(&ctx.map.region_uuids) || ctx.map.retired.contains(&pull.region) {
            return;
        }
        let missed = replica.log().state.retention.missed_by(pull.region, pull.feed.stream.origin, pull.from);
        if let Some(point) = missed.filter(|_| pull.region != ctx.origin && !pull.feed.is_backfill) {
            self.0.remove(&key);
            return send_status(ctx, key, pull.region, feed_id, FeedStatus::Trimmed(point.clone()));
        }
        // This region's members may take doubtful history as a last resort. They check local records for themselves.
        let is_last_resort = pull.feed.is_backfill && pull.region == ctx.origin;
        if !is_last_resort && (!replica.is_verified(ctx) || doubtful_end(ctx, pull.feed.stream).is_some()) {
            self.0.remove(&key);
            // A node that has long left the lane is never verified again, but it can say what is not on its disk.
            let gap = gap_at(&ctx.store, pull.feed.stream, pull.from).filter(|_| pull.is_requested);
            let status = gap.map_or(FeedStatus::Missing, |gap| FeedStatus::Evicted {
                first: pull.from,
                last: *gap.end(),
                is_lost: false,
            });
            return send_status(ctx, key, pull.region, feed_id, status);
        }
        if self.0.get(&key).is_none_or(|sender| sender.feed_id != feed_id) {
            assert!(
                is_last_resort || !replica.log().has_diverged(),
                "H1: a log that has diverged is shipped"
            );
            self.0.insert(key, MirrorSender::new(ctx, pull));
        }
        if let Some(sender) = self.0.get_mut(&key) {
            (sender.allowed, sender.heard) = (sender.allowed.max(pull.allowed), ctx.now);
            sender.granted_bytes_per_s = pull.backlog_bytes_per_s;
            (sender.received, sender.is_blocked, sender.is_member) =
                (pull.from, false, replica.serves_reads());
            sender.remote_pull = (from == pull.receiver && pull.region != ctx.origin).then(|| pull.clone());
            // Records that were given up for lost have arrived after all.
            if pull.from > sender.next {
                sender.skip_to(pull.from);
                sender.sent = sender.sent.max(pull.received);
            }
            // Silence has the receiver try other sources, and keeps it ready for this one.
            if !ctx.may_exchange_with(pull.region) {
                return;
            }
            let (stream, state) = (pull.feed.stream, &replica.log().state);
            if let Some(records) = sender.gap.as_ref().and_then(|it| it.fill(ctx, state, sender.next)) {
                reached!("gap records were sent in place of an accepted loss");
                sender.gap = None;
                sender.take(ctx, key, Answer::Records(records));
            }
            let points = state.restore_points(stream.origin);
            if pull.region != ctx.origin && pull.restore_points.is_some_and(|it| it < points.len() as u64) {
                let message = ShippingMessage::RestorePoints(stream, points.to_vec());
                ctx.send(pull.receiver, Message::Shipping(message));
            }
            let tip = *ctx.committed(pull.feed.stream).tip();
            send_status(ctx, key, pull.region, feed_id, FeedStatus::Feeding { tip });
            if pull.from < sender.next {
                let (next, bytes, serial) = (sender.next, sender.sent, ctx.totals.shipped_bytes);
                let sent = ShippingMessage::Sent { feed: pull.feed, feed_id, next, bytes, serial };
                ctx.send(pull.receiver, Message::Shipping(sent));
            }
        }
    }

    pub fn advance(&mut self, ctx: &mut NodeContext) {
        self.0.retain(|key, sender| ctx.now - sender.heard < SENDER_IDLE_TIMEOUT && sender.pump(ctx, *key));
        while self.send_oldest(ctx, Background::CatchUp) {}
        while self.send_oldest(ctx, Background::Repair) {}
    }

    /// Sends a message of the backlog that is furthest behind, since an epoch can be admitted only when
    /// every lane has it. Returns whether there was one that could go.
    fn send_oldest(&mut self, ctx: &mut NodeContext, kind: Background) -> bool {
        let mut oldest = None;
        for (key, sender) in &mut self.0 {
            let is_paused = sender.is_paused(ctx, key.1);
            if sender.kind == kind && sender.is_ready(ctx) && !is_paused {
                let ready_at = sender.granted.ready_at(ctx.now, sender.granted_bytes_per_s);
                let age = (sender.fetched[0].stream_state().wall_ms, *key);
                if ctx.scheduler.has_come(ctx.now, ready_at) && oldest.is_none_or(|oldest| age < oldest) {
                    oldest = Some(age);
                }
            }
        }
        let Some((_, key)) = oldest.filter(|_| ctx.scheduler.may_send(ctx.now, kind)) else { return false };
        let sender = self.0.get_mut(&key).expect("the key was just found");
        let max_bytes = ctx.scheduler.quantum_bytes().clamp(MIN_MESSAGE_BYTES, MESSAGE_BYTES);
        let bytes = sender.send_message(ctx, key, max_bytes, false);
        sender.granted.spend(bytes);
        ctx.scheduler.record_sent(kind, bytes);
        if !sender.fetch(ctx, key) {
            self.0.remove(&key);
        }
        true
    }

    /// The records that feeds have read, and may not send yet.
    pub fn queue(&self) -> QueueSize {
        QueueSize::bytes("unshipped", self.0.values().map(|it| it.fetched_bytes).sum())
    }

    /// Whether every receiver has confirmed all that there is to send it.
    pub fn is_drained(&self) -> bool {
        self.0.values().all(|sender| {
            sender.fetched.is_empty() && sender.reading.is_none() && sender.received >= sender.next
        })
    }

    /// A feed that was held up may not make up for it later, except as a backlog.
    pub fn tick(&mut self) {
        for sender in
            self.0.values_mut().filter(|sender| sender.drained.is_none() || !sender.fetched.is_empty())
        {
            sender.live.balance_us -= sender.live.balance_us.max(0) / 8;
        }
    }

    pub fn handle_answer(&mut self, ctx: &mut NodeContext, key: SenderKey, ticket: Ticket, answer: Answer) {
        if let Some(sender) = self.0.get_mut(&key)
            && sender.reading.take_if(|reading| *reading == ticket).is_some()
            && !sender.take(ctx, key, answer)
        {
            self.0.remove(&key);
        }
    }
}

impl MirrorSender {
    fn new(ctx: &NodeContext, pull: &Pull) -> Self {
        let is_repair = pull.feed.is_backfill && !pull.is_requested;
        Self {
            kind: if is_repair { Background::Repair } else { Background::CatchUp },
            region: pull.region,
            feed_id: pull.feed_id,
            seek: Seek { from: pull.from, after: pull.after, ..Seek::default() },
            received: pull.from,
            is_blocked: false,
            is_member: false,
            is_cut_from_holders: pull.is_requested && !pull.feed.is_backfill,
            requested: None,
            stalled_at: None,
            remote_pull: None,
            until: pull.until,
            sent: pull.received,
            allowed: 0,
            first_epoch: if pull.region == ctx.origin { FirstEpoch::Closed } else { FirstEpoch::Unknown },
            head_start: (pull.region != ctx.origin && !pull.feed.is_backfill).then(|| HeadStart::new(ctx)),
            next: pull.from,
            fetched: VecDeque::new(),
            fetched_bytes: 0,
            record_bytes: 0,
            live: LiveBudget { balance_us: 0, topped_up: ctx.now, written_ms: None },
            granted: TokenBucket::default(),
            granted_bytes_per_s: 0,
            began: ctx.now,
            heard: ctx.now,
            reading: None,
            drained: None,
            gap: None,
        }
    }

    fn is_finishing_first_epoch(&self) -> bool {
        matches!(self.first_epoch, FirstEpoch::Open(_)) && self.sent < MAX_CREDIT_BYTES
    }

    /// Reads ahead, and sends what is live. Returns whether the feed can go on.
    fn pump(&mut self, ctx: &mut NodeContext, key: SenderKey) -> bool {
        if self.drained.is_some() && self.fetched.is_empty() && !ctx.interval.is_turn() {
            return true;
        }
        // The wait is no saving, which would be spent in one burst.
        if self.is_giving_way() {
            self.live.balance_us = 0;
        }
        self.live.top_up(ctx.now);
        while self.fetch(ctx, key) {
            self.end_head_start(ctx, key.1.stream);
            let is_live = (self.live.balance_us > 0 && !key.1.is_backfill) || self.is_finishing_first_epoch();
            if !(is_live && self.is_ready(ctx)) {
                return true;
            }
            self.send_message(ctx, key, MESSAGE_BYTES, true);
        }
        false
    }

    /// It ends when its time is up, and at once if there is no backlog.
    fn end_head_start(&mut self, ctx: &NodeContext, stream: Stream) {
        let Some(head_start) = &self.head_start else { return };
        let is_over = match (head_start.since, self.fetched.front()) {
            (Some(since), _) if ctx.now - since >= HEAD_START => true,
            (_, Some(next)) => {
                let age_ms = ctx.committed(stream).tip().wall_ms.saturating_sub(next.stream_state().wall_ms);
                u128::from(age_ms) < MAX_LIVE_COPY_AGE.as_millis()
            }
            (_, None) => false,
        };
        self.head_start.take_if(|_| is_over);
    }

    /// Whether it is waiting for the other lanes to send their first epochs.
    fn is_giving_way(&self) -> bool {
        let next = self.head_start.as_ref().zip(self.fetched.front());
        next.is_some_and(|(head_start, next)| !head_start.includes(next)) && !self.is_finishing_first_epoch()
    }

    /// Whether a backlog must make do with class 3, because one of the two nodes is overrun.
    fn is_paused(&self, ctx: &NodeContext, feed: FeedKey) -> bool {
        let must_pause = |next: &Record| must_pause(ctx, feed, next.stream_state().wall_ms);
        self.granted_bytes_per_s == 0 || self.fetched.front().is_some_and(must_pause)
    }

    fn has_credit(&self) -> bool {
        self.sent < self.allowed || self.is_finishing_first_epoch()
    }

    fn is_ready(&self, ctx: &NodeContext) -> bool {
        !self.fetched.is_empty()
            && self.has_credit()
            && !self.is_giving_way()
            && ctx.may_exchange_with(self.region)
    }

    /// Reads the next records while the last are being sent. Returns whether the feed can go on.
    fn fetch(&mut self, ctx: &mut NodeContext, key: SenderKey) -> bool {
        let (_, FeedKey { stream, is_backfill }) = key;
        let present = Drained::new(ctx, stream);
        // A bundle would hold far more than the first epochs.
        let is_starting = self.head_start.is_some() && !self.is_finishing_first_epoch();
        let max_bytes = if is_starting { MESSAGE_BYTES } else { READ_BYTES };
        let wanted_bytes = self.allowed.saturating_sub(self.sent).clamp(MESSAGE_BYTES, max_bytes);
        if self.reading.is_some()
            || self.is_blocked
            || self
                .drained
                .as_ref()
                .is_some_and(|drained| self.is_member && !drained.is_outgrown_by(&present))
            || self.fetched_bytes >= wanted_bytes / 2
            || self.seek.from > self.until
            || !self.has_credit()
            || !ctx.may_exchange_with(self.region)
        {
            return true;
        }
        if let Some(gap) = &self.gap {
            match gap.query().map(|query| ctx.find(query, ReadWaiter::Sender(key))) {
                Some(Ok(answer)) => return self.take(ctx, key, answer),
                Some(Err(ticket)) => self.reading = Some(ticket),
                None => {}
            }
            return true;
        }
        if !self.is_member && !is_backfill && !self.seek.is_reached_by(ctx.committed(stream).tip()) {
            return self.take(ctx, key, Answer::Missing);
        }
        let is_far_behind = !is_backfill && present.index.saturating_sub(self.seek.from) >= BACKLOG_RECORDS;
        let want = if is_far_behind && self.head_start.is_none() {
            Want::Bundles
        } else {
            Want::Records { until: self.until }
        };
        let query =
            Query { stream, seek: self.seek, want, max_bytes: (wanted_bytes / 2) as u32, last_epoch: None };
        let (is_empty, goes_on) = match ctx.find(query, ReadWaiter::Sender(key)) {
            Ok(Answer::Records(records)) if records.is_empty() && !is_backfill => (true, true),
            Ok(answer) => (false, self.take(ctx, key, answer)),
            Err(ticket) => {
                self.reading = Some(ticket);
                (false, true)
            }
        };
        self.drained = (is_empty || (self.seek.from > present.index && !is_backfill)).then_some(present);
        goes_on
    }

    /// Returns whether the feed can go on.
    fn take(&mut self, ctx: &mut NodeContext, key: SenderKey, answer: Answer) -> bool {
        let (_, feed) = key;
        if let Some(gap) = &mut self.gap {
            if !gap.take(ctx, answer) {
                // The next pull begins again.
                (self.gap, self.is_blocked) = (None, true);
            }
            return true;
        }
        let has_come = self.requested.take().is_some_and(|it| ctx.store.holds(feed.stream, it..=it));
        match answer {
            // A copy that leaps begins one record early. That proves to later seeks that they are not in its gap.
            Answer::Records(records)
                if records.first().is_some_and(|it| self.would_leap_to(&ctx.store, key, it)) =>
            {
                self.seek = Seek { from: records[0].first_index() - 1, ..Seek::default() };
                true
            }
            Answer::Records(records) if !records.is_empty() => {
                let (first, last) = (records[0].first_index(), records[records.len() - 1].index());
                self.record_bytes = size(&records) / (last + 1 - first);
                (self.seek.from, self.fetched_bytes) = (last + 1, self.fetched_bytes + size(&records));
                self.fetched.extend(records);
                true
            }
            // What was read before the fault is sent first, and the next read meets it again.
            _ if !self.fetched.is_empty() => true,
            _ if !feed.is_backfill && self.received < self.next => {
                self.is_blocked = true;
                true
            }
            Answer::Lost(loss)
                if !feed.is_backfill && feed.stream.origin == ctx.origin && self.region != ctx.origin =>
            {
                self.gap = Some(Box::new(GapFiller::new(&ctx.store, loss)));
                true
            }
            // The read began before they came.
            Answer::Missing if has_come => true,
            Answer::Missing if !feed.is_backfill && self.request_nearby(ctx, feed.stream) => true,
            Answer::Missing if !feed.is_backfill && self.request_from_cut_off(ctx, feed.stream) => true,
            // What is trimmed here may be kept elsewhere, and the receiver's own lane says whether it is still wanted.
            _ => {
                let (first, trimmed) = (self.seek.from, ctx.store.trim(feed.stream).index());
                let is_for_bucket = self.kind == Background::CatchUp && self.region != ctx.origin;
                let status = match feed.is_backfill {
                    true if first <= trimmed && is_for_bucket => FeedStatus::Trimmed(TrimPoint {
                        trim: ctx.store.trim(feed.stream).clone(),
                        regions: 0,
                    }),
                    true if first <= trimmed => FeedStatus::Lacks { first, last: trimmed },
                    true if first <= ctx.store.archived(feed.stream) && is_for_bucket => {
                        describe_evicted(ctx, feed.stream, first)
                    }
                    true => describe_missing(&ctx.store, feed.stream, first),
                    false if answer == Answer::Trimmed => FeedStatus::Missing,
                    false => {
                        let index = RangeMap::first_lacking(ctx, feed.stream, self.seek);
                        let mut holders = RangeMap::holders(ctx, feed.stream, index);
                        self.forward_pull(ctx, &mut holders);
                        FeedStatus::HeldBy(holders)
                    }
                };
                let is_archived = trimmed < first && first <= ctx.store.archived(feed.stream);
                assert!(
                    !(is_archived && matches!(status, FeedStatus::Lacks { .. })),
                    "O4: {first} was called lost"
                );
                send_status(ctx, key, self.region, self.feed_id, status);
                false
            }
        }
    }

    /// Passes the pull to one of the holders, and puts that one first. It answers the receiver directly, which saves a
    /// long round trip. A former member does not, since its receiver goes back to a member of its own choice.
    fn forward_pull(&mut self, ctx: &mut NodeContext, holders: &mut [NodeId]) {
        let Some(pull) = self.remote_pull.take().filter(|_| self.is_member && !holders.is_empty()) else {
            return;
        };
        reached!("a pull was forwarded to a node that holds a backlog");
        // Repeats of the pull must go to the same holder, or each holder would send the records.
        holders.sort();
        holders.rotate_left((self.feed_id % holders.len() as u64) as usize);
        // A node that has just failed loses its lanes well before its inventory expires.
        holders.sort_by_key(|node| !ctx.map.lanes.iter().any(|placement| placement.has_node(*node)));
        ctx.send(holders[0], Message::Shipping(ShippingMessage::Pull(Box::new(pull))));
    }

    /// Asks for the few records that were written just before this node joined the lane. Returns whether to wait for them.
    fn request_nearby(&mut self, ctx: &mut NodeContext, stream: Stream) -> bool {
        // A backlog that a split has left is shipped from where it lies.
        let was_flowing = ctx.regions.is_stable(ctx.now, self.region);
        if !was_flowing || !self.is_member || ctx.now - self.began >= FETCH_NEARBY_TIMEOUT {
            return false;
        }
        let first = RangeMap::first_lacking(ctx, stream, self.seek);
        let gap = ctx.store.gaps(stream).find(|gap| gap.contains(&first));
        let Some(gap) = gap.filter(|gap| gap.end() - first < FETCH_NEARBY_RECORDS) else { return false };
        reached!("a new member fetched the records that another region wanted next");
        ctx.ranges.request(ctx.now, stream, first..=*gap.end());
        self.requested = Some(first);
        true
    }

    /// Asks for records whose only holders may be out of the receiver's reach. Returns whether to wait for them.
    fn request_from_cut_off(&mut self, ctx: &mut NodeContext, stream: Stream) -> bool {
        let is_asked = self.is_cut_from_holders && !ctx.is_disk_full();
        if (ctx.map.cut_off.is_empty() && !is_asked) || self.region == ctx.origin || !self.is_member {
            return false;
        }
        let first = RangeMap::first_lacking(ctx, stream, self.seek);
        let holders: Vec<_> = RangeMap::holders_within(ctx, stream, first..=first).into_iter().collect();
        let is_cut_off =
            !holders.is_empty() && (is_asked || holders.iter().all(|node| ctx.map.cut_off.contains(node)));
        let Some(gap) = ctx.store.gaps(stream).find(|gap| is_cut_off && gap.contains(&first)) else {
            return false;
        };
        ctx.ranges.request(ctx.now, stream, first..=*gap.end());
        self.requested = Some(first);
        // The holder that was silent to the receiver may be so to this node too, while another would answer.
        self.stalled_at.take_if(|(lacked, _)| *lacked != first);
        let (_, since) = *self.stalled_at.get_or_insert((first, ctx.now));
        ctx.now - since < FETCH_FOR_RECEIVER_TIMEOUT
            || holders.iter().all(|node| ctx.map.cut_off.contains(node))
    }

    fn would_leap_to(&self, store: &Store, (_, feed): SenderKey, record: &Record) -> bool {
        let before = record.first_index() - 1;
        !feed.is_backfill && before >= self.seek.from && store.holds(feed.stream, before..=before)
    }

    fn skip_to(&mut self, index: Index) {
        (self.next, self.seek.from, self.reading, self.drained) = (index, index, None, None);
        (self.fetched, self.fetched_bytes, self.gap) = Default::default();
    }

    /// Sends one record, or as many as fit in `max_bytes`. Returns their size.
    fn send_message(
        &mut self,
        ctx: &mut NodeContext,
        (node, feed): SenderKey,
        max_bytes: u64,
        is_live: bool,
    ) -> u64 {
        assert!(ctx.may_exchange_with(self.region), "C6: records went to {}, unverified", self.region);
        assert!(self.has_credit(), "B2: records went to {node} without credit");
        let (mut records, mut bytes) = (Vec::new(), 0);
        let is_budgeted = is_live && !self.is_finishing_first_epoch();
        let last_ms = if is_budgeted { self.live.last_ms(&self.fetched[0]) } else { u64::MAX };
        while !self.is_giving_way()
            && self.fetched.front().is_some_and(|next| next.stream_state().wall_ms <= last_ms)
            && let Some(record) =
                self.fetched.pop_front_if(|next| bytes == 0 || bytes + next.bytes().len() as u64 <= max_bytes)
        {
            bytes += record.bytes().len() as u64;
            self.first_epoch = self.first_epoch.after_sending(&record);
            self.head_start.iter_mut().for_each(|it| it.record_sent(ctx.now, &record));
            records.push(record);
        }
        self.fetched_bytes -= bytes;
        assert!(!self.fetched.is_empty() || self.fetched_bytes == 0, "B1: a feed has bytes, and no record");
        ctx.health.record_sent(feed.stream.lane, if is_live { bytes } else { 0 });
        let last = records.last().expect("the caller has seen a record");
        let next = last.index() + 1;
        self.live.record_sent(last, is_live);
        let from = std::mem::replace(&mut self.next, next);
        assert!(from < next, "M2: {feed:?} went back from {from} to {next}");
        // The bucket may have committed records that this replica has yet to hear of.
        if feed.stream.origin == ctx.origin && !ctx.store.options().has_bucket {
            let (first, tip) = (records[0].first_index(), ctx.committed(feed.stream).tip().position.index);
            assert!(first <= tip, "M1: {feed:?} sent {first}, and is committed only through {tip}");
        }
        let end = self.until.min(ctx.committed(feed.stream).tip().position.index);
        let pacing = Pacing {
            is_live: is_live || self.head_start.is_some(),
            backlog_bytes: (end + 1).saturating_sub(next).saturating_mul(self.record_bytes),
        };

        self.sent += weight(&records);
        let serial = ctx.totals.shipped_bytes;
        ctx.totals.shipped_bytes += weight(&records);
        let (feed_id, region_uuids) = (self.feed_id, Box::new(ctx.map.region_uuids));
        let message = ShippingMessage::Records { feed, feed_id, from, serial, region_uuids, records, pacing };
        ctx.send(node, Message::Shipping(message));
        bytes
    }
}

/// Whether this node has no room for the class 4 of a feed that has got to records of this time. One that has only fallen
/// a little behind, as when its lane moves, has little to send, and readers are waiting for it.
pub(super) fn must_pause(ctx: &NodeContext, feed: FeedKey, written_ms: u64) -> bool {
    let age = Duration::from_millis(ctx.wall_ms.saturating_sub(written_ms));
    ctx.scheduler.is_overrun() && !feed.is_backfill && age >= MAX_LIVE_COPY_AGE
}

fn gap_at(store: &Store, stream: Stream, index: Index) -> Option<RangeInclusive<Index>> {
    let beyond_tip = store.tip(stream).position.index + 1..=Index::MAX;
    store.gaps(stream).chain([beyond_tip]).find(|gap| gap.contains(&index))
}

fn describe_missing(store: &Store, stream: Stream, first: Index) -> FeedStatus {
    let gap = gap_at(store, stream, first);
    // O4: a bucket that does not answer has lost nothing.
    gap.filter(|_| first > store.archived(stream))
        .map_or(FeedStatus::Missing, |gap| FeedStatus::Lacks { first, last: *gap.end() })
}

fn describe_evicted(ctx: &NodeContext, stream: Stream, first: Index) -> FeedStatus {
    let Some(gap) = gap_at(&ctx.store, stream, first) else {
        return FeedStatus::Missing;
    };
    let has_stand_in = ctx.store.first_with_stand_in(stream, first..=first).is_some();
    let mut lost =
        ctx.store.lost_in_bucket(stream).filter(|_| !has_stand_in).chain(ctx.store.accepted_losses(stream));
    if !RangeMap::is_only_archived(ctx, stream, &Seek { from: first, ..Seek::default() }) {
        FeedStatus::Evicted { first, last: *gap.end(), is_lost: false }
    } else if let Some(lost) = lost.find(|lost| lost.contains(&first)) {
        FeedStatus::Evicted { first, last: *gap.end().min(lost.end()), is_lost: true }
    } else {
        FeedStatus::Missing
    }
}

pub(super) fn size(records: &[Record]) -> u64 {
    records.iter().map(|record| record.bytes().len() as u64).sum()
}

/// What records cost in credit. Tiny ones are charged for their keep in memory.
pub(super) fn weight(records: &[Record]) -> u64 {
    size(records) + RECORD_OVERHEAD_BYTES * records.len() as u64
}

fn send_status(
    ctx: &mut NodeContext,
    (node, feed): SenderKey,
    region: Origin,
    feed_id: u64,
    status: FeedStatus,
) {
    let (status, copy_end) = (Box::new(status), ctx.copy_end(feed.stream.lane, region));
    ctx.send(node, Message::Shipping(ShippingMessage::FeedStatus { feed, feed_id, status, copy_end }));
}
