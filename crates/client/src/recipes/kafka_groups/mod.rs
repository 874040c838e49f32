//! The log in which brokers keep Kafka's groups, and the places in it at which a trim behind a snapshot must stop.

pub mod losses;
pub mod overruled;
pub mod roster;
pub mod stored;

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use sennit_wire::{
    BookmarkPart, KAFKA_GROUPS_TOPIC, MERGED_PREFIX, PerOrigin, Stamp, Wire, difference, union,
};

use self::losses::Losses;
use self::stored::{Record, SUBSCRIBED, Stored};
use crate::machine::{CountEntries, Follow, Passing};
use crate::offsets::despite_trims;
use crate::{
    Bookmark, Client, Entry, ReadError, Reader, Session, Shard, SnapshotError, Start, Topic, TopicError,
    TopicId, Until,
};

/// `kafka-console-consumer` makes up such a name for each run, and commits nothing under it.
pub const CONSOLE_PREFIX: &str = "console-consumer-";

/// Reads one shard of that log. Its coordinator replaces old records by writing them again, and then trims them.
pub struct ShardReader {
    session: Session,
    shard: Shard,
    reader: Reader,
    has_begun: bool,
    last_given: PerOrigin<Stamp>,
    losses_passed: u32,
}

impl ShardReader {
    pub async fn open(session: &Session, shard: Shard) -> Result<Self, ReadError> {
        let reader = session.read([shard], Start::Remains, Until::End).await?;
        Ok(Self {
            session: session.clone(),
            shard,
            reader,
            has_begun: false,
            last_given: PerOrigin::default(),
            losses_passed: 0,
        })
    }

    /// Gives all that was acknowledged before the call and is not lost, or what has replaced it.
    ///
    /// It fails at a loss that has yet to be accepted. A commit that counted as never made could send its group to the end.
    pub async fn catch_up(&mut self, mut apply: impl FnMut(&Entry)) -> Result<(), ReadError> {
        loop {
            let had_begun = self.has_begun;
            self.reader.resume(Until::End);
            match self.read_to_end(&mut apply).await {
                Err(error @ ReadError::Damaged { .. }) => {
                    let after = self.bookmark();
                    let (entries, reader) =
                        self.session.salvage(self.shard, Some(&after), Passing::FinalLosses).await?;
                    if !self.has_all_through(&reader.bookmark(), &entries).await? {
                        tracing::warn!(
                            shard = self.shard.number(),
                            "Kafka groups may have lost commits: {error}"
                        );
                        self.losses_passed += 1;
                    }
                    self.give(&entries, &mut apply);
                    (self.reader, self.has_begun) = (reader, true);
                    // That passed over trims too.
                    self.reader.resume(Until::End);
                    return self.read_to_end(&mut apply).await;
                }
                outcome => outcome?,
            }
            // Until its first entry a reader passes over trims, whose replacements may lie beyond the end that it had found.
            if had_begun || !self.has_begun && self.session.offsets([self.shard]).await?.kept == 0 {
                return Ok(());
            }
        }
    }

    async fn read_to_end(&mut self, apply: &mut impl FnMut(&Entry)) -> Result<(), ReadError> {
        while let Some(entries) = self.reader.next_batch().await.transpose()? {
            self.has_begun = true;
            self.give(&entries, apply);
        }
        Ok(())
    }

    /// Whether counts show that the lost records, which may be of any of the lane's shards, had no entry of this one.
    /// `salvaged` are the intact entries up to `until` that it has yet to give.
    ///
    /// A count reads on to the shard's next entry, and fails if it meets a loss first. So this counts just before an intact one.
    async fn has_all_through(&self, until: &Bookmark, salvaged: &[Entry]) -> Result<bool, ReadError> {
        let (end, trimmed) = (until.lowest_place(), self.session.trimmed(until).await?.lowest_place());
        let (mut start, mut had) = (end, salvaged.len() as u64);
        let mut has_start = PerOrigin::<bool>::default();
        for (origin, last) in self.last_given.iter() {
            if last > trimmed[origin] {
                (start[origin], has_start[origin]) = (last.just_before(), true);
                had += 1;
            } else if trimmed[origin] > Stamp::ZERO {
                (start[origin], has_start[origin]) = (trimmed[origin], true);
            }
        }
        let Some((before, through)) = self.count_at(start).await?.zip(self.count_at(end).await?) else {
            return Ok(false);
        };
        let earlier: u64 =
            before.iter().filter(|(origin, _)| has_start[*origin]).map(|(_, count)| count).sum();
        Ok(earlier + had == through.iter().map(|(_, count)| count).sum::<u64>())
    }

    /// None if the count is lost or erased.
    async fn count_at(&self, place: PerOrigin<Stamp>) -> Result<Option<PerOrigin<u64>>, ReadError> {
        match self.session.client().shared().run(CountEntries::new(vec![(self.shard, place)])).await {
            Ok(counted) => {
                Ok(counted.first().filter(|it| it.is_unknown == PerOrigin::default()).map(|it| it.entries))
            }
            Err(ReadError::Damaged { .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn give(&mut self, entries: &[Entry], apply: &mut impl FnMut(&Entry)) {
        for entry in entries {
            self.last_given[entry.origin()] = entry.stamp;
            apply(entry);
        }
    }

    /// How often it has gone past lost records that may have held commits.
    pub fn losses_passed(&self) -> u32 {
        self.losses_passed
    }

    pub fn bookmark(&self) -> Bookmark {
        self.reader.bookmark()
    }
}

impl Client {
    /// Moves the bookmark back to the commits of each Kafka group that is behind it, and returns their names.
    /// While [damage](losses) may have taken commits, that is the beginning, under the name of the groups' topic.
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
        let present = self.topics().await?.into_iter().map(|topic| (topic.name().into(), topic)).collect();
        if shards.iter().any(|it| it.may_have_lost_commits) {
            let nothing = BookmarkPart { shards: wanted.shards.clone(), ..BookmarkPart::default() };
            bookmark.rewind_to(&Bookmark::new(wanted.cluster, nothing));
            behind.push(KAFKA_GROUPS_TOPIC.into());
        }
        for (name, group) in shards.into_iter().flat_map(|it| it.groups) {
            if name.starts_with(CONSOLE_PREFIX) && !group.activity.is_busy() && !group.has_committed() {
                continue;
            }
            let mut place = wanted.clone();
            rewind_to_group(&mut place, &group, &present);
            if let Err(error) = rewind_to_merged_offsets(session, &mut place, &wanted, &group, &present).await
            {
                return Err(SnapshotError::Group { name, error: error.into() });
            }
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

/// The topics that a Kafka consumer reads under a name. A merged topic, such as `_merged.orders__payments`, has several.
pub fn topics_under(name: &str) -> BTreeSet<&str> {
    name.strip_prefix(MERGED_PREFIX).map_or([name].into(), |names| names.split("__").collect())
}

/// A group has had nothing of any partition of its topics for which it has no bookmark.
fn rewind_to_group(place: &mut Bookmark, group: &Stored, present: &BTreeMap<String, Topic>) {
    let commits = Vec::from_iter(group.live_commits().map(|((name, index), commit)| (name, *index, commit)));
    for commits in commits.chunk_by(|one, other| one.0 == other.0) {
        let (mut topics, mut committed) = (Vec::<TopicId>::new(), Vec::new());
        for (name, index, commit) in commits {
            let read = Vec::from_iter(topics_under(name).into_iter().filter_map(|name| present.get(name)));
            let has_lapsed = match *index {
                // Members that are still running go on to a new topic of the same name.
                SUBSCRIBED => {
                    present.get(*name).is_some_and(|it| commit.offset < it.incarnation().into())
                        && !group.activity.is_busy()
                }
                _ => read.iter().all(|topic| commit.predates(topic)),
            };
            if has_lapsed {
                continue;
            }
            topics.extend(read.iter().map(|topic| topic.id()));
            if let Some(bookmark) = commit.decode_bookmark() {
                place.rewind_to(&bookmark);
                committed.extend(bookmark.shards);
            }
        }
        let shards = difference(&union(topics.iter().map(|it| it.shard_range())), &union(committed));
        place.rewind_to(&Bookmark::new(place.cluster, BookmarkPart { shards, ..BookmarkPart::default() }));
    }
}

/// A merged topic begins after its last trimmed record. So a trim must stop at the first record in this region's order that
/// a group has yet to get of one, though the group may have had later ones in another region.
async fn rewind_to_merged_offsets(
    session: &Session,
    place: &mut Bookmark,
    wanted: &Bookmark,
    group: &Stored,
    present: &BTreeMap<String, Topic>,
) -> Result<(), ReadError> {
    let is_wanted = |topic: &&Topic| difference(&wanted.shards, &[topic.id().shard_range()]) != wanted.shards;
    for ((name, _), commit) in group.live_commits().filter(|((name, _), _)| name.starts_with(MERGED_PREFIX)) {
        let topics = Vec::from_iter(topics_under(name).into_iter().filter_map(|name| present.get(name)));
        let has_lapsed = topics.iter().all(|topic| commit.predates(topic));
        let may_differ = !has_lapsed && session.client().region_count() > 1 && topics.iter().any(is_wanted);
        let Some(bookmark) = commit.decode_bookmark().filter(|_| may_differ) else { continue };
        let bookmark = widened(bookmark, &topics);
        let find = async {
            let offset = session.offset_of_bookmark(topics.iter().copied(), &bookmark).await?;
            session.bookmark_at(topics.iter().copied(), offset).await
        };
        match find.await {
            Ok(prefix) => place.rewind_to(&prefix),
            Err(error) if error.is_retryable() => return Err(error),
            // Its place is trimmed or lost, or the token may not read all of its topics.
            Err(_) => place.rewind_to(&beginning_of(wanted, &topics)),
        }
    }
    Ok(())
}

/// The bookmark of a merged topic's commit, for its present topics. The group has had nothing of one that was created since.
pub fn widened(bookmark: Bookmark, topics: &[&Topic]) -> Bookmark {
    let mut unread = beginning_of(&bookmark, topics);
    unread.set_shards(difference(&unread.shards, &bookmark.shards));
    Bookmark::join([&bookmark, &unread]).unwrap_or(bookmark)
}

fn beginning_of(of_cluster: &Bookmark, topics: &[&Topic]) -> Bookmark {
    let shards = union(topics.iter().map(|topic| topic.id().shard_range()));
    Bookmark::new(of_cluster.cluster, BookmarkPart { shards, ..BookmarkPart::default() })
}

struct Loaded {
    groups: BTreeMap<String, Stored>,
    may_have_lost_commits: bool,
}

async fn load(session: &Session, shard: Shard) -> Result<Loaded, ReadError> {
    let (mut groups, mut losses) = (BTreeMap::new(), Losses::default());
    let merge = |entry: &Entry| match Record::from_bytes(entry.data.clone()) {
        Ok(Record::Group(name, change)) => {
            groups.entry(name).or_insert_with(|| Stored::new(change.claim)).merge(*change)
        }
        Ok(Record::Losses(more)) => losses.merge(more),
        _ => {}
    };
    let mut reader = ShardReader::open(session, shard).await?;
    reader.catch_up(merge).await?;
    Ok(Loaded { groups, may_have_lost_commits: reader.losses_passed() > 0 || losses.holds_trims() })
}
