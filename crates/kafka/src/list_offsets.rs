//! ListOffsets: a partition's first offset, its end, or its first record since a time.

use std::collections::HashMap;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use futures::{FutureExt, StreamExt, stream};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::list_offsets_request::ListOffsetsPartition;
use kafka_protocol::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse};
use sennit::{Client, ReadError, Session, Start, Until};
use tokio::time::timeout;

use crate::broker::Caller;
use crate::failure::Failure;
use crate::read_ahead::timestamp_ms;
use crate::source::Source;

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
/// A trim can overtake the search for a time. No time is out of range, so the search begins again.
const MAX_ATTEMPTS: usize = 8;
const CONCURRENT_LOOKUPS: usize = 1024;
/// Once some lookups have ended and no other does for this long, the client is told to ask again about the rest. So a
/// lane that is down does not keep it from the other partitions.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn list(caller: &Caller, request: ListOffsetsRequest) -> Result<ListOffsetsResponse> {
    let client = &caller.client().await?;
    // So that each end includes the causes of all that the caller has consumed, from any partition.
    client.barrier().await?;
    let asked =
        request.topics.iter().flat_map(|topic| topic.partitions.iter().map(move |asked| (topic, asked)));
    let mut lookups = stream::iter(asked.enumerate())
        .map(|(position, (topic, asked))| {
            find(client, &topic.name, asked).map(move |found| (position, found))
        })
        .buffer_unordered(CONCURRENT_LOOKUPS);
    let mut found: HashMap<_, _> = lookups.next().await.into_iter().collect();
    while let Ok(Some((position, outcome))) = timeout(STRAGGLER_TIMEOUT, lookups.next()).await {
        found.insert(position, outcome);
    }

    let refusal = |code| ListOffsetsPartitionResponse::default().with_error_code(code);
    let mut answers = (0..).map(|position| match found.remove(&position) {
        Some(outcome) => outcome.unwrap_or_else(|failure| refusal(failure.code())),
        None => refusal(ResponseError::NotLeaderOrFollower.code()),
    });
    let topics = request.topics.iter().map(|topic| {
        let partitions = topic.partitions.iter().zip(&mut answers);
        ListOffsetsTopicResponse::default().with_name(topic.name.clone()).with_partitions(
            partitions.map(|(asked, answer)| answer.with_partition_index(asked.partition_index)).collect(),
        )
    });
    Ok(ListOffsetsResponse::default().with_topics(topics.collect()))
}

/// A time is searched for among the log's times, and not the producers'.
async fn find(
    client: &Client,
    topic: &str,
    asked: &ListOffsetsPartition,
) -> Result<ListOffsetsPartitionResponse, Failure> {
    let source = Source::find(client, topic, asked.partition_index).await?;
    let shards = source.sets();
    let (session, nothing) = (client.session(), ListOffsetsPartitionResponse::default());
    match asked.timestamp {
        LATEST => Ok(nothing.with_offset((source.base + session.end_offset(shards).await?) as i64)),
        EARLIEST => Ok(nothing.with_offset((source.base + oldest_offset(&session, &source).await?) as i64)),
        ..0 => Err(Failure::new(ResponseError::UnsupportedVersion, "that kind of offset is not supported")),
        ms => {
            let time = SystemTime::UNIX_EPOCH + Duration::from_millis(ms as u64);
            for _ in 0..MAX_ATTEMPTS {
                match first_since(&session, &source, time).await {
                    Err(ReadError::Trimmed { .. } | ReadError::NoSuchOffset { .. }) => {}
                    found => return Ok(found?),
                }
            }
            Err(Failure::new(ResponseError::NotLeaderOrFollower, "trims keep overtaking the search"))
        }
    }
}

async fn oldest_offset(session: &Session, source: &Source) -> Result<u64, ReadError> {
    match source.is_merged() {
        true => Ok(session.offsets(source.sets()).await?.first),
        false => session.oldest_offset(source.shards[0]).await,
    }
}

async fn first_since(
    session: &Session,
    source: &Source,
    time: SystemTime,
) -> Result<ListOffsetsPartitionResponse, ReadError> {
    match first_from(session, source, Start::Time(time)).await {
        Err(ReadError::Trimmed { .. }) => {
            let oldest = match oldest_offset(session, source).await? {
                offset if source.is_merged() => Start::Offset(offset),
                offset => Start::Bookmark(session.resume_at(source.shards[0], offset).await?.0),
            };
            first_from(session, source, oldest).await
        }
        found => found,
    }
}

async fn first_from(
    session: &Session,
    source @ Source { shards, base, .. }: &Source,
    start: Start,
) -> Result<ListOffsetsPartitionResponse, ReadError> {
    let nothing = ListOffsetsPartitionResponse::default();
    let Some(entry) = session.read(source.sets(), start, Until::End).await?.next().await.transpose()? else {
        return Ok(nothing);
    };
    let offset =
        session.offset_of(source.sets(), entry.stamp).await?.ok_or(ReadError::Uncounted(shards[0]))?;
    Ok(nothing.with_offset((base + offset) as i64).with_timestamp(timestamp_ms(&entry)))
}
