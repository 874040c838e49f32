//! The receiving side of one feed. A link delivers in order, so a gap is a loss, and the feed then begins again from there.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use sennit_wire::{Index, NodeId, Origin, Record, Stamp, StreamState, Time};

use crate::context::NodeContext;
use crate::messages::{FeedKey, FeedStatus, Pull, SessionKey, ShippingMessage};
use crate::state::{GenerationHistory, TrimPoint};
use crate::timeouts::{LOSS_TIMEOUT, PULL_INTERVAL, TICK};

pub(crate) const RECORD_OVERHEAD_BYTES: u64 = 256;

/// A node to pull from, and its region.
pub(crate) type Source = (Origin, NodeId);

/// Why a source is of no further use.
pub(crate) enum SourceFault {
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

pub(crate) struct MirrorReceiver {
    pub feed: FeedKey,
    pub source: Source,
    /// Whether it may be given records from another region, by its source or by one that it succeeded.
    pub is_foreign: bool,
    /// Whether some may be from a region that is neither this one nor its source's.
    pub is_mixed: bool,
    /// The next index wanted, and the last.
    pub next: Index,
    pub until: Index,
    /// The source's newest record, when it last said.
    pub offered: Option<StreamState>,
    /// When records were last taken, or else when the pull began.
    pub advanced: Time,
    /// How many of the source's last answers said that its pacer held this feed back.
    held_answers: u64,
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
    /// The records from `next` up to `expected`, which have arrived and are not yet stored.
    arrived: VecDeque<Vec<Record>>,
    pub arrived_bytes: u64,
    expected: Index,
    /// Its first feed id and its newest. It takes the next each time that it starts the feed afresh.
    first_feed_id: u64,
    feed_id: u64,
    /// Records before this index were sent, and are lost unless they come by this time.
    gap: Option<(Index, Time)>,
    /// Whether any records have come.
    pub is_flowing: bool,
    /// Whether its own feed has brought any that an earlier one had not.
    pub has_taken_over: bool,
    /// A record that the source has offered and that has not come, and since when.
    owed: Option<(Index, Time)>,
    heard: Option<Time>,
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
            is_foreign: source.0 != ctx.setup.origin,
            is_mixed: false,
            next: range.0,
            until: range.1,
            offered: None,
            advanced: ctx.now,
            held_answers: 0,
            fault: None,
            lacks: None,
            evicted: None,
            is_requested: false,
            restore_points: None,
            after,
            committed: None,
            arrived: VecDeque::new(),
            arrived_bytes: 0,
            expected: range.0,
            first_feed_id: feed_id,
            feed_id,
            gap: None,
            is_flowing: false,
            has_taken_over: false,
            owed: None,
            heard: None,
        }
    }

    /// Tells the source what is committed along with each pull.
    pub fn vouching(self, committed: Option<(GenerationHistory, Index)>) -> Self {
        Self { committed, ..self }
    }

    /// Also takes the records that are still on their way to the receiver that this one replaces.
    /// So a change from one working source to another leaves no pause.
    pub fn succeeding(mut self, ctx: &NodeContext, earlier: Option<&mut Self>) -> Self {
        if let Some(earlier) = earlier {
            self.is_foreign |= earlier.is_foreign;
            self.is_mixed = earlier.is_mixed || (earlier.is_foreign && earlier.source.0 != self.source.0);
            (self.first_feed_id, self.feed_id) = (earlier.first_feed_id, earlier.feed_id + 1);
            if earlier.is_ready() && earlier.is_trusted(ctx) && earlier.next == self.next {
                (self.expected, self.arrived_bytes) = (earlier.expected, earlier.arrived_bytes);
                self.arrived = std::mem::take(&mut earlier.arrived);
            }
        }
        self
    }

    /// Its successor takes its records from now on. It is kept only so that its session lasts.
    pub fn retire(&mut self) {
        (self.arrived, self.arrived_bytes, self.owed) = Default::default();
    }

    /// Goes back to the feed of a retired receiver, which has not stopped.
    pub fn resuming(self, retired: &Self) -> Self {
        Self { feed_id: retired.feed_id, ..self }
    }

    pub fn session(&self) -> SessionKey {
        SessionKey { node: self.source.1, is_backfill: self.feed.is_backfill }
    }

    pub fn has_feed(&self, feed_id: u64) -> bool {
        (self.first_feed_id..=self.feed_id).contains(&feed_id)
    }

    pub fn is_answered(&self) -> bool {
        self.heard.is_some()
    }

    /// Whether its source has answered the last pull, and has nothing more.
    pub fn is_up_to_date(&self, now: Time) -> bool {
        self.is_answered()
            && !self.is_offered()
            && self.fault.is_none()
            && self.silence(now) <= PULL_INTERVAL + TICK
    }

    /// How long the source has said nothing.
    pub fn silence(&self, now: Time) -> Duration {
        now - self.heard.unwrap_or(self.advanced)
    }

    pub fn pull(&self, ctx: &mut NodeContext) {
        let pull = Pull {
            feed: self.feed,
            feed_id: self.feed_id,
            from: self.expected,
            after: self.after,
            until: self.until,
            region: ctx.setup.origin,
            region_uuids: ctx.map.region_uuids,
            copy_end: ctx.copy_end(self.feed.stream.lane, self.source.0),
            committed: self.committed.clone(),
            is_requested: self.is_requested,
            restore_points: self.restore_points,
        };
        ctx.ask_source(self.source.1, ShippingMessage::Pull(Box::new(pull)));
    }

    /// Has the source send again all that has not arrived.
    pub fn restart(&mut self, ctx: &mut NodeContext) {
        (self.feed_id, self.gap) = (self.feed_id + 1, None);
        self.pull(ctx);
    }

    /// A pull of nothing is answered with a status, and ends any feed that the source had for this node.
    pub fn pull_nothing(mut self, ctx: &mut NodeContext) {
        (self.feed_id, self.until) = (0, 0);
        self.pull(ctx);
    }

    /// Returns their weight if they were of use. An earlier feed's are as good as any.
    pub fn handle_records(
        &mut self,
        ctx: &NodeContext,
        feed_id: u64,
        from: Index,
        records: Vec<Record>,
    ) -> u64 {
        let last = records.last().map_or(0, Record::index);
        if !self.has_feed(feed_id) || last < self.expected {
            return 0;
        }
        if from > self.expected {
            if feed_id == self.feed_id {
                self.gap = Some((last.saturating_add(1), ctx.now));
            }
            return 0;
        }
        if self.is_trusted(ctx) {
            self.heard = Some(ctx.now);
        }
        let bytes = weight(&records);
        (self.expected, self.is_flowing) = (last.saturating_add(1), true);
        self.owed.take_if(|(index, _)| *index <= last);
        self.has_taken_over |= feed_id == self.feed_id;
        self.arrived_bytes += bytes;
        self.arrived.push_back(records);
        bytes
    }

    pub fn handle_status(&mut self, now: Time, feed_id: u64, status: FeedStatus) {
        if feed_id != self.feed_id {
            return;
        }
        self.heard = Some(now);
        match status {
            FeedStatus::Feeding { tip, is_held_back } => {
                self.held_answers = if is_held_back { self.held_answers.saturating_add(1) } else { 0 };
                self.offered = Some(tip);
                if tip.position.index >= self.expected {
                    self.owed.get_or_insert((tip.position.index, now));
                }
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

    pub fn handle_sent(&mut self, now: Time, feed_id: u64, next: Index) {
        if feed_id == self.feed_id && next > self.expected {
            self.gap.get_or_insert((next, now + LOSS_TIMEOUT));
        }
    }

    /// How long it has waited for a record that its source has.
    pub fn lateness(&self, now: Time) -> Duration {
        self.owed.map_or(Duration::ZERO, |(_, since)| now - since)
    }

    /// Whether the source has said that it has the next record.
    pub fn is_offered(&self) -> bool {
        self.offered.is_some_and(|tip| tip.position.index >= self.next)
    }

    /// Whether the source's own pacer has held it back for two to four answers. Feeds differ in that, so that they do not all
    /// leave one source at once.
    pub fn is_held_back(&self) -> bool {
        self.held_answers >= 2 + self.feed_id % 3
    }

    pub fn is_ready(&self) -> bool {
        !self.arrived.is_empty()
    }

    /// Whether its records may be stored yet: see [`crate::region::rollback`]. History lies behind what is here
    /// already, and so depends on nothing that this region has lost.
    pub fn is_trusted(&self, ctx: &NodeContext) -> bool {
        self.feed.is_backfill || ctx.may_exchange_with(self.source.0)
    }

    /// The next records in order.
    pub fn take(&mut self, now: Time) -> Option<Vec<Record>> {
        let records = self.arrived.pop_front()?;
        self.arrived_bytes -= weight(&records);
        assert!(
            !self.arrived.is_empty() || self.arrived_bytes == 0,
            "B1: a receiver has bytes, and no record"
        );
        let next = records.last().map_or(0, |last| last.index().saturating_add(1));
        assert!(self.next < next, "M2: {:?} went back from {} to {next}", self.feed, self.next);
        (self.next, self.advanced) = (next, now);
        Some(records)
    }

    pub fn tick(&mut self, ctx: &mut NodeContext) {
        let stalled_for = ctx.now - ctx.known.regions.paths.last_part(self.source.1);
        if self.silence(ctx.now).min(stalled_for) >= ctx.known.regions.paths.silence_timeout(self.source.1) {
            self.fault.get_or_insert(SourceFault::Silent);
        }
        self.gap.take_if(|(next, _)| *next <= self.expected);
        if self.gap.is_some_and(|(_, lost_at)| ctx.now >= lost_at) {
            reached!("shipped records were lost and pulled again");
            self.restart(ctx);
        } else if ctx.is_period_start(PULL_INTERVAL) {
            self.pull(ctx);
        }
    }
}

pub(crate) fn size(records: &[Record]) -> u64 {
    records.iter().map(|record| record.bytes().len() as u64).sum()
}

/// What records cost in credit. Tiny ones are charged for their keep in memory.
pub(crate) fn weight(records: &[Record]) -> u64 {
    size(records) + RECORD_OVERHEAD_BYTES * records.len() as u64
}
