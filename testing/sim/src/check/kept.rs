//! Promise 10: what should be kept is kept.
//!
//! Whether an entry may go is worked out here from the true time, the true logs and the settings, and
//! never from what a server has decided. Every trim on every disk is held to that as it happens, and so
//! is every reader that is told "trimmed". Once the cluster has healed, every other entry must be on a full
//! set of nodes, and be read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use sennit_protocol::Server;
use sennit_protocol::stored::settings_in;
use sennit_storage::Store;
use sennit_wire::{
    Bookmark, Cutoffs, Epoch, EpochVector, Index, Lane, Layout, NodeId, Origin, PerOrigin, Record,
    RegionSettings, Retain, Shard, ShardSet, Stamp, Stream, StreamState, Time, TopicDefinition, TopicId,
    Wire,
};

use crate::{AppendId, ReaderId, World};

pub struct Kept {
    layout: Layout,
    /// Each region's settings, by its true log, and since when.
    settings: BTreeMap<Origin, Vec<(Time, RegionSettings)>>,
    /// The settings that the operator has asked each region for.
    pub wanted_settings: Vec<(Origin, RegionSettings)>,
    streams: BTreeMap<Stream, Vec<Committed>>,
    admissions: BTreeMap<Origin, Vec<Admission>>,
    /// How far each region's monotonic clocks have been made to leap. Its servers cannot tell that from time.
    leaps: BTreeMap<Origin, Duration>,
    /// Each retention that a topic has had in a region, by the region's true log, and since when.
    retentions: BTreeMap<(Origin, TopicId), Vec<(Time, Retain)>>,
    /// Each retention that some client has asked for.
    wanted: BTreeSet<(TopicId, Retain)>,
    pub trims: Vec<Trim>,
    /// The entries that some node's cutoff has passed, and that have been judged for that.
    cut: BTreeSet<(Origin, Shard, Stamp)>,
}

/// A trim that some client has begun.
#[derive(Debug)]
pub struct Trim {
    pub region: Origin,
    shards: Vec<Shard>,
    before: Bookmark,
    /// The region's end as it began. It need take nothing that came later.
    pub end: PerOrigin<Stamp>,
    /// It must be refused, and change nothing.
    pub is_beyond_end: bool,
    pub is_acknowledged: bool,
}

impl Trim {
    pub fn covers(&self, Entry { shard, stamp, .. }: &Entry) -> bool {
        !self.is_beyond_end
            && self.shards.contains(shard)
            && self.before.place_on(*shard, stamp.origin()) >= Some(*stamp)
    }
}

struct Committed {
    at: Time,
    /// The size of the stream before this record.
    offset: u64,
    record: Record,
}

struct Admission {
    at: Time,
    epoch: Epoch,
    deps: EpochVector,
}

#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub id: AppendId,
    pub shard: Shard,
    pub stamp: Stamp,
    pub time_ms: u64,
    pub committed_at: Time,
    /// Its record's.
    pub index: Index,
}

impl Committed {
    fn entries(&self) -> impl Iterator<Item = Entry> {
        self.record.chunks().filter(|run| !run.shard.is_reserved()).flat_map(move |run| {
            run.entries().flatten().map(move |entry| Entry {
                id: AppendId::in_run(run.shard, &entry),
                time_ms: entry.time_ms,
                shard: run.shard,
                stamp: entry.stamp,
                committed_at: self.at,
                index: self.record.index(),
            })
        })
    }

    fn end(&self) -> u64 {
        self.offset + self.record.plain_bytes() as u64
    }
}

impl Kept {
    pub fn new(layout: Layout) -> Self {
        let (settings, streams, admissions, leaps, retentions, wanted, trims, cut) = Default::default();
        let wanted_settings = Vec::new();
        Self { layout, settings, wanted_settings, streams, admissions, leaps, retentions, wanted, trims, cut }
    }

    pub fn record_committed(&mut self, at: Time, record: &Record) {
        let (stream, StreamState { clock, deps, .. }) = (record.header().stream, *record.stream_state());
        let (log, epoch) = (self.streams.entry(stream).or_default(), clock.epoch());
        log.push(Committed { at, offset: log.last().map_or(0, Committed::end), record: record.clone() });
        let admissions = self.admissions.entry(stream.origin).or_default();
        if stream.lane == self.layout.epoch_lane() && admissions.last().is_none_or(|last| last.deps != deps) {
            admissions.push(Admission { at, epoch, deps });
        }
        if let Some(settings) =
            (stream.lane == self.layout.epoch_lane()).then(|| settings_in(record)).flatten()
        {
            let is_wanted = self.wanted_settings.contains(&(stream.origin, settings.clone()));
            assert!(is_wanted, "nobody asked for a region's settings: {settings:?}");
            self.settings.entry(stream.origin).or_default().push((at, settings));
        }
        for entry in record
            .chunks()
            .filter(|run| run.shard == Shard::CATALOGUE)
            .flat_map(|run| run.entries())
            .flatten()
            // The others are claims to writers' names.
            .filter(|entry| entry.data[0] != 0)
        {
            let definition =
                TopicDefinition::from_bytes(entry.data.to_vec().into()).expect("it is a definition");
            let (topic, retain) = (definition.validate().expect("it is sound"), definition.retain());
            // A program on the real SDK tells the world nothing, and its topics have the default.
            let is_untold = self.wanted.iter().all(|(of, _)| *of != topic);
            let is_wanted =
                |choice| self.wanted.contains(&(topic, choice)) || (is_untold && choice == Retain::Default);
            let choices = || definition.retention.choices();
            assert!(
                choices().all(is_wanted) && choices().reduce(Retain::longer) == Some(retain),
                "nobody asked for a retention: {definition:?}"
            );
            self.retentions.entry((stream.origin, topic)).or_default().push((at, retain));
        }
    }

    pub fn record_retention_wanted(&mut self, topic: TopicId, retain: Retain) {
        self.wanted.insert((topic, retain));
    }

    /// Whether clients have asked for more than one retention for the topic.
    pub fn has_rival_retentions(&self, topic: TopicId) -> bool {
        self.wanted.iter().filter(|(of, _)| *of == topic).count() > 1
    }

    /// Returns its number.
    pub fn record_trim(&mut self, region: Origin, sets: &[ShardSet], before: Bookmark) -> usize {
        let mut end = PerOrigin::default();
        let deps =
            self.admissions.get(&region).and_then(|it| it.last()).map(|it| it.deps).unwrap_or_default();
        deps.iter().for_each(|(origin, epoch)| end[origin] = Stamp::end_of(epoch));
        let local = self.streams.iter().filter(|(stream, _)| stream.origin == region);
        end[region] = local
            .filter_map(|(_, log)| Some(log.last()?.record.stream_state().clock))
            .max()
            .unwrap_or_default();
        let is_beyond_end = before.began[region] > Stamp::end_of(end[region].epoch());
        let shards = sets.iter().flat_map(|set| set.known_shards()).collect();
        self.trims.push(Trim { region, shards, before, end, is_beyond_end, is_acknowledged: false });
        self.trims.len() - 1
    }

    /// Each topic's present retention.
    pub fn retentions_in(&self, region: Origin) -> BTreeMap<TopicId, Retain> {
        let own = self.retentions.iter().filter(|((of, _), _)| *of == region);
        own.filter_map(|((_, topic), changes)| Some((*topic, changes.last()?.1))).collect()
    }

    pub fn record_leap(&mut self, region: Origin, by: Duration) {
        *self.leaps.entry(region).or_default() += by;
    }

    pub fn may_go(&self, now: Time, region: Origin, entry: &Entry) -> bool {
        self.trims.iter().any(|trim| trim.region == region && trim.covers(entry))
            || self.may_expire(now, region, entry)
    }

    /// Whether the entry has expired in the region, under a retention while that was in force.
    pub fn may_expire(&self, now: Time, region: Origin, entry: &Entry) -> bool {
        let changes = entry.shard.topic().and_then(|topic| self.retentions.get(&(region, topic)));
        let changes = changes.map_or(&[(Time(0), Retain::Default)][..], |it| it);
        let ends = changes.iter().skip(1).map(|(since, _)| *since).chain([now]);
        changes.iter().zip(ends).any(|((since, retain), end)| match retain {
            Retain::Default => self.has_expired_in_region(*since..end, region, entry),
            Retain::For(age) => self.has_expired(end, region, entry, Some(*age), None),
            Retain::Forever => false,
        })
    }

    /// Whether the entry expired under one of the region's settings that were in force during this time.
    fn has_expired_in_region(&self, during: Range<Time>, region: Origin, entry: &Entry) -> bool {
        let changes = self.settings.get(&region).map_or(&[][..], |it| it);
        let ends = changes.iter().skip(1).map(|(since, _)| during.end.min(*since)).chain([during.end]);
        changes.iter().zip(ends).any(|((since, settings), end)| {
            during.start.max(*since) <= end
                && self.has_expired(end, region, entry, settings.retain_age(), settings.retain_bytes)
        })
    }

    /// Whether the entry was old enough in the region by then, or had enough of the region's log after it.
    fn has_expired(
        &self,
        now: Time,
        region: Origin,
        entry: &Entry,
        max_age: Option<Duration>,
        max_bytes: Option<u64>,
    ) -> bool {
        let (origin, admissions) =
            (entry.stamp.origin(), self.admissions.get(&region).map_or(&[][..], |it| it));
        let admitting = admissions.partition_point(|it| it.deps[origin] < entry.stamp.epoch());
        let (since, place) = match admissions.get(admitting) {
            _ if origin == region => (entry.committed_at, entry.stamp),
            Some(admission) => (admission.at, Stamp::start_of(admission.epoch)),
            None => return false,
        };
        if now < since {
            return false;
        }
        let age = now - since + self.leaps.get(&region).copied().unwrap_or_default();
        // Inside an admission, the region's order is that of the stamps.
        let through = admissions.partition_point(|it| it.epoch <= place.epoch());
        let admitted = |count: usize, origin| {
            Stamp::end_of(admissions[..count].last().map_or(Epoch(0), |it| it.deps[origin]))
        };
        let bytes_after = |(stream, log): (&Stream, &Vec<Committed>)| {
            let first = match stream.origin {
                it if it == region => place,
                it if origin == region => admitted(through, it),
                it => entry.stamp.clamp(admitted(admitting, it), admitted(through, it)),
            };
            let log = &log[..log.partition_point(|it| it.at <= now)];
            let first = log.get(log.partition_point(|it| it.record.stream_state().clock < first));
            first.zip(log.last()).map_or(0, |(first, last)| last.end() - first.offset)
        };
        max_age.is_some_and(|limit| age >= limit)
            || max_bytes.is_some_and(|limit| self.streams.iter().map(bytes_after).sum::<u64>() >= limit)
    }

    /// The node's trim of the stream has moved from `before` to `through`.
    pub fn judge_trim(
        &self,
        now: Time,
        (node, region): (NodeId, Origin),
        stream: Stream,
        before: u64,
        through: u64,
    ) {
        let dropped = self.streams[&stream].get(before as usize..through as usize).unwrap_or_default();
        if let Some(entry) =
            dropped.iter().flat_map(Committed::entries).find(|it| !self.may_go(now, region, it))
        {
            panic!(
                "T6: an entry was trimmed that retention must keep: n{node} dropped {entry:?} of {stream:?}"
            );
        }
    }

    /// The node's cutoffs of the stream have changed.
    pub fn judge_cutoffs(
        &mut self,
        now: Time,
        (node, region): (NodeId, Origin),
        stream: Stream,
        cutoffs: &Cutoffs,
    ) {
        let passed = self.entries_in(stream, 1..=Index::MAX).filter(|it| it.stamp <= cutoffs.of(it.shard));
        for entry in passed.filter(|it| !self.cut.contains(&(region, it.shard, it.stamp))).collect::<Vec<_>>()
        {
            assert!(
                self.may_go(now, region, &entry),
                "T1: a cutoff passed an entry that must be kept: n{node} dropped {entry:?}"
            );
            self.cut.insert((region, entry.shard, entry.stamp));
        }
    }

    /// A reader of `shards`, with all that it wanted up to `place`, has been told that entries are gone.
    pub fn judge_told_trimmed(&self, now: Time, region: Origin, shards: &[Shard], place: Option<&Bookmark>) {
        let place_of = |it: &Entry| place.and_then(|place| place.place_on(it.shard, it.stamp.origin()));
        let is_wanted = |it: &Entry| shards.contains(&it.shard) && Some(it.stamp) > place_of(it);
        assert!(
            self.entries().any(|entry| is_wanted(&entry) && self.may_go(now, region, &entry)),
            "a reader was told \"trimmed\" of entries that retention must keep: shards {shards:?} after {place:?}"
        );
    }

    /// An entry's place in a region's order. One that is not admitted comes last.
    pub fn order(&self, region: Origin, stamp: Stamp) -> (Epoch, Stamp) {
        let admissions = self.admissions.get(&region).map_or(&[][..], |it| it);
        let admitting =
            admissions.get(admissions.partition_point(|it| it.deps[stamp.origin()] < stamp.epoch()));
        let remote = admitting.map_or(Epoch(u64::MAX), |admission| admission.epoch);
        (if stamp.origin() == region { stamp.epoch() } else { remote }, stamp)
    }

    pub fn entries_in(&self, stream: Stream, records: RangeInclusive<Index>) -> impl Iterator<Item = Entry> {
        let log = self.streams.get(&stream).into_iter().flatten().skip(*records.start() as usize - 1);
        log.take_while(move |it| records.contains(&it.record.index())).flat_map(Committed::entries)
    }

    /// An atomic entry comes once for each of its shards.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        self.streams.values().flatten().flat_map(Committed::entries)
    }
}

/// A read of a settled cluster has reached its end. From the oldest entry it must have had all that may not
/// go, and from the beginning everything.
pub fn judge_read(world: &World, reader: ReaderId) {
    let (reading, kept) = (world.reading(reader), &world.checks.kept);
    let region = world.home_of(reading.session);
    // A destroyed region's last records can arrive, and be admitted, after the read began.
    let delivered = BTreeSet::from_iter(&reading.delivered);
    // An append whose outcome was unknown can still be committed while the read is under way.
    let admissions = kept.admissions.get(&region).into_iter().flatten();
    let admitted = admissions.rev().find(|it| it.at < reading.began_at).map(|it| it.deps).unwrap_or_default();
    let is_owed = |entry: &Entry| {
        reading.ids.contains(&entry.shard)
            && entry.committed_at < reading.began_at
            && (entry.stamp.origin() == region || entry.stamp.epoch() <= admitted[entry.stamp.origin()])
            && !(reading.from_oldest && kept.may_go(world.now(), region, entry))
    };
    if let Some(entry) = kept.entries().find(|entry| !delivered.contains(&entry.id) && is_owed(entry)) {
        panic!("an entry that should be kept was not read: {reader:?} in region {region} lacks {entry:?}");
    }
}

/// How many of the stream's records the region has committed, or needs for what it has admitted.
pub fn owed_records(world: &World, region: Origin, stream: Stream) -> u64 {
    let (records, admitted) =
        (world.checks.commits.records(stream), world.checks.admissions.admitted_by(region));
    match admitted[stream.origin] {
        _ if stream.origin == region => records.len() as u64,
        Epoch(0) => 0,
        // X2: no region needs a child's records from before its origin's split.
        epoch if world.layout().first_epoch(stream).is_none_or(|first| first > epoch) => 0,
        epoch => {
            records.len().min(records.partition_point(|record| record.stream_state().closed < epoch) + 1)
                as u64
        }
    }
}

/// The first record that the region has committed or admitted, that its lane's head has not trimmed, and that is neither
/// in the bucket nor on as many running nodes as it should be. `counts` says whether a node stands for a copy of a record.
pub fn short_record(
    world: &World,
    (region, head): (Origin, NodeId),
    stream: Stream,
    counts: impl Fn(NodeId, &Server, u64) -> bool,
) -> Option<u64> {
    let nodes = world.nodes_of(region);
    let servers = || nodes.iter().filter_map(|node| Some((*node, world.server(*node)?)));
    let wanted = usize::from(world.shape.tuning.replicas).min(nodes.len());
    let first = world.server(head).map_or(0, |head| head.store().trim(stream).index());
    let first = first.max(world.checks.archives.archived(region, stream)) + 1;
    // The number of copies can fall only where some node's range ends.
    let ends = servers().flat_map(|(_, server)| {
        let tail = server.store().tail(stream.lane).map(Record::index);
        server.store().held(stream).map(|range| *range.end()).chain(tail)
    });
    let owed = first..=owed_records(world, region, stream);
    let starts = ends.map(|end| end + 1).chain([first]).filter(|index| owed.contains(index));
    starts.filter(|index| servers().filter(|(node, it)| counts(*node, it, *index)).count() < wanted).min()
}

/// The first record of the lane that fewer nodes would give to a reader than should.
pub fn unserved_record(world: &World, (region, head): (Origin, NodeId), lane: Lane) -> Option<String> {
    world.cluster.origins().map(|origin| Stream { lane, origin }).find_map(|stream| {
        let serves = |_, server: &Server, index| {
            server.is_verified(lane) && server.store().holds(stream, index..=index)
        };
        let index = short_record(world, (region, head), stream, serves)?;
        Some(format!("a record is short of a copy: {index} of {stream:?} in region {region}"))
    })
}

/// The first node that differs from its lane's head about what is gone. Every trim is judged as it moves, so in a
/// [healthy](super::health) cluster none means that each entry that must be kept has all of its copies.
pub fn obstacle(world: &World) -> Option<String> {
    world.regions().into_iter().find_map(|region| {
        let admitted = world.checks.admissions.admitted_by(region);
        let lanes = world.layout().all_lanes();
        let mut streams =
            lanes.flat_map(|lane| world.cluster.origins().map(move |origin| Stream { lane, origin }));
        streams.find_map(|stream| {
            let replicas = world.replicas(region, stream.lane);
            let stores = || replicas.iter().filter_map(|node| Some((node, world.server(*node)?.store())));
            let (_, head) = stores().next()?;
            let holders = world
                .nodes_of(region)
                .into_iter()
                .filter_map(|node| Some((node, world.server(node)?.store())));
            let is_stale = |store: &Store| {
                store.first_held(stream).is_some_and(|first| first <= head.trim(stream).index())
            };
            if let Some((node, _)) = { holders }.find(|(_, store)| is_stale(store)) {
                return Some(format!("a node keeps what its lane has trimmed: n{node} of {stream:?}"));
            }
            // X2: a region admits an origin without the lanes that the origin had yet to split into.
            let admitted = admitted[stream.origin];
            let has_begun = world.layout().first_epoch(stream).is_some_and(|first| first <= admitted);
            let (node, _) = stores().find(|(_, store)| {
                store.trim(stream) != head.trim(stream) || (has_begun && store.tip(stream).closed < admitted)
            })?;
            Some(format!("a replica lacks entries that its lane keeps, or keeps more: n{node} of {stream:?}"))
        })
    })
}
