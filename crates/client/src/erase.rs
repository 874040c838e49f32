//! Erasing entries for good, and finding the copies that an erasure would not reach. See docs/ERASURE.md.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use sennit_wire::{
    Bookmark, Erasure, GROUP_PREFIX, KAFKA_GROUPS_TOPIC, Origin, PerOrigin, Request, Response,
    SNAPSHOT_PREFIX, Shard, ShardSet, Stamp, TopicId, has_shard,
};

use crate::machine::{
    AskAboutErasure, AwaitPlaces, FindLastTopic, FindTopics, FindTrims, Follow, Sleep, TRIM_LEASE,
};
use crate::{BadTopic, Client, ReadError, Session, Start, Topic, TopicError, TrimError, Until};

/// Where the log may have other copies of some entries, by name. An erasure of those entries leaves these.
#[derive(Debug)]
pub struct Copies {
    /// The other shards of those that are atomic. It is an error if the entries could not be read.
    pub shards: Result<Vec<String>, ReadError>,
    /// Some of the entries are trimmed, expired or in a deleted topic, so their other shards are not among those.
    pub lacks_shards: bool,
    /// The consumer groups that have read them, and so may have written results. If Kafka has any groups, the name of
    /// their topic stands for them all.
    pub groups: Vec<String>,
    /// Every name that has snapshots, since only the application knows what is in them.
    pub snapshots: Vec<String>,
}

impl Client {
    /// Waits until no reader gives entries that were trimmed before this call. That is one [lease](TRIM_LEASE) for a reader, one for
    /// a gateway's own buffer behind it, and one for the trim to reach the replicas.
    #[doc(hidden)]
    pub async fn outwait_read_ahead(&self) {
        self.shared().run(Sleep::new(3 * TRIM_LEASE)).await
    }

    /// Fails if a trim has passed any of these entries. It is for whoever holds entries that a reader has given, for longer than a
    /// [lease](TRIM_LEASE).
    #[doc(hidden)]
    pub async fn check_untrimmed(&self, entries: &[(Shard, Stamp)]) -> Result<(), ReadError> {
        let mut oldest = BTreeMap::new();
        for &(shard, stamp) in entries {
            oldest.entry((shard, stamp.origin())).or_insert(stamp);
        }
        let shards = BTreeSet::from_iter(oldest.keys().map(|(shard, _)| *shard));
        if shards.is_empty() {
            return Ok(());
        }
        let cutoffs = self.shared().run(FindTrims::new(shards.into_iter().map(Into::into).collect())).await?;
        let is_trimmed = |((shard, origin), stamp): &((Shard, Origin), Stamp)| {
            cutoffs.iter().any(|it| *stamp <= it.place[*origin] && it.shards.contains(shard))
        };
        match oldest.into_iter().find(is_trimmed) {
            Some(((_, origin), _)) => Err(ReadError::Trimmed { region: self.region_name(origin) }),
            None => Ok(()),
        }
    }

    /// Deletes a topic, and has every region take its entries off its disks and out of its bucket, with those of any deleted topic
    /// that had the name. It needs the grant to erase the topic, and cannot be undone.
    ///
    /// It returns once this region's readers no longer get the entries. [`Status::erasure`](crate::Status::erasure) says when the
    /// bytes are gone. If the name's last topic is deleted already, every other region must first answer, since it may have made another.
    pub async fn erase_topic(&self, name: &str) -> Result<(), TopicError> {
        self.erase_topics(&[name.into()]).await.map(drop)
    }

    /// Like [`Self::erase_topic`], in one order, so that a refusal erases none of them. It gives the order.
    #[doc(hidden)]
    pub async fn erase_topics(&self, names: &[String]) -> Result<Erasure, TopicError> {
        if names.iter().any(|name| name == KAFKA_GROUPS_TOPIC) {
            return Err(BadTopic::Permanent.into());
        }
        let find = || try_join_all(names.iter().map(|name| self.shared().run(FindLastTopic::new(name))));
        let mut last = find().await?;
        // Another region can have made the next topic of a name only if this one has deleted the last (K3).
        if last.iter().any(Topic::is_deleted) {
            self.hear_from_regions(TopicError::Unheard).await?;
            last = find().await?;
        }
        let mut order = Erasure::default();
        for topic in last {
            let first = TopicId::of(topic.name())?;
            order
                .topics
                .extend((0..=topic.incarnation()).map(|it| (first.incarnation(it), PerOrigin::default())));
        }
        self.order_erasure(order).await
    }

    async fn order_erasure(&self, order: Erasure) -> Result<Erasure, TopicError> {
        self.shared().run(AskAboutErasure::new(&order, |id, erasure| Request::Erase { id, erasure })).await?;
        self.outwait_read_ahead().await;
        Ok(order)
    }

    /// Whether this region has the order. It lacks one that was lost with another region, or in an overrule.
    #[doc(hidden)]
    pub async fn has_erasure(&self, order: &Erasure) -> Result<bool, TopicError> {
        let ask = AskAboutErasure::new(order, |id, erasure| Request::FindErasure { id, erasure });
        let answers = self.shared().run(ask).await?;
        Ok(answers.iter().all(|it| matches!(it, Response::ErasureFound { is_ordered: true, .. })))
    }
}

impl Session {
    /// Like [`Client::erase_topic`], for all that a bookmark's reader had of some shards. Readers are told as after
    /// [a trim](Self::trim), but **in every region**, and no offset moves. It first waits until this region has all that the bookmark
    /// has passed.
    pub async fn erase(
        &self,
        shards: impl IntoIterator<Item = impl Into<ShardSet>>,
        before: &Bookmark,
    ) -> Result<(), TrimError> {
        self.erase_shards(shards.into_iter().map(Into::into).collect(), before).await.map(drop)
    }

    /// Like [`Self::erase`]. It gives the order.
    #[doc(hidden)]
    pub async fn erase_shards(&self, sets: Vec<ShardSet>, before: &Bookmark) -> Result<Erasure, TrimError> {
        let (client, mut shards) = (self.client(), Vec::new());
        let known = ShardSet::all_known_shards(sets.clone()).filter(|_| !before.is_by_key());
        order_for(known.ok_or(TrimError::ByKey)?, before)?;
        client.shared().run(Follow::bookmark(self.state(), before)).await.map_err(TrimError::Bookmark)?;
        // What arrives in a wait may raise a topic.
        let mut order = Erasure::default();
        loop {
            let present =
                ShardSet::all_known_shards(client.for_trim(sets.clone()).await?).ok_or(TrimError::ByKey)?;
            if present == shards {
                return client.order_erasure(order).await.map_err(|error| client.as_trim_error(error));
            }
            shards = present;
            let arrival = AwaitPlaces::new(order_for(shards.clone(), before)?);
            order = client.shared().run(arrival).await.map_err(TrimError::Bookmark)?;
        }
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
        let is_recreated = |topic: &Topic| {
            topic.incarnation() > 0 && sets.iter().any(|it| it.range().0.topic() == Some(topic.id()))
        };
        let mut lacks_shards = before.is_none() && topics.iter().any(is_recreated);
        let mut shards = self.other_shards(&sets, Start::Beginning, before).await;
        if matches!(shards, Err(ReadError::Trimmed { .. } | ReadError::Holes { .. })) {
            (shards, lacks_shards) = (self.other_shards(&sets, Start::Remains, before).await, true);
        }
        let shards = shards
            .map(|it| it.into_iter().map(|it| name(it).unwrap_or("a deleted topic's".into())).collect());
        Ok(Copies { shards, lacks_shards, groups, snapshots })
    }

    async fn other_shards(
        &self,
        sets: &[ShardSet],
        start: Start,
        before: Option<&Bookmark>,
    ) -> Result<BTreeSet<Shard>, ReadError> {
        let (mut others, ranges) = (BTreeSet::new(), Vec::from_iter(sets.iter().map(|it| it.range())));
        if sets.is_empty() {
            return Ok(others);
        }
        let mut reader = self.read(sets.to_vec(), start, Until::End).await?;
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

fn order_for(shards: Vec<Shard>, before: &Bookmark) -> Result<Erasure, TrimError> {
    let parts = before.parts();
    let place = |shard| Some((shard, parts.iter().find(|part| has_shard(&part.shards, shard))?.place()));
    let shards = shards.into_iter().map(place).collect::<Option<_>>().ok_or(TrimError::OtherShards)?;
    Some(Erasure { shards, ..Erasure::default() }).filter(|it| !it.is_empty()).ok_or(TrimError::NoShards)
}
