//! What a client remembers of topics, and how it learns that one is deleted or raised.
//!
//! Nodes say how many shards have been deleted, and every record names its region's newest fence. When either rises, the
//! client looks up again each topic that it remembers. Appends and readers wait for that only after a fence (K4).

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{Epoch, GROUP_PREFIX, Refusal, Shard, Shards, TopicId};

use super::append::KeySpread;
use super::{Destination, Topic};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct TopicNews {
    pub deleted_shards: u64,
    pub fence: Epoch,
}

pub(super) struct KnownTopic {
    pub topic: Topic,
    /// The newest fence that its lookup came after.
    pub fence: Epoch,
}

#[derive(Default)]
pub struct KnownTopics {
    /// Deleted ones too.
    topics: BTreeMap<TopicId, KnownTopic>,
    /// The highest numbers that the client has heard.
    pub news: TopicNews,
    /// Those that were last looked up before that news came.
    pub(super) unchecked: BTreeSet<TopicId>,
    /// Those whose raises the region had yet to finish.
    pub(super) rising: BTreeSet<TopicId>,
    /// The stride of each loose period that a run waits for, by the run's shard.
    pub(super) wanted_periods: BTreeMap<Shard, u32>,
    /// Why the region would not begin one.
    pub(super) refused_periods: BTreeMap<Shard, Refusal>,
    /// How many are deleted.
    pub(super) deleted: usize,
    /// It rises with each change that readers must look at.
    pub(super) revision: u64,
    /// The client has placed a key, so its appends name a fence.
    is_placing: bool,
}

impl KnownTopics {
    #[inline]
    pub fn get(&self, id: &TopicId) -> Option<&Topic> {
        self.topics.get(id).map(|known| &known.topic)
    }

    #[inline]
    pub fn is_deleted(&self, shard: Shard) -> bool {
        self.deleted > 0 && shard.topic().and_then(|id| self.get(&id)).is_some_and(Topic::is_deleted)
    }

    /// See [`Shard::is_control`].
    pub(super) fn is_control(&self, shard: Shard) -> bool {
        shard.is_control(|id| self.get(&id).is_some_and(|topic| topic.name().starts_with(GROUP_PREFIX)))
    }

    /// The topic of this id, or one that took a deleted one's name, if it is not known or suspected to have changed.
    pub(super) fn live(&self, id: TopicId, is_wanted: impl Fn(&Topic) -> bool) -> Option<&Topic> {
        let recreated = self.topics.range(TopicId::RECREATED..).map(|(_, known)| &known.topic);
        let mut candidates = self.get(&id).into_iter().chain(recreated);
        candidates.find(|it| is_wanted(it) && !it.is_deleted() && !self.unchecked.contains(&it.id()))
    }

    pub(super) fn hear_of_deletions(&mut self, shards: u64) {
        if shards > self.news.deleted_shards {
            self.news.deleted_shards = shards;
            self.suspect(|topic| !topic.is_deleted());
        }
    }

    #[inline]
    pub(super) fn hear_of_fence(&mut self, fence: Epoch) {
        if fence > self.news.fence {
            (self.news.fence, self.revision) = (fence, self.revision + 1);
            self.suspect(Topic::may_be_raised);
        }
    }

    fn suspect(&mut self, is_suspect: impl Fn(&Topic) -> bool) {
        let topics = self.topics.values().map(|known| &known.topic);
        self.unchecked.extend(topics.filter(|it| is_suspect(it)).map(Topic::id));
    }

    /// `fence` came with the topic, and `asked` is the news as it was when the topic was asked for.
    pub(super) fn remember(&mut self, topic: &Topic, fence: Epoch, asked: TopicNews) {
        let fence = topic.last_raise().map_or(fence, |raise| raise.epoch.max(fence));
        self.hear_of_fence(fence);
        let (id, new) = (topic.id(), KnownTopic { topic: topic.clone(), fence: fence.max(asked.fence) });
        let age = |it: &KnownTopic| (it.fence, it.topic.raises().count());
        let old = self.topics.get(&id);
        if old.is_some_and(|old| old.topic.is_deleted() || age(old) > age(&new)) {
            return;
        }
        self.revision += u64::from(old.map_or(topic.is_raised(), |old| age(old) != age(&new)));
        self.deleted += usize::from(topic.is_deleted());
        if topic.is_deleted() || (TopicNews { fence: new.fence, ..asked }) == self.news {
            self.unchecked.remove(&id);
        } else if old.is_none() {
            self.unchecked.insert(id);
        }
        if topic.is_being_raised() {
            self.rising.insert(id);
        }
        self.topics.insert(id, new);
    }

    /// For a topic that a lookup has covered, though a restore may have taken it.
    pub(super) fn mark_checked(&mut self, id: TopicId) {
        if self.unchecked.remove(&id) {
            self.topics.entry(id).and_modify(|known| known.fence = self.news.fence);
            self.revision += 1;
        }
    }

    pub(super) fn are_all_checked(&self) -> bool {
        self.unchecked.is_empty() && self.rising.is_empty() && self.wanted_periods.is_empty()
    }

    /// Whether the topic may have been raised, for all that the client has heard, since it was looked up.
    pub(super) fn is_outdated(&self, id: TopicId) -> bool {
        self.topics.get(&id).is_some_and(|it| it.fence < self.news.fence && it.topic.may_be_raised())
    }

    pub(super) fn has_outdated(&self) -> bool {
        self.unchecked.iter().any(|id| self.is_outdated(*id))
    }

    /// Has the client's appends name a fence from now on. Returns whether it knows where the topic's keys go.
    #[inline]
    pub(super) fn begin_placing(&mut self, id: TopicId) -> bool {
        if self.news.fence == Epoch(0) && self.is_placing {
            return true;
        }
        let Some(known) = self.topics.get(&id).filter(|it| it.topic.may_be_raised()) else { return true };
        self.is_placing = true;
        known.fence == self.news.fence && !known.topic.is_being_raised()
    }

    /// As in [`sennit_wire::Placing`], for an append that is placed now.
    #[inline]
    pub(super) fn placing_fence(&self) -> Option<Epoch> {
        self.is_placing.then_some(self.news.fence)
    }

    /// Returns whether a run with these keys need wait no longer. Otherwise it has the client ask for a loose period.
    pub(super) fn prepare_for(&mut self, keys: KeySpread) -> bool {
        let missing = self.missing_period(keys).filter(|_| !self.refused_periods.contains_key(&keys.shard));
        self.wanted_periods.extend(missing.map(|stride| (keys.shard, stride)));
        missing.is_none()
    }

    /// Why a run that need wait no longer may not be appended, if it lacks its loose period.
    pub(super) fn take_refusal_of(&mut self, keys: KeySpread) -> Option<Refusal> {
        self.missing_period(keys)?;
        Some(self.refused_periods.remove(&keys.shard).unwrap_or(Refusal::Resized(self.news.fence)))
    }

    fn missing_period(&self, keys: KeySpread) -> Option<u32> {
        self.raised(keys.shard).filter(|topic| !topic.is_deleted())?.missing_loose_period(keys.spread)
    }

    /// The shard's topic, if the region has moved its keys.
    #[inline]
    pub(super) fn raised(&self, shard: Shard) -> Option<&Topic> {
        let id = shard.topic().filter(|_| self.news.fence > Epoch(0))?;
        self.get(&id).filter(|topic| topic.last_raise().is_some())
    }

    #[inline]
    pub(super) fn place(&self, to: Destination) -> Shard {
        self.place_as_of(to, self.news.fence)
    }

    #[inline]
    pub(super) fn place_as_of(&self, to: Destination, epoch: Epoch) -> Shard {
        let moved = |hash| self.raised(to.shard).map(|it| it.id().shard(hash % it.key_modulus_as_of(epoch)));
        to.hash.and_then(moved).unwrap_or(to.shard)
    }

    /// The newest fence at which one of the entry's topics took a deleted one's name, or zero.
    #[inline]
    pub(super) fn recreated_in(&self, to: &[Destination]) -> Epoch {
        let ids = to.iter().filter_map(|it| it.shard.topic()).filter(|id| *id >= TopicId::RECREATED);
        ids.filter_map(|id| self.get(&id)).map(|topic| topic.listing.recreated_in).max().unwrap_or_default()
    }

    /// The shards that an entry would have had, from each epoch on at which they may have changed. The first epoch is zero,
    /// unless a deleted topic had the name before then.
    pub(crate) fn placements(&self, to: &[Destination]) -> Vec<(Epoch, Shards)> {
        let topics = to.iter().filter(|it| it.hash.is_some()).filter_map(|it| self.raised(it.shard));
        let first = self.recreated_in(to);
        BTreeSet::from_iter(topics.flat_map(Topic::own_raises).map(|it| it.epoch.max(first)).chain([first]))
            .into_iter()
            .map(|epoch| (epoch, Destination::shards(to, |it| self.place_as_of(it, epoch))))
            .collect()
    }
}
