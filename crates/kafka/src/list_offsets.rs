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
use sennit::{Client, Entry, ReadError, Session, Stamp, Start, Until};
use tokio::time::timeout;

use crate::broker::Caller;
use crate::failure::Failure;
use crate::read_ahead::{read_from, timestamp_ms};
use crate::source::Source;

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
/// A trim can overtake the search for a time. No time is out of range, so the search begins again.
const MAX_ATTEMPTS: usize = 8;
/// How many records before its answer must be older than a time, for the search to end.
const LOOK_BACK: u64 = 1000;
/// It also ends where records are so large that a step would read more than this.
const MAX_STEP_BYTES: usize = 4 << 20;
const CONCURRENT_LOOKUPS: usize = 1024;
/// Each search for a time holds what a reader fetches ahead.
const CONCURRENT_SEARCHES: usize = 32;
/// Once some lookups have ended and no other does for this long, the client is told to ask again about the rest. So a
/// lane that is down does not keep it from the other partitions.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn list(caller: &Caller, request: ListOffsetsRequest) -> Result<ListOffsetsResponse> {
    let client = &caller.client().await?;
    // So that each end includes the causes of all that the caller has consumed, from any partition.
    client.barrier().await?;
    let asked =
        request.topics.iter().flat_map(|topic| topic.partitions.iter().map(move |asked| (topic, asked)));
    let has_times = asked.clone().any(|(_, asked)| asked.timestamp >= 0);
    let mut lookups = stream::iter(asked.enumerate())
        .map(|(position, (topic, asked))| {
            find(client, &topic.name, asked).map(move |found| (position, found))
        })
        .buffer_unordered(if has_times { CONCURRENT_SEARCHES } else { CONCURRENT_LOOKUPS });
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
            for _ in 0..MAX_ATTEMPTS {
                match first_since(&session, &source, ms).await {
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

/// The first record that was logged since then, or an earlier one whose producer dated it so. Only the log's times have
/// an index, so it finds those by reading backwards, twice as far each time, for as long as it meets any.
async fn first_since(
    session: &Session,
    source: &Source,
    ms: i64,
) -> Result<ListOffsetsPartitionResponse, ReadError> {
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(ms as u64);
    let answer_at = |offset: u64, entry: &Entry| {
        let answer = ListOffsetsPartitionResponse::default().with_timestamp(timestamp_ms(entry));
        answer.with_offset((source.base + offset) as i64)
    };
    let logged =
        async { session.read(source.sets(), Start::Time(time), Until::End).await?.next().await.transpose() };
    let (logged, oldest) = (logged.await, oldest_offset(session, source).await?);
    if let Err(ReadError::Trimmed { .. }) = logged {
        let first = first_dated(session, source, oldest, None, i64::MIN).await?;
        return Ok(first.map(|entry| answer_at(oldest, &entry)).unwrap_or_default());
    }
    let (mut found, mut answer, mut step) = (logged?, ListOffsetsPartitionResponse::default(), LOOK_BACK);
    let mut offset = session.end_offset(source.sets()).await?;
    loop {
        if let Some(entry) = &found {
            let uncounted = ReadError::Uncounted(source.shards[0]);
            offset = session.offset_of(source.sets(), entry.stamp).await?.ok_or(uncounted)?;
            answer = answer_at(offset, entry);
        }
        if offset <= oldest {
            return Ok(answer);
        }
        let (from, before) = (offset.saturating_sub(step).max(oldest), found.map(|entry| entry.stamp));
        found = first_dated(session, source, from, before, ms).await?;
        if found.is_none() {
            return Ok(answer);
        }
        step = step.saturating_mul(2);
    }
}

/// The first entry whose timestamp is at least `ms`, from one of the log's offsets up to some entry or the end.
async fn first_dated(
    session: &Session,
    source: &Source,
    from: u64,
    before: Option<Stamp>,
    ms: i64,
) -> Result<Option<Entry>, ReadError> {
    let (mut reader, _) = read_from(session, source, source.base + from, Until::End).await?;
    let mut bytes = 0;
    while bytes < MAX_STEP_BYTES
        && let Some(entry) = reader.next().await.transpose()?.filter(|entry| Some(entry.stamp) != before)
    {
        if timestamp_ms(&entry) >= ms {
            return Ok(Some(entry));
        }
        bytes += entry.bytes();
    }
    Ok(None)
}
