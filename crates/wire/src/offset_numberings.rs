//! Where each numbering of offsets begins. **N4: an offset never names two entries.**
//!
//! An offset is a count of entries, plus its numbering's first offset. Regions order entries differently, and an overrule
//! or a restore gives lost entries' counts to new ones. So each of those has a numbering of its own:
//!
//! ```text
//! first offset = (the lane's step + the restore's step + the topic's incarnation) × 2^43 + origin × 2^39 + restore's time
//! ```
//!
//! Along one cluster's history every term only rises, so a new numbering lies above all earlier ones. A topic that takes a deleted
//! one's name is on other lanes, so its step is the highest of any lane, as a merged order's is. A restore cannot know
//! what came after its backup, nor of another restore from it. So it passes [`UNSEEN_STEPS`], and adds the time, on a clock
//! that runs faster than a shard can be copied or written. TCP chooses its first sequence numbers so (RFC 793, 3.3).
//!
//! The first 1,024 steps fit in the 53 bits of a JavaScript number. See journal/600.

use crate::{Lane, Layout, MAX_ORIGINS, Origin, ShardSet, TopicDefinition, Wire};

/// How far apart two numberings of one region are.
pub const OFFSET_STEP: u64 = 1 << 43;
const REGION_SPAN: u64 = OFFSET_STEP / MAX_ORIGINS as u64;
/// The unit of a [`LaneNumbering`].
const HOLE_WIDTH: u64 = 1 << 36;
const HOLES_PER_STEP: u32 = (OFFSET_STEP / HOLE_WIDTH) as u32;
/// For the overrules, and the topics created again, that a backup does not know of.
const UNSEEN_STEPS: u64 = 64;
/// The restores' clock began on 2026-01-01, and counts 8 million a second.
const CLOCK_START_MS: u64 = 1_767_225_600_000;
const OFFSETS_PER_MS: u64 = 1 << 13;
/// A Kafka client that wants the last few records subtracts from the end, and stops only at 0. So an offset that is at most this far
/// below a numbering stands for its beginning. It is an eighth of a second on the restores' clock.
const MAX_UNDERSHOOT: u64 = 1 << 20;

/// What overrules have added to a lane's offsets. It never falls, and a lane that takes over another's shards must take it too.
///
/// A value below one step is how often release 0.6.0 overruled the lane, each time leaving a hole in Kafka's offsets alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LaneNumbering(pub u32);

/// What restores have added to every offset of the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub struct RestoredNumbering {
    steps: u64,
    /// On the restores' clock.
    at_ms: u64,
}

/// One region's numberings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct OffsetNumberings {
    pub restored: RestoredNumbering,
    /// Each [`LaneNumbering`], indexed by lane. The epoch lane has no shards, so it has none, or zero.
    pub lanes: Vec<u32>,
    /// Whether the region's numbered shards are numbered apart from other regions'. An older region's readers hold offsets from 0.
    pub has_shards_apart: bool,
    /// The same for the topics that are not [apart in every region](TopicDefinition::is_numbered_apart).
    #[wire(since = 9)]
    #[wire(since = 9)]
    pub has_topics_apart: bool,
}

/// What is numbered: one shard, or the merged order of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OffsetScope {
    /// None if it goes by every lane's overrules.
    lane: Option<Lane>,
    topics: u32,
    /// The sum of its topics' incarnations.
    incarnations: u64,
    /// Whether any of its topics [is numbered apart](TopicDefinition::is_numbered_apart).
    is_apart: bool,
    /// Whether any of its shards belongs to no topic.
    has_numbered_shards: bool,
}

impl OffsetScope {
    /// `topics` are those of the sets, each once.
    pub fn of<'a>(
        layout: Layout,
        sets: &[ShardSet],
        topics: impl IntoIterator<Item = &'a TopicDefinition>,
    ) -> Self {
        // Any lane may come to have a part in a merged order.
        let lane = if let [ShardSet::One(shard)] = sets { Some(layout.founding_lane(*shard)) } else { None };
        let has_numbered_shards = sets.iter().any(|set| set.range().0.topic().is_none());
        let mut scope = Self { lane, has_numbered_shards, ..Self::default() };
        for topic in topics {
            scope.topics += 1;
            scope.incarnations += u64::from(topic.options.incarnation);
            scope.is_apart |= topic.is_numbered_apart;
            scope.lane = scope.lane.filter(|_| !topic.is_numbered_by_all_lanes);
        }
        scope
    }
}

/// The numbering that a scope has in one region.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OffsetNumbering {
    /// The offset of the first entry ever.
    pub first: u64,
    /// The same for Kafka's clients. It is higher only where release 0.6.0 made it so.
    pub first_for_kafka: u64,
    /// Offsets below this are sure to be a deleted topic's, and to name nothing that is left.
    deleted_below: u64,
    /// An offset that is further than this beyond the end is another numbering's.
    slack: u64,
    /// An offset that is at most this far below the first stands for it.
    undershoot: u64,
}

/// What an offset stands for in one numbering.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OffsetMeaning {
    /// The place after so many entries. It may be trimmed, or beyond the end.
    After(u64),
    /// A place in a topic that had the name before.
    Deleted,
    /// A place in another numbering, which may have entries of these shards on either side of it.
    Foreign,
}

/// See [`OffsetNumberings::rollbacks`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rollbacks {
    pub restore: u64,
    pub overrule: u64,
}

impl LaneNumbering {
    fn steps(self) -> u64 {
        (self.0 / HOLES_PER_STEP).into()
    }
}

impl OffsetNumberings {
    /// For a lane that is overruled. It is above every lane's, so each merged order gets a new numbering too.
    pub fn next_for_lane(&self) -> LaneNumbering {
        LaneNumbering((self.of_all_lanes().0 / HOLES_PER_STEP + 1) * HOLES_PER_STEP)
    }

    /// For a cluster that is restored at this time, from a backup of this region.
    pub fn next_for_restore(&self, wall_ms: u64) -> RestoredNumbering {
        RestoredNumbering {
            steps: self.restored.steps + self.of_all_lanes().steps() + UNSEEN_STEPS,
            at_ms: wall_ms.saturating_sub(CLOCK_START_MS).max(self.restored.at_ms),
        }
    }

    /// It is zero until the region first begins a new numbering, and rises with each.
    pub fn newest(&self) -> u64 {
        self.added_for(self.of_all_lanes())
    }

    /// For the cluster's last restore, and for the lane's last overrule since. Each is zero if there has been none, and rises
    /// with every one. An overrule or a restore by release 0.6.0 does not count.
    pub fn rollbacks(&self, lane: Lane) -> Rollbacks {
        let lane = self.of_lane(lane);
        let overrule = if lane.steps() > 0 { self.added_for(lane) } else { 0 };
        Rollbacks { restore: self.added_for(LaneNumbering::default()), overrule }
    }

    fn of_lane(&self, lane: Lane) -> LaneNumbering {
        LaneNumbering(self.lanes.get(usize::from(lane.0)).copied().unwrap_or(0))
    }

    pub fn of(&self, scope: OffsetScope, origin: Origin) -> OffsetNumbering {
        let lane = scope.lane.map_or_else(|| self.of_all_lanes(), |lane| self.of_lane(lane));
        let (added, incarnations) = (self.added_for(lane), scope.incarnations * OFFSET_STEP);
        // The other topics of a merged order outlive the one that was deleted.
        let is_one_topic = scope.topics == 1 && !scope.has_numbered_shards;
        let deleted_below = if added == 0 && is_one_topic { incarnations } else { 0 };
        // Another restore from the same backup may have begun only a little higher.
        let slack = if self.restored == RestoredNumbering::default() { HOLE_WIDTH / 2 } else { 0 };
        let is_apart =
            scope.is_apart || self.has_topics_apart || (scope.has_numbered_shards && self.has_shards_apart);
        if is_apart || added > 0 {
            let first = added + incarnations + u64::from(origin.0) * REGION_SPAN;
            OffsetNumbering { first, first_for_kafka: first, deleted_below, slack, undershoot: 0 }
        } else {
            let first_for_kafka = incarnations + u64::from(lane.0) * HOLE_WIDTH;
            OffsetNumbering { first: 0, first_for_kafka, deleted_below, slack, undershoot: 0 }
        }
    }

    fn added_for(&self, lane: LaneNumbering) -> u64 {
        (self.restored.steps + lane.steps()) * OFFSET_STEP + self.restored.at_ms * OFFSETS_PER_MS
    }

    /// Release 0.6.0 gave a merged order the holes of all its lanes.
    fn of_all_lanes(&self) -> LaneNumbering {
        let holes = self.lanes.iter().filter(|it| **it < HOLES_PER_STEP).sum();
        LaneNumbering(self.lanes.iter().copied().fold(holes, u32::max))
    }
}

impl OffsetNumbering {
    /// Kafka's offset for one of the SDK's.
    pub fn for_kafka(self, offset: u64) -> u64 {
        offset + (self.first_for_kafka - self.first)
    }

    /// The same numbering, as Kafka's clients have it.
    pub fn of_kafka(self) -> Self {
        Self { first: self.first_for_kafka, undershoot: MAX_UNDERSHOOT, ..self }
    }

    /// The one judge of offsets, for the SDK and for Kafka's clients. `entries` is how many the shards have had. Without that,
    /// the offset of a higher numbering passes for one beyond the end.
    pub fn classify(self, offset: u64, entries: Option<u64>) -> OffsetMeaning {
        match offset.checked_sub(self.first) {
            Some(count) if entries.is_none_or(|it| count <= it + self.slack) => OffsetMeaning::After(count),
            Some(_) => OffsetMeaning::Foreign,
            None if offset == 0 || self.first - offset <= self.undershoot => OffsetMeaning::After(0),
            None if offset < self.deleted_below => OffsetMeaning::Deleted,
            None => OffsetMeaning::Foreign,
        }
    }
}

impl OffsetMeaning {
    /// None unless the offset is of this numbering.
    pub fn count(self) -> Option<u64> {
        if let Self::After(count) = self { Some(count) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: u64 = 1_800_000_000_000;
    /// As many entries as each numbering is given.
    const ENTRIES: u64 = 100_000_000;

    fn overruled(mut numberings: OffsetNumberings, lane: usize) -> OffsetNumberings {
        numberings.lanes[lane] = numberings.next_for_lane().0;
        numberings
    }

    fn restored(backup: &OffsetNumberings, after_minutes: u64) -> OffsetNumberings {
        let restored = backup.next_for_restore(NOW_MS + after_minutes * 60_000);
        OffsetNumberings { restored, ..founded() }
    }

    fn founded() -> OffsetNumberings {
        OffsetNumberings { lanes: vec![0; 2], ..OffsetNumberings::default() }
    }

    #[test]
    fn no_numbering_takes_an_offset_of_an_earlier_one_or_of_another_region() {
        let twice = overruled(overruled(founded(), 0), 0);
        // Each with its topic's incarnation. Both restores are from before the overrules, and the topic's deletion.
        let history = [
            (founded(), 0),
            (overruled(founded(), 0), 0),
            (overruled(founded(), 0), 1),
            (twice, 1),
            (restored(&founded(), 0), 0),
            (restored(&founded(), 1), 0),
            (overruled(restored(&founded(), 1), 0), 0),
            (restored(&overruled(restored(&founded(), 1), 0), 0), 0),
        ];
        for lane in [Some(Lane(0)), None] {
            let in_region = |origin| {
                let scope =
                    |incarnations| OffsetScope { lane, incarnations, is_apart: true, ..Default::default() };
                history.iter().map(move |(it, incarnations)| it.of(scope(*incarnations), Origin(origin)))
            };
            assert!(in_region(0).is_sorted_by(|one, next| one.first + ENTRIES < next.first));
            let all = Vec::from_iter([0, 1, 15].into_iter().flat_map(in_region));
            assert_eq!(all[0].first, 0);
            for (place, one) in all.iter().enumerate() {
                assert!(one.first < 1 << 53);
                for offset in [one.first + 1, one.first + ENTRIES] {
                    let takers = all
                        .iter()
                        .enumerate()
                        .filter(|it| it.1.classify(offset, Some(ENTRIES)).count().is_some());
                    assert_eq!(Vec::from_iter(takers.map(|it| it.0)), [place]);
                }
            }
        }
    }

    /// One numbering that a name has had, in a random history.
    #[derive(Debug, PartialEq)]
    struct Era {
        origin: Origin,
        /// Those of its topics.
        incarnations: Vec<u32>,
        /// How many restores, and overrules of its shards' lanes, came before it.
        rollbacks: (u64, u64),
    }

    /// N4, over overrules, restores, recreations and regions. Trims, raises and new lanes have no part in a numbering.
    #[test]
    fn an_offset_never_names_two_entries_and_only_a_deleted_topics_is_called_so() {
        const LANES: usize = 4;
        let layout = Layout::new(400, LANES as u16, 1);
        for seed in 0..200 {
            let mut random = fastrand::Rng::with_seed(seed);
            let founded = OffsetNumberings { lanes: vec![0; LANES], ..founded() };
            let mut regions = [0, 1].map(|_| (founded.clone(), [0u64; LANES]));
            let mut topics = ["orders", "notes"].map(|name| {
                let topic = TopicDefinition::new(name, 1, Origin(0), crate::Retain::Forever);
                topic.numbered_as_new()
            });
            let (mut backup, mut restores) = ((founded.clone(), topics.clone()), 0);
            // For a partition of the first topic, and for the merged order of both.
            let mut eras = [Vec::<(Era, OffsetNumbering)>::new(), Vec::new()];
            for minute in 0..30 {
                let (region, lane, topic) = (random.usize(..2), random.usize(..LANES), random.usize(..2));
                match random.u32(..12) {
                    0 => backup = (regions[region].0.clone(), topics.clone()),
                    1 if minute > 10 => {
                        let after = OffsetNumberings { lanes: vec![0; LANES], ..restored(&backup.0, minute) };
                        regions = [0, 1].map(|_| (after.clone(), [0; LANES]));
                        (topics, restores) = (backup.1.clone(), restores + 1);
                    }
                    2..=4 => {
                        regions[region].0 = overruled(regions[region].0.clone(), lane);
                        regions[region].1[lane] += 1;
                    }
                    _ => {
                        topics[topic].options.incarnation += 1;
                        topics[topic] = topics[topic].clone().numbered_as_new();
                    }
                }
                let shards = topics.each_ref().map(|it| it.validate().unwrap().shard(0));
                for (origin, (numberings, overrules)) in (0..).map(Origin).zip(&regions) {
                    for (count, eras) in (1..).zip(&mut eras) {
                        let (shards, topics, layout) =
                            (&shards[..count], &topics[..count], layout.of(origin));
                        let sets = Vec::from_iter(shards.iter().map(|it| ShardSet::One(*it)));
                        let numbering = numberings.of(OffsetScope::of(layout, &sets, topics), origin);
                        let overrules =
                            shards.iter().map(|it| overrules[usize::from(layout.founding_lane(*it).0)]);
                        let incarnations = topics.iter().map(|it| it.options.incarnation).collect();
                        let era = Era { origin, incarnations, rollbacks: (restores, overrules.sum()) };
                        check(seed, &era, numbering, eras);
                        eras.push((era, numbering));
                    }
                }
            }
        }
    }

    fn check(seed: u64, era: &Era, now: OffsetNumbering, earlier: &[(Era, OffsetNumbering)]) {
        let now = now.of_kafka();
        for beginning in [0, now.first.saturating_sub(10), now.first] {
            assert_eq!(now.classify(beginning, Some(ENTRIES)), OffsetMeaning::After(0), "seed {seed}");
        }
        for (old, then) in earlier.iter().filter(|(old, _)| old != era) {
            let are_all_deleted = old.incarnations.iter().zip(&era.incarnations).all(|(old, new)| old < new);
            for offset in [then.first + 1, then.first + ENTRIES] {
                let meaning = now.classify(offset, Some(ENTRIES));
                assert!(
                    meaning == OffsetMeaning::Foreign
                        || (meaning == OffsetMeaning::Deleted && are_all_deleted),
                    "seed {seed}: an offset of {old:?} is {meaning:?} in {era:?}"
                );
            }
        }
    }

    #[test]
    fn a_recreated_topic_from_format_8_keeps_its_own_lanes_numbering() {
        let mut topic = TopicDefinition::new("orders", 1, Origin(0), crate::Retain::Forever);
        (topic.options.incarnation, topic.is_numbered_apart) = (1, true);
        let (layout, shard) = (Layout::new(400, 2, 1), topic.validate().unwrap().shard(0));
        let numberings = overruled(founded(), usize::from(1 - layout.founding_lane(shard).0));
        let first =
            |topic| numberings.of(OffsetScope::of(layout, &[shard.into()], [&topic]), Origin(0)).first;
        assert_eq!([topic.clone(), topic.numbered_as_new()].map(first), [1 << 43, 2 << 43]);
    }

    #[test]
    fn a_new_lane_that_takes_its_parents_numbering_changes_no_offset() {
        let before = overruled(overruled(founded(), 0), 1);
        let mut after = before.clone();
        after.lanes.push(before.lanes[0]);
        let of =
            |it: &OffsetNumberings, lane| it.of(OffsetScope { lane, ..OffsetScope::default() }, Origin(0));
        assert_eq!(of(&before, Some(Lane(0))), of(&after, Some(Lane(2))));
        assert_eq!(of(&before, None), of(&after, None));
    }

    /// BUG-5940.
    #[test]
    fn a_region_that_is_added_now_shares_no_offset_of_an_older_topic() {
        let added = OffsetNumberings { has_topics_apart: true, ..founded() };
        let scope = OffsetScope { lane: Some(Lane(0)), topics: 1, ..Default::default() };
        let (old, new) = (founded().of(scope, Origin(1)), added.of(scope, Origin(2)));
        assert_eq!(old.classify(5, Some(10)), OffsetMeaning::After(5));
        assert_eq!(new.classify(5, Some(10)), OffsetMeaning::Foreign);
        assert_eq!(old.classify(new.first + 5, Some(10)), OffsetMeaning::Foreign);
    }

    #[test]
    fn an_older_topic_keeps_the_offsets_that_it_had_since_its_last_overrule() {
        let old = OffsetNumberings { lanes: vec![2, 1], ..founded() };
        let firsts = |of: &OffsetNumberings, lane| {
            let it = of.of(OffsetScope { lane, incarnations: 1, ..Default::default() }, Origin(1));
            (it.first, it.first_for_kafka)
        };
        assert_eq!(firsts(&old, Some(Lane(0))), (0, (1 << 43) + (2 << 36)));
        assert_eq!(firsts(&old, None), (0, (1 << 43) + (3 << 36)));
        let first = (2 << 43) + (1 << 39);
        assert_eq!(firsts(&overruled(old, 0), Some(Lane(0))), (first, first));
    }
}
