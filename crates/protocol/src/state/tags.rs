//! What a lane remembers of tags, so that it can check the guards of conditional appends.
//!
//! Every replica keeps a [`TagLog`]: a queue of the newest tags that were written, which costs a
//! follower no lookup. Only the head builds a [`TagIndex`] over it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::fmt;

use rustc_hash::FxHashMap;
use sennit_wire::{Guard, Lane, Refusal, Shard, ShardStamps, Stamp, Tag, Tagging, Tags, Wire};

use super::agreements::Attempt;
use super::paged_queue::PagedQueue;
use super::seeded_map::SeededMap;

#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct TagLog {
    /// In the order that they were logged, which for atomic entries is not quite stamp order.
    recent: PagedQueue<(Tag, Stamp)>,
    /// Each shard's newest stamp that has left `recent`. It is an entry of that very shard, so a reader
    /// can always get past it, however quiet the shard is.
    evicted: ShardStamps,
    /// The tags and guards of the open reservations that have any.
    reserved: FxHashMap<(Lane, Attempt), Tagging>,
}

#[derive(Clone, Debug, Wire)]
pub(crate) enum TagChange {
    #[wire(tag = 0)]
    Reserve(Lane, Attempt, Tagging),
    #[wire(tag = 1)]
    Release(Lane, Attempt),
    /// The head gives the log's `capacity`, so that replicas consult no setting.
    #[wire(tag = 2)]
    Write { tags: Tags, stamp: Stamp, capacity: u32 },
    /// These shards may have lost an entry with any tag, and have a gap with this stamp.
    #[wire(tag = 3, since = 8)]
    Forget { shards: Vec<Shard>, stamp: Stamp },
}

impl TagChange {
    /// About how much it adds to a record.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Reserve(.., tagging) => tagging.bytes(),
            Self::Release(..) => 0,
            Self::Write { tags, .. } => size_of_val(&tags[..]),
            Self::Forget { shards, .. } => size_of_val(&shards[..]),
        }
    }
}

impl TagLog {
    /// For a restored lane, which knows each shard's newest entry and none of their tags.
    pub fn having_forgotten(evicted: BTreeMap<Shard, Stamp>) -> Self {
        Self { evicted: evicted.into_iter().collect(), ..Self::default() }
    }

    pub fn reserved(&self, coordinator: Lane, attempt: Attempt) -> Option<&Tagging> {
        self.reserved.get(&(coordinator, attempt))
    }

    /// The guards that open reservations hold.
    pub fn held_guards(&self) -> impl Iterator<Item = &Guard> {
        self.reserved.values().flat_map(|tagging| &tagging.guards)
    }

    /// The first recent tags beyond one, of some shards, each with its newest stamp.
    pub fn newest_after(
        &self,
        after: Option<Tag>,
        limit: usize,
        is_wanted: impl Fn(Shard) -> bool,
    ) -> Vec<(Tag, Stamp)> {
        let mut tags =
            Vec::from_iter(self.recent.iter().filter(|(tag, _)| Some(*tag) > after && is_wanted(tag.shard)));
        tags.sort_unstable_by_key(|(tag, stamp)| (*tag, Reverse(*stamp)));
        tags.dedup_by_key(|(tag, _)| *tag);
        tags.truncate(limit);
        tags
    }

    /// The same for the shards that have had tags evicted.
    pub fn evicted_after(
        &self,
        after: Option<Shard>,
        limit: usize,
        is_wanted: impl Fn(Shard) -> bool,
    ) -> Vec<(Shard, Stamp)> {
        self.evicted
            .iter()
            .filter(|(shard, _)| Some(*shard) > after && is_wanted(*shard))
            .take(limit)
            .collect()
    }

    pub fn apply(&mut self, change: TagChange) {
        match change {
            TagChange::Reserve(coordinator, attempt, tagging) => {
                self.reserved.insert((coordinator, attempt), tagging);
            }
            TagChange::Forget { shards, stamp } => {
                shards.into_iter().for_each(|it| self.evicted.raise(it, stamp))
            }
            TagChange::Release(coordinator, attempt) => drop(self.reserved.remove(&(coordinator, attempt))),
            TagChange::Write { tags, stamp, capacity } => {
                let excess = self.excess(&tags, capacity);
                tags.into_iter().for_each(|tag| self.recent.push_back((tag, stamp)));
                for (tag, stamp) in std::iter::from_fn(|| self.recent.pop_front()).take(excess) {
                    self.evicted.raise(tag.shard, stamp);
                }
            }
        }
    }

    /// How many of the oldest make way for `tags`. The newest entry's always stay.
    fn excess(&self, tags: &[Tag], capacity: u32) -> usize {
        self.recent.len().saturating_sub((capacity as usize).saturating_sub(tags.len()))
    }
}

/// The head's means of looking things up in a [`TagLog`].
#[derive(Default)]
pub(crate) struct TagIndex {
    /// Each recent tag's highest stamp.
    newest: SeededMap<Tag, Stamp>,
    /// No shard's evicted stamp is above this. Most guards are, and so need not look theirs up.
    newest_evicted: Stamp,
    /// Those of the open reservations.
    pub locks: TagLocks,
}

impl TagIndex {
    pub fn of(log: &TagLog) -> Self {
        let mut index =
            Self { newest_evicted: log.evicted.highest_before(Shard(u64::MAX)), ..Self::default() };
        index.newest.reserve(log.recent.len());
        log.recent.iter().for_each(|(tag, stamp)| index.raise(tag, stamp));
        log.reserved.values().for_each(|tagging| index.locks.add(tagging));
        index
    }

    /// To be called just before the log takes the change.
    pub fn follow(&mut self, log: &TagLog, change: &TagChange) {
        match change {
            TagChange::Reserve(.., tagging) => self.locks.add(tagging),
            TagChange::Forget { stamp, .. } => self.newest_evicted = self.newest_evicted.max(*stamp),
            TagChange::Release(coordinator, attempt) => {
                self.locks.remove(&log.reserved[&(*coordinator, *attempt)])
            }
            TagChange::Write { tags, stamp, capacity } => {
                for (tag, evicted) in log.recent.iter().take(log.excess(tags, *capacity)) {
                    self.newest_evicted = self.newest_evicted.max(evicted);
                    if let Entry::Occupied(newest) = self.newest.entry(tag)
                        && *newest.get() == evicted
                    {
                        newest.remove();
                    }
                }
                tags.iter().for_each(|tag| self.raise(*tag, *stamp));
            }
        }
    }

    pub fn newest(&self, tag: Tag) -> Option<Stamp> {
        self.newest.get(&tag).copied()
    }

    fn raise(&mut self, tag: Tag, stamp: Stamp) {
        let newest = self.newest.entry(tag).or_default();
        *newest = stamp.max(*newest);
    }

    /// Rule 3: checks guards against the entries that are already in the log. Stamps only rise, so a
    /// guard that fails once fails for good.
    pub fn check(&self, log: &TagLog, guards: &[Guard]) -> Result<(), Refusal> {
        let above = |stamp: Option<Stamp>, guard: &Guard| stamp.filter(|it| *it > guard.since);
        if let Some(stamp) = guards.iter().filter_map(|it| above(self.newest.get(&it.tag).copied(), it)).max()
        {
            reached!("a guard met a conflict");
            return Err(Refusal::Conflict(stamp));
        }
        // A tag that is in the index may have been evicted too, under a higher stamp that was logged earlier.
        let old = guards.iter().filter(|guard| guard.since < self.newest_evicted);
        let evicted = old.filter_map(|it| above(log.evicted.get(it.tag.shard), it)).max();
        if let Some(stamp) = evicted {
            reached!("a guard was older than the lane's memory of tags");
            return Err(Refusal::StaleGuard(stamp));
        }
        Ok(())
    }
}

/// It holds nothing that the log does not, and its order is random.
impl fmt::Debug for TagIndex {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("TagIndex").finish_non_exhaustive()
    }
}

/// A lock table for appends that have no stamp yet. Writers of a tag share it, and so do its guards, but
/// the two exclude each other, since nobody can say which will get the lower stamp.
#[derive(Default)]
pub(crate) struct TagLocks(SeededMap<Tag, Holders>);

#[derive(Clone, Copy, Default)]
struct Holders {
    writers: u32,
    guards: u32,
}

impl TagLocks {
    pub fn blocks(&self, tagging: &Tagging) -> bool {
        let rule_1 = tagging.guards.iter().any(|guard| self.holders(guard.tag).writers > 0);
        let rule_2 = tagging.tags.iter().any(|tag| self.is_guarded(*tag));
        rule_1 || rule_2
    }

    pub fn is_guarded(&self, tag: Tag) -> bool {
        self.holders(tag).guards > 0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn holders(&self, tag: Tag) -> Holders {
        self.0.get(&tag).copied().unwrap_or_default()
    }

    pub fn add(&mut self, tagging: &Tagging) {
        tagging.tags.iter().for_each(|tag| self.0.entry(*tag).or_default().writers += 1);
        tagging.guards.iter().for_each(|guard| self.0.entry(guard.tag).or_default().guards += 1);
    }

    fn remove(&mut self, tagging: &Tagging) {
        tagging.tags.iter().for_each(|tag| self.unlock(*tag, |holders| &mut holders.writers));
        tagging.guards.iter().for_each(|guard| self.unlock(guard.tag, |holders| &mut holders.guards));
    }

    fn unlock(&mut self, tag: Tag, kind: impl FnOnce(&mut Holders) -> &mut u32) {
        const HELD: &str = "a lock is released only by its holder";
        let Entry::Occupied(mut holders) = self.0.entry(tag) else { panic!("{HELD}") };
        let count = kind(holders.get_mut());
        *count = count.checked_sub(1).expect(HELD);
        if matches!(holders.get(), Holders { writers: 0, guards: 0 }) {
            holders.remove();
        }
    }
}
