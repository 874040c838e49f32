//! Erasures: entries whose bytes must leave every disk and bucket. See journal/830.

use std::collections::BTreeMap;

use crate::{Lane, NodeId, Origin, PerOrigin, Shard, Stamp, TopicId, Wire};

/// Some entries, as a place in each origin's stream up to which they go. It only grows, so merging is commutative, and an
/// order that is repeated or delayed changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Erasure {
    /// Whole topics. Each region fills in its own stamp once it takes no more of the topic's entries.
    pub topics: BTreeMap<TopicId, PerOrigin<Stamp>>,
    pub shards: BTreeMap<Shard, PerOrigin<Stamp>>,
}

impl Erasure {
    /// The most topics and shards in one request, or in one entry of the catalogue.
    pub const MAX_IN_PART: usize = 1024;

    pub fn len(&self) -> usize {
        self.topics.len() + self.shards.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The stamp at or below which the shard's entries from this origin are erased.
    pub fn through(&self, origin: Origin, shard: Shard) -> Stamp {
        let of_topic = shard.topic().and_then(|topic| self.topics.get(&topic));
        of_topic.into_iter().chain(self.shards.get(&shard)).fold(Stamp::ZERO, |all, it| all.max(it[origin]))
    }

    /// The highest of its places.
    pub fn horizon(&self) -> PerOrigin<Stamp> {
        let mut horizon = PerOrigin::default();
        self.topics.values().chain(self.shards.values()).for_each(|place| horizon.merge(place));
        horizon
    }

    pub fn merge(&mut self, other: &Self) {
        other.topics.iter().for_each(|(topic, place)| self.topics.entry(*topic).or_default().merge(place));
        other.shards.iter().for_each(|(shard, place)| self.shards.entry(*shard).or_default().merge(place));
    }

    /// Leaves out the topics and shards in which `other` goes as far.
    pub fn subtract(&mut self, other: &Self) {
        self.topics.retain(|topic, place| other.topics.get(topic).is_none_or(|it| !it.covers(place)));
        self.shards.retain(|shard, place| other.shards.get(shard).is_none_or(|it| !it.covers(place)));
    }

    /// The same, in parts that are small enough to send.
    pub fn parts(&self) -> Vec<Self> {
        let (topics, shards) = (Vec::from_iter(self.topics.clone()), Vec::from_iter(self.shards.clone()));
        let topics =
            topics.chunks(Self::MAX_IN_PART).map(|it| (it.iter().copied().collect(), BTreeMap::new()));
        let shards =
            shards.chunks(Self::MAX_IN_PART).map(|it| (BTreeMap::new(), it.iter().copied().collect()));
        topics.chain(shards).map(|(topics, shards)| Self { topics, shards }).collect()
    }
}

/// How far a region has got with all the erasures that it has heard of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct ErasureReport {
    /// Of all that was ever ordered, so that regions can be compared. Zero if nothing was.
    pub digest: u64,
    /// The purge that every disk must have finished, or zero. The head may not hear a node that a client does.
    pub purge: u64,
    /// The first few topics and shards that are unfinished, by name, and how many there are.
    pub unfinished: Vec<String>,
    pub unfinished_count: u64,
    /// It has finished only if there are none.
    pub waits: Vec<ErasureWait>,
    /// Its bucket keeps what is deleted, as an old version of the object.
    pub is_bucket_versioned: bool,
    /// As its settings had them.
    pub former_buckets: Vec<String>,
    /// The name of its own folder in its present bucket.
    pub folder: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub enum ErasureWait {
    /// The lane has yet to hide the entries from readers.
    Hiding(Lane),
    /// That region may still be appending to an erased topic.
    Appends(Origin),
    /// Some region has yet to copy the entries, and so learn their places.
    Copying,
    /// The backup has yet to reach the order.
    Backup,
    Disk(NodeId),
    Bucket(Lane),
    /// The lane has objects that cannot be rewritten, since a loss follows them.
    AcceptedLoss(Lane),
    /// Only for a record that says that it has finished.
    Commit,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Epoch;

    fn of_shards(shards: std::ops::Range<u64>, origin: u8, epoch: u64) -> Erasure {
        let mut place = PerOrigin::default();
        place[Origin(origin)] = Stamp::end_of(Epoch(epoch));
        Erasure { shards: shards.map(|it| (Shard(it), place)).collect(), ..Erasure::default() }
    }

    #[test]
    fn an_order_is_news_until_every_origin_of_it_is_covered() {
        let (mut known, mut order) = (of_shards(0..2, 0, 5), of_shards(1..2, 0, 4));
        order.merge(&of_shards(1..3, 1, 9));
        let mut news = order.clone();
        news.subtract(&known);
        assert_eq!(news, order);
        known.merge(&order);
        news.subtract(&known);
        assert!(news.is_empty());
        assert_eq!(known.through(Origin(0), Shard(1)), Stamp::end_of(Epoch(5)));
        assert_eq!(known.through(Origin(0), Shard(2)), Stamp::ZERO);
    }

    #[test]
    fn its_parts_are_small_and_add_up_to_it() {
        let mut whole = of_shards(0..2500, 0, 5);
        whole.topics.insert(TopicId(7), PerOrigin::default());
        let (parts, mut sum) = (whole.parts(), Erasure::default());
        parts.iter().for_each(|part| sum.merge(part));
        assert!(sum == whole && parts.iter().all(|it| it.len() <= Erasure::MAX_IN_PART));
    }
}
