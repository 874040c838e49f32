//! The log in which brokers keep Kafka's groups, and the places in it at which a trim behind a snapshot must stop.

pub mod overruled;
pub mod roster;
pub mod stored;

use std::collections::BTreeMap;

use futures::future::try_join_all;
use sennit_wire::{BookmarkPart, KAFKA_GROUPS_TOPIC, Wire, difference, union};

use self::stored::{Record, Stored};
use crate::machine::Follow;
use crate::offsets::despite_trims;
use crate::{
    Bookmark, Client, Entry, ReadError, Reader, Session, Shard, SnapshotError, Start, TopicError, Until,
};

/// Reads one shard of that log. Its coordinator replaces old records by writing them again, and then trims them.
pub struct ShardReader {
    session: Session,
    shard: Shard,
    reader: Reader,
    has_begun: bool,
}

impl ShardReader {
    pub async fn open(session: &Session, shard: Shard) -> Result<Self, ReadError> {
        let reader = session.read([shard], Start::Oldest, Until::End).await?;
        Ok(Self { session: session.clone(), shard, reader, has_begun: false })
    }

    /// Gives all that was acknowledged before the call, or what has replaced it.
    pub async fn catch_up(&mut self, mut apply: impl FnMut(&Entry)) -> Result<(), ReadError> {
        loop {
            let had_begun = self.has_begun;
            self.reader.resume(Until::End);
            while let Some(entries) = self.reader.next_batch().await.transpose()? {
                self.has_begun = true;
                entries.iter().for_each(&mut apply);
            }
            // Until its first entry a reader passes over trims, whose replacements may lie beyond the end that it had found.
            if had_begun || !self.has_begun && self.session.offsets([self.shard]).await?.kept == 0 {
                return Ok(());
            }
        }
    }

    pub fn bookmark(&self) -> Bookmark {
        self.reader.bookmark()
    }
}

impl Client {
    /// Moves the bookmark back to the commits of each Kafka group that is behind it, and returns their names.
    pub(crate) async fn rewind_to_kafka_groups(
        &self,
        bookmark: &mut Bookmark,
    ) -> Result<Vec<String>, SnapshotError> {
        let topic = match self.topic(KAFKA_GROUPS_TOPIC).await {
            Err(TopicError::Unknown(_)) => return Ok(Vec::new()),
            found => found?,
        };
        let (session, wanted, mut behind) = (&self.session(), bookmark.clone(), Vec::new());
        let loads = Vec::from_iter(topic.shards().map(|shard| despite_trims(move || load(session, shard))));
        let shards = try_join_all(loads).await.map_err(|error| match error {
            ReadError::Forbidden => SnapshotError::GroupForbidden(KAFKA_GROUPS_TOPIC.into()),
            error => SnapshotError::Group { name: KAFKA_GROUPS_TOPIC.into(), error: error.into() },
        })?;
        for (name, group) in shards.into_iter().flatten() {
            let mut place = wanted.clone();
            let commits = Vec::from_iter(group.commits.values().filter_map(|(_, it)| it.decode_bookmark()));
            for committed in &commits {
                place.rewind_to(committed);
            }
            // It has had nothing of its topics' other partitions, which were empty, or have been added since.
            let committed = union(commits.iter().flat_map(|it| it.shards.iter().copied()));
            let topics = union(committed.iter().filter_map(|(first, _)| Some(first.topic()?.shard_range())));
            let unread = BookmarkPart { shards: difference(&topics, &committed), ..BookmarkPart::default() };
            place.rewind_to(&Bookmark::new(wanted.cluster, unread));
            if place.covers(&wanted) {
                continue;
            }
            // The trim would refuse a place from another history too, but could not say whose it was.
            if let Err(error) = self.shared().run(Follow::bookmark(session.state(), &place)).await {
                return Err(SnapshotError::Group { name, error: ReadError::Bookmark(error).into() });
            }
            bookmark.rewind_to(&place);
            behind.push(name);
        }
        Ok(behind)
    }
}

async fn load(session: &Session, shard: Shard) -> Result<BTreeMap<String, Stored>, ReadError> {
    let mut groups = BTreeMap::new();
    let merge = |entry: &Entry| {
        if let Ok(Record::Group(name, change)) = Record::from_bytes(entry.data.clone()) {
            groups.entry(name).or_insert_with(|| Stored::new(change.claim)).merge(*change);
        }
    };
    ShardReader::open(session, shard).await?.catch_up(merge).await?;
    Ok(groups)
}
