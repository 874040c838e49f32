//! What a client remembers of topics, and how it learns that one is deleted.
//!
//! Nodes say how many shards have been deleted. When that rises, the client looks up again each topic that it remembers.
//! No promise rests on this, since the lanes refuse a deleted topic's appends, and a later one has another id.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{Shard, ShardSet, Time, TopicId};

use super::{ClientCore, FindTopics, PendingOp, Topic};
use crate::ReadError;

/// With more topics than this to check, the client lists them all.
const MAX_SINGLE_CHECKS: usize = 32;

#[derive(Default)]
pub struct KnownTopics {
    /// Deleted ones too.
    topics: BTreeMap<TopicId, Topic>,
    /// The highest number that a node has given.
    pub deleted_shards: u64,
    /// Those that were last looked up before that number came.
    unchecked: BTreeSet<TopicId>,
    /// How many are deleted.
    deleted: usize,
    check: Option<Box<Check>>,
}

struct Check {
    lookup: PendingOp<FindTopics>,
    topics: Vec<TopicId>,
    deleted_shards: u64,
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

    /// A topic whose id is in this family, and which is not known or suspected to be deleted.
    pub(super) fn live(&self, family_of: TopicId, is_wanted: impl Fn(&Topic) -> bool) -> Option<&Topic> {
        let mut family = self.topics.range(family_of.family()).map(|(_, topic)| topic);
        family.find(|it| is_wanted(it) && !it.is_deleted() && !self.unchecked.contains(&it.id()))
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

impl ClientCore {
    pub(super) fn handle_deleted_shards(&mut self, now: Time, shards: u64) {
        let known = &mut self.view.topics;
        if shards > known.deleted_shards {
            known.deleted_shards = shards;
            known.unchecked = known.topics.values().filter(|it| !it.is_deleted()).map(Topic::id).collect();
            self.check_topics(now);
        }
    }

    pub(super) fn check_topics(&mut self, now: Time) {
        while let Some(mut check) = self.view.topics.check.take().or_else(|| self.begin_check(now)) {
            let outcome = self.in_background(|client| check.lookup.poll(client, now));
            let known = &mut self.view.topics;
            match outcome {
                None => return known.check = Some(check),
                Some(Err(_)) => return,
                Some(Ok(_)) if check.deleted_shards < known.deleted_shards => {}
                // A restore may have taken some.
                Some(Ok(_)) => check.topics.iter().for_each(|id| _ = known.unchecked.remove(id)),
            }
            self.calls.wake_all(&mut self.view);
        }
    }

    fn begin_check(&mut self, now: Time) -> Option<Box<Check>> {
        let KnownTopics { unchecked, deleted_shards, .. } = &self.view.topics;
        let (first, deleted_shards) = (*unchecked.first()?, *deleted_shards);
        let (find, topics) = match unchecked.len() {
            ..=MAX_SINGLE_CHECKS => (FindTopics::fresh(first), vec![first]),
            _ => (FindTopics::all(), unchecked.iter().copied().collect()),
        };
        Some(Box::new(Check { lookup: self.begin(now, find), topics, deleted_shards }))
    }
}

/// Tells a reader that one of its topics is deleted, since it might otherwise wait for ever.
pub struct DeletionWatch {
    topics: BTreeSet<TopicId>,
    /// None of them was among the first so many that the client knew to be deleted.
    cleared: usize,
}

impl DeletionWatch {
    pub fn new(sets: &[ShardSet]) -> Self {
        Self { topics: sets.iter().filter_map(|set| set.range().0.topic()).collect(), cleared: 0 }
    }

    #[inline]
    pub fn check(&mut self, client: &ClientCore) -> Result<(), ReadError> {
        let known = &client.view.topics;
        if self.cleared < known.deleted {
            if let Some(topic) = self.topics.iter().filter_map(|id| known.get(id)).find(|it| it.is_deleted())
            {
                return Err(ReadError::Deleted(topic.name().into()));
            }
            self.cleared = known.deleted;
        }
        Ok(())
    }
}
