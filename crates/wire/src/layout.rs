//! Which lanes there are, and which of them have a shard. No other file computes that from the number of lanes.
//!
//! A cluster gains lanes by [splits](crate::Split), so a shard has a lane for each span of an origin's epochs, and later lanes
//! come after the epoch lane. Ask the question that you mean.
//!
//! | To learn | Ask |
//! |---|---|
//! | Which lanes there are | [`Layout::all_lanes`], or [`Layout::data_lanes`] for those with shards |
//! | Whether a number names one | [`Layout::has_lane`] or [`Layout::is_data_lane`], and never a comparison |
//! | Where a new entry goes | [`Layout::lane_of`] |
//! | Where the entry with some stamp is | [`Layout::lane_at`] |
//! | Where a new entry went in an earlier epoch | [`Layout::as_of`] |
//! | Where any of a shard's entries may be | [`Layout::lanes_of`], [`Layout::streams_of`] or [`Layout::has_held`] |
//! | In which epochs a stream has a shard's entries | [`Layout::span`] |
//!
//! Lanes are numbered from zero with no gaps, so a `Vec` can have an item for each. A table of only the data lanes is a
//! [`PerLane`](crate::PerLane). See journal/646.

use std::fmt;
use std::ops::Range;

use crate::{
    Decoder, Encoder, Epoch, Key, Lane, MAX_ATOMIC_SHARDS, MAX_ENTRY_SHARDS, Malformed, Origin, Placing,
    Refusal, Schema, Shard, Split, Splits, Stamp, Stream, Tagging, TopicId, Wire, WriterId,
};

/// A cluster may grow to so many data lanes.
const MAX_GROWN_LANES: u16 = 256;

/// How one origin's shards map to lanes. It is a snapshot: one that knows of more splits is another value.
///
/// ```text
/// stagger = 2      lane 0    lane 1    lane 2    lane 3
/// origin 0         0 4 8     1 5 9     2 6       3 7
/// origin 1         2 6       3 7       0 4 8     1 5 9
/// ```
///
/// Shards that share a lane do so for every origin. With a stagger, a shard that is hot everywhere has each origin's
/// stream on another lane, and so on other nodes. See journal/133. A lane that a split adds has no stagger.
///
/// Its encoding leaves the splits out, since handshakes and data folders have it with no version label.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Layout {
    pub shards: u32,
    /// How many data lanes the cluster was founded with.
    lanes: u16,
    pub max_entry_bytes: u32,
    /// How many lanes further on a shard is for each origin than for the one before.
    pub stagger: u16,
    pub origin: Origin,
    splits: &'static Splits,
    /// How many data lanes some origin has split into.
    known: u16,
    /// How many of those take this origin's appends.
    used: u16,
}

impl Layout {
    /// With no stagger.
    pub const fn new(shards: u32, lanes: u16, max_entry_bytes: u32) -> Self {
        Self {
            shards,
            lanes,
            max_entry_bytes,
            stagger: 0,
            origin: Origin(0),
            splits: Splits::NONE,
            known: lanes,
            used: lanes,
        }
    }

    pub const fn with_stagger(self, stagger: u16) -> Self {
        Self { stagger, ..self }
    }

    pub const fn with_max_entry_bytes(self, max_entry_bytes: u32) -> Self {
        Self { max_entry_bytes, ..self }
    }

    /// The same founding with these splits, in place of any that it had.
    pub fn with_splits(self, splits: &Splits) -> Self {
        let known = splits.iter().map(|split| split.lanes).fold(self.lanes, u16::max).min(self.max_lanes());
        Self { splits: splits.intern(), known, ..self }.of(self.origin)
    }

    pub fn splits(&self) -> &'static Splits {
        self.splits
    }

    /// This origin's, oldest first.
    #[inline]
    pub fn own_splits(&self) -> impl DoubleEndedIterator<Item = Split> + use<> {
        let origin = self.origin;
        self.splits.iter().filter(move |split| split.origin == origin)
    }

    /// The same cluster's layout for another origin, after all of that one's splits.
    #[inline]
    pub fn of(self, origin: Origin) -> Self {
        Self { origin, ..self }.as_of(Epoch(u64::MAX))
    }

    /// The layout by which this origin appended in that epoch.
    #[inline]
    pub fn as_of(self, epoch: Epoch) -> Self {
        let last = self.own_splits().rfind(|split| split.epoch <= epoch);
        self.with_added_lanes(last.map_or(0, |split| split.lanes.saturating_sub(self.lanes)))
    }

    /// The layout by which this origin appends while it uses so many lanes beyond the founding ones.
    #[inline]
    pub fn with_added_lanes(self, count: u16) -> Self {
        Self { used: self.lanes.saturating_add(count).min(self.max_lanes()), ..self }
    }

    /// How many lanes [`Self::lane_of`] uses beyond the founding ones.
    #[inline]
    pub fn added_lanes(&self) -> u16 {
        self.used - self.lanes
    }

    /// How many data lanes an origin has split into, or was founded with.
    pub fn lanes_in(&self, origin: Origin) -> u16 {
        self.of(origin).used
    }

    /// The most data lanes that the cluster can grow to.
    pub fn max_lanes(&self) -> u16 {
        self.lanes.max(MAX_GROWN_LANES)
    }

    /// The count of this origin's next split, on its way to `wanted`. No split passes a doubling of the founding count, so
    /// each parent is an older lane, and has one child.
    pub fn next_step(&self, wanted: u16) -> u16 {
        wanted.min(self.max_lanes()).min(2 * self.doubling_within(self.used)).max(self.used)
    }

    /// The highest of the founding count and its doublings that is at most `count`.
    #[inline]
    fn doubling_within(&self, count: u16) -> u16 {
        let doublings = self.lanes.leading_zeros().saturating_sub(count.leading_zeros());
        self.lanes << (doublings - u32::from(doublings > 0 && self.lanes << doublings > count))
    }

    /// The lane that had an added one's shards, for this origin. None for a founding lane.
    pub fn parent(&self, lane: Lane) -> Option<Lane> {
        let slot = self.added_slot(lane)?;
        Some(self.lane_in_slot(slot - self.doubling_within(slot)))
    }

    /// The founding lane on which this origin first had the lane's shards.
    pub fn founding_ancestor(&self, lane: Lane) -> Lane {
        self.added_slot(lane).map_or(lane, |slot| self.lane_in_slot(slot % self.lanes))
    }

    /// The first epoch in which the stream takes entries. None if its origin has yet to split into the lane.
    pub fn first_epoch(&self, stream: Stream) -> Option<Epoch> {
        let Some(slot) = self.added_slot(stream.lane) else { return Some(Epoch(0)) };
        self.of(stream.origin).own_splits().find(|split| split.lanes > slot).map(|split| split.epoch)
    }

    /// The data lanes that take this origin's appends, ascending. Any others wait for its split.
    pub fn lanes_in_use(&self) -> impl Iterator<Item = Lane> + Clone + use<> {
        self.data_lanes().take(self.used.into())
    }

    /// The `lanes` of the cluster file. It is for what is stored or fixed at the founding, and bounds no lane's number.
    pub const fn founding_lanes(&self) -> u16 {
        self.lanes
    }

    /// Whether the two began with every shard on the same lane.
    pub fn has_same_founding(&self, other: &Self) -> bool {
        (self.shards, self.lanes, self.stagger) == (other.shards, other.lanes, other.stagger)
    }

    /// The lane with no shards, whose head opens the region's epochs. Its number never changes.
    pub fn epoch_lane(&self) -> Lane {
        Lane(self.lanes)
    }

    /// Every lane, ascending.
    pub fn all_lanes(&self) -> impl Iterator<Item = Lane> + Clone + use<> {
        (0..=self.known).map(Lane)
    }

    /// Every lane but the epoch lane, ascending.
    pub fn data_lanes(&self) -> impl Iterator<Item = Lane> + Clone + use<> {
        (0..self.lanes).chain(self.lanes + 1..=self.known).map(Lane)
    }

    /// With the epoch lane.
    pub fn lane_count(&self) -> usize {
        self.data_lane_count() + 1
    }

    pub fn data_lane_count(&self) -> usize {
        self.known.into()
    }

    pub fn has_lane(&self, lane: Lane) -> bool {
        usize::from(lane.0) < self.lane_count()
    }

    pub fn is_data_lane(&self, lane: Lane) -> bool {
        self.has_lane(lane) && lane != self.epoch_lane()
    }

    fn offset(&self) -> u32 {
        u32::from(self.stagger) * u32::from(self.origin.0)
    }

    /// *Slots* number the data lanes with no gap for the epoch lane, and with no stagger.
    #[inline]
    fn lane_in_slot(&self, slot: u16) -> Lane {
        match slot < self.lanes {
            true => Lane(((u32::from(slot) + self.offset()) % u32::from(self.lanes)) as u16),
            false => Lane(slot + 1),
        }
    }

    /// The slot of a lane that comes after the epoch lane.
    fn added_slot(&self, lane: Lane) -> Option<u16> {
        (lane.0 > self.lanes).then(|| lane.0 - 1)
    }

    /// An added lane begins with the shards whose places are its slot, modulo this.
    fn modulus_of(&self, slot: u16) -> u32 {
        2 * u32::from(self.doubling_within(slot))
    }

    /// A topic's shards take consecutive places, from one that its id chooses.
    #[inline]
    fn place(shard: Shard) -> u64 {
        shard.topic().map_or(shard.0, |topic| topic.0 + u64::from(shard.number()))
    }

    /// The shard's first lane, whose stream goes back to the first epoch.
    #[inline]
    pub fn founding_lane(&self, shard: Shard) -> Lane {
        Lane(((Self::place(shard) + u64::from(self.offset())) % u64::from(self.lanes)) as u16)
    }

    /// The lane that takes this origin's appends to the shard now.
    #[inline]
    pub fn lane_of(&self, shard: Shard) -> Lane {
        if self.used == self.lanes {
            return self.founding_lane(shard);
        }
        self.lane_in_slot(self.slot_of(Self::place(shard)))
    }

    #[inline]
    fn slot_of(&self, place: u64) -> u16 {
        let half = self.doubling_within(self.used);
        let slot = (place % (2 * u64::from(half))) as u16;
        if slot < self.used { slot } else { slot - half }
    }

    /// The lane that has the shard's entry with this stamp, in the stream of the stamp's origin.
    #[inline]
    pub fn lane_at(&self, shard: Shard, stamp: Stamp) -> Lane {
        Self { origin: stamp.origin(), ..*self }.as_of(stamp.epoch()).lane_of(shard)
    }

    /// Every lane that has taken this origin's appends to the shard, or will once it has caught up with the other origins'
    /// splits. The oldest is first. So all origins have the same lanes here, but for the stagger.
    pub fn lanes_of(&self, shard: Shard) -> impl Iterator<Item = Lane> + use<> {
        let (place, known) = (Self::place(shard), u64::from(self.known));
        let halves = std::iter::successors(Some(u64::from(self.lanes)), |half| Some(2 * half));
        let added = halves.take_while(move |half| *half < known).filter_map(move |half| {
            let slot = place % (2 * half);
            (half..known).contains(&slot).then(|| Lane(slot as u16 + 1))
        });
        std::iter::once(self.founding_lane(shard)).chain(added)
    }

    /// The streams in which an origin has appended to the shard, or does now. The oldest is first.
    pub fn streams_of(&self, shard: Shard, origin: Origin) -> impl Iterator<Item = Stream> + use<> {
        let layout = self.of(origin);
        let streams = layout.lanes_of(shard).map(move |lane| Stream { lane, origin });
        streams.filter(move |stream| layout.first_epoch(*stream).is_some())
    }

    /// The epochs of the shard's entries in a stream. It ends at `u64::MAX` if no later fence is known, and is empty if the
    /// stream has none.
    pub fn span(&self, stream: Stream, shard: Shard) -> Range<Epoch> {
        let mut streams = self.streams_of(shard, stream.origin).skip_while(|it| *it != stream);
        let mut next_start = || streams.next().and_then(|it| self.first_epoch(it)).unwrap_or(Epoch(u64::MAX));
        next_start()..next_start()
    }

    /// [`Self::lanes_of`] all of a topic's shards, each once.
    pub fn lanes_of_topic(&self, topic: TopicId, shards: u32) -> impl Iterator<Item = Lane> + use<> {
        // So many consecutive shards take every lane.
        let period = if self.known == self.lanes { self.lanes.into() } else { self.modulus_of(self.known) };
        let mut lanes =
            Vec::from_iter((0..shards.min(period)).flat_map(|number| self.lanes_of(topic.shard(number))));
        if self.known > self.lanes {
            lanes.sort_unstable();
            lanes.dedup();
        }
        lanes.into_iter()
    }

    /// Whether the lane is among [`Self::lanes_of`] the shard. For a lane that no split names yet, whether it will be.
    pub fn has_held(&self, lane: Lane, shard: Shard) -> bool {
        match self.added_slot(lane) {
            Some(slot) => Self::place(shard) % u64::from(self.modulus_of(slot)) == slot.into(),
            None => self.founding_lane(shard) == lane,
        }
    }

    /// The numbered shards that the lane [has held](Self::has_held).
    pub fn shards_of(&self, lane: Lane) -> impl Iterator<Item = Shard> + use<> {
        let (first, step) = match self.added_slot(lane) {
            Some(slot) => (slot.into(), self.modulus_of(slot)),
            None if lane == self.epoch_lane() => (self.shards, 1),
            None => (self.first_shard(lane), self.lanes.into()),
        };
        (first..self.shards).step_by(step as usize).map(Shard::from)
    }

    /// No lane has held more numbered shards than this.
    pub fn max_lane_shards(&self) -> usize {
        self.shards.div_ceil(self.lanes.into()) as usize
    }

    fn first_shard(&self, lane: Lane) -> u32 {
        let lanes = u32::from(self.lanes);
        (u32::from(lane.0) + lanes - self.offset() % lanes) % lanes
    }

    /// The stream in which `origin` writes the shards that this layout has on `lane`.
    pub fn stream_of(&self, lane: Lane, origin: Origin) -> Stream {
        match self.added_slot(lane) {
            Some(_) => Stream { lane, origin },
            None => Stream { lane: self.of(origin).founding_lane(self.first_shard(lane).into()), origin },
        }
    }

    /// The lane that decides an atomic append. Retries agree on it, and hot shards share the work.
    ///
    /// A key alone chooses its lane, which may hold none of the shards. Otherwise two lanes could each
    /// take the key for another entry.
    ///
    /// Tags are locked in ascending order of lane, and the coordinator checks last. So the highest lane with
    /// tags needs no lock if it decides.
    pub fn coordinator(
        &self,
        writer: WriterId,
        key: Option<Key>,
        tagging: Option<&Tagging>,
        ascending: &[Shard],
    ) -> Lane {
        match (key, tagging.and_then(|tagging| tagging.lanes(*self).max())) {
            (Some(key), _) => self.home_of_key(key),
            (None, Some(highest)) => highest,
            (None, None) => {
                self.lane_of(ascending[(writer.key % ascending.len().min(MAX_ATOMIC_SHARDS) as u64) as usize])
            }
        }
    }

    /// Which of a lane's replicas, counted from the head, is the *gateway* for an origin: the one
    /// that gets its records first and hands them on. Each origin has its own, to share the sending.
    pub fn gateway(here: Origin, origin: Origin, replicas: usize) -> usize {
        let rank = if origin == here { 0 } else { origin.0 + u8::from(origin < here) };
        usize::from(rank) % replicas.max(1)
    }

    /// The lane that remembers an idempotency key. It goes by the layout at the key's date, so no split moves a key.
    pub fn home_of_key(&self, key: Key) -> Lane {
        let date = if key.is_undated { Epoch(0) } else { key.since.epoch() };
        let slot = self.as_of(date).slot_of(key.hash.0);
        Lane(slot + u16::from(slot >= self.lanes))
    }

    /// The lane that hands out a named writer's incarnations. It is a founding lane.
    pub fn home(&self, hash: u64) -> Lane {
        Lane((hash % u64::from(self.lanes)) as u16)
    }

    /// Only clients check that a topic exists, so that no append waits for the catalogue.
    #[inline]
    pub fn check_entry(&self, shard: Shard, data: &[u8]) -> Result<(), Refusal> {
        if shard.0 >= self.shards.into() && shard.topic().is_none() {
            Err(Refusal::UnknownShard(shard))
        } else if data.len() > self.max_entry_bytes as usize
            && crate::commit::charged_bytes_alone(shard, data) > self.max_entry_bytes as usize
        {
            Err(Refusal::TooLarge { limit_bytes: self.max_entry_bytes.into() })
        } else {
            Ok(())
        }
    }

    pub fn check_atomic(&self, ascending: &[Shard], placing: &Placing, data: &[u8]) -> Result<(), Refusal> {
        // Each shard has a copy, and all of them may be no larger than without a raise.
        let is_spread_by_raises = || {
            (1..=MAX_ENTRY_SHARDS).contains(&ascending.len())
                && placing.all_as_at_first(ascending).len() <= MAX_ATOMIC_SHARDS
                && ascending.len() * data.len() <= MAX_ATOMIC_SHARDS * self.max_entry_bytes as usize
        };
        let has_few_enough = (1..=MAX_ATOMIC_SHARDS).contains(&ascending.len()) || is_spread_by_raises();
        if !has_few_enough || !ascending.is_sorted_by(|a, b| a < b) {
            return Err(Refusal::BadShardList);
        }
        let charged = &data[data.len() - crate::commit::charged_bytes(ascending, data)..];
        ascending.iter().try_for_each(|shard| self.check_entry(*shard, charged))
    }
}

impl Wire for Layout {
    fn describe(schema: &mut Schema) {
        schema.group("struct", "Layout", |schema| {
            [u32::describe, u16::describe, u32::describe, u16::describe, Origin::describe]
                .iter()
                .for_each(|describe| describe(schema))
        });
    }

    fn encode(&self, out: &mut Encoder) {
        (((self.shards, self.lanes), (self.max_entry_bytes, self.stagger)), self.origin).encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        let (((shards, lanes), (max_entry_bytes, stagger)), origin) = Wire::decode(input)?;
        Ok(Self::new(shards, lanes, max_entry_bytes).with_stagger(stagger).of(origin))
    }
}

impl fmt::Debug for Layout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { shards, lanes, max_entry_bytes, stagger, origin, splits, used, .. } = self;
        let mut fields = f.debug_struct("Layout");
        fields.field("shards", shards).field("lanes", lanes).field("max_entry_bytes", max_entry_bytes);
        fields.field("stagger", stagger).field("origin", origin);
        fields.field("splits", splits).field("used", used).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Cluster;

    /// Each is an origin, an epoch and a count of lanes.
    fn splits(all: &[(u8, u64, u16)]) -> Splits {
        all.iter()
            .map(|&(origin, epoch, lanes)| Split { origin: Origin(origin), epoch: Epoch(epoch), lanes })
            .collect()
    }

    /// The second origin is behind the first, and has taken other steps. The third has not split.
    fn grown(stagger: u16) -> Layout {
        let splits = splits(&[(0, 10, 6), (0, 20, 11), (1, 19, 4), (1, 50, 6)]);
        Layout::new(100, 3, 1).with_stagger(stagger).with_splits(&splits)
    }

    #[test]
    fn each_origin_has_a_lanes_shards_together_on_a_lane_of_its_own() {
        let layout = Layout::new(400, 18, 1).with_stagger(Cluster::default_stagger(18));
        let origins = [0, 1, 2].map(Origin);
        for (here, lane) in
            origins.into_iter().flat_map(|it| (0..18).map(move |lane| (layout.of(it), Lane(lane))))
        {
            let streams = origins.map(|origin| here.stream_of(lane, origin));
            assert_eq!(BTreeSet::from(streams.map(|stream| stream.lane)).len(), streams.len());
            for Stream { lane: theirs, origin } in streams {
                assert!(layout.of(origin).shards_of(theirs).eq(here.shards_of(lane)));
                assert!(here.shards_of(lane).all(|shard| layout.of(origin).lane_of(shard) == theirs));
            }
        }
    }

    #[test]
    fn a_lane_is_the_epoch_lane_or_a_data_lane_or_none() {
        let layout = Layout::new(10, 3, 1);
        for lane in (0..8).map(Lane) {
            assert_eq!(layout.has_lane(lane), layout.all_lanes().any(|it| it == lane));
            assert_eq!(layout.is_data_lane(lane), layout.data_lanes().any(|it| it == lane));
            assert_eq!(layout.is_data_lane(lane), layout.has_lane(lane) && lane != layout.epoch_lane());
        }
        assert!(layout.all_lanes().eq((0..layout.lane_count() as u16).map(Lane)));
        assert_eq!(layout.data_lanes().count(), layout.data_lane_count());
    }

    #[test]
    fn the_answers_about_a_shard_agree() {
        let (layout, topic) = (Layout::new(10, 4, 1).with_stagger(1), TopicId::of("orders").unwrap());
        for origin in [0, 1, 2].map(Origin) {
            let (theirs, stamp) = (layout.of(origin), Stamp::new(Epoch(7), 1, Lane(0), origin));
            for shard in (0..10).map(Shard).chain((0..9).map(|number| topic.shard(number))) {
                let lanes = Vec::from_iter(theirs.lanes_of(shard));
                assert_eq!(lanes.first(), Some(&theirs.founding_lane(shard)));
                assert_eq!(lanes.last(), Some(&theirs.lane_of(shard)));
                assert!(lanes.contains(&layout.lane_at(shard, stamp)));
                assert!(layout.streams_of(shard, origin).map(|it| it.lane).eq(lanes.iter().copied()));
                assert!(layout.all_lanes().all(|lane| theirs.has_held(lane, shard) == lanes.contains(&lane)));
            }
            for count in 1..9 {
                let of_shards = (0..count).flat_map(|number| theirs.lanes_of(topic.shard(number)));
                assert_eq!(BTreeSet::from_iter(theirs.lanes_of_topic(topic, count)), of_shards.collect());
            }
        }
    }

    #[test]
    fn each_added_lane_takes_half_of_the_first_of_the_largest() {
        let layout = Layout::new(8, 2, 1).with_splits(&splits(&[(0, 10, 3), (0, 20, 4), (0, 30, 5)]));
        let lanes = |layout: Layout| Vec::from_iter((0..8).map(|shard| layout.lane_of(Shard(shard)).0));
        assert_eq!(lanes(layout.as_of(Epoch(9))), [0, 1, 0, 1, 0, 1, 0, 1]);
        assert_eq!(lanes(layout.as_of(Epoch(10))), [0, 1, 3, 1, 0, 1, 3, 1]);
        assert_eq!(lanes(layout.as_of(Epoch(29))), [0, 1, 3, 4, 0, 1, 3, 4]);
        assert_eq!(lanes(layout), [0, 1, 3, 4, 5, 1, 3, 4]);
        assert_eq!(lanes(layout.of(Origin(1))), [0, 1].repeat(4));
        assert!(layout.data_lanes().eq([0, 1, 3, 4, 5].map(Lane)));
        assert!(layout.as_of(Epoch(10)).lanes_in_use().eq([0, 1, 3].map(Lane)));
        assert_eq!((layout.epoch_lane(), layout.lane_count()), (Lane(2), 6));
    }

    #[test]
    fn a_key_keeps_the_lane_that_it_had_at_its_date() {
        let (layout, founding) = (grown(1), Layout::new(100, 3, 1));
        let homes = |epoch, is_undated| {
            let key = move |hash| Key { hash: (hash, 0), since: Stamp::start_of(Epoch(epoch)), is_undated };
            (0..24).map(move |hash| layout.home_of_key(key(hash)))
        };
        assert!(homes(9, false).chain(homes(20, true)).eq((0..48).map(|hash| founding.home(hash))));
        for epoch in [10, 20] {
            assert!(
                BTreeSet::from_iter(homes(epoch, false))
                    .into_iter()
                    .eq(layout.as_of(Epoch(epoch)).lanes_in_use())
            );
        }
    }

    #[test]
    fn no_split_passes_a_doubling_or_the_limit() {
        let (mut layout, mut steps) = (Layout::new(400, 3, 1), Vec::new());
        for wanted in [2, 4, 13, 13, 13, 1000, 1000, 1000, 1000, 1000, 1000] {
            steps.push((0, steps.len() as u64 + 1, layout.next_step(wanted)));
            layout = layout.with_splits(&splits(&steps));
        }
        assert!(steps.iter().map(|it| it.2).eq([3, 4, 6, 12, 13, 24, 48, 96, 192, 256, 256]));
    }

    #[test]
    fn each_entry_is_in_the_one_stream_whose_span_has_its_epoch() {
        let topic = TopicId::of("orders").unwrap();
        let shards = (0..100).map(Shard).chain((0..30).map(|number| topic.shard(number)));
        for (layout, origin) in
            [0, 1].into_iter().flat_map(|it| (0..3).map(move |origin| (grown(it), Origin(origin))))
        {
            let theirs = layout.of(origin);
            for shard in shards.clone() {
                for epoch in [1, 9, 10, 19, 20, 49, 50, 1000].map(Epoch) {
                    let lane = layout.lane_at(shard, Stamp::new(epoch, 1, Lane(0), origin));
                    let has_epoch =
                        |lane: &Lane| layout.span(Stream { lane: *lane, origin }, shard).contains(&epoch);
                    assert!(layout.all_lanes().filter(has_epoch).eq([lane]));
                    assert!(layout.streams_of(shard, origin).any(|it| it.lane == lane));
                }
                let lanes = Vec::from_iter(theirs.lanes_of(shard));
                assert!(layout.all_lanes().all(|lane| theirs.has_held(lane, shard) == lanes.contains(&lane)));
                assert!(
                    layout.lanes_of(shard).map(|lane| layout.stream_of(lane, origin).lane).eq(lanes.clone())
                );
                assert!(lanes.windows(2).all(|pair| theirs.parent(pair[1]) == Some(pair[0])));
                assert!(lanes.iter().all(|lane| theirs.founding_ancestor(*lane) == lanes[0]));
                assert_eq!(layout.streams_of(shard, origin).last().unwrap().lane, theirs.lane_of(shard));
            }
            for lane in layout.all_lanes() {
                assert!(
                    theirs.shards_of(lane).eq((0..100).map(Shard).filter(|it| theirs.has_held(lane, *it)))
                );
            }
            for count in 1..30 {
                let mut lanes = Vec::from_iter(theirs.lanes_of_topic(topic, count));
                lanes.sort_unstable();
                let of_shards = (0..count).flat_map(|number| theirs.lanes_of(topic.shard(number)));
                assert!(BTreeSet::from_iter(of_shards).iter().eq(&lanes));
            }
        }
    }

    #[test]
    fn splits_are_left_out_of_the_encoding() {
        let founding = Layout::new(100, 3, 1).with_stagger(1).of(Origin(1));
        assert_eq!(grown(1).of(Origin(1)).to_bytes(), founding.to_bytes());
        assert_eq!(Layout::from_bytes(founding.to_bytes()), Ok(founding));
    }
}
