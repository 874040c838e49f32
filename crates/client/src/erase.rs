//! Erasing entries for good, and finding the copies that an erasure would not reach. See docs/ERASURE.md.

use std::collections::BTreeSet;

use sennit_wire::{Bookmark, GROUP_PREFIX, KAFKA_GROUPS_TOPIC, SNAPSHOT_PREFIX, Shard, ShardSet};

use crate::machine::{EraseShards, EraseTopic, FindTopics};
use crate::{BadTopic, Client, ReadError, Session, Start, TopicError, TrimError, Until};

/// Where the log may have other copies of some entries, by name. An erasure of those entries leaves these.
#[derive(Debug)]
pub struct Copies {
    /// The other shards of those that are atomic. It is an error if the entries could not be read.
    pub shards: Result<Vec<String>, ReadError>,
    /// The consumer groups that have read them, and so may have written results. If Kafka has any groups, the name of
    /// their topic stands for them all.
    pub groups: Vec<String>,
    /// Every name that has snapshots, since only the application knows what is in them.
    pub snapshots: Vec<String>,
}

impl Client {
    /// Deletes a topic, and has every region take its entries off its disks and out of its bucket, with those of any deleted topic
    /// that had the name. It needs the grant to erase the topic, and cannot be undone.
    ///
    /// It returns once this region's readers no longer get the entries. [`Status::erasure`](crate::Status::erasure) says when the
    /// bytes are gone.
    pub async fn erase_topic(&self, name: &str) -> Result<(), TopicError> {
        if name == KAFKA_GROUPS_TOPIC {
            return Err(BadTopic::Permanent.into());
        }
        self.shared().run(EraseTopic::new(name)).await
    }
}

impl Session {
    /// Like [`Client::erase_topic`], for all that a bookmark's reader had of some shards. Readers are told as after
    /// [a trim](Self::trim), but **in every region**, and no offset moves.
    pub async fn erase(
        &self,
        shards: impl IntoIterator<Item = impl Into<ShardSet>>,
        before: &Bookmark,
    ) -> Result<(), TrimError> {
        let sets = self.client().for_trim(shards.into_iter().map(Into::into).collect()).await?;
        let shards =
            ShardSet::all_known_shards(sets).filter(|_| !before.is_by_key()).ok_or(TrimError::ByKey)?;
        self.client().shared().run(EraseShards::new(self.state(), shards, before)?).await
    }

    /// Reads what this region has left of these shards, up to the bookmark if there is one, to find their [`Copies`].
    pub async fn find_copies(
        &self,
        sets: Vec<ShardSet>,
        before: Option<&Bookmark>,
    ) -> Result<Copies, TopicError> {
        let (client, ranges) = (self.client(), Vec::from_iter(sets.iter().map(|it| it.range())));
        let mut topics = client.shared().run(FindTopics::all()).await?;
        topics.sort_by(|one, other| one.name().cmp(other.name()));
        let named = |prefix| {
            topics.iter().filter_map(move |it| Some((it.name().strip_prefix(prefix)?.to_owned(), it)))
        };
        let groups = named(GROUP_PREFIX).filter(|(_, it)| it.is_group_on(&ranges)).map(|(name, _)| name);
        let kafkas = topics.iter().map(|it| it.name()).filter(|it| *it == KAFKA_GROUPS_TOPIC);
        let groups = groups.chain(kafkas.map(String::from)).collect();
        let snapshots = named(SNAPSHOT_PREFIX).map(|(name, _)| name).collect();
        let name = |shard: Shard| match topics.iter().find(|it| Some(it.id()) == shard.topic()) {
            Some(topic) => Some(format!("{}/{}", topic.name(), shard.number())),
            None => shard.topic().is_none().then(|| shard.to_string()),
        };
        let shards = self.other_shards(sets, &ranges, before).await;
        let shards = shards
            .map(|it| it.into_iter().map(|it| name(it).unwrap_or("a deleted topic's".into())).collect());
        Ok(Copies { shards, groups, snapshots })
    }

    async fn other_shards(
        &self,
        sets: Vec<ShardSet>,
        ranges: &[(Shard, Shard)],
        before: Option<&Bookmark>,
    ) -> Result<BTreeSet<Shard>, ReadError> {
        let mut others = BTreeSet::new();
        if sets.is_empty() {
            return Ok(others);
        }
        let mut reader = self.read(sets, Start::Remains, Until::End).await?;
        while let Some(entry) = reader.next().await.transpose()? {
            let is_erased = |shard: &Shard| {
                ranges.iter().any(|(first, last)| (first..=last).contains(&shard))
                    && before.is_none_or(|it| Some(entry.stamp) <= it.place_on(*shard, entry.origin()))
            };
            if entry.shards().len() > 1 && entry.shards().iter().any(is_erased) {
                others.extend(entry.shards().iter().filter(|it| !is_erased(it)));
            }
        }
        Ok(others)
    }
}
