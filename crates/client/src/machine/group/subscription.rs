//! The topics that a member reads, and which of their shards must stay with one member (G6).
//!
//! A key's shard is its hash modulo the topic's count. So in any of the topics, and from any region, its shard numbers are
//! equal modulo the greatest common divisor of all the counts. That is the **stride**, and the shards whose numbers leave
//! one remainder are a **class**.
//!
//! A count that has been raised matters until the group has had all that any region placed by it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::{Poll, Waker};

pub use sennit_wire::MAX_GROUP_SHARDS;
use sennit_wire::{EpochVector, Ranges, Shard, ShardSet, Time, TopicId, gcd, union};

use super::places::Places;
use crate::machine::{ClientCore, FindTopics, PendingOp, Topic};
use crate::{GroupError, TopicError};

/// This and [`MAX_GROUP_SHARDS`] bound a plan.
pub const MAX_GROUP_TOPICS: usize = 32;

/// What a group reads: a [`Topic`], or an array, slice or vector of them.
pub trait AsTopics {
    fn to_topics(&self) -> Vec<Topic>;
}

impl AsTopics for Topic {
    fn to_topics(&self) -> Vec<Topic> {
        vec![self.clone()]
    }
}

impl<T: AsTopics> AsTopics for [T] {
    fn to_topics(&self) -> Vec<Topic> {
        self.iter().flat_map(T::to_topics).collect()
    }
}

impl<T: AsTopics, const N: usize> AsTopics for [T; N] {
    fn to_topics(&self) -> Vec<Topic> {
        self[..].to_topics()
    }
}

impl<T: AsTopics> AsTopics for Vec<T> {
    fn to_topics(&self) -> Vec<Topic> {
        self[..].to_topics()
    }
}

impl<T: AsTopics + ?Sized> AsTopics for &T {
    fn to_topics(&self) -> Vec<Topic> {
        T::to_topics(self)
    }
}

impl<T: AsTopics + ?Sized> AsTopics for Arc<T> {
    fn to_topics(&self) -> Vec<Topic> {
        T::to_topics(self)
    }
}

/// The topics of a plan's list of names. None unless the names are sound, ascending, and few enough.
pub fn parse_topics(names: &str) -> Option<Vec<TopicId>> {
    let names = Vec::from_iter(names.split(',').take(MAX_GROUP_TOPICS + 1));
    let is_sound = names.len() <= MAX_GROUP_TOPICS && names.is_sorted_by(|one, next| one < next);
    let id = |text: &str| {
        let (name, incarnation) = text.split_once('@').unwrap_or((text, "0"));
        Some(TopicId::of(name).ok()?.incarnation(incarnation.parse().ok()?))
    };
    let ids = names.into_iter().map(id).collect::<Option<Vec<_>>>().filter(|_| is_sound)?;
    (BTreeSet::from_iter(&ids).len() == ids.len()).then_some(ids)
}

/// The same list, as people write it.
pub fn plain_names(names: &str) -> impl Iterator<Item = &str> {
    names.split(',').map(|text| text.split_once('@').map_or(text, |(name, _)| name))
}

/// Every shard that the topics could have.
pub fn possible_shards(topics: &[TopicId]) -> Ranges {
    union(topics.iter().map(|topic| topic.shard_range()))
}

/// One that has been polled must be closed.
pub struct Subscription {
    /// By id, so their shards ascend.
    topics: Vec<Followed>,
    /// As a plan has them: ascending, with commas between. `orders@1` is the second topic of that name.
    names: String,
    /// Why the last lookup failed. None begins before [`Self::allow_lookups`].
    failure: Option<TopicError>,
}

struct Followed {
    topic: Topic,
    /// `topic` has the definitions from these epochs of other regions.
    as_of: EpochVector,
    /// While the topic is unsettled, another region can give it more shards. The vector is what `as_of` becomes.
    lookup: Option<(PendingOp<FindTopics>, EpochVector)>,
}

impl Followed {
    fn begin_lookup(&mut self, client: &mut ClientCore, now: Time) {
        if self.lookup.is_none() {
            self.lookup = Some((client.begin(now, FindTopics::fresh(self.topic.id())), client.view.deps));
        }
    }
}

impl Subscription {
    pub fn new(topics: impl AsTopics) -> Result<Self, GroupError> {
        let mut topics = topics.to_topics();
        topics.sort_by_key(Topic::id);
        topics.dedup_by_key(|topic| topic.id());
        if !(1..=MAX_GROUP_TOPICS).contains(&topics.len()) {
            return Err(GroupError::BadTopics);
        }
        let spell = |topic: &Topic| match topic.incarnation() {
            0 => topic.name().to_owned(),
            incarnation => format!("{}@{incarnation}", topic.name()),
        };
        let mut names = Vec::from_iter(topics.iter().map(spell));
        names.sort_unstable();
        let names = names.join(",");
        let follow = |topic| Followed { topic, as_of: EpochVector::default(), lookup: None };
        Ok(Self { topics: topics.into_iter().map(follow).collect(), names, failure: None })
    }

    pub fn topics(&self) -> impl Iterator<Item = &Topic> {
        self.topics.iter().map(|followed| &followed.topic)
    }

    pub(super) fn names(&self) -> &str {
        &self.names
    }

    pub(super) fn sets(&self) -> Vec<ShardSet> {
        self.topics().map(ShardSet::from).collect()
    }

    pub(super) fn shard_count(&self) -> usize {
        self.topics().map(|topic| topic.shard_count() as usize).sum()
    }

    /// Ascending. A topic has at least those that are `owned`, since another member may have heard of more.
    pub(super) fn shards(&self, owned: impl Iterator<Item = Shard> + Clone) -> Vec<Shard> {
        let of_topic = |topic: &Topic| {
            let id = topic.id();
            let ends =
                owned.clone().filter(|shard| shard.topic() == Some(id)).map(|shard| shard.number() + 1);
            (0..ends.fold(topic.shard_count(), u32::max)).map(move |number| id.shard(number))
        };
        self.topics().flat_map(of_topic).collect()
    }

    /// Topics that hash keys in different ways have one class.
    pub(super) fn stride(&self, places: &Places, origins: u8) -> u32 {
        let stride = |topic: &Topic| match topic.is_raised() {
            true => topic.key_stride_after(&places.lowest_on(topic.shards()), origins),
            false => topic.key_stride(),
        };
        let has_one_hash = self.topics().all(|topic| topic.key_hash() == self.topics[0].topic.key_hash());
        if has_one_hash { self.topics().map(stride).fold(0, gcd) } else { 1 }
    }

    /// Whether some ascending shards make up whole classes.
    pub(super) fn are_whole_classes(&self, shards: &[Shard], stride: u32) -> bool {
        let mut has_class = vec![false; stride as usize];
        shards.iter().for_each(|shard| has_class[(shard.number() % stride) as usize] = true);
        let mut all = self.topics().flat_map(Topic::shards);
        all.all(|shard| {
            !has_class[(shard.number() % stride) as usize] || shards.binary_search(&shard).is_ok()
        })
    }

    /// Waits until the topics have every count that was `admitted`. A region's count of shards is admitted no later than
    /// its entries, but a member hears of it only by a lookup.
    pub(super) fn poll_current(
        &mut self,
        client: &mut ClientCore,
        now: Time,
        waker: &Waker,
        admitted: &EpochVector,
    ) -> Poll<Result<(), TopicError>> {
        let mut outcome = Poll::Ready(Ok(()));
        for followed in &mut self.topics {
            let has_rivals =
                !followed.topic.is_settled_among(client.view.origins) && !followed.as_of.covers(admitted);
            if !has_rivals && !client.view.topics.is_outdated(followed.topic.id()) {
                continue;
            } else if let Some(error) = &self.failure {
                return Poll::Ready(Err(error.clone()));
            } else if followed.lookup.is_none() {
                followed.begin_lookup(client, now);
                waker.wake_by_ref();
            }
            outcome = Poll::Pending;
        }
        outcome
    }

    pub(super) fn allow_lookups(&mut self) {
        self.failure = None;
    }

    pub(super) fn look_up_all(&mut self, client: &mut ClientCore, now: Time) {
        self.topics.iter_mut().for_each(|followed| followed.begin_lookup(client, now));
    }

    pub(super) fn look_up_unsettled(&mut self, client: &mut ClientCore, now: Time) {
        let origins = client.view.origins;
        let unsettled = self.topics.iter_mut().filter(|it| !it.topic.is_settled_among(origins));
        unsettled.for_each(|followed| followed.begin_lookup(client, now));
    }

    /// Returns whether a topic has changed.
    pub(super) fn drive_lookups(&mut self, client: &mut ClientCore, now: Time, waker: &Waker) -> bool {
        let mut has_changed = false;
        for followed in &mut self.topics {
            let Some((lookup, as_of)) = &mut followed.lookup else { continue };
            let Some(found) = lookup.poll(client, now) else {
                client.wake_on_mail(lookup.mailbox(), waker);
                continue;
            };
            match found {
                Ok(mut topics) => {
                    followed.as_of = *as_of;
                    if let Some(topic) = topics.pop().filter(|it| *it != followed.topic) {
                        (followed.topic, has_changed) = (topic, true);
                    }
                }
                Err(error) => self.failure = Some(error),
            }
            followed.lookup = None;
        }
        for Followed { topic, .. } in &mut self.topics {
            if let Some(known) = client.known_topic(topic.id()).filter(|it| it.is_raised() && *it != topic) {
                (*topic, has_changed) = (known.clone(), true);
            }
        }
        has_changed
    }

    pub(super) fn close(&mut self, client: &mut ClientCore) {
        let lookups = self.topics.iter_mut().filter_map(|followed| followed.lookup.take());
        lookups.for_each(|(lookup, _)| client.close(lookup.mailbox()));
    }
}
