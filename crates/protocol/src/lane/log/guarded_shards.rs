//! A9: on a topic's shard that has tags or guards, an entry's keys count as tags too.
//!
//! Hashing every key would slow all appends. So a head *watches* a shard only from the first tag or guard that it meets there.
//! It knows nothing of the keys before that, so a guard is stale unless it has read the entry that was then the shard's newest.
//!
//! | An entry that comes | Has its keys |
//! |---|---|
//! | In a batch | Noted here. The batch waits while a reservation guards one of them. |
//! | As an atomic append | Added to its tags by its coordinator, at the request of any lane that watches one of its shards |
//! | Under a reservation from before the watch | Unknown. The shard's guards wait for the entry, and are stale if it lands. |
//!
//! None of this is replicated, since a new head is as safe as any that has yet to watch. See journal/bug-5205.

use rustc_hash::FxHashMap;
use sennit_wire::{Guard, Refusal, Shard, Stamp, Tag, Tagging, Tags, batch_entries, keys_of};

use crate::state::{TagChange, TagIndex, TagLog};

#[derive(Debug, Default)]
pub(crate) struct GuardedShards {
    /// Each watched shard, with the lane's clock as the watch began.
    watched: FxHashMap<Shard, Stamp>,
    /// The keys of batched entries. They are kept apart, so that a busy shard pushes out no tag.
    log: TagLog,
    index: TagIndex,
}

/// Each key of a batch's entries on watched shards, with its entry's place in the batch.
pub(crate) type BatchKeys = Vec<(Tag, u64)>;

impl GuardedShards {
    pub fn watches(&self, shard: Shard) -> bool {
        self.watched.contains_key(&shard)
    }

    pub fn watch(&mut self, shard: Shard, newest_entry: Stamp, clock: Stamp) {
        self.watched.insert(shard, clock);
        self.apply(TagChange::Forget { shards: vec![shard], stamp: newest_entry });
    }

    /// Whether a reservation with this stamp may be for an entry whose keys are not among its tags.
    pub fn predates_watch(&self, shard: Shard, reservation: Stamp) -> bool {
        self.watched.get(&shard).is_some_and(|began| reservation <= *began)
    }

    /// Makes stale the guards that have not read an entry whose keys are unknown.
    pub fn note_unknown_keys(&mut self, shards: Vec<Shard>, stamp: Stamp) {
        self.apply(TagChange::Forget { shards, stamp });
    }

    /// The batch must be well formed.
    pub fn keys_in(&self, batch: &[u8]) -> BatchKeys {
        let mut keys = BatchKeys::new();
        if self.watched.is_empty() {
            return keys;
        }
        for ((shard, payload), place) in batch_entries(batch).map_while(Result::ok).zip(0..) {
            if let Some(topic) = shard.topic().filter(|_| self.watches(shard)) {
                keys.extend(keys_of(payload, topic).map(|key| (Tag { shard, hash: key.tag_hash() }, place)));
            }
        }
        keys
    }

    pub fn note_batch(&mut self, first: Stamp, keys: BatchKeys, capacity: u32) {
        for (tag, place) in keys {
            self.apply(TagChange::Write { tags: Tags::from_iter([tag]), stamp: first.plus(place), capacity });
        }
    }

    pub fn check(&self, guards: &[Guard]) -> Result<(), Refusal> {
        self.index.check(&self.log, guards)
    }

    fn apply(&mut self, change: TagChange) {
        self.index.follow(&self.log, &change);
        self.log.apply(change);
    }
}

/// The keys that an atomic entry names on the topic of one of its shards, and neither tags nor guards there. To guard a key
/// without tagging it says that the entry does not change it, which lets a fence's appends be pipelined.
pub(crate) fn untagged_keys(shard: Shard, payload: &[u8], tagging: &Tagging) -> impl Iterator<Item = Tag> {
    let keys = shard.topic().into_iter().flat_map(|topic| keys_of(payload, topic));
    keys.map(move |key| Tag { shard, hash: key.tag_hash() }).filter(move |key| {
        !tagging.names().any(|name| name.hash == key.hash && name.shard.topic() == shard.topic())
    })
}
