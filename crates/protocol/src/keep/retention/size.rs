//! The size horizon: the newest place in the region's order that has `retain_bytes` after it.
//!
//! A place is one stamp for each origin. It can lie inside an admission, because one admission may bring
//! a whole backlog. If that could only go as a unit, it would stay until `retain_bytes` more had been
//! appended, and a disk that it had filled would refuse those appends for ever. See journal/100.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use sennit_storage::{Answer, CountedBytes, HeldRange, SizeSample, Store, Ticket};
use sennit_wire::{Epoch, EpochVector, Generation, Index, Lane, Origin, Stamp, Stream};

use crate::context::{NodeContext, RangeMap};
use crate::lane::log::Log;
use crate::messages::{ReplicationMessage, RetentionMessage, SizeAfter, Sizes};
use crate::region::epoch::RemoteAdmissions;
use crate::state::{Admission, OrderPlace};

const SIZE_PARTS_PER_DOUBLING: u64 = 8;
/// Each stream reports this many of its oldest samples, where the horizon usually is, and as many of the rest.
const SAMPLES: usize = 32;

impl Sizes {
    pub fn measure(ctx: &NodeContext, lane: Lane, elsewhere: &SizesElsewhere) -> Self {
        let mut sizes = Self::default();
        for origin in ctx.setup.cluster.origins() {
            // What has been copied may never be admitted, and must not push out the rest.
            let (stream, admitted) = (Stream { lane, origin }, ctx.tip(lane).deps[origin]);
            let through = if origin == ctx.setup.origin { Stamp::MAX } else { Stamp::end_of(admitted) };
            let samples = ctx.store.sample_sizes(stream, through, &elsewhere.parts(&ctx.store, stream));
            let (oldest, rest) = samples.split_at(SAMPLES.min(samples.len()));
            let spacing = rest.len().div_ceil(SAMPLES).max(1);
            let spaced = || oldest.iter().chain(rest.chunks(spacing).flat_map(<[_]>::last));
            let size_after = |it: &SizeSample| SizeAfter { stamp: it.clock, bytes: it.bytes };
            sizes.streams.insert(origin, spaced().map(size_after).collect());
            if origin == ctx.setup.origin {
                sizes.records = spaced().map(|it| (it.clock, it.deps)).collect();
            }
        }
        sizes
    }

    fn bytes_from(&self, place: &OrderPlace) -> CountedBytes {
        let next = self
            .streams
            .iter()
            .filter_map(|(origin, sizes)| sizes.get(sizes.partition_point(|it| it.stamp < place[*origin])));
        next.map(|size| size.bytes).sum()
    }
}

/// What other nodes have told a head of the records that it lacks. Each answer is under its first record.
#[derive(Debug, Default)]
pub(super) struct SizesElsewhere(BTreeMap<(Origin, Index), Vec<HeldRange>>);

impl SizesElsewhere {
    fn parts(&self, store: &Store, stream: Stream) -> Vec<HeldRange> {
        let gaps: Vec<_> = store.gaps(stream).collect();
        let parts =
            self.0.range((stream.origin, 0)..=(stream.origin, Index::MAX)).flat_map(|(_, parts)| parts);
        parts
            .filter(|it| gaps.iter().any(|gap| gap.contains(&it.first) && gap.contains(&it.last)))
            .copied()
            .collect()
    }

    /// Asks about the first unknown part of each gap. After a trim or a new cutoff that is the front again, in new detail.
    pub fn query(&mut self, ctx: &mut NodeContext, log: &Log, generation: Generation) {
        let stream = |origin| Stream { lane: log.lane, origin };
        self.0.retain(|(origin, _), parts| {
            parts.iter().any(|it| it.last > ctx.store.trim(stream(*origin)).index())
        });
        for origin in ctx.setup.cluster.origins() {
            for gap in ctx.store.gaps(stream(origin)).collect::<Vec<_>>() {
                let (mut first, last) = gap.into_inner();
                let expired = ctx.store.cutoffs(stream(origin)).default;
                let is_current =
                    |parts: &&Vec<HeldRange>| parts.iter().all(|it| it.bytes == 0 || it.end.clock >= expired);
                while let Some(known) =
                    self.0.get(&(origin, first)).filter(is_current).and_then(|parts| parts.last())
                {
                    first = known.last + 1;
                }
                if first <= last
                    && let Some(&node) = RangeMap::holders(ctx, stream(origin), first).first()
                {
                    let query = RetentionMessage::QuerySizes { origin, first, last };
                    log.send(ctx, node, generation, ReplicationMessage::Retention(query));
                }
            }
        }
    }

    /// An answer replaces those that it overlaps, so that no record is counted twice.
    pub fn handle_sizes(&mut self, origin: Origin, parts: Vec<HeldRange>) {
        let Some((first, last)) = parts.first().zip(parts.last()).map(|(one, other)| (one.first, other.last))
        else {
            return;
        };
        self.0.retain(|&(of, start), known| {
            of != origin || last < start || known.iter().all(|it| it.last < first)
        });
        self.0.insert((origin, first), parts);
    }
}

/// The sizes of the records that this node holds from the start of `range` on. The parts grow with their
/// distance from it, because a trim needs detail only at the front.
pub(crate) fn measure(store: &Store, stream: Stream, range: RangeInclusive<Index>) -> Vec<HeldRange> {
    let (mut parts, mut earlier_bytes) = (Vec::<HeldRange>::new(), 0);
    let last = store.held(stream).find(|held| held.contains(range.start())).map_or(0, |held| *held.end());
    let range = *range.start()..=last.min(*range.end());
    for piece in store.pieces(stream, range.clone()) {
        let (first, last) = (piece.first.max(*range.start()), piece.last.min(*range.end()));
        // Records differ in size, so a part of an extent counts as nothing. That can only make the lane keep more.
        let is_whole = (first, last) == (piece.first, piece.last);
        // Nor does what retention has passed, which some topic may keep here. The detail is wanted after it.
        let counts = is_whole && piece.end.clock >= store.cutoffs(stream).default;
        let (bytes, counted) = if counts { (piece.bytes, piece.counted) } else { Default::default() };
        match parts.last_mut().filter(|part| (part.bytes + bytes) * SIZE_PARTS_PER_DOUBLING <= earlier_bytes)
        {
            Some(part) => {
                (part.last, part.end) = (last, piece.end);
                part.bytes += bytes;
                part.counted += counted;
            }
            None => parts.push(HeldRange { first, last, bytes, counted, end: piece.end }),
        }
        earlier_bytes += bytes;
    }
    parts
}

/// At the epoch lane's head: moves the horizon as lanes report their sizes.
#[derive(Debug)]
pub(super) struct SizeHorizon {
    lanes: BTreeMap<Lane, Sizes>,
    /// The region's own admissions from `boundary` on.
    admissions: RemoteAdmissions,
    /// The newest local stamp that the horizon has passed, and the region's dependencies there.
    boundary: (Stamp, EpochVector),
    pub place: OrderPlace,
}

impl SizeHorizon {
    pub fn new(origin: Origin) -> Self {
        let (lanes, boundary, place) = Default::default();
        Self { lanes, admissions: RemoteAdmissions::new(origin), boundary, place }
    }

    pub fn handle_sizes(&mut self, lane: Lane, sizes: Sizes) {
        self.lanes.insert(lane, sizes);
    }

    pub fn handle_answer(&mut self, ctx: &mut NodeContext, ticket: Ticket, answer: Answer) {
        self.admissions.handle_answer(ctx, ticket, answer);
    }

    pub fn has_at_least(&self, bytes: u64) -> bool {
        self.lanes.values().map(|it| it.bytes_from(&OrderPlace::default())).sum::<CountedBytes>().largest()
            >= bytes
    }

    /// A lane that has not reported counts as empty, so a failure can only make the region keep more.
    pub fn advance(&mut self, ctx: &mut NodeContext, retain_bytes: u64) {
        let (here, epoch_lane) = (ctx.setup.origin, ctx.setup.layout.epoch_lane());
        let lanes = &self.lanes;
        let is_droppable = |place: &OrderPlace| {
            lanes.values().map(|sizes| sizes.bytes_from(place)).sum::<CountedBytes>().largest()
                >= retain_bytes
        };
        if !is_droppable(&self.place) {
            return;
        }

        // The sampled records take the horizon most of the way, without a read.
        let closed = ctx.tip(epoch_lane).closed;
        let records = lanes.values().flat_map(|sizes| &sizes.records);
        let mut records: Vec<_> =
            records.filter(|(stamp, _)| *stamp > self.boundary.0 && stamp.epoch() <= closed).collect();
        records.sort_unstable_by_key(|(stamp, _)| *stamp);
        let count = records.partition_point(|(stamp, deps)| is_droppable(&place_at(here, *stamp, deps)));
        self.boundary = records[..count].last().map_or(self.boundary, |record| **record);
        self.boundary.1.merge(&ctx.store.trim(ctx.local(epoch_lane)).through.deps);
        self.place.merge(&place_at(here, self.boundary.0, &self.boundary.1));

        if ctx.remote_origins().next().is_none() {
            return;
        }
        let mut passed = EpochVector::default();
        passed[here] = self.boundary.0.epoch();
        self.admissions.record_admitted(&passed);
        self.admissions.read_on(ctx, &passed);
        for &Admission { epoch, deps } in self.admissions.admissions() {
            // It stands in for admissions that are trimmed or passed, and its epoch is not theirs.
            if self.boundary.1.covers(&deps) {
                continue;
            }
            let whole = place_at(here, Stamp::start_of(epoch), &deps);
            if epoch <= closed && is_droppable(&whole) {
                self.boundary.0 = Stamp::start_of(epoch);
                self.boundary.1.merge(&deps);
                self.place.merge(&whole);
                continue;
            }
            // The entries of one admission are in the order of their stamps.
            let before = place_at(here, Stamp::start_of(epoch).just_before(), &self.boundary.1);
            let inside = |stamp: Stamp| {
                let mut place = before;
                ctx.remote_origins().for_each(|it| place[it] = stamp.min(whole[it]).max(before[it]));
                place
            };
            let remotes = lanes.values().flat_map(|it| &it.streams).filter(|(origin, _)| **origin != here);
            let mut stamps: Vec<_> = remotes.flat_map(|(_, sizes)| sizes).map(|it| it.stamp).collect();
            stamps.sort_unstable();
            let count = stamps.partition_point(|stamp| is_droppable(&inside(*stamp)));
            stamps[..count].last().inspect(|stamp| self.place.merge(&inside(**stamp)));
            return;
        }
    }
}

/// The place of a local stamp, at which the region had admitted `deps`.
pub(crate) fn place_at(here: Origin, stamp: Stamp, deps: &EpochVector) -> OrderPlace {
    let mut place = OrderPlace::default();
    deps.iter().for_each(|(origin, epoch)| place[origin] = Stamp::end_of(epoch));
    place[here] = stamp;
    place
}

/// The remote epochs that are wholly before the place.
pub(super) fn deps_before(here: Origin, place: &OrderPlace) -> EpochVector {
    let mut deps = EpochVector::default();
    for (origin, stamp) in place.iter().filter(|(origin, _)| *origin != here) {
        let is_whole = stamp == Stamp::end_of(stamp.epoch());
        deps[origin] = Epoch(stamp.epoch().0.saturating_sub((!is_whole).into()));
    }
    deps
}
