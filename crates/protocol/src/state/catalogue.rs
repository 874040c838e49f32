//! The topics that the epoch lane knows, folded from every region's definitions. [`crate::region::epoch`] logs them.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{
    Decoder, Encoder, Epoch, GROUP_PREFIX, Lane, MAX_ORIGINS, Malformed, Origin, Principal, Retain, Schema,
    Shard, TopicDefinition, TopicId, Wire,
};

#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct Catalogue {
    pub topics: BTreeMap<TopicId, CatalogueEntry>,
    /// How many regions the cluster had when this one last logged all of its topics.
    pub logged_for: u8,
    /// How many topics each token has created in this region.
    pub created_by: BTreeMap<Principal, u32>,
    /// The region was added to a cluster, and has caught up with what the older regions knew (K5).
    #[wire(since = 7)]
    pub has_joined: bool,
    /// The epoch lane has lost records, and these lanes have yet to say what they know of topics (K6).
    #[wire(since = 7)]
    pub unheard_lanes: BTreeSet<Lane>,
}

impl Catalogue {
    pub fn apply(&mut self, change: CatalogueChange) {
        match change {
            CatalogueChange::Logged(origin, definition) => {
                let id = definition.validate().expect("only valid definitions are committed");
                let topic = self.topics.entry(id).or_insert(CatalogueEntry {
                    definition: definition.clone(),
                    logged_by: 0,
                    deleted_by: 0,
                    first_shards: definition.shards,
                    retain_since: Epoch(0),
                    key_moduli: BTreeMap::new(),
                    has_logged_moduli: false,
                    recreated_in: Epoch(0),
                });
                if topic.definition.key_stride != 0 || definition.key_stride != 0 {
                    topic.fix_key_moduli(origin, definition.shards);
                }
                topic.definition = topic.definition.merged(&definition);
                topic.logged_by |= bit(origin);
                if definition.options.is_deleted {
                    topic.deleted_by |= bit(origin);
                }
            }
            CatalogueChange::KeyModuli(id, moduli) => {
                if let Some(topic) = self.topics.get_mut(&id) {
                    (topic.key_moduli, topic.has_logged_moduli) = (moduli, true);
                }
            }
            CatalogueChange::Recreated(id, fence) => {
                self.topics.entry(id).and_modify(|topic| topic.recreated_in = fence);
            }
            CatalogueChange::Joined => self.has_joined = true,
            CatalogueChange::UnheardLanes(lanes) => self.unheard_lanes = lanes,
            CatalogueChange::LoggedFor(regions) => self.logged_for = regions,
            CatalogueChange::CreatedBy(principal) => *self.created_by.entry(principal).or_default() += 1,
        }
    }

    /// Applies a change that was committed in `epoch`, or before it.
    pub fn apply_in(&mut self, epoch: Epoch, change: CatalogueChange) {
        if let CatalogueChange::Logged(_, definition) = &change
            && let Some(topic) = definition.validate().ok().and_then(|id| self.topics.get_mut(&id))
            && topic.definition.merged(definition).retain() != topic.definition.retain()
        {
            topic.retain_since = epoch;
        }
        self.apply(change);
    }

    /// The topics that do not have the cluster's retention.
    pub fn own_retentions(&self) -> impl Iterator<Item = (TopicId, &CatalogueEntry, Retain)> {
        let topics = self.topics.iter().map(|(id, it)| (*id, it, it.definition.retain()));
        topics.filter(|(_, it, retain)| *retain != Retain::Default && !it.is_deleted())
    }

    /// The last topic that has had this one's name.
    pub fn latest(&self, id: TopicId) -> Option<(TopicId, &CatalogueEntry)> {
        let asked @ (_, topic) = self.topics.get_key_value(&id)?;
        if !topic.is_deleted() {
            return Some((id, topic));
        }
        let all = self.topics.range(TopicId::RECREATED..).chain([asked]);
        let all = all.filter(|(_, it)| it.definition.name == topic.definition.name);
        all.max_by_key(|(_, it)| it.definition.options.incarnation).map(|(id, it)| (*id, it))
    }

    /// What lanes must know of the deleted topics.
    pub fn deleted(&self) -> impl Iterator<Item = (TopicId, ShardCount)> {
        self.topics
            .iter()
            .filter(|(_, it)| it.is_deleted())
            .map(|(id, it)| (*id, ShardCount::of(&it.definition)))
    }

    /// For a restored cluster, whose regions all begin with the same topics.
    pub fn as_logged_by_all(&self, here: Origin, regions: u8) -> Self {
        let logged_by = (0..regions).map(Origin).fold(0, |bits, origin| bits | bit(origin));
        let restored = |topic: &CatalogueEntry| {
            // The backup has the first count of the region that made it.
            let first_shards = match topic.key_moduli.get(&here) {
                Some(own) => *own,
                None if topic.key_moduli.is_empty() => topic.first_shards,
                None => topic.definition.shards,
            };
            let deleted_by = if topic.is_deleted() { logged_by } else { 0 };
            let (retain_since, recreated_in) = (Epoch(0), Epoch(0));
            CatalogueEntry {
                logged_by,
                deleted_by,
                first_shards,
                retain_since,
                recreated_in,
                ..topic.clone()
            }
        };
        let topics = self.topics.iter().map(|(id, topic)| (*id, restored(topic)));
        Self {
            topics: topics.collect(),
            logged_for: regions,
            created_by: self.created_by.clone(),
            has_joined: true,
            unheard_lanes: BTreeSet::new(),
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct CatalogueEntry {
    pub definition: TopicDefinition,
    /// One bit for each origin that has logged it.
    pub logged_by: u16,
    /// The same for its deletion.
    pub deleted_by: u16,
    /// Its count of shards when this region first logged it. Another region may have raised that since.
    pub first_shards: u32,
    /// The epoch in which its retention last changed here. An age counts from then. Only committed state has it.
    pub retain_since: Epoch,
    /// Once regions are known to disagree on the count of shards, the count by which each places keys (K1). Those of
    /// the other regions are for a restore.
    pub key_moduli: BTreeMap<Origin, u32>,
    /// Whether every replica is sure to have those. See [`super::legacy::unlogged_counts`].
    pub has_logged_moduli: bool,
    /// As in [`sennit_wire::TopicListing`].
    pub recreated_in: Epoch,
}

/// An entry as it is encoded. Its `key_moduli` end its definition.
mod encoded {
    use super::*;

    #[derive(Wire)]
    pub struct CatalogueEntry {
        pub definition: WithModuli,
        pub logged_by: u16,
        pub first_shards: u32,
        #[wire(since = 5)]
        pub retain_since: Epoch,
        #[wire(since = 5)]
        pub has_logged_moduli: bool,
        #[wire(since = 6)]
        pub deleted_by: u16,
        #[wire(since = 6)]
        pub recreated_in: Epoch,
    }

    pub struct WithModuli(pub TopicDefinition, pub BTreeMap<Origin, u32>);

    impl Wire for WithModuli {
        fn describe(schema: &mut Schema) {
            TopicDefinition::describe(schema);
        }

        fn encode(&self, out: &mut Encoder) {
            self.0.encode_with(self.1.clone(), out);
        }

        fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
            TopicDefinition::decode_with(input).map(|(definition, moduli)| Self(definition, moduli))
        }
    }
}

impl Wire for CatalogueEntry {
    fn describe(schema: &mut Schema) {
        encoded::CatalogueEntry::describe(schema);
    }

    fn encode(&self, out: &mut Encoder) {
        let Self {
            definition,
            logged_by,
            first_shards,
            retain_since,
            key_moduli,
            has_logged_moduli,
            deleted_by,
            recreated_in,
        } = self.clone();
        let definition = encoded::WithModuli(definition, key_moduli);
        encoded::CatalogueEntry {
            definition,
            logged_by,
            first_shards,
            retain_since,
            has_logged_moduli,
            deleted_by,
            recreated_in,
        }
        .encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        let encoded::CatalogueEntry {
            definition,
            logged_by,
            first_shards,
            retain_since,
            has_logged_moduli,
            deleted_by,
            recreated_in,
        } = Wire::decode(input)?;
        let encoded::WithModuli(definition, key_moduli) = definition;
        Ok(Self {
            definition,
            logged_by,
            first_shards,
            retain_since,
            key_moduli,
            has_logged_moduli,
            deleted_by,
            recreated_in,
        })
    }
}

impl CatalogueEntry {
    pub fn is_deleted(&self) -> bool {
        self.definition.options.is_deleted
    }

    /// Each region keeps the count that it has now. `origin` has `shards`, if this is the first that it has logged.
    fn fix_key_moduli(&mut self, origin: Origin, shards: u32) {
        for known in (0..MAX_ORIGINS as u8).map(Origin).filter(|it| self.logged_by & bit(*it) != 0) {
            self.key_moduli.entry(known).or_insert(self.definition.shards);
        }
        self.key_moduli.entry(origin).or_insert(shards);
    }
}

#[derive(Clone, Debug, Wire)]
#[expect(clippy::large_enum_variant, reason = "a change boxes it")]
pub(crate) enum CatalogueChange {
    #[wire(tag = 0)]
    Logged(Origin, TopicDefinition),
    #[wire(tag = 1)]
    LoggedFor(u8),
    #[wire(tag = 2)]
    CreatedBy(Principal),
    #[wire(tag = 3, since = 5)]
    KeyModuli(TopicId, BTreeMap<Origin, u32>),
    #[wire(tag = 4, since = 6)]
    Recreated(TopicId, Epoch),
    #[wire(tag = 5, since = 7)]
    Joined,
    #[wire(tag = 6, since = 7)]
    UnheardLanes(BTreeSet<Lane>),
}

/// A topic as of its last raise. Every lane keeps one, in case the epoch lane loses that (K6).
#[derive(Clone, Debug, Wire)]
pub(crate) struct RaisedTopic {
    pub first_shards: u32,
    pub definition: TopicDefinition,
}

/// A topic's count of shards, whose top bit is set once it is deleted. So the number only rises. Until then, the next bit
/// marks a group's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ShardCount(pub u32);

impl ShardCount {
    const DELETED: u32 = 1 << 31;
    const GROUP_LOG: u32 = 1 << 30;

    pub fn of(topic: &TopicDefinition) -> Self {
        Self(topic.shards | if topic.options.is_deleted { Self::DELETED } else { 0 })
    }

    /// As lanes are told it.
    pub fn for_lanes(topic: &TopicDefinition) -> Self {
        let is_group_log = topic.name.starts_with(GROUP_PREFIX) && !topic.options.is_deleted;
        let mark = if is_group_log { Self::GROUP_LOG } else { 0 };
        Self(Self::of(topic).0 | mark)
    }

    pub fn shards(self) -> u32 {
        self.0 & !(Self::DELETED | Self::GROUP_LOG)
    }

    /// Zero unless it is deleted.
    pub fn deleted_shards(self) -> u32 {
        self.0.saturating_sub(Self::DELETED)
    }
}

/// The topics that one lane has heard of. It may be behind the catalogue, so it can only prove that a shard exists, or
/// is deleted.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct ShardCounts(BTreeMap<TopicId, u32>);

impl ShardCounts {
    /// Zero for a topic that the lane has not heard of.
    #[inline]
    pub fn of(&self, topic: TopicId) -> ShardCount {
        ShardCount(self.0.get(&topic).copied().unwrap_or(0))
    }

    /// Whether the shard is a topic's by its id, and that topic is deleted or is not known to have it.
    #[inline]
    pub fn lacks(&self, shard: Shard) -> bool {
        shard
            .topic()
            .map(|topic| self.of(topic))
            .is_some_and(|it| shard.number() >= it.shards() - it.deleted_shards())
    }

    /// See [`Shard::is_control`].
    pub fn is_control(&self, shard: Shard) -> bool {
        shard.is_control(|topic| self.of(topic).0 & ShardCount::GROUP_LOG != 0)
    }

    /// Whether its entries can have an application's keys.
    pub fn has_keys(&self, shard: Shard) -> bool {
        shard.topic().is_some() && !self.is_control(shard)
    }

    pub fn is_deleted(&self, shard: Shard) -> bool {
        shard.topic().is_some_and(|topic| self.of(topic).deleted_shards() > 0)
    }

    pub fn shards(&self) -> impl Iterator<Item = Shard> {
        self.from(TopicId(0))
            .flat_map(|(topic, count)| (0..count.shards()).map(move |number| topic.shard(number)))
    }

    pub fn from(&self, first: TopicId) -> impl Iterator<Item = (TopicId, ShardCount)> {
        self.0.range(first..).map(|(topic, count)| (*topic, ShardCount(*count)))
    }

    /// Returns how many more shards are deleted.
    pub fn raise(&mut self, topic: TopicId, count: ShardCount) -> u64 {
        let before = self.of(topic);
        self.0.insert(topic, count.max(before).0);
        (self.of(topic).deleted_shards() - before.deleted_shards()).into()
    }
}

pub(crate) fn bit(origin: Origin) -> u16 {
    1 << origin.0
}
