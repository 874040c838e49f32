//! Retention: a lane commits one trim point in its log, and every disk follows it.
//!
//! ```text
//! each head ──Usage──▶ the epoch lane's head ──Horizons──▶ each head ──▶ trim scan ──▶ commits the trim
//! ```
//!
//! A horizon is a place in the region's order, so a remote entry is as old as its admission here.
//! Nothing in it depends on a wall clock, on segments, or on which nodes hold the lane. A trim stops
//! short of the horizon at the first record that some region may not have. See journal/70.
//!
//! Single shards, and topics with a retention of their own, are trimmed by [cutoffs].

mod cutoffs;
mod size;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use sennit_storage::{Answer, Store, Ticket, Trim, TrimLimit};
use sennit_wire::{
    Epoch, Generation, Index, Lane, Layout, Origin, RegionSettings, Stamp, Stream, StreamState, Time,
};

use self::cutoffs::{age_ms, drop_unused_ages, raise_shards, topic_ages};
pub(crate) use self::cutoffs::{cutoffs_of, trim_shards};
pub(crate) use self::size::measure;
use self::size::{SizeHorizon, SizesElsewhere, deps_before, place_at};
use crate::context::{NodeContext, RangeMap, RemoteRegions};
use crate::log::{Log, RecordBuilder, has_uncommitted_trim};
use crate::messages::{
    HeadMessage, Horizons, ReplicationMessage, RetentionMessage, Sizes, TopicHorizons, TrimScanRequest, Usage,
};
use crate::state::{AgeSample, Ages, Change, Horizon, OrderPlace, RetentionChange, TrimPoint};
use crate::timeouts::{MAX_AGE_INTERVAL, RETENTION_RESEND_INTERVAL, TRIM_INTERVAL};

/// The region's order is sampled this many times in each `retain_age`, which bounds both the state and the delay.
const SAMPLES_PER_AGE: u32 = 16;

impl TrimScanRequest {
    pub fn begin(&self, store: &mut Store, log: &Log) {
        if !has_uncommitted_trim(store, log, self.origin) {
            // Only lost records are passed over, so that a trim otherwise says exactly which shards lost entries.
            let stream = Stream { lane: log.lane, origin: self.origin };
            let is_lost = |gap: &RangeInclusive<Index>| {
                self.lost.iter().any(|lost| lost.first <= *gap.start() && *gap.end() <= lost.last)
            };
            let gaps_through = store.gaps(stream).take_while(is_lost).last().map_or(0, |gap| *gap.end());
            store.request_trim_scan(stream, TrimLimit { stamp: self.stamp, deps: self.deps, gaps_through });
        }
    }
}

/// The head's part: it decides the lane's trims.
#[derive(Debug)]
pub(crate) struct Trimmer {
    lane: Lane,
    /// The revision of the region's settings that the horizons below follow from.
    revision: u64,
    /// No entry before it is to be kept, on any lane. Within a revision it only rises.
    horizon: OrderPlace,
    /// The horizons of the topics that have a retention of their own, and of all other shards, as last heard.
    by_topic: Option<(TopicHorizons, OrderPlace)>,
    is_trim_scan_due: bool,
    reported: Usage,
    /// At the epoch lane: what each lane last reported, and whether any of it is new.
    usages: BTreeMap<Lane, Usage>,
    has_new_usage: bool,
    size_horizon: SizeHorizon,
    /// At the epoch lane: the region's horizons by age and by size, as it last told the lanes.
    sent: (Horizon, OrderPlace),
    /// At the epoch lane: the ages that topics are kept for.
    topic_ages: BTreeSet<Duration>,
    /// At the epoch lane: up to when each of those has been counted. None stands for `retain_age`.
    aged_at: BTreeMap<Option<Duration>, Time>,
    elsewhere: SizesElsewhere,
}

impl Trimmer {
    pub fn new(ctx: &NodeContext, lane: Lane) -> Self {
        Self {
            lane,
            revision: ctx.store.settings().revision,
            sent: Default::default(),
            topic_ages: BTreeSet::new(),
            aged_at: [(None, ctx.now)].into(),
            horizon: OrderPlace::default(),
            by_topic: None,
            is_trim_scan_due: false,
            reported: Usage::default(),
            usages: BTreeMap::new(),
            has_new_usage: false,
            size_horizon: SizeHorizon::new(ctx.origin),
            elsewhere: SizesElsewhere::default(),
        }
    }

    pub fn tick(&mut self, ctx: &mut NodeContext, log: &Log, builder: &mut RecordBuilder) {
        self.follow_settings(ctx);
        let (has_retention, retain_bytes) =
            (ctx.store.settings().has_retention(), ctx.store.settings().retain_bytes);
        let is_epoch_lane = self.lane == ctx.layout.epoch_lane();
        if is_epoch_lane && ctx.is_period_start(TRIM_INTERVAL) {
            self.topic_ages = topic_ages(&log.state);
            self.aged_at.retain(|age, _| age.is_none_or(|age| self.topic_ages.contains(&age)));
            drop_unused_ages(ctx, builder, &self.topic_ages);
        }
        if !has_retention && self.topic_ages.is_empty() && self.by_topic.is_none() {
            return;
        }
        for origin in ctx.cluster.origins() {
            if let Some(trim) = ctx.store.take_trim_scan(Stream { lane: self.lane, origin }) {
                self.handle_trim_scanned(ctx, builder, origin, trim);
            }
        }
        if is_epoch_lane {
            self.count_ages(ctx, builder);
            self.send_horizons(ctx, log);
        }
        if !std::mem::take(&mut self.is_trim_scan_due) && !ctx.is_period_start(TRIM_INTERVAL) {
            return;
        }
        let mut sizes = Sizes::default();
        if retain_bytes.is_some() {
            self.elsewhere.query(ctx, log, builder.generation);
            sizes = Sizes::measure(ctx, self.lane, &self.elsewhere);
        }
        self.send_usage(ctx, sizes);

        if let Some((topics, default)) = &self.by_topic {
            topics.commit(ctx, builder, default);
        }
        self.request_trim_scans(ctx, log, builder.generation, self.horizon);
    }

    /// Forgets the horizons of other settings, so that a longer retention keeps all that has yet to be trimmed.
    fn follow_settings(&mut self, ctx: &NodeContext) {
        let revision = ctx.store.settings().revision;
        if std::mem::replace(&mut self.revision, revision) != revision {
            (self.horizon, self.by_topic, self.sent) = Default::default();
            self.size_horizon = SizeHorizon::new(ctx.origin);
        }
    }

    fn request_trim_scans(
        &self,
        ctx: &mut NodeContext,
        log: &Log,
        generation: Generation,
        mut horizon: OrderPlace,
    ) {
        let trimmed_deps = ctx.store.trim(ctx.local(self.lane)).through.deps;
        horizon.merge(&place_at(ctx.origin, Stamp::ZERO, &trimmed_deps));
        let shipped = RemoteRegions::shipped(ctx);
        for origin in ctx.cluster.origins() {
            let deps = (origin == ctx.origin).then(|| deps_before(origin, &horizon));
            let stamp = horizon[origin].min(Stamp::end_of(shipped[origin]));
            if stamp.epoch() == Epoch(0) {
                continue;
            }
            let stream = Stream { lane: self.lane, origin };
            let lost = ctx.damaged.get(&self.lane).into_iter().flatten().filter(|it| it.stream == stream);
            let (trimmed, lost) = (log.trimmed_through(origin), lost.copied().collect::<Vec<_>>());
            let next = lost.iter().find(|it| it.first <= trimmed + 1).map_or(trimmed, |it| it.last) + 1;
            assert!(stamp.epoch() <= shipped[origin], "T7: some region has yet to admit {stamp}");
            let request = Box::new(TrimScanRequest { origin, trimmed, stamp, deps, lost });
            request.begin(&mut ctx.store, log);
            if !ctx.store.holds(stream, next..=next) {
                for node in RangeMap::holders(ctx, stream, next) {
                    log.send(
                        ctx,
                        node,
                        generation,
                        ReplicationMessage::Retention(RetentionMessage::TrimScan(request.clone())),
                    );
                }
            }
        }
    }

    pub fn handle(&mut self, ctx: &NodeContext, builder: &mut RecordBuilder, message: RetentionMessage) {
        match message {
            RetentionMessage::Missed(origin, point) => self.handle_missed(ctx, builder, origin, *point),
            RetentionMessage::MissedCutoffs(origin, missed) => {
                tracing::info!(lane = %self.lane, %origin, "entries were trimmed before this region could copy them");
                raise_shards(ctx, builder, origin, missed.shards.into_iter());
            }
            RetentionMessage::TrimScanned(origin, trim) => {
                self.handle_trim_scanned(ctx, builder, origin, *trim)
            }
            RetentionMessage::Sizes(origin, parts) => self.elsewhere.handle_sizes(origin, parts),
            RetentionMessage::TrimScan(_) | RetentionMessage::QuerySizes { .. } => {}
        }
    }

    fn handle_trim_scanned(
        &self,
        ctx: &NodeContext,
        builder: &mut RecordBuilder,
        origin: Origin,
        trim: Trim,
    ) {
        self.commit_trim(ctx, builder, origin, TrimPoint { trim, regions: ctx.cluster.regions.len() as u8 });
    }

    fn commit_trim(&self, ctx: &NodeContext, builder: &mut RecordBuilder, origin: Origin, point: TrimPoint) {
        let before = builder.state.retention.trims.get(&origin);
        if before.is_none_or(|before| before.trim.index() < point.trim.index()) {
            let StreamState { position, clock, entries, .. } = point.trim.through;
            tracing::debug!(lane = %self.lane, %origin, through = position.index, %clock, entries, "trimming");
            assert!(
                position.index >= builder.state.retention.trimmed_through(origin),
                "T6: a trim went back"
            );
            builder.change(ctx, Change::Retention(Box::new(RetentionChange::Trim(origin, point))));
        }
    }

    fn count_ages(&mut self, ctx: &NodeContext, builder: &mut RecordBuilder) {
        let retain_age = builder.state.settings.retain_age();
        let topic_ages = self.topic_ages.iter().map(|age| (Some(*age), *age));
        for (topic_age, age) in retain_age.map(|age| (None, age)).into_iter().chain(topic_ages) {
            let aged_at = self.aged_at.entry(topic_age).or_insert(ctx.now);
            if ctx.now - *aged_at < (age / SAMPLES_PER_AGE).min(MAX_AGE_INTERVAL) {
                continue;
            }
            let (elapsed, state) = (ctx.now - std::mem::replace(aged_at, ctx.now), &builder.state.retention);
            let before = match topic_age {
                None => state.ages.clone(),
                Some(age) => state.topic_ages.get(&age_ms(age)).cloned().unwrap_or_default(),
            };
            let change = match (self.aged(ctx, before.clone(), age, elapsed), topic_age) {
                (ages, _) if ages == before => continue,
                (ages, None) => RetentionChange::Age(ages),
                (ages, Some(age)) => RetentionChange::TopicAge(age_ms(age), ages),
            };
            builder.change(ctx, Change::Retention(Box::new(change)));
        }
    }

    /// Samples the order if it has new entries, and ages the samples. An idle region stops once all have expired.
    fn aged(&self, ctx: &NodeContext, mut ages: Ages, retain_age: Duration, elapsed: Duration) -> Ages {
        let spacing = retain_age / SAMPLES_PER_AGE;
        ages.samples
            .iter_mut()
            .for_each(|it| it.age_ms = it.age_ms.saturating_add(elapsed.as_millis() as u64));
        let is_as_old = |sample: &AgeSample, age: Duration| Duration::from_millis(sample.age_ms) >= age;
        let expired = ages.samples.extract_if(.., |sample| is_as_old(sample, retain_age)).last();
        ages.expired = expired.map_or(ages.expired, |sample| sample.horizon);

        let closed = |lane| self.usages.get(&lane).map_or(Epoch(0), |usage| usage.closed);
        let epoch = ctx.layout.all_lanes().map(closed).min().unwrap_or_default();
        let newest_entry = self.usages.values().map(|usage| usage.newest_entry).max().unwrap_or_default();
        let (deps, last) =
            (ctx.tip(self.lane).deps, ages.samples.last().map_or(ages.expired, |it| it.horizon));
        let has_changed = newest_entry.min(epoch) > last.stamp.epoch() || deps != last.deps;
        if has_changed && ages.samples.last().is_none_or(|sample| is_as_old(sample, spacing)) {
            let horizon = Horizon { stamp: Stamp::end_of(epoch).max(last.stamp), deps };
            ages.samples.push(AgeSample { horizon, age_ms: 0 });
        }
        ages
    }

    fn send_usage(&mut self, ctx: &mut NodeContext, sizes: Sizes) {
        let StreamState { closed, newest_entry, .. } = *ctx.tip(self.lane);
        let usage = Usage { closed, newest_entry, sizes };
        if usage != self.reported || ctx.is_period_start(RETENTION_RESEND_INTERVAL) {
            ctx.send_to_head(ctx.layout.epoch_lane(), HeadMessage::Usage(self.lane, Box::new(usage.clone())));
            self.reported = usage;
        }
    }

    pub fn handle_usage(&mut self, layout: Layout, lane: Lane, mut usage: Usage) {
        if self.lane == layout.epoch_lane() && lane <= self.lane {
            self.size_horizon.handle_sizes(lane, std::mem::take(&mut usage.sizes));
            self.usages.insert(lane, usage);
            self.has_new_usage = true;
        }
    }

    pub fn handle_answer(&mut self, ctx: &mut NodeContext, ticket: Ticket, answer: Answer) {
        self.size_horizon.handle_answer(ctx, ticket, answer);
        self.has_new_usage = true;
    }

    fn send_horizons(&mut self, ctx: &mut NodeContext, log: &Log) {
        let RegionSettings { revision, retain_bytes, .. } = log.state.settings;
        if revision != self.revision {
            return;
        }
        if let Some(bytes) = retain_bytes.filter(|_| std::mem::take(&mut self.has_new_usage)) {
            self.size_horizon.advance(ctx, bytes);
        }
        let (age, size) = (log.state.retention.ages.expired, self.size_horizon.place);
        let has_moved = std::mem::replace(&mut self.sent, (age, size)) != (age, size);
        // The epoch lane has no topic's entries, and no reader takes admissions from it.
        self.handle_horizons(ctx, Horizons { revision, age, size, topics: None });
        let is_due = match self.topic_ages.is_empty() {
            true => ctx.is_period_start(RETENTION_RESEND_INTERVAL) && self.sent != Default::default(),
            false => ctx.is_period_start(TRIM_INTERVAL),
        };
        if has_moved || is_due {
            let mut topics = TopicHorizons::for_each_lane(ctx, &log.state).map(Vec::into_iter);
            for lane in (0..ctx.layout.lanes).map(Lane) {
                let topics = topics.as_mut().and_then(Iterator::next);
                ctx.send_to_head(
                    lane,
                    HeadMessage::Horizons(Box::new(Horizons { revision, age, size, topics })),
                );
            }
        }
    }

    pub fn handle_horizons(&mut self, ctx: &NodeContext, horizons: Horizons) {
        let Horizons { revision, age, size, topics } = horizons;
        self.follow_settings(ctx);
        if revision != self.revision {
            return;
        }
        let (before, mut default) = (self.horizon, place_at(ctx.origin, age.stamp, &age.deps));
        default.merge(&size);
        self.horizon.merge(&topics.as_ref().map_or(default, |topics| default.lowest(&topics.lowest)));
        self.by_topic = topics.map(|topics| (topics, default));
        assert!(self.horizon.covers(&before), "T6: lane {}: its horizon went back", self.lane);
        self.is_trim_scan_due |= self.horizon != before;
    }

    /// A new region can never have what the others trimmed before it joined, so it commits that loss as its
    /// own trim. What it has admitted is on its own replicas, and no source's word takes that.
    fn handle_missed(
        &self,
        ctx: &NodeContext,
        builder: &mut RecordBuilder,
        origin: Origin,
        point: TrimPoint,
    ) {
        let (copied, missed) = (ctx.store.tip(Stream { lane: self.lane, origin }), &point.trim.through);
        if origin != ctx.origin
            && copied.position.index < missed.position.index
            && copied.closed >= builder.deps()[origin]
        {
            reached!("a copy began after its source's trim");
            tracing::info!(lane = %self.lane, %origin, missed.entries, "entries were trimmed before this region joined");
            self.commit_trim(ctx, builder, origin, point);
        }
    }
}
