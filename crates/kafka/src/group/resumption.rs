//! Where a group goes on in this region.
//!
//! A commit's offset is given back as it is, if it is of the present numbering. Any other is found from its bookmark.
//! **An offset that is found so is never out of range,** since by default clients then go to the end. Whatever is wrong
//! with it goes beside it, for the group's [policy](super::policy) to judge.

use kafka_protocol::ResponseError;
use sennit::kafka_groups::{topics_under, widened};
use sennit::{Bookmark, Client, ReadError, Topic, TopicError};

use super::bookmarks::{beginning, place_of};
use super::log::Log;
use super::offsets::{ASK_AGAIN, for_groups};
use super::stored::{Commit, PartitionName, Version};
use crate::offset_map::OffsetMap;
use crate::source::Source;

pub struct Resumption {
    pub offset: u64,
    pub flaw: Option<Flaw>,
    /// The commit's own offset is of a higher one. Streams, Quix and many other programs take offsets never to fall.
    pub is_in_lower_numbering: bool,
}

impl Resumption {
    fn at(offset: u64) -> Self {
        Self { offset, flaw: None, is_in_lower_numbering: false }
    }
}

/// How a group that goes on from an offset would not get just what follows its commit.
#[derive(Clone, Copy)]
pub enum Flaw {
    /// So many of the records that it has committed lie beyond that, since the regions order the partition differently.
    Repeats(u64),
    /// The commit has [only a bound](Commit::encode_bound), so some may.
    UnknownRepeats,
    /// Its bookmark is [provisional](super::stored::Provisional), and the region that made it can still find the true one.
    Pending,
    /// Records that it has not had lie before that, which is the partition's first offset.
    Skips,
}

/// None if all of its topics have been deleted since, or the group would skip the first records of new ones.
pub async fn last_commit(
    client: &Client,
    log: &Log,
    group: &str,
    partition: &PartitionName,
) -> Result<Option<(Version, Commit)>, ResponseError> {
    let Some((version, commit)) = log.last_commit(group, partition) else { return Ok(None) };
    let topics = living_topics(client, &partition.0).await.or(Err(ASK_AGAIN))?;
    Ok(topics.iter().any(|topic| !commit.predates(topic)).then_some((version, commit)))
}

/// Those that a commit's name now stands for. A commit follows its topics' creation, so an unknown topic is a deleted one.
pub async fn living_topics(client: &Client, name: &str) -> Result<Vec<Topic>, TopicError> {
    let mut topics = Vec::new();
    for name in topics_under(name) {
        match client.topic(name).await {
            Err(TopicError::Unknown(_) | TopicError::BeingDeleted(_) | TopicError::Bad(_)) => {}
            found => topics.push(found?),
        }
    }
    Ok(topics)
}

/// The last commit's bookmark, unless that commit is beyond `offset`.
pub async fn bookmark_unless_rewound(
    client: &Client,
    partition: &PartitionName,
    last: Option<(Version, Commit)>,
    offset: u64,
) -> Result<Option<Bookmark>, ResponseError> {
    let Some((version, commit)) = last else { return Ok(None) };
    let committed = resumption(client, partition, version, &commit, false).await?.offset;
    Ok(commit.decode_bookmark().filter(|_| committed <= offset))
}

/// The commit's own offset, if that still holds. One that stands for the beginning is given as the first offset, since sarama
/// goes to the end from any that is lower (BUG-4181).
pub fn offset_here(client: &Client, source: &Source, version: Version, commit: &Commit) -> Option<u64> {
    let offsets = source.offsets(client);
    let is_local = version.origin == client.origin()
        && commit.decode_bookmark().is_none_or(|bookmark| !client.may_predate_restore(&bookmark));
    let in_log = offsets.in_log(commit.offset, None).ok().flatten().filter(|_| is_local)?;
    Some(offsets.for_kafka(in_log))
}

/// `is_unfiltered` is for a consumer that must not get what an earlier one's fetches would have left out.
pub async fn resumption(
    client: &Client,
    (topic, index): &PartitionName,
    version: Version,
    commit: &Commit,
    is_unfiltered: bool,
) -> Result<Resumption, ResponseError> {
    if commit.is_negative() {
        return Ok(Resumption::at(commit.offset));
    }
    let source = Source::look_up(client, topic, *index as i32, commit.offset).await.map_err(for_groups)?;
    let own = offset_here(client, &source, version, commit);
    if let Some(offset) = own.filter(|_| !(is_unfiltered && commit.may_be_ahead())) {
        return Ok(Resumption::at(offset));
    }
    source.check_settled().map_err(for_groups)?;
    let is_local = version.origin == client.origin();
    let doubt = match commit.provisional() {
        Some(_) if !is_local || own.is_some() => Some(Flaw::Pending),
        Some(_) => Some(Flaw::UnknownRepeats),
        None => commit.has_only_a_bound().then_some(Flaw::UnknownRepeats),
    };
    let bookmark = commit.decode_bookmark().unwrap_or_else(|| beginning(client, &source));
    let bookmark = widened(bookmark, &Vec::from_iter(source.topics().iter().filter(|_| source.is_merged())));
    let find = async |offsets: &OffsetMap| {
        let (first, flaw) = first_uncovered(client, &source, &bookmark).await?;
        let offset = offsets.for_kafka(first);
        let is_in_lower_numbering =
            !is_local && offset < commit.offset && offsets.in_log(commit.offset, Some(first)).is_err();
        // The group may be far beyond a doubtful bookmark, so nothing is known of what it would skip or repeat.
        // But a merged topic may keep records before its first offset, and no doubt excuses skipping those.
        let doubt = doubt.filter(|_| !(source.is_merged() && matches!(flaw, Some(Flaw::Skips))));
        Ok(Resumption { offset, flaw: doubt.or(flaw), is_in_lower_numbering })
    };
    match source.with_offsets(client, find).await {
        // A fetch refuses the offset if it is of an earlier numbering, so the consumer is told.
        Err(ReadError::Damaged { .. }) if is_local => Ok(Resumption::at(commit.offset)),
        Err(ReadError::Trimmed { .. }) => Err(ASK_AGAIN),
        found => found.map_err(|error| for_groups(error.into())),
    }
}

/// The log's first offset that is in range, and that the bookmark does not cover.
async fn first_uncovered(
    client: &Client,
    source: &Source,
    bookmark: &Bookmark,
) -> Result<(u64, Option<Flaw>), ReadError> {
    let session = client.session();
    let find = async {
        let (first, repeats) = session.coverage_of(source.sets(), bookmark).await?;
        // This reads only what the next fetch will. A search for the oldest offset may need the bucket.
        match place_of(&session, source, first).await {
            Ok(_) | Err(ReadError::Damaged { .. } | ReadError::Uncounted(_)) => {
                Ok((first, (repeats > 0).then_some(Flaw::Repeats(repeats))))
            }
            Err(error) => Err(error),
        }
    };
    match find.await {
        Err(ReadError::Trimmed { .. } | ReadError::NoSuchOffset { .. }) => {
            Ok((source.oldest_offset(&session).await?, Some(Flaw::Skips)))
        }
        found => found,
    }
}
