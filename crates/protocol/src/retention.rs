//! Retention: a lane commits one trim point in its log, and every disk follows it.
//!
//! ```text
//! each head ──Usage──▶ the epoch lane's head ──Horizons──▶ each head ──▶ survey ──▶ commits the trim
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

use sennit_storage::{Answer, HeldRange, Ticket, Trim, TrimLimit};
use sennit_wire::{
    Cutoffs, Damage, Epoch, Generation, Index, Lane, Links, NodeId, Origin, Shard, Stamp, Stream, Summary,
    Time, Wire,
};

use self::cutoffs::{TopicHorizons, age_ms, drop_unused_ages, raise_shards, topic_ages};
pub(crate) use self::cutoffs::{apply_cutoffs, cutoffs_of, replace_cutoffs, trim_shards};
pub(crate) use self::size::measure;
use self::size::{Place, SizeHorizon, Sizes, SizesElsewhere, links_before, place_at};
use crate::head::{HeadMessage, Pen};
use crate::history::RangeMap;
use crate::host::Host;
use crate::lane::{Change, Kind, Log};
use crate::shipping::Neighbours;

/// How often a head measures its lane, and looks for something to trim.
const TRIM_INTERVAL: Duration = Duration::from_millis(100);

/// How often whatever may have been lost is sent again.
pub(crate) const RESEND_INTERVAL: Duration = Duration::from_millis(500);

/// The region's order is sampled this many times in each `retain_age`, which bounds both the state and the delay.
const SAMPLES_PER_AGE: u32 = 16;

/// Age is committed at least this often, so a failover delays expiry by no more.
const MAX_AGE_INTERVAL: Duration = Duration::from_secs(60);

/// The part of a lane's replicated state that says what is gone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct RetentionState {
    /// A stream has none until its first trim is committed.
    pub trims: BTreeMap<Origin, TrimPoint>,
    ages: Ages,
    pub cutoffs: BTreeMap<Origin, Cutoffs>,
    /// In the epoch lane: the same as `ages`, for each age in milliseconds that some topic is kept for.
    topic_ages: BTreeMap<u64, Ages>,
}

/// How far applications have trimmed a lane's shards, in each origin's stream.
pub(crate) type ExplicitCutoffs = BTreeMap<Origin, BTreeMap<Shard, Stamp>>;

#[derive(Clone, Debug, Wire)]
pub(crate) enum RetentionChange {
    Trim(Origin, TrimPoint),
    Age(Ages),
    Cutoffs(Origin, Cutoffs),
    /// The default stops the counting of that age.
    TopicAge(u64, Ages),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct TrimPoint {
    pub trim: Trim,
    /// The first so many regions of the cluster file had all that it drops. A later one joined too late.
    regions: u8,
}

/// A place in the region's order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
struct Horizon {
    /// Local entries are before it up to this stamp.
    stamp: Stamp,
    /// Remote entries are before it if these admit them.
    links: Links,
}

/// In the epoch lane: how old the region's entries are at the least. Only time that a head saw pass is counted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Ages {
    expired: Horizon,
    /// Oldest first.
    samples: Vec<AgeSample>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
struct AgeSample {
    horizon: Horizon,
    age_ms: u64,
}

/// What a head tells the epoch lane.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Usage {
    closed: Epoch,
    newest_entry: Epoch,
    /// Empty without `retain_bytes`.
    sizes: Sizes,
}

/// What the epoch lane tells each head.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Horizons {
    /// All before it is older than `retain_age`.
    age: Horizon,
    /// The region has `retain_bytes` from here on.
    size: Place,
    /// None if every topic has the cluster's retention.
    topics: Option<TopicHorizons>,
}

/// Where one member's part of a stream begins, while the lane has committed no trim of it.
#[derive(Clone, Debug, Wire)]
pub(crate) struct Holding {
    origin: Origin,
    first: Index,
    /// What version 0.2 trimmed on this disk.
    trim: Trim,
}

/// Between a lane's head and the nodes that hold its records.
#[derive(Clone, Debug, Wire)]
pub(crate) enum RetentionMessage {
    /// To the head: another region trimmed this before ours joined the cluster.
    Missed(Origin, Box<TrimPoint>),
    /// To the head: the same, for single shards.
    MissedCutoffs(Origin, Box<Cutoffs>),
    /// From a head that lacks the oldest records, and so cannot work out the next trim itself.
    Survey(Box<SurveyRequest>),
    Surveyed(Origin, Box<Trim>),
    /// From a head, about records that it lacks.
    QuerySizes {
        origin: Origin,
        first: Index,
        last: Index,
    },
    Sizes(Origin, Vec<HeldRange>),
    QueryHoldings,
    Holdings(Vec<Holding>),
}

/// Asks for the furthest trim of a stream that is within a limit.
#[derive(Clone, Debug, Wire)]
pub(crate) struct SurveyRequest {
    pub origin: Origin,
    /// The trim so far.
    pub trimmed: Index,
    stamp: Stamp,
    links: Option<Links>,
    /// The records that no region has.
    lost: Vec<Damage>,
}

impl SurveyRequest {
    pub fn begin(&self, host: &mut Host, log: &Log) {
        if !has_uncommitted_trim(host, log, self.origin) {
            // Only lost records are passed over, so that a trim otherwise says exactly which shards lost entries.
            let stream = Stream { lane: log.lane, origin: self.origin };
            let is_lost = |gap: &RangeInclusive<Index>| {
                self.lost.iter().any(|lost| lost.first <= *gap.start() && *gap.end() <= lost.last)
            };
            let gaps_through = host.store.gaps(stream).take_while(is_lost).last().map_or(0, |gap| *gap.end());
            host.store
                .request_survey(stream, TrimLimit { stamp: self.stamp, links: self.links, gaps_through });
        }
    }
}

impl RetentionState {
    pub fn apply(&mut self, change: RetentionChange) {
        match change {
            RetentionChange::Trim(origin, point) => drop(self.trims.insert(origin, point)),
            RetentionChange::Age(ages) => self.ages = ages,
            RetentionChange::Cutoffs(origin, change) => self.cutoffs.entry(origin).or_default().raise(change),
            RetentionChange::TopicAge(age_ms, ages) if ages == Ages::default() => {
                drop(self.topic_ages.remove(&age_ms))
            }
            RetentionChange::TopicAge(age_ms, ages) => drop(self.topic_ages.insert(age_ms, ages)),
        }
    }

    /// What holds in a restored region, whatever point it is restored to.
    pub fn for_manifest(&self) -> Self {
        let mut state = Self { ages: Ages::default(), topic_ages: BTreeMap::new(), ..self.clone() };
        state.cutoffs.values_mut().for_each(|cutoffs| cutoffs.shards.clear());
        state
    }

    pub fn explicit_cutoffs(&self) -> ExplicitCutoffs {
        let trimmed = self.cutoffs.iter().filter(|(_, cutoffs)| !cutoffs.shards.is_empty());
        trimmed.map(|(origin, cutoffs)| (*origin, cutoffs.shards.clone())).collect()
    }

    pub fn raise_explicit_cutoffs(&mut self, cutoffs: ExplicitCutoffs) {
        for (origin, shards) in cutoffs {
            self.apply(RetentionChange::Cutoffs(origin, Cutoffs { shards, ..Cutoffs::default() }));
        }
    }

    /// For each origin, the last record dropped.
    pub fn trimmed(&self) -> Vec<(Origin, Summary)> {
        self.trims.iter().map(|(origin, point)| (*origin, point.trim.through)).collect()
    }

    pub fn trimmed_through(&self, origin: Origin) -> Index {
        self.trims.get(&origin).map_or(0, |point| point.trim.index())
    }

    /// The trim, if it took the record at `index` without waiting for `region`.
    pub fn missed_by(&self, region: Origin, origin: Origin, index: Index) -> Option<&TrimPoint> {
        self.trims.get(&origin).filter(|point| region.0 >= point.regions && index <= point.trim.index())
    }
}

/// Lets the store drop what a lane has committed to trimming.
pub(crate) fn apply_trims(host: &mut Host, lane: Lane, trims: &BTreeMap<Origin, TrimPoint>) {
    for (&origin, point) in trims {
        host.store.apply_trim(Stream { lane, origin }, &point.trim);
    }
}

/// Whether the disk lacks records that the lane has not trimmed, and takes them to be trimmed.
pub(crate) fn has_uncommitted_trim(host: &Host, log: &Log, origin: Origin) -> bool {
    host.store.trim(Stream { lane: log.lane, origin }).index() > log.trimmed_through(origin)
}

/// For a member that is up to date: turns what only its own disk has trimmed into a gap to be refilled.
/// Returns whether that must wait, since the lane has yet to commit any trim of the stream.
pub(crate) fn undo_uncommitted_trims(host: &mut Host, log: &Log) -> bool {
    let mut is_undecided = false;
    for origin in host.cluster.origins() {
        if has_uncommitted_trim(host, log, origin) {
            let Some(point) = log.state.retention.0.trims.get(&origin) else {
                is_undecided = true;
                continue;
            };
            tracing::warn!(lane = %log.lane, %origin, "this disk trimmed more than its lane; refilling it");
            host.store.lower_trim(Stream { lane: log.lane, origin }, &point.trim);
        }
    }
    is_undecided
}

pub(crate) fn holdings(host: &Host, lane: Lane) -> Vec<Holding> {
    let holding = |origin| {
        let stream = Stream { lane, origin };
        let first = host.store.first_held(stream).unwrap_or(Index::MAX);
        Holding { origin, first, trim: host.store.trim(stream).clone() }
    };
    host.cluster.origins().map(holding).collect()
}

/// The head's part: it decides the lane's trims.
#[derive(Debug)]
pub(crate) struct Trimmer {
    lane: Lane,
    /// No entry before it is to be kept, on any lane. It only rises.
    horizon: Place,
    /// The horizons of the topics that have a retention of their own, and of all other shards, as last heard.
    by_topic: Option<(TopicHorizons, Place)>,
    is_survey_due: bool,
    reported: Usage,
    /// At the epoch lane: what each lane last reported, and whether any of it is new.
    usages: BTreeMap<Lane, Usage>,
    has_new_usage: bool,
    size_horizon: SizeHorizon,
    /// At the epoch lane: the region's horizons by age and by size, as it last told the lanes.
    sent: (Horizon, Place),
    /// At the epoch lane: the ages that topics are kept for.
    topic_ages: BTreeSet<Duration>,
    /// At the epoch lane: up to when each of those has been counted. None stands for `retain_age`.
    aged_at: BTreeMap<Option<Duration>, Time>,
    holdings: BTreeMap<NodeId, Vec<Holding>>,
    elsewhere: SizesElsewhere,
}

impl Trimmer {
    pub fn new(host: &Host, lane: Lane) -> Self {
        Self {
            lane,
            sent: Default::default(),
            topic_ages: BTreeSet::new(),
            aged_at: [(None, host.now)].into(),
            horizon: Place::default(),
            by_topic: None,
            is_survey_due: false,
            reported: Usage::default(),
            usages: BTreeMap::new(),
            has_new_usage: false,
            size_horizon: SizeHorizon::new(host),
            holdings: BTreeMap::new(),
            elsewhere: SizesElsewhere::default(),
        }
    }

    pub fn tick(&mut self, host: &mut Host, log: &Log, pen: &mut Pen) {
        self.decide_first_trims(host, log, pen);
        let (retain_age, retain_bytes) = (host.store.options().retain_age, host.store.options().retain_bytes);
        let is_epoch_lane = self.lane == host.layout.epoch_lane();
        if is_epoch_lane && host.is_beat(TRIM_INTERVAL) {
            self.topic_ages = topic_ages(&log.state);
            self.aged_at.retain(|age, _| age.is_none_or(|age| self.topic_ages.contains(&age)));
            drop_unused_ages(host, pen, &self.topic_ages);
        }
        if retain_age.is_none()
            && retain_bytes.is_none()
            && self.topic_ages.is_empty()
            && self.by_topic.is_none()
        {
            return;
        }
        for origin in host.cluster.origins() {
            if let Some(trim) = host.store.take_survey(Stream { lane: self.lane, origin }) {
                self.handle_surveyed(host, pen, origin, trim);
            }
        }
        if is_epoch_lane {
            self.count_ages(host, pen, retain_age);
            self.send_horizons(host, log, retain_bytes);
        }
        if !std::mem::take(&mut self.is_survey_due) && !host.is_beat(TRIM_INTERVAL) {
            return;
        }
        let mut sizes = Sizes::default();
        if retain_bytes.is_some() {
            self.elsewhere.query(host, log, pen.generation);
            sizes = Sizes::measure(host, self.lane, &self.elsewhere);
        }
        self.send_usage(host, sizes);

        if let Some((topics, default)) = &self.by_topic {
            topics.commit(host, pen, default);
        }
        self.request_surveys(host, log, pen.generation, self.horizon);
    }

    fn request_surveys(&self, host: &mut Host, log: &Log, generation: Generation, mut horizon: Place) {
        let trimmed_links = host.store.trim(host.local(self.lane)).through.links;
        horizon.merge(&place_at(host.origin, Stamp::ZERO, &trimmed_links));
        let shipped = Neighbours::shipped(host);
        for origin in host.cluster.origins() {
            let links = (origin == host.origin).then(|| links_before(origin, &horizon));
            let stamp = horizon[origin].min(Stamp::end_of(shipped[origin]));
            if stamp.epoch() == Epoch(0) {
                continue;
            }
            let stream = Stream { lane: self.lane, origin };
            let lost = host.damaged.get(&self.lane).into_iter().flatten().filter(|it| it.stream == stream);
            let (trimmed, lost) = (log.trimmed_through(origin), lost.copied().collect::<Vec<_>>());
            let next = lost.iter().find(|it| it.first <= trimmed + 1).map_or(trimmed, |it| it.last) + 1;
            let request = Box::new(SurveyRequest { origin, trimmed, stamp, links, lost });
            request.begin(host, log);
            if !host.store.holds(stream, next..=next) {
                for node in RangeMap::holders(host, stream, next) {
                    log.tell(
                        host,
                        node,
                        generation,
                        Kind::Retention(RetentionMessage::Survey(request.clone())),
                    );
                }
            }
        }
    }

    pub fn handle(&mut self, host: &Host, pen: &mut Pen, from: NodeId, message: RetentionMessage) {
        match message {
            RetentionMessage::Missed(origin, point) => self.handle_missed(host, pen, origin, *point),
            RetentionMessage::MissedCutoffs(origin, missed) => {
                tracing::info!(lane = %self.lane, %origin, "entries were trimmed before this region could copy them");
                raise_shards(host, pen, origin, missed.shards.into_iter());
            }
            RetentionMessage::Surveyed(origin, trim) => self.handle_surveyed(host, pen, origin, *trim),
            RetentionMessage::Sizes(origin, parts) => self.elsewhere.handle_sizes(origin, parts),
            RetentionMessage::Holdings(holdings) => self.handle_holdings(from, holdings),
            RetentionMessage::Survey(_)
            | RetentionMessage::QuerySizes { .. }
            | RetentionMessage::QueryHoldings => {}
        }
    }

    fn handle_surveyed(&self, host: &Host, pen: &mut Pen, origin: Origin, trim: Trim) {
        self.commit_trim(host, pen, origin, TrimPoint { trim, regions: host.cluster.regions.len() as u8 });
    }

    fn commit_trim(&self, host: &Host, pen: &mut Pen, origin: Origin, point: TrimPoint) {
        let before = pen.state.retention.0.trims.get(&origin);
        if before.is_none_or(|before| before.trim.index() < point.trim.index()) {
            let Summary { position, clock, entries, .. } = point.trim.through;
            tracing::debug!(lane = %self.lane, %origin, through = position.index, %clock, entries, "trimming");
            pen.change(host, Change::Retention(Box::new(RetentionChange::Trim(origin, point))));
        }
    }

    fn count_ages(&mut self, host: &Host, pen: &mut Pen, retain_age: Option<Duration>) {
        let topic_ages = self.topic_ages.iter().map(|age| (Some(*age), *age));
        for (topic_age, age) in retain_age.map(|age| (None, age)).into_iter().chain(topic_ages) {
            let aged_at = self.aged_at.entry(topic_age).or_insert(host.now);
            if host.now - *aged_at < (age / SAMPLES_PER_AGE).min(MAX_AGE_INTERVAL) {
                continue;
            }
            let (elapsed, state) = (host.now - std::mem::replace(aged_at, host.now), &pen.state.retention);
            let before = match topic_age {
                None => state.ages.clone(),
                Some(age) => state.topic_ages.get(&age_ms(age)).cloned().unwrap_or_default(),
            };
            let change = match (self.aged(host, before.clone(), age, elapsed), topic_age) {
                (ages, _) if ages == before => continue,
                (ages, None) => RetentionChange::Age(ages),
                (ages, Some(age)) => RetentionChange::TopicAge(age_ms(age), ages),
            };
            pen.change(host, Change::Retention(Box::new(change)));
        }
    }

    /// Samples the order if it has new entries, and ages the samples. An idle region stops once all have expired.
    fn aged(&self, host: &Host, mut ages: Ages, retain_age: Duration, elapsed: Duration) -> Ages {
        let spacing = retain_age / SAMPLES_PER_AGE;
        ages.samples
            .iter_mut()
            .for_each(|it| it.age_ms = it.age_ms.saturating_add(elapsed.as_millis() as u64));
        let is_as_old = |sample: &AgeSample, age: Duration| Duration::from_millis(sample.age_ms) >= age;
        let expired = ages.samples.extract_if(.., |sample| is_as_old(sample, retain_age)).last();
        ages.expired = expired.map_or(ages.expired, |sample| sample.horizon);

        let closed = |lane| self.usages.get(&lane).map_or(Epoch(0), |usage| usage.closed);
        let epoch = host.layout.all_lanes().map(closed).min().unwrap_or_default();
        let newest_entry = self.usages.values().map(|usage| usage.newest_entry).max().unwrap_or_default();
        let (links, last) =
            (host.tip(self.lane).links, ages.samples.last().map_or(ages.expired, |it| it.horizon));
        let has_news = newest_entry.min(epoch) > last.stamp.epoch() || links != last.links;
        if has_news && ages.samples.last().is_none_or(|sample| is_as_old(sample, spacing)) {
            let horizon = Horizon { stamp: Stamp::end_of(epoch).max(last.stamp), links };
            ages.samples.push(AgeSample { horizon, age_ms: 0 });
        }
        ages
    }

    fn send_usage(&mut self, host: &mut Host, sizes: Sizes) {
        let Summary { closed, newest_entry, .. } = *host.tip(self.lane);
        let usage = Usage { closed, newest_entry, sizes };
        if usage != self.reported || host.is_beat(RESEND_INTERVAL) {
            host.tell_head(host.layout.epoch_lane(), HeadMessage::Usage(self.lane, Box::new(usage.clone())));
            self.reported = usage;
        }
    }

    pub fn handle_usage(&mut self, host: &Host, lane: Lane, mut usage: Usage) {
        if self.lane == host.layout.epoch_lane() && lane <= self.lane {
            self.size_horizon.handle_sizes(lane, std::mem::take(&mut usage.sizes));
            self.usages.insert(lane, usage);
            self.has_new_usage = true;
        }
    }

    pub fn handle_answer(&mut self, host: &mut Host, ticket: Ticket, answer: Answer) {
        self.size_horizon.handle_answer(host, ticket, answer);
        self.has_new_usage = true;
    }

    fn send_horizons(&mut self, host: &mut Host, log: &Log, retain_bytes: Option<u64>) {
        if let Some(bytes) = retain_bytes.filter(|_| std::mem::take(&mut self.has_new_usage)) {
            self.size_horizon.advance(host, bytes);
        }
        let (age, size) = (log.state.retention.0.ages.expired, self.size_horizon.place);
        let has_moved = std::mem::replace(&mut self.sent, (age, size)) != (age, size);
        // The epoch lane has no topic's entries, and no reader takes admissions from it.
        self.handle_horizons(host, Horizons { age, size, topics: None });
        let is_due = match self.topic_ages.is_empty() {
            true => host.is_beat(RESEND_INTERVAL) && self.sent != Default::default(),
            false => host.is_beat(TRIM_INTERVAL),
        };
        if has_moved || is_due {
            let mut topics = TopicHorizons::for_each_lane(host, &log.state).map(Vec::into_iter);
            for lane in (0..host.layout.lanes).map(Lane) {
                let topics = topics.as_mut().and_then(Iterator::next);
                host.tell_head(lane, HeadMessage::Horizons(Box::new(Horizons { age, size, topics })));
            }
        }
    }

    pub fn handle_horizons(&mut self, host: &Host, Horizons { age, size, topics }: Horizons) {
        let (options, before) = (host.store.options(), self.horizon);
        let Horizon { stamp, links } = options.retain_age.map(|_| age).unwrap_or_default();
        let mut default = place_at(host.origin, stamp, &links);
        default.merge(&options.retain_bytes.map(|_| size).unwrap_or_default());
        self.horizon.merge(&topics.as_ref().map_or(default, |topics| default.lowest(&topics.lowest)));
        self.by_topic = topics.map(|topics| (topics, default));
        self.is_survey_due |= self.horizon != before;
    }

    /// A new region can never have what the others trimmed before it joined, so it commits that loss as its
    /// own trim. What it has admitted is on its own replicas, and no source's word takes that.
    fn handle_missed(&self, host: &Host, pen: &mut Pen, origin: Origin, point: TrimPoint) {
        let (copied, missed) = (host.store.tip(Stream { lane: self.lane, origin }), &point.trim.through);
        if origin != host.origin
            && copied.position.index < missed.position.index
            && copied.closed >= pen.links()[origin]
        {
            reached!("a copy began after its source's trim");
            tracing::info!(lane = %self.lane, %origin, missed.entries, "entries were trimmed before this region joined");
            self.commit_trim(host, pen, origin, point);
        }
    }

    fn handle_holdings(&mut self, from: NodeId, holdings: Vec<Holding>) {
        self.holdings.insert(from, holdings);
    }

    /// In version 0.2 each disk trimmed by itself. The lane's first trim is the furthest of those that drops
    /// nothing that any member still has.
    fn decide_first_trims(&mut self, host: &mut Host, log: &Log, pen: &mut Pen) {
        let is_undecided = |pen: &Pen, origin| !pen.state.retention.0.trims.contains_key(&origin);
        let is_open = |origin| is_undecided(pen, origin) && has_uncommitted_trim(host, log, origin);
        if self.holdings.is_empty() && !host.cluster.origins().any(is_open) {
            return;
        }
        self.holdings.insert(host.me.node, holdings(host, self.lane));
        let members = host.map.placement(self.lane).into_iter().flat_map(|placement| placement.nodes());
        let silent: Vec<_> = members.filter(|node| !self.holdings.contains_key(node)).collect();
        if !silent.is_empty() {
            for node in silent {
                log.tell(host, node, pen.generation, Kind::Retention(RetentionMessage::QueryHoldings));
            }
            return;
        }
        let holdings = std::mem::take(&mut self.holdings);
        for origin in host.cluster.origins() {
            let of_origin = || holdings.values().flatten().filter(|holding| holding.origin == origin);
            if is_undecided(pen, origin) && of_origin().any(|holding| holding.trim.index() > 0) {
                let first = of_origin().map(|holding| holding.first).min().unwrap_or(0);
                let lost = of_origin().map(|holding| &holding.trim).filter(|trim| trim.index() < first);
                let trim = lost.max_by_key(|trim| trim.index()).cloned().unwrap_or_default();
                // Version 0.2 dropped records without entries whether or not they had been copied.
                self.commit_trim(host, pen, origin, TrimPoint { trim, regions: 0 });
            }
        }
    }
}
