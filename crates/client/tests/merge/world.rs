//! A model of what servers write: every region's streams, grown by random legal steps.

use std::collections::BTreeMap;

use bytes::Bytes;
use fastrand::Rng;
use sennit_wire::*;

#[derive(Clone, Default)]
pub struct Log {
    pub records: Vec<Record>,
    pub stream_state: StreamState,
    pub open_reservations: Vec<OpenReservation>,
}

pub struct Site {
    /// Each epoch's links.
    pub epochs: BTreeMap<Epoch, EpochVector>,
    pub lanes: Vec<Log>,
    /// How many records of each remote stream are here.
    pub copied: BTreeMap<Stream, usize>,
    /// How many records of each stream retention has dropped here.
    pub trimmed: BTreeMap<Stream, usize>,
}

/// An atomic append that some lane still holds a slot for.
struct Agreement {
    origin: Origin,
    shards: Shards,
    slots: Vec<(Lane, Stamp)>,
    /// Its stamp, or none if it was aborted, once it is decided.
    outcome: Option<Option<Stamp>>,
}

pub struct World {
    pub random: Rng,
    pub layout: Layout,
    pub sites: Vec<Site>,
    /// Every entry's shards, and whether it has been acknowledged.
    pub entries: BTreeMap<Stamp, (Shards, bool)>,
    /// Nothing is copied to or from this region.
    pub cut_off: Option<Origin>,
    agreements: Vec<Agreement>,
    /// One in so many steps of an agreement is taken, so some worlds have long holds.
    sloth: usize,
}

pub fn data_of(stamp: Stamp) -> Bytes {
    stamp.to_string().into()
}

impl World {
    pub fn new(seed: u64, origins: u8) -> Self {
        let mut random = Rng::with_seed(seed);
        let lanes = random.u16(1..=4);
        let layout = Layout::new(u32::from(lanes) * random.u32(1..=3), lanes, 1000);
        let (sloth, entries) = ([1, 4, 40][random.usize(..3)], BTreeMap::new());
        let mut world =
            Self { random, layout, sites: Vec::new(), entries, cut_off: None, agreements: Vec::new(), sloth };
        (0..origins).for_each(|_| world.add_region());
        world
    }

    /// An overloaded region: on lane 1, every hold stays open for a thousand records.
    pub fn with_slow_holds() -> Self {
        let mut world = Self { layout: Layout::new(2, 2, 1000), ..Self::new(0, 0) };
        world.add_region();
        for _ in 0..500 {
            (0..20).for_each(|_| world.append(Stream { lane: Lane(1), origin: Origin(0) }));
            world.propose(Origin(0), [Shard(0), Shard(1)][..].into());
            while world.agreements.len() > 50 {
                world.agree(0);
            }
        }
        world.settle();
        world
    }

    pub fn add_region(&mut self) {
        let origin = Origin(self.sites.len() as u8);
        let (epochs, lanes) = (
            [(Epoch(1), EpochVector::default())].into(),
            vec![Log::default(); self.layout.founding_lanes().into()],
        );
        self.sites.push(Site { epochs, lanes, copied: BTreeMap::new(), trimmed: BTreeMap::new() });
        self.streams(origin).for_each(|stream| self.adopt(stream));
    }

    pub fn origins(&self) -> impl Iterator<Item = Origin> + use<> {
        (0..self.sites.len() as u8).map(Origin)
    }

    fn streams(&self, origin: Origin) -> impl Iterator<Item = Stream> + use<> {
        self.layout.data_lanes().map(move |lane| Stream { lane, origin })
    }

    pub fn site(&self, origin: Origin) -> &Site {
        &self.sites[usize::from(origin.0)]
    }

    pub fn log(&self, stream: Stream) -> &Log {
        &self.site(stream.origin).lanes[usize::from(stream.lane.0)]
    }

    /// The epoch lane has no log here, only its newest epoch.
    pub fn stream_state(&self, stream: Stream) -> StreamState {
        if stream.lane != self.layout.epoch_lane() {
            return self.log(stream).stream_state;
        }
        let (epoch, links) = self.site(stream.origin).epochs.last_key_value().unwrap();
        StreamState {
            clock: Stamp::new(*epoch, 0, stream.lane, stream.origin),
            deps: *links,
            ..StreamState::default()
        }
    }

    fn log_mut(&mut self, stream: Stream) -> &mut Log {
        &mut self.sites[usize::from(stream.origin.0)].lanes[usize::from(stream.lane.0)]
    }

    /// The records of `stream` that have reached `region`, trimmed ones included.
    pub fn records(&self, region: Origin, stream: Stream) -> &[Record] {
        let records = &self.log(stream).records;
        let copied = self.site(region).copied.get(&stream).copied().unwrap_or_default();
        if stream.origin == region { records } else { &records[..copied] }
    }

    /// Commits a record that lifts the clock to `clock`, and logs the admissions that it passes.
    pub fn commit(&mut self, stream: Stream, clock: Stamp, mut runs: ChunksBuilder) {
        let mut stream_state = self.log(stream).stream_state;
        for (epoch, links) in self.site(stream.origin).epochs.range(..=clock.epoch()) {
            if *epoch > stream_state.clock.epoch() && *links != stream_state.deps {
                runs.add(
                    Shard::ADMISSIONS,
                    Stamp::new(*epoch, 0, stream.lane, stream.origin),
                    None,
                    links.to_bytes(),
                );
                stream_state.deps = *links;
            }
        }
        stream_state.clock = stream_state.clock.max(clock);
        stream_state.position.index += 1;
        let log = self.log_mut(stream);
        log.stream_state = stream_state;
        let mut listed = std::collections::BTreeSet::new();
        let open_reservations =
            log.open_reservations.iter().copied().filter(|hold| listed.insert(hold.shard)).collect();
        let header = Header { stream, stream_state, open_reservations, ..Header::default() };
        log.records.push(Record::build(header, &[], &mut runs));
    }

    fn adopt(&mut self, stream: Stream) {
        let epoch = *self.site(stream.origin).epochs.keys().last().unwrap();
        if epoch > self.log(stream).stream_state.clock.epoch() {
            self.commit(stream, Stamp::new(epoch, 0, stream.lane, stream.origin), ChunksBuilder::default());
        }
    }

    fn next_stamp(&mut self, stream: Stream, after: Stamp) -> Stamp {
        let above = self.log(stream).stream_state.clock.max(after);
        Stamp::new(above.epoch(), above.tick() + self.random.u64(1..4), stream.lane, stream.origin)
    }

    fn append(&mut self, stream: Stream) {
        let shards: Vec<Shard> = self.layout.shards_of(stream.lane).collect();
        let (mut runs, mut stamp) = (ChunksBuilder::default(), Stamp::ZERO);
        for _ in 0..self.random.usize(1..5) {
            let shard = shards[self.random.usize(..shards.len())];
            stamp = self.next_stamp(stream, stamp);
            runs.add(shard, stamp, None, data_of(stamp));
            self.entries.insert(stamp, ([shard][..].into(), true));
        }
        self.commit(stream, stamp, runs);
    }

    fn any_shards(&mut self) -> Shards {
        let mut shards: Shards = (0..3).map(|_| Shard::from(self.random.u32(..self.layout.shards))).collect();
        shards.sort();
        shards.dedup();
        shards
    }

    fn propose(&mut self, origin: Origin, shards: Shards) {
        let (layout, mut slots) = (self.layout, Vec::new());
        for stream in self.streams(origin).filter(|stream| stream.lane != layout.lane_of(shards[0])) {
            let slot = self.next_stamp(stream, Stamp::ZERO);
            let here = shards.iter().filter(|shard| layout.lane_of(**shard) == stream.lane);
            let open_reservations: Vec<OpenReservation> =
                here.map(|shard| OpenReservation { stamp: slot, shard: *shard }).collect();
            if !open_reservations.is_empty() {
                self.log_mut(stream).open_reservations.extend(open_reservations);
                self.commit(stream, slot, ChunksBuilder::default());
                slots.push((stream.lane, slot));
            }
        }
        self.agreements.push(Agreement { origin, shards, slots, outcome: None });
    }

    fn commit_atomic(&mut self, stream: Stream, shards: &Shards, stamp: Option<Stamp>, slot: Stamp) {
        let mut runs = ChunksBuilder::default();
        for shard in shards.iter().filter(|shard| self.layout.lane_of(**shard) == stream.lane) {
            let spread =
                (shards.len() > 1).then(|| AtomicHeader { shards: shards.clone(), reservation: slot });
            stamp.inspect(|stamp| runs.add(*shard, *stamp, spread, data_of(*stamp)));
        }
        self.log_mut(stream).open_reservations.retain(|hold| hold.stamp != slot);
        self.commit(stream, stamp.unwrap_or_default(), runs);
    }

    /// Decides an agreement, or gives its outcome to one more lane.
    fn agree(&mut self, place: usize) {
        let mut agreement = self.agreements.remove(place);
        let Agreement { origin, shards, slots, outcome } = &mut agreement;
        if let Some(stamp) = *outcome {
            let (lane, slot) = slots.pop().unwrap();
            self.commit_atomic(Stream { lane, origin: *origin }, shards, stamp, slot);
        } else {
            let coordinator = Stream { lane: self.layout.lane_of(shards[0]), origin: *origin };
            let highest = slots.iter().map(|(_, slot)| *slot).max().unwrap_or_default();
            let stamp = (self.random.u8(..4) > 0).then(|| self.next_stamp(coordinator, highest));
            self.commit_atomic(coordinator, shards, stamp, Stamp::ZERO);
            *outcome = Some(stamp);
        }
        if let Some(Some(stamp)) = outcome {
            self.entries.insert(*stamp, (shards.clone(), slots.is_empty()));
        }
        if !slots.is_empty() {
            self.agreements.insert(place, agreement);
        }
    }

    fn copy(&mut self, region: Origin, stream: Stream, records: usize) {
        if ![Some(region), Some(stream.origin)].contains(&self.cut_off) {
            let length = self.log(stream).records.len();
            let copied = self.sites[usize::from(region.0)].copied.entry(stream).or_default();
            *copied = length.min(copied.saturating_add(records));
        }
    }

    /// Opens an epoch, as a real region does only if there is something to close or to admit.
    fn open_epoch(&mut self, region: Origin) {
        let (&last, &old) = self.site(region).epochs.last_key_value().unwrap();
        let mut links = old;
        for origin in self.origins().filter(|origin| *origin != region) {
            let closed = |stream| match self.records(region, stream).last().map(Record::header) {
                Some(tip) => {
                    watermark(tip.stream_state.clock, tip.open_reservations.iter().copied()).epoch().0 - 1
                }
                None => 0,
            };
            let closed = Epoch(self.streams(origin).map(closed).min().unwrap());
            let newest =
                self.entries.keys().rfind(|stamp| stamp.origin() == origin && stamp.epoch() <= closed);
            links[origin] = links[origin].max(newest.map(|stamp| stamp.epoch()).unwrap_or_default());
        }
        let has_entries =
            self.entries.range(Stamp::start_of(last)..).any(|(stamp, _)| stamp.origin() == region);
        if has_entries || links != old {
            let epoch = links.iter().map(|(_, epoch)| epoch).fold(last, Epoch::max);
            self.sites[usize::from(region.0)].epochs.insert(Epoch(epoch.0 + 1), links);
        }
    }

    fn any_stream(&mut self) -> Stream {
        Stream {
            lane: Lane(self.random.u16(..self.layout.founding_lanes())),
            origin: Origin(self.random.u8(..self.sites.len() as u8)),
        }
    }

    pub fn step(&mut self, with_appends: bool) {
        let (stream, region) = (self.any_stream(), self.any_stream().origin);
        match self.random.u8(..20) {
            0..4 if with_appends => self.append(stream),
            4 if with_appends && self.agreements.len() < 4 => {
                let shards = self.any_shards();
                self.propose(region, shards);
            }
            5..8 if !self.agreements.is_empty()
                && (!with_appends || self.random.usize(..self.sloth) == 0) =>
            {
                let place = self.random.usize(..self.agreements.len());
                self.agree(place);
            }
            8..10 => self.open_epoch(region),
            10..14 => self.adopt(stream),
            14.. => {
                let records = self.random.usize(1..20);
                self.copy(region, stream, records);
            }
            _ => {}
        }
    }

    /// Lets everything be decided, copied and admitted.
    pub fn settle(&mut self) {
        while !self.agreements.is_empty() {
            self.agree(0);
        }
        let all: Vec<Stream> = self.origins().flat_map(|origin| self.streams(origin)).collect();
        for region in [(); 3].iter().flat_map(|()| self.origins()).collect::<Vec<_>>() {
            all.iter().for_each(|stream| self.copy(region, *stream, usize::MAX));
            self.open_epoch(region);
            self.streams(region).for_each(|stream| self.adopt(stream));
        }
    }

    /// Drops some of the oldest records of one stream in one region, if the region has admitted them.
    pub fn trim(&mut self, region: Origin) {
        let stream = self.any_stream();
        let links = *self.site(region).epochs.values().last().unwrap();
        let may_go = |record: &&Record| {
            stream.origin == region || record.stream_state().clock.epoch() <= links[stream.origin]
        };
        let most = self.records(region, stream).iter().take_while(may_go).count() / 2;
        let trimmed = self.sites[usize::from(region.0)].trimmed.entry(stream).or_default();
        *trimmed = self.random.usize(..=most).max(*trimmed);
    }

    /// The region's order on `shards`, by brute force.
    pub fn order(&self, region: Origin, shards: &[Shard]) -> Vec<Stamp> {
        let admitting = |stamp: Stamp| match stamp.origin() == region {
            true => Some(stamp.epoch()),
            false => self
                .site(region)
                .epochs
                .iter()
                .find(|(_, links)| links[stamp.origin()] >= stamp.epoch())
                .map(|(epoch, _)| *epoch),
        };
        let selected =
            self.entries.iter().filter(|(_, (on, _))| on.iter().any(|shard| shards.contains(shard)));
        let mut keys: Vec<_> = selected.filter_map(|(stamp, _)| Some((admitting(*stamp)?, *stamp))).collect();
        keys.sort();
        keys.into_iter().map(|(_, stamp)| stamp).collect()
    }
}
