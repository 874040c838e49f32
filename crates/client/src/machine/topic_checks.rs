//! Looking up again the [topics that a client remembers](super::known_topics), once one may have been deleted.

use std::collections::BTreeSet;

use sennit_wire::{ShardSet, Time, TopicId};

use super::known_topics::KnownTopics;
use super::{ClientCore, FindTopics, PendingOp, Topic};
use crate::ReadError;

/// With more topics than this to check, the client lists them all.
const MAX_SINGLE_CHECKS: usize = 32;

pub(super) struct Check {
    lookup: PendingOp<FindTopics>,
    topics: Vec<TopicId>,
    deleted_shards: u64,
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
        while let Some(mut check) = self.topic_check.take().or_else(|| self.begin_check(now)) {
            let outcome = self.in_background(|client| check.lookup.poll(client, now));
            let known = &mut self.view.topics;
            match outcome {
                None => return self.topic_check = Some(check),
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
