//! Where an entry goes, and whether a key chose that.

use sennit_wire::{Shard, Shards, TopicId};
use smallvec::SmallVec;

use crate::BadEntry;
use crate::machine::{ClientCore, Topic};

/// One shard of an entry.
#[derive(Clone, Copy, Debug)]
pub struct Destination {
    pub shard: Shard,
    /// If a key chose the shard, its hash. The client chooses again if the topic has been raised.
    pub hash: Option<u32>,
}

pub type Destinations = SmallVec<[Destination; 3]>;

/// A key is the same destination wherever it is placed.
impl PartialEq for Destination {
    fn eq(&self, other: &Self) -> bool {
        let is_same_key = self.hash.is_some() && self.shard.topic() == other.shard.topic();
        self.hash == other.hash && (is_same_key || self.shard == other.shard)
    }
}

impl From<Shard> for Destination {
    #[inline]
    fn from(shard: Shard) -> Self {
        Self { shard, hash: None }
    }
}

impl Destination {
    /// Ascending. A shard that is named twice is a mistake, and stays so. But a caller cannot know which keys share one.
    pub(crate) fn shards(all: &[Self], place: impl Fn(Self) -> Shard) -> Shards {
        let mut shards = Shards::from_iter(all.iter().filter(|it| it.hash.is_some()).map(|it| place(*it)));
        shards.sort_unstable();
        shards.dedup();
        let by_id = all.iter().filter(|it| it.hash.is_none()).map(|it| it.shard);
        shards.retain(|shard| by_id.clone().all(|named| named != *shard));
        shards.extend(by_id);
        shards.sort_unstable();
        shards
    }
}

/// A topic, and the count by which a caller has placed its keys itself.
pub type PlacedBy = Option<(TopicId, u32)>;

/// How far a run's keys may be from their own shards, if a gateway's client chose the run's.
#[derive(Clone, Copy, Debug)]
pub struct KeySpread {
    pub shard: Shard,
    /// The greatest common divisor of each key's hash less the shard's number, or zero if there is no key. So any count that
    /// divides this puts all of the keys on the shard.
    pub spread: u32,
}

impl ClientCore {
    /// Refuses an entry that a read by its key would lack. On each strict topic, it must go to a shard that can have the key.
    ///
    /// An entry has only one key, so it may go to a topic by other keys alone, if it goes by its own to another topic.
    /// That topic's readers are then [not shown](crate::Entry::key) its own.
    /// Keys are compared by their hashes, since two that share a shard today may be parted by a raise.
    pub fn check_key(&self, to: &[Destination], key: &[u8]) -> Result<(), BadEntry> {
        let topic_of = |it: &Destination| self.known_topic(it.shard.topic()?);
        let has_key = |it: &Destination| {
            topic_of(it).is_some_and(|topic| {
                let hash = topic.key_hash().of(key);
                it.hash.map_or_else(|| topic.may_have_placed(hash, it.shard.number()), |named| named == hash)
            })
        };
        let is_explained = |one: &Destination| {
            let may_explain = |it: &&Destination| one.hash.is_some() || it.shard.topic() == one.shard.topic();
            to.iter().filter(may_explain).any(has_key)
        };
        let mut strict = to.iter().filter(|it| topic_of(it).is_some_and(Topic::has_strict_keys));
        if strict.all(is_explained) { Ok(()) } else { Err(BadEntry::MisplacedKey) }
    }
}
