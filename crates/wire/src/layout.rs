//! Which lanes there are, and which of them have a shard. No other file computes that from the number of lanes.
//!
//! Today a cluster keeps the lanes that it was founded with, and so several of these questions have one answer. Ask the one
//! that you mean. Each stays true if later lanes come after the epoch lane, and a shard has a lane for each span of epochs.
//!
//! | To learn | Ask |
//! |---|---|
//! | Which lanes there are | [`Layout::all_lanes`], or [`Layout::data_lanes`] for those with shards |
//! | Whether a number names one | [`Layout::has_lane`] or [`Layout::is_data_lane`], and never a comparison |
//! | Where a new entry goes | [`Layout::lane_of`] |
//! | Where the entry with some stamp is | [`Layout::lane_at`] |
//! | Where any of a shard's entries may be | [`Layout::lanes_of`], [`Layout::streams_of`] or [`Layout::has_held`] |
//!
//! Lanes are numbered from zero with no gaps, so a `Vec` can have an item for each. A table of only the data lanes is a
//! [`PerLane`](crate::PerLane). See journal/646.

use crate::{
    Key, Lane, MAX_ATOMIC_SHARDS, MAX_ENTRY_SHARDS, Origin, Placing, Refusal, Shard, Stamp, Stream, Tagging,
    TopicId, Wire, WriterId,
};

/// How one origin's shards map to lanes. All but `max_entry_bytes` is fixed for the life of a cluster.
///
/// ```text
/// stagger = 2      lane 0    lane 1    lane 2    lane 3
/// origin 0         0 4 8     1 5 9     2 6       3 7
/// origin 1         2 6       3 7       0 4 8     1 5 9
/// ```
///
/// Shards that share a lane do so for every origin. With a stagger, a shard that is hot everywhere has each origin's
/// stream on another lane, and so on other nodes. See journal/133.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct Layout {
    pub shards: u32,
    /// How many data lanes the cluster was founded with.
    lanes: u16,
    pub max_entry_bytes: u32,
    /// How many lanes further on a shard is for each origin than for the one before.
    pub stagger: u16,
    pub origin: Origin,
}

impl Layout {
    /// With no stagger.
    pub const fn new(shards: u32, lanes: u16, max_entry_bytes: u32) -> Self {
        Self { shards, lanes, max_entry_bytes, stagger: 0, origin: Origin(0) }
    }

    pub const fn with_stagger(self, stagger: u16) -> Self {
        Self { stagger, ..self }
    }

    pub const fn with_max_entry_bytes(self, max_entry_bytes: u32) -> Self {
        Self { max_entry_bytes, ..self }
    }

    /// The same cluster's layout for another origin.
    pub fn of(self, origin: Origin) -> Self {
        Self { origin, ..self }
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
        (0..=self.lanes).map(Lane)
    }

    /// Every lane but the epoch lane, ascending.
    pub fn data_lanes(&self) -> impl Iterator<Item = Lane> + Clone + use<> {
        (0..self.lanes).map(Lane)
    }

    /// With the epoch lane.
    pub fn lane_count(&self) -> usize {
        self.data_lane_count() + 1
    }

    pub fn data_lane_count(&self) -> usize {
        self.lanes.into()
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

    /// The shard's first lane, whose stream goes back to the first epoch.
    #[inline]
    pub fn founding_lane(&self, shard: Shard) -> Lane {
        // A topic's shards take consecutive lanes, from one that its id chooses.
        let place = shard.topic().map_or(shard.0, |topic| topic.0 + u64::from(shard.number()));
        Lane(((place + u64::from(self.offset())) % u64::from(self.lanes)) as u16)
    }

    /// The lane that takes this origin's appends to the shard now.
    #[inline]
    pub fn lane_of(&self, shard: Shard) -> Lane {
        self.founding_lane(shard)
    }

    /// The lane that has the shard's entry with this stamp, in the stream of the stamp's origin.
    #[inline]
    pub fn lane_at(&self, shard: Shard, stamp: Stamp) -> Lane {
        self.of(stamp.origin()).founding_lane(shard)
    }

    /// Every lane that has ever taken this origin's appends to the shard, the oldest first.
    pub fn lanes_of(&self, shard: Shard) -> impl Iterator<Item = Lane> + use<> {
        std::iter::once(self.founding_lane(shard))
    }

    /// The same for any origin.
    pub fn streams_of(&self, shard: Shard, origin: Origin) -> impl Iterator<Item = Stream> + use<> {
        self.of(origin).lanes_of(shard).map(move |lane| Stream { lane, origin })
    }

    /// [`Self::lanes_of`] all of a topic's shards, each once.
    pub fn lanes_of_topic(&self, topic: TopicId, shards: u32) -> impl Iterator<Item = Lane> + use<> {
        let layout = *self;
        (0..shards.min(self.lanes.into())).map(move |number| layout.founding_lane(topic.shard(number)))
    }

    /// Whether the lane is among [`Self::lanes_of`] the shard.
    pub fn has_held(&self, lane: Lane, shard: Shard) -> bool {
        self.lanes_of(shard).any(|it| it == lane)
    }

    /// The numbered shards that the lane [has held](Self::has_held).
    pub fn shards_of(&self, lane: Lane) -> impl Iterator<Item = Shard> + use<> {
        let first = if lane == self.epoch_lane() { self.shards } else { self.first_shard(lane) };
        (first..self.shards).step_by(self.lanes.into()).map(Shard::from)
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
        Stream { lane: self.of(origin).founding_lane(self.first_shard(lane).into()), origin }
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
            (Some(key), _) => self.home(key.hash.0),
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

    /// The lane that hands out a named writer's incarnations, or that remembers an idempotency key. It is a founding lane.
    pub fn home(&self, hash: u64) -> Lane {
        Lane((hash % u64::from(self.lanes)) as u16)
    }

    /// Only clients check that a topic exists, so that no append waits for the catalogue.
    #[inline]
    pub fn check_entry(&self, shard: Shard, data: &[u8]) -> Result<(), Refusal> {
        if shard.0 >= self.shards.into() && shard.topic().is_none() {
            Err(Refusal::UnknownShard(shard))
        } else if data.len() > self.max_entry_bytes as usize {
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
        let charged = &data[..crate::commit::charged_bytes(ascending, data)];
        ascending.iter().try_for_each(|shard| self.check_entry(*shard, charged))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{Cluster, Epoch};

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
}
