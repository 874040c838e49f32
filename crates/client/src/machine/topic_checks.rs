//! Looking up again the [topics that a client remembers](super::known_topics), once one may have been deleted or raised.

use std::collections::BTreeSet;
use std::time::Duration;

use sennit_wire::{Shard, ShardSet, Time, TopicId};

use super::known_topics::{KnownTopics, TopicNews};
use super::{ClientCore, FindTopics, PendingOp};
use crate::{ReadError, TopicError};

/// With more topics than this to check, the client lists them all.
const MAX_SINGLE_CHECKS: usize = 32;

/// How often it asks whether a raise has finished.
pub(super) const RAISE_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct TopicChecks {
    running: Option<Box<Check>>,
    /// When to look again at the topics that are being raised.
    pub poll_at: Option<Time>,
    /// That of the known topics, when the readers were last woken.
    revision: u64,
}

struct Check {
    lookup: PendingOp<FindTopics>,
    topics: Vec<TopicId>,
    asked: TopicNews,
    /// Set if it also asks for a loose period.
    loosens: Option<Shard>,
}

impl ClientCore {
    pub(super) fn check_topics(&mut self, now: Time) {
        let (known, poll_at) = (&mut self.view.topics, &mut self.topic_checks.poll_at);
        if poll_at.is_some_and(|at| at <= now) {
            *poll_at = None;
            known.unchecked.append(&mut known.rising);
        }
        self.run_checks(now);
        if !self.view.topics.rising.is_empty() {
            self.topic_checks.poll_at.get_or_insert(now + RAISE_POLL_INTERVAL);
        }
        if self.topic_checks.revision < self.view.topics.revision {
            self.topic_checks.revision = self.view.topics.revision;
            self.calls.wake_all(&mut self.view);
        }
    }

    fn run_checks(&mut self, now: Time) {
        while let Some(mut check) = self.topic_checks.running.take().or_else(|| self.begin_check(now)) {
            let outcome = self.in_background(|client| check.lookup.poll(client, now));
            let known = &mut self.view.topics;
            match (check.loosens, &outcome) {
                (Some(shard), Some(Ok(_))) => drop(known.wanted_periods.remove(&shard)),
                (Some(shard), Some(Err(TopicError::Refused(refusal)))) => {
                    known.wanted_periods.remove(&shard);
                    known.refused_periods.insert(shard, *refusal);
                }
                _ => {}
            }
            match outcome {
                None => return self.topic_checks.running = Some(check),
                Some(Err(_)) => return,
                Some(Ok(_)) if check.asked != known.news => {}
                Some(Ok(_)) => check.topics.iter().for_each(|id| known.mark_checked(*id)),
            }
            self.calls.wake_all(&mut self.view);
        }
    }

    fn begin_check(&mut self, now: Time) -> Option<Box<Check>> {
        let KnownTopics { unchecked, wanted_periods, news, .. } = &self.view.topics;
        let asked = *news;
        let (find, topics, loosens) = match unchecked.first() {
            Some(&first) if unchecked.len() <= MAX_SINGLE_CHECKS => {
                (FindTopics::fresh(first), vec![first], None)
            }
            Some(_) => (FindTopics::all(), unchecked.iter().copied().collect(), None),
            None => {
                let (&shard, &stride) = wanted_periods.first_key_value()?;
                (FindTopics::loosening(shard, stride), Vec::new(), Some(shard))
            }
        };
        Some(Box::new(Check { lookup: self.begin(now, find), topics, asked, loosens }))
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
