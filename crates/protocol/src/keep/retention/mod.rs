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
//! Single shards, and topics with a retention of their own, are trimmed by [cutoffs]. [policy] says when any of it may be done.
//! Consumer groups' logs have a [grace].

mod cutoffs;
mod deleted;
mod grace;
mod policy;
mod service;
mod size;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use sennit_storage::{Answer, Store, Ticket, Trim, TrimLimit};
use sennit_wire::{
    Epoch, EpochVector, Expired, Generation, Index, Lane, Origin, RegionSettings, Stamp, Stream, StreamState,
    Time,
};

pub(crate) use self::cutoffs::{cutoffs_of, expired_of, missed_of};
use self::cutoffs::{drop_unused_ages, log_expired, raise_missed, topic_ages, trim_shards, within};
pub(super) use self::cutoffs::{hide_shards, raise_shards};
use self::deleted::DeletedSweep;
use self::grace::{GraceClock, grace_age, has_grace};
use self::policy::{Policy, is_in_doubt};
pub(crate) use self::service::Retention;
pub(super) use self::size::place_at;
use self::size::{SizeHorizon, SizesElsewhere, deps_before, measure};
use crate::context::{NodeContext, RangeMap, RemoteRegions};
use crate::lane::log::{Log, RecordBuilder, has_uncommitted_trim};
use crate::messages::{
    EmptyEpochs, HeadMessage, HeadTime, Horizons, ReplicationMessage, RetentionMessage, Sizes, TopicHorizons,
    TrimScanRequest, Usage,
};
use crate::region::epoch::EpochAdvancer;
use crate::state::{
    AgeSample, Ages, Change, GRACE_AGE_MS, Horizon, LaneState, OrderPlace, RetentionChange, TrimPoint, age_ms,
};
use crate::timeouts::{MAX_AGE_INTERVAL, MAX_KEY_CLOCK_STEP, RETENTION_RESEND_INTERVAL, TRIM_INTERVAL};

/// The region's order is sampled this many times in each `retain_age`, which bounds both the state and the delay.
const SAMPLES_PER_AGE: u32 = 16;

/// No node writes this much in a second.
const ROOM_TO_WAIT_BYTES: u64 = 2 << 30;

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
    generation: Generation,
    policy: Policy,
    /// At the epoch lane: the revision of the region's settings that the size horizon follows from.
    revision: u64,
    is_trim_scan_due: bool,
    takes_appends: bool,
    reported: Usage,
    /// At the epoch lane: what each lane last reported, and whether any of it is new.
    usages: BTreeMap<Lane, Usage>,
    has_new_usage: bool,
    size_horizon: SizeHorizon,
    /// At the epoch lane: the region's horizons by age and by size, as it last told the lanes.
    sent: (Horizon, OrderPlace),
    /// At the epoch lane: how far the lanes may go, and how far it last told them.
    shipped: Option<EpochVector>,
    sent_shipped: EpochVector,
    /// At the epoch lane: the ends of the copies that have no entries.
    empty: EmptyEpochs,
    /// At the epoch lane: the ages that topics are kept for.
    topic_ages: BTreeSet<Duration>,
    /// At the epoch lane: how much of `run_time` each of those has counted. None stands for `retain_age`.
    aged_at: BTreeMap<Option<Duration>, Duration>,
    /// At the epoch lane: whether some group's log may expire.
    counts_grace: bool,
    grace_clock: GraceClock,
    /// For how long it has led a lane that serves. As for keys, a pause or a leap of the clock counts as one short step.
    run_time: Duration,
    ticked_at: Time,
    /// At the epoch lane: an epoch by which every topic had been logged for every region. It may be uncommitted.
    topics_logged_by: Option<Epoch>,
    elsewhere: SizesElsewhere,
    deleted: DeletedSweep,
}

impl Trimmer {
    pub fn new(ctx: &NodeContext, lane: Lane, generation: Generation) -> Self {
        Self {
            lane,
            generation,
            policy: Policy::default(),
            shipped: None,
            sent_shipped: EpochVector::default(),
            empty: EmptyEpochs::default(),
            revision: ctx.store.settings().revision,
            sent: Default::default(),
            topic_ages: BTreeSet::new(),
            aged_at: [(None, Duration::ZERO)].into(),
            counts_grace: false,
            grace_clock: GraceClock::default(),
            run_time: Duration::ZERO,
            ticked_at: ctx.now,
            is_trim_scan_due: false,
            takes_appends: false,
            reported: Usage::default(),
            usages: BTreeMap::new(),
            has_new_usage: false,
            size_horizon: SizeHorizon::new(ctx.setup.origin),
            topics_logged_by: None,
            elsewhere: SizesElsewhere::default(),
            deleted: DeletedSweep::default(),
        }
    }

    /// Only the epoch lane has an `advancer`. All lanes share `shipped`, since it takes a look at every stream.
    pub fn tick(
        &mut self,
        ctx: &mut NodeContext,
        log: &Log,
        builder: &mut RecordBuilder,
        advancer: Option<&mut EpochAdvancer>,
        shipped: &EpochVector,
    ) {
        let step = (ctx.now - self.ticked_at).min(MAX_KEY_CLOCK_STEP);
        self.run_time += step;
        self.ticked_at = ctx.now;
        self.follow_settings(ctx);
        let (has_retention, retain_bytes) =
            (ctx.store.settings().has_retention(), ctx.store.settings().retain_bytes);
        let is_epoch_lane = self.lane == ctx.setup.layout.epoch_lane();
        if is_epoch_lane && ctx.is_period_start(TRIM_INTERVAL) {
            self.topic_ages = topic_ages(&log.state);
            self.aged_at.retain(|age, _| age.is_none_or(|age| self.topic_ages.contains(&age)));
            self.counts_grace = (has_retention || !self.topic_ages.is_empty())
                && log.state.catalogue.topics.values().any(has_grace);
            drop_unused_ages(ctx, builder, &self.topic_ages, self.counts_grace);
        }
        if !is_epoch_lane && ctx.is_period_start(TRIM_INTERVAL) {
            self.deleted.take_turn(ctx, builder);
        }
        if !has_retention && self.topic_ages.is_empty() && !self.policy.has_topics() {
            return;
        }
        if let Some(advancer) = advancer {
            self.shipped = advancer.shipped_with_topics_known(ctx, log, builder);
            self.empty = advancer.empty_epochs();
            self.count_ages(ctx, builder);
            self.count_grace(ctx, builder, step);
            self.send_horizons_if_due(ctx, log);
        }
        for origin in ctx.setup.cluster.origins() {
            if let Some(trim) = ctx.store.take_trim_scan(Stream { lane: self.lane, origin }) {
                self.handle_trim_scanned(ctx, builder, origin, trim, shipped);
            }
        }
        // A trim of every stream holds up appends for a millisecond or more, so a node with room for it trims less often.
        let is_sparing = ctx.flow.interval.is_batching() && ctx.store.spare_bytes() >= ROOM_TO_WAIT_BYTES;
        let is_due = ctx.is_period_start(if is_sparing { RETENTION_RESEND_INTERVAL } else { TRIM_INTERVAL });
        let has_news = std::mem::take(&mut self.is_trim_scan_due);
        if !is_due && !has_news {
            return;
        }
        if is_due || !is_sparing {
            let mut sizes = Sizes::default();
            if retain_bytes.is_some() {
                self.elsewhere.query(ctx, log, builder.generation);
                sizes = Sizes::measure(ctx, self.lane, &self.elsewhere);
            }
            self.send_usage(ctx, log, sizes);
        }

        if let Some(expired) = self.policy.in_force(ctx, shipped)
            && let Some(topics) = expired.topics
        {
            self.policy.log_if_shortened(ctx, builder);
            topics.commit(ctx, builder, &expired.default, &expired.shipped);
        }
        self.request_trim_scans(ctx, log, shipped);
        for origin in ctx.setup.cluster.origins() {
            if let Some(trim) = trim_of_lost_records(ctx, Stream { lane: self.lane, origin }) {
                self.handle_trim_scanned(ctx, builder, origin, trim, shipped);
            }
        }
    }

    /// Forgets the horizons of other settings, so that a longer retention keeps all that has yet to be trimmed.
    fn follow_settings(&mut self, ctx: &NodeContext) {
        let revision = ctx.store.settings().revision;
        if std::mem::replace(&mut self.revision, revision) != revision {
            (self.sent, self.size_horizon) = (Default::default(), SizeHorizon::new(ctx.setup.origin));
        }
    }

    /// How far a stream may be trimmed now: to a stamp, and to admissions within a vector.
    fn trim_limit(
        &self,
        ctx: &NodeContext,
        origin: Origin,
        shipped: Epoch,
        expired: Option<&policy::Expired>,
    ) -> (Stamp, Option<EpochVector>) {
        // A trim that took admissions took the entries that they placed, since no reader can order those without them.
        let trimmed_deps = ctx.store.trim(ctx.local(self.lane)).through.deps;
        let mut horizon = place_at(ctx.setup.origin, Stamp::ZERO, &trimmed_deps);
        let mut stamp = horizon[origin].min(Stamp::end_of(shipped));
        if let Some(expired) = expired {
            horizon.merge(&expired.lowest());
            stamp = stamp.max(expired.lowest()[origin].min(Stamp::end_of(expired.shipped[origin])));
        }
        let mut deps = deps_before(ctx.setup.origin, &horizon);
        if origin == ctx.setup.origin {
            return (stamp, Some(deps));
        }
        // T10: a restore makes this copy its origin's own stream, whose readers skip what a trimmed record admitted.
        // Such a record closes an epoch that has expired here, and so the local entries that it admits are older still.
        deps[ctx.setup.origin] = Epoch(u64::MAX);
        let deps = expired.map_or(deps, |expired| expired.empty.extend(deps));
        // Lost records have no admissions to keep.
        let stream = Stream { lane: self.lane, origin };
        let is_lost = ctx.known.ranges.is_sought(stream, ctx.store.trim(stream).index() + 1);
        (stamp, (!is_lost).then_some(deps))
    }

    fn request_trim_scans(&self, ctx: &mut NodeContext, log: &Log, shipped: &EpochVector) {
        let generation = self.generation;
        let expired = self.policy.in_force(ctx, shipped);
        for origin in ctx.setup.cluster.origins() {
            let (stamp, deps) = self.trim_limit(ctx, origin, shipped[origin], expired.as_ref());
            if stamp.epoch() == Epoch(0) {
                continue;
            }
            let stream = Stream { lane: self.lane, origin };
            let lost =
                ctx.known.damaged.get(&self.lane).into_iter().flatten().filter(|it| it.stream == stream);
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
                raise_missed(ctx, builder, origin, missed.shards);
            }
            RetentionMessage::MissedRestores(origin, points) => {
                if points.len() > builder.state.restore_points(origin).len() {
                    builder.change(ctx, Change::RestorePoints(origin, points));
                }
            }
            RetentionMessage::TrimScanned(origin, trim) => {
                self.handle_trim_scanned(ctx, builder, origin, *trim, &RemoteRegions::shipped(ctx))
            }
            RetentionMessage::Sizes(origin, parts) => self.elsewhere.handle_sizes(origin, parts),
            RetentionMessage::TrimScan(_) | RetentionMessage::QuerySizes { .. } => {}
        }
    }

    fn handle_trim_scanned(
        &mut self,
        ctx: &NodeContext,
        builder: &mut RecordBuilder,
        origin: Origin,
        trim: Trim,
        shipped: &EpochVector,
    ) {
        // T9: the scan was asked for earlier, perhaps by another head or under another policy.
        let (StreamState { newest_entry, deps, .. }, limit) = (
            trim.through,
            self.trim_limit(ctx, origin, shipped[origin], self.policy.in_force(ctx, shipped).as_ref()),
        );
        let stream = Stream { lane: self.lane, origin };
        // T7: a region copies a child's first records only for the sake of the entries that follow them (X2).
        if builder.layout().first_epoch(stream).is_none_or(|first| first > shipped[origin]) {
            return;
        }
        let before = ctx.store.trim(stream).through;
        // Another region's lost records hold nothing to keep if they have no entries.
        let is_empty = origin != ctx.setup.origin
            && ctx.known.ranges.is_sought(stream, trim.index())
            && newest_entry == before.newest_entry
            && newest_entry <= before.closed;
        if (trim.through.entry_ceiling() > limit.0 && !is_empty)
            || limit.1.is_some_and(|it| !it.covers(&deps))
        {
            return;
        }
        let regions = ctx.setup.cluster.regions.len() as u8;
        if self.lane == ctx.setup.layout.epoch_lane() && self.may_name_false_witness(ctx, builder, regions) {
            return;
        }
        // A reader passes the remote entries that a dropped admission placed, whichever lanes they are on.
        let drops_admissions = origin == ctx.setup.origin && deps != before.deps;
        if (trim.through.entries > before.entries || drops_admissions)
            && let Some(expired) = self.policy.in_force(ctx, shipped)
        {
            let all = within(&expired.lowest(), &expired.shipped);
            if !builder.state.retention.expired.all.covers(&all) {
                log_expired(ctx, builder, Expired { all, ..Expired::default() });
            }
        }
        self.commit_trim(ctx, builder, origin, TrimPoint { trim, regions });
    }

    /// A later region trusts those that an epoch lane's trim counts to have every topic. So the first trim that counts a new
    /// one waits until that has admitted the topics that were logged again for it. Any may be new to the very first trim.
    fn may_name_false_witness(&mut self, ctx: &NodeContext, builder: &RecordBuilder, regions: u8) -> bool {
        let counted = builder.state.retention.trims.values().map(|point| point.regions).max();
        if counted.is_some_and(|counted| counted >= regions) || builder.state.logged_for().next().is_none() {
            return false;
        }
        builder.state.logged_for().any(|logged_for| logged_for < regions)
            || RemoteRegions::shipped(ctx)[ctx.setup.origin]
                < *self.topics_logged_by.get_or_insert(builder.newest_entry())
    }

    fn commit_trim(&self, ctx: &NodeContext, builder: &mut RecordBuilder, origin: Origin, point: TrimPoint) {
        let before = builder.state.retention.trims.get(&origin);
        if before.is_none_or(|before| before.trim.index() < point.trim.index()) {
            let StreamState { position, clock, entries, .. } = point.trim.through;
            reached!("a head began to trim a stream");
            tracing::debug!(lane = %self.lane, %origin, through = position.index, %clock, entries, "trimming");
            assert!(
                position.index >= builder.state.retention.trimmed_through(origin),
                "T6: a trim went back"
            );
            // A trim names every shard that has ever lost an entry, and its record counts towards `retain_bytes`.
            let change = match before {
                Some(before) => RetentionChange::ExtendTrim(
                    origin,
                    TrimPoint { trim: point.trim.since(&before.trim), ..point },
                ),
                None => RetentionChange::Trim(origin, point),
            };
            self.policy.log_if_shortened(ctx, builder);
            builder.change(ctx, Change::Retention(Box::new(change)));
        }
    }

    fn count_ages(&mut self, ctx: &NodeContext, builder: &mut RecordBuilder) {
        let retain_age = builder.state.settings.retain_age();
        let topic_ages = self.topic_ages.iter().map(|age| (Some(*age), *age));
        for (topic_age, age) in retain_age.map(|age| (None, age)).into_iter().chain(topic_ages) {
            let aged_at = self.aged_at.entry(topic_age).or_insert(self.run_time);
            if self.run_time - *aged_at < (age / SAMPLES_PER_AGE).min(MAX_AGE_INTERVAL) {
                continue;
            }
            let (elapsed, state) =
                (self.run_time - std::mem::replace(aged_at, self.run_time), &builder.state.retention);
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

    fn count_grace(&mut self, ctx: &NodeContext, builder: &mut RecordBuilder, step: Duration) {
        if !self.counts_grace {
            return;
        }
        let age = grace_age(&builder.state);
        let Some(elapsed) = self.grace_clock.tick(ctx.now, ctx.setup.layout, step, age / SAMPLES_PER_AGE)
        else {
            return;
        };
        let before = builder.state.retention.topic_ages.get(&GRACE_AGE_MS).cloned().unwrap_or_default();
        let ages = self.aged(ctx, before.clone(), age, elapsed);
        if ages != before {
            builder.change(ctx, Change::Retention(Box::new(RetentionChange::TopicAge(GRACE_AGE_MS, ages))));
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
        let epoch = ctx.setup.layout.all_lanes().map(closed).min().unwrap_or_default();
        let newest_entry = self.usages.values().map(|usage| usage.newest_entry).max().unwrap_or_default();
        let last = ages.samples.last().map_or(ages.expired, |it| it.horizon);
        // They must be as of that epoch, or the horizon would take remote entries that follow local ones which it keeps.
        let admitted = |lane| self.usages.get(&lane).map(|usage| usage.deps).unwrap_or_default();
        let mut deps =
            ctx.setup.layout.all_lanes().map(admitted).reduce(|all, it| all.lowest(&it)).unwrap_or_default();
        deps.merge(&last.deps);
        let has_changed = newest_entry.min(epoch) > last.stamp.epoch() || deps != last.deps;
        if has_changed && ages.samples.last().is_none_or(|sample| is_as_old(sample, spacing)) {
            let horizon = Horizon { stamp: Stamp::end_of(epoch).max(last.stamp), deps };
            ages.samples.push(AgeSample { horizon, age_ms: 0 });
        }
        ages
    }

    fn send_usage(&mut self, ctx: &mut NodeContext, log: &Log, sizes: Sizes) {
        let StreamState { closed, newest_entry, deps, .. } = *ctx.tip(self.lane);
        let deps = log.state.admissions.deps_of(Epoch(closed.0 + 1), deps);
        let takes_appends = self.takes_appends;
        let usage = Usage { closed, deps, newest_entry, sizes, takes_appends, sent: HeadTime::default() };
        if usage != self.reported || ctx.is_period_start(RETENTION_RESEND_INTERVAL) {
            let dated = Usage { sent: ctx.head_time(self.generation), ..usage.clone() };
            ctx.send_to_head(ctx.setup.layout.epoch_lane(), HeadMessage::Usage(self.lane, Box::new(dated)));
            self.reported = usage;
        }
    }

    pub fn handle_usage(&mut self, ctx: &NodeContext, lane: Lane, mut usage: Usage) {
        if self.lane == ctx.setup.layout.epoch_lane() && ctx.setup.layout.has_lane(lane) {
            self.grace_clock.handle_report(ctx.now, lane, usage.takes_appends);
            self.size_horizon.handle_sizes(lane, std::mem::take(&mut usage.sizes));
            self.usages.insert(lane, usage);
            self.has_new_usage = true;
        }
    }

    pub fn handle_answer(&mut self, ctx: &mut NodeContext, ticket: Ticket, answer: Answer) {
        self.size_horizon.handle_answer(ctx, ticket, answer);
        self.has_new_usage = true;
    }

    fn send_horizons_if_due(&mut self, ctx: &mut NodeContext, log: &Log) {
        let RegionSettings { retain_bytes, .. } = log.state.settings;
        let Some(shipped) = self.shipped.filter(|_| !is_in_doubt(ctx, &log.state)) else {
            self.policy = Policy::default();
            return;
        };
        if let Some(bytes) = retain_bytes.filter(|_| std::mem::take(&mut self.has_new_usage)) {
            self.size_horizon.advance(ctx, bytes);
        }
        let (age, size) = (log.state.retention.ages.expired, self.size_horizon.place);
        let default = region_horizon(ctx, &age, &size);
        let is_freed =
            |(origin, stamp): (Origin, Stamp)| self.sent_shipped[origin] < stamp.epoch().min(shipped[origin]);
        let is_due = match self.topic_ages.is_empty() && !default.iter().any(is_freed) {
            true => ctx.is_period_start(RETENTION_RESEND_INTERVAL) && self.sent != Default::default(),
            false => ctx.is_period_start(TRIM_INTERVAL),
        };
        if is_due || self.sent != (age, size) {
            self.send_horizons(ctx, log);
        }
    }

    /// At the epoch lane: tells every lane what its committed policy lets go of, unless that is in doubt.
    pub fn send_horizons(&mut self, ctx: &mut NodeContext, log: &Log) {
        self.follow_settings(ctx);
        let Some(shipped) = self.shipped.filter(|_| !is_in_doubt(ctx, &log.state)) else { return };
        let (age, size) = (log.state.retention.ages.expired, self.size_horizon.place);
        (self.sent, self.sent_shipped) = ((age, size), shipped);
        let (revision, as_of) = (log.state.settings.revision, ctx.tip(self.lane).position);
        let (empty, shortened_in) = (self.empty, log.state.undo.shortened_in);
        let horizons = |asked, topics| Horizons {
            revision,
            age,
            size,
            topics,
            as_of,
            shortened_in,
            asked,
            shipped,
            empty,
        };
        // The epoch lane has no topic's entries, and no reader takes admissions from it.
        self.handle_horizons(ctx, horizons(ctx.head_time(self.generation), None));
        let mut topics = TopicHorizons::for_each_lane(ctx, &log.state, &region_horizon(ctx, &age, &size));
        for lane in ctx.setup.layout.data_lanes() {
            let (asked, closed) = self.usages.get(&lane).map(|it| (it.sent, it.closed)).unwrap_or_default();
            let mut horizons = horizons(asked, topics.as_mut().and_then(|it| it.remove(&lane)));
            // T9: an open epoch can still gain an entry, which may be stored under another policy.
            horizons.shipped[ctx.setup.origin] = shipped[ctx.setup.origin].min(closed);
            ctx.send_to_head(lane, HeadMessage::Horizons(Box::new(horizons)));
        }
    }

    pub fn handle_horizons(&mut self, ctx: &NodeContext, horizons: Horizons) {
        self.is_trim_scan_due |= self.policy.hear(ctx, self.generation, horizons);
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
        let stream = Stream { lane: self.lane, origin };
        let (copied, missed) = (ctx.store.tip(stream), &point.trim.through);
        let has_begun = builder.layout().first_epoch(stream).is_some_and(|it| it <= builder.deps()[origin]);
        if origin != ctx.setup.origin
            && copied.position.index < missed.position.index
            && (copied.closed >= builder.deps()[origin] || !has_begun)
        {
            reached!("a copy began after its source's trim");
            tracing::info!(lane = %self.lane, %origin, missed.entries, "entries were trimmed before this region joined");
            self.commit_trim(ctx, builder, origin, point);
            if self.lane == ctx.setup.layout.epoch_lane() {
                // Topics may have gone too. Retention waits until the others admit an epoch of ours, so give them one.
                builder.count_as_entry();
            }
        }
    }
}

/// How far the region's order has expired by age. `state` is the epoch lane's.
pub(crate) fn age_horizon(ctx: &NodeContext, state: &LaneState) -> OrderPlace {
    region_horizon(ctx, &state.retention.ages.expired, &OrderPlace::default())
}

/// The further of the horizons by age and by size.
fn region_horizon(ctx: &NodeContext, age: &Horizon, size: &OrderPlace) -> OrderPlace {
    let mut place = place_at(ctx.setup.origin, age.stamp, &age.deps);
    place.merge(size);
    place
}

/// Lost records cannot be scanned. But a trim says the same of a stream in any region, so another's will do once it is due here.
fn trim_of_lost_records(ctx: &NodeContext, stream: Stream) -> Option<Trim> {
    let (sought, present) = (ctx.known.ranges.sought.get(&stream)?, ctx.store.trim(stream));
    let (trim, lost) = (sought.trim.as_ref()?, sought.records.range_at(present.index() + 1)?);
    // T7: some region may have yet to get the records that follow the last entry.
    if trim.index() <= *lost.end() || trim.through.closed < RemoteRegions::shipped(ctx)[stream.origin] {
        return Some(trim.clone());
    }
    let archive = ctx.store.archive(stream).filter(|archive| archive.index() == *lost.end())?;
    Some(archive.trim_all(present.clone()))
}
