//! What a client remembers of topics, and how it learns that one is deleted.
//!
//! Nodes say how many shards have been deleted. When that rises, the client looks up again each topic that it remembers.
//! No promise rests on this, since the lanes refuse a deleted topic's appends, and a later one has another id.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{Shard, TopicId};

use super::Topic;

#[derive(Default)]
pub struct KnownTopics {
    /// Deleted ones too.
    pub(super) topics: BTreeMap<TopicId, Topic>,
    /// The highest number that a node has given.
    pub deleted_shards: u64,
    /// Those that were last looked up before that number came.
    pub(super) unchecked: BTreeSet<TopicId>,
    /// How many are deleted.
    pub(super) deleted: usize,
}

impl KnownTopics {
    #[inline]
    pub fn get(&self, id: &TopicId) -> Option<&Topic> {
        self.topics.get(id)
    }

    #[inline]
    pub fn is_deleted(&self, shard: Shard) -> bool {
        self.deleted > 0 && shard.topic().and_then(|id| self.get(&id)).is_some_and(Topic::is_deleted)
    }

    /// The topic of this id, or one that took a deleted one's name, if it is not known or suspected to be deleted.
    pub(super) fn live(&self, id: TopicId, is_wanted: impl Fn(&Topic) -> bool) -> Option<&Topic> {
        let recreated = self.topics.range(TopicId::RECREATED..).map(|(_, topic)| topic);
        let mut candidates = self.get(&id).into_iter().chain(recreated);
        candidates.find(|it| is_wanted(it) && !it.is_deleted() && !self.unchecked.contains(&it.id()))
    }

    /// `deleted_shards` is as it was when the topic was asked for.
    pub(super) fn remember(&mut self, topic: &Topic, deleted_shards: u64) {
        if self.get(&topic.id()).is_some_and(Topic::is_deleted) {
            return;
        }
        let is_new = self.topics.insert(topic.id(), topic.clone()).is_none();
        self.deleted += usize::from(topic.is_deleted());
        if topic.is_deleted() || deleted_shards == self.deleted_shards {
            self.unchecked.remove(&topic.id());
        } else if is_new {
            self.unchecked.insert(topic.id());
        }
    }
}
