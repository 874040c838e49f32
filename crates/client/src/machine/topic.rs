//! A topic, as a client has looked it up.

use sennit_wire::{
    BadTopic, Configs, Epoch, KeyHash, KeyHashes, Origin, PerOrigin, PlacedKey, Raise, Retain, Shard,
    ShardSet, Stamp, TopicDefinition, TopicId, TopicListing, after_own_prefix, gcd,
};

use super::{KeyLocation, TopicKey};
use crate::TopicError;

/// A named set of shards. Give it to an append, whose key picks one of them, or to a read, which takes them all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topic {
    pub(super) id: TopicId,
    pub(super) listing: TopicListing,
    /// The region in which it was looked up.
    pub(super) origin: Origin,
}

impl Topic {
    /// See [`TopicDefinition::has_doubtful_retention_config`].
    #[doc(hidden)]
    pub fn has_doubtful_retention_config(&self) -> bool {
        self.listing.definition.has_doubtful_retention_config()
    }

    pub fn name(&self) -> &str {
        &self.listing.definition.name
    }

    /// A topic that takes the name of a deleted one has another id.
    pub fn id(&self) -> TopicId {
        self.id
    }

    /// How many topics had its name before it, and were deleted.
    pub fn incarnation(&self) -> u32 {
        self.listing.definition.options.incarnation
    }

    /// Only a lookup by id gives such a topic.
    #[doc(hidden)]
    pub fn is_deleted(&self) -> bool {
        self.listing.definition.options.is_deleted
    }

    pub fn shard_count(&self) -> u32 {
        self.listing.definition.shards
    }

    pub(crate) fn has_changed_retention(&self) -> bool {
        self.listing.definition.retention.revision() > 1
    }

    /// How long it keeps its entries, as of when it was looked up.
    pub fn retain(&self) -> Retain {
        self.listing.definition.retain()
    }

    /// The hash by which the lookup's region places keys.
    pub fn key_hash(&self) -> KeyHash {
        self.listing.definition.options.key_hash
    }

    /// If not, it is *lax*: an entry may be on any shard whatever its key, so reads and guards by key are refused.
    pub fn has_strict_keys(&self) -> bool {
        !self.listing.definition.options.is_lax
    }

    /// Whether an entry with this key belongs on the shard with this number, in the lookup's region. A gateway must ask
    /// this if its clients choose shards.
    pub fn accepts_key(&self, key: impl AsRef<[u8]>, number: u32) -> bool {
        !self.has_strict_keys() || self.key_hash().of(key.as_ref()) % self.key_modulus() == number
    }

    /// Whether a key with this hash belongs on that shard by some count that a lookup may have given. Readers of the key
    /// take all such shards.
    pub(crate) fn may_have_placed(&self, hash: u32, number: u32) -> bool {
        if hash % self.key_modulus() == number {
            return true;
        }
        // Rivals' counts are not kept, and raises that overlap are logged as one.
        let last = [self.shard_count(), self.listing.first_shards, self.key_modulus_as_of(Epoch(0))];
        let was_given = |count: &u32| {
            let mut known = self.raises().map(|raise| raise.modulus).chain(last);
            !self.is_raised() || known.any(|it| it.is_multiple_of(*count))
        };
        let stride = self.key_stride();
        (stride..=self.shard_count()).step_by(stride as usize).any(|it| hash % it == number && was_given(&it))
    }

    /// The stride of the loose period that the region must begin before it takes keys with this
    /// [spread](super::append::KeySpread), if any.
    pub(crate) fn missing_loose_period(&self, spread: u32) -> Option<u32> {
        let (modulus, narrowest) = (self.last_raise()?.modulus, self.key_stride());
        let stride = gcd(modulus, spread);
        // A lax topic's producer may have a hash of its own. Nothing then tells which count it used.
        let stride = if stride.is_multiple_of(narrowest) { stride } else { narrowest };
        (stride < modulus && !self.listing.definition.is_loose_in(self.origin, stride)).then_some(stride)
    }

    /// As of when it was looked up.
    pub fn configs(&self) -> &Configs {
        &self.listing.definition.options.configs
    }

    pub fn shards(&self) -> impl Iterator<Item = Shard> + use<> {
        ShardSet::from(self).known_shards()
    }

    /// None unless `number` is below the count of shards.
    pub fn shard(&self, number: u32) -> Option<Shard> {
        (number < self.shard_count()).then(|| self.id.shard(number))
    }

    /// Stands for a key. An append goes to the key's shard in its own region, and a read takes every shard that can have
    /// the key in any region, with whatever other entries those have. It stays right through splits and restores.
    pub fn key(&self, key: impl AsRef<[u8]>) -> TopicKey {
        TopicKey(self.place(KeyHashes::of(key.as_ref())))
    }

    /// The same as [`Self::key`].
    pub fn shard_for(&self, key: impl AsRef<[u8]>) -> TopicKey {
        self.key(key)
    }

    /// [The key](Self::key), for a call that takes several shards.
    pub fn shards_for(&self, key: impl AsRef<[u8]>) -> std::iter::Once<TopicKey> {
        std::iter::once(self.key(key))
    }

    /// The key's shards as of this lookup.
    pub fn locate(&self, key: impl AsRef<[u8]>) -> KeyLocation {
        let here = self.key(key).0.shard();
        let anywhere =
            if self.has_strict_keys() { self.key_class(here).collect() } else { self.shards().collect() };
        KeyLocation { here, anywhere }
    }

    pub(crate) fn place(&self, hashes: KeyHashes) -> PlacedKey {
        let (first_shards, settled_among) = (self.first_shards(), self.listing.settled_among);
        let hash = hashes.by(self.key_hash());
        let (number, first_number) = (hash % self.key_modulus(), hash % first_shards);
        PlacedKey { topic: self.id, hashes, hash, number, first_number, settled_among }
    }

    /// The shards that may have a key in common with this one, itself included.
    pub(crate) fn key_class(&self, shard: Shard) -> impl Iterator<Item = Shard> + use<> {
        let (id, stride) = (self.id, self.key_stride());
        (shard.number() % stride..self.shard_count()).step_by(stride as usize).map(move |it| id.shard(it))
    }

    /// The count by which the region places keys.
    pub(crate) fn key_modulus(&self) -> u32 {
        self.key_modulus_as_of(Epoch(u64::MAX))
    }

    #[doc(hidden)]
    pub fn key_modulus_as_of(&self, epoch: Epoch) -> u32 {
        match self.own_raises().rfind(|raise| raise.epoch <= epoch) {
            Some(raise) => raise.modulus,
            None if self.listing.key_modulus == 0 => self.shard_count(),
            None => self.listing.key_modulus,
        }
    }

    /// The shard that a key had in the region which appended this stamp, at that time. The lookup must be later than that.
    #[doc(hidden)]
    pub fn shard_of_key_at(&self, key: &[u8], stamp: Stamp) -> Shard {
        let raises = || self.listing.definition.raises_in(stamp.origin());
        // A region that was added after a raise has seen only the raised count of the others, and is told their first.
        let is_first = |count: &u32| raises().all(|raise| *count < raise.modulus);
        let known = [&self.listing.key_moduli, &self.listing.definition.first_moduli];
        let first = || known.iter().filter_map(|it| it.get(&stamp.origin())).copied().filter(is_first).min();
        let raised = raises().rfind(|raise| raise.epoch <= stamp.epoch()).map(|raise| raise.modulus);
        let modulus = raised.or_else(first).unwrap_or(self.key_stride());
        self.id.shard_for(key, self.key_hash(), modulus.max(1))
    }

    /// Whether [it can be resized](crate::Client::resize_topic) to so many shards.
    pub fn check_resize(&self, shards: u32) -> Result<(), TopicError> {
        Ok(self.listing.definition.raised_to(shards).map(drop)?)
    }

    pub(crate) fn is_raised(&self) -> bool {
        self.listing.definition.options.raised_to > 0
    }

    pub(crate) fn may_be_raised(&self) -> bool {
        !self.is_deleted() && !self.has_fixed_count()
    }

    /// Whether it has this count, or may have been raised from that. Services create their topics each time that they start.
    pub(crate) fn may_have_had(&self, shards: u32) -> bool {
        shards == self.shard_count()
            || self.is_raised() && shards < self.shard_count() && shards.is_multiple_of(self.key_stride())
    }

    /// Whether the lookup's region had yet to place keys by the raised count.
    pub(crate) fn is_being_raised(&self) -> bool {
        self.listing.definition.is_being_raised_in(self.origin)
    }

    /// In every region.
    pub(crate) fn raises(&self) -> impl Iterator<Item = Raise> {
        self.listing.definition.options.raises.iter().copied()
    }

    /// Every raise, and the end of every loose period. From each on, its region has placed keys by fewer counts.
    pub(crate) fn boundaries(&self) -> impl Iterator<Item = Raise> {
        let (modulus, periods) = (self.shard_count(), self.listing.definition.loose_periods.iter());
        let ends =
            periods.filter_map(move |(&(origin, _), it)| Some(Raise { origin, epoch: it.ended?, modulus }));
        self.raises().chain(ends)
    }

    /// In the lookup's region, oldest first.
    pub(crate) fn own_raises(&self) -> impl DoubleEndedIterator<Item = Raise> {
        self.listing.definition.raises_in(self.origin)
    }

    pub(crate) fn last_raise(&self) -> Option<Raise> {
        self.own_raises().next_back()
    }

    /// Whether the lookup's region takes keys on their former shards, in a loose period.
    pub(crate) fn is_loose(&self) -> bool {
        self.listing.definition.loose_periods_in(self.origin).any(|(_, period)| period.ended.is_none())
    }

    /// The last of [the boundaries](Self::boundaries) in the lookup's region.
    pub(crate) fn last_boundary(&self) -> Option<Raise> {
        self.boundaries().filter(|it| it.origin == self.origin).max_by_key(|it| it.epoch)
    }

    /// Like [`Self::key_stride`], for only the entries after a place.
    pub(crate) fn key_stride_after(&self, place: &PerOrigin<Stamp>, origins: u8) -> u32 {
        let stride_in = |origin| {
            let step = |stride, raise: Raise| match raise.boundary() <= place[origin] {
                true => raise.modulus,
                false => gcd(stride, raise.modulus),
            };
            let definition = &self.listing.definition;
            let raised = definition.raises_in(origin).fold(self.key_stride(), step);
            let is_passed = |epoch| Raise { origin, epoch, modulus: raised }.boundary() <= place[origin];
            let ahead =
                definition.loose_periods_in(origin).filter(|(_, it)| !it.ended.is_some_and(is_passed));
            ahead.map(|(stride, _)| stride).fold(raised, gcd)
        };
        (0..origins).map(Origin).map(stride_in).fold(self.shard_count(), gcd)
    }

    /// A key's shards are a multiple of this apart. It is the count of shards if all regions gave the same.
    pub(crate) fn key_stride(&self) -> u32 {
        let TopicDefinition { key_stride, shards, .. } = self.listing.definition;
        gcd(key_stride, gcd(shards, self.listing.first_shards))
    }

    /// Whether it is a group's or of snapshots. Those place no keys, so their counts do not matter.
    pub(crate) fn has_fixed_count(&self) -> bool {
        after_own_prefix(self.name()).is_some()
    }

    pub(crate) fn group_life(&self) -> sennit_wire::GroupLife {
        self.listing.definition.group_life
    }

    /// Whether it is the log of a group that may read one of these shards.
    pub(crate) fn is_group_on(&self, shards: &[(Shard, Shard)]) -> bool {
        let is_among =
            |id: &TopicId| shards.iter().any(|it| it.0 <= id.shard_range().1 && id.shard(0) <= it.1);
        self.listing.definition.options.group_topics.as_ref().is_none_or(|ids| ids.iter().any(is_among))
    }

    /// Whether each of so many regions had logged it.
    pub(crate) fn is_settled_among(&self, origins: u8) -> bool {
        self.listing.settled_among >= origins
    }

    /// The count at which guards meet: the one that the region first heard of, or last raised it to.
    pub(crate) fn first_shards(&self) -> u32 {
        self.last_raise().map_or(self.listing.first_shards, |raise| raise.modulus)
    }

    /// The shard that the key with these hashes has by [that count](Self::first_shards).
    pub(crate) fn first_shard_of(&self, hashes: KeyHashes) -> Shard {
        self.place(hashes).as_at_first().shard()
    }

    /// Whether every region had heard of it when it was looked up. Until then another may create it with
    /// more shards. That moves no key, and readers of the topic miss nothing either way.
    pub fn is_settled(&self) -> bool {
        self.listing.settled_among > 0
    }

    pub(super) fn new(listing: TopicListing, origin: Origin) -> Result<Self, TopicError> {
        let id = listing.definition.validate()?;
        let is_sound = (1..=listing.definition.shards).contains(&listing.first_shards)
            && listing.key_modulus <= listing.definition.shards;
        if is_sound { Ok(Self { id, listing, origin }) } else { Err(BadTopic::ShardCount.into()) }
    }
}

impl From<&Topic> for ShardSet {
    #[inline]
    fn from(topic: &Topic) -> Self {
        let (first_shards, settled_among) = (topic.first_shards(), topic.listing.settled_among);
        let (id, shards, key_modulus) = (topic.id, topic.shard_count(), topic.key_modulus());
        let agreed = if topic.key_stride() == shards { (1u32 << settled_among.min(16)) - 1 } else { 0 };
        let placed_in = agreed as u16 | 1 << topic.origin.0;
        Self::Topic {
            id,
            shards,
            settled_among,
            first_shards,
            key_modulus,
            key_hash: topic.key_hash(),
            placed_in,
        }
    }
}
