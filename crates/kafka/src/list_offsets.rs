//! ListOffsets: a partition's first offset, its end, or its first record since a time.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use futures::{StreamExt, stream};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::list_offsets_request::ListOffsetsPartition;
use kafka_protocol::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse};
use sennit::{Client, Start, Until};

use crate::broker::Caller;
use crate::cursor::timestamp_ms;
use crate::failure::Failure;
use crate::partition::Partition;

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const CONCURRENT_LOOKUPS: usize = 32;

pub async fn list(caller: &Caller, request: ListOffsetsRequest) -> Result<ListOffsetsResponse> {
    let client = caller.client().await?;
    // So that each end includes the causes of all that the caller has consumed, from any partition.
    client.barrier().await?;
    let mut topics = Vec::new();
    for topic in request.topics {
        let answer = async |asked: &ListOffsetsPartition| {
            let failed =
                |failure: Failure| ListOffsetsPartitionResponse::default().with_error_code(failure.code());
            find(&client, &topic.name, asked)
                .await
                .unwrap_or_else(failed)
                .with_partition_index(asked.partition_index)
        };
        let partitions =
            stream::iter(&topic.partitions).map(answer).buffered(CONCURRENT_LOOKUPS).collect().await;
        topics.push(ListOffsetsTopicResponse::default().with_name(topic.name).with_partitions(partitions));
    }
    Ok(ListOffsetsResponse::default().with_topics(topics))
}

/// A time is searched for among the log's times, and not the producers'.
async fn find(
    client: &Client,
    topic: &str,
    asked: &ListOffsetsPartition,
) -> Result<ListOffsetsPartitionResponse, Failure> {
    let shards = [Partition::find(client, topic, asked.partition_index).await?.shard];
    let (session, nothing) = (client.session(), ListOffsetsPartitionResponse::default());
    match asked.timestamp {
        LATEST => Ok(nothing.with_offset(session.end_offset(shards).await? as i64)),
        EARLIEST => Ok(nothing.with_offset(session.offsets(shards).await?.first as i64)),
        ..0 => Err(Failure::new(ResponseError::UnsupportedVersion, "that kind of offset is not supported")),
        ms => {
            let start = Start::Time(SystemTime::UNIX_EPOCH + Duration::from_millis(ms as u64));
            let Some(entry) = session.read(shards, start, Until::End).await?.next().await.transpose()? else {
                return Ok(nothing);
            };
            let offset = session
                .offset_of(shards, entry.stamp)
                .await?
                .ok_or(sennit::ReadError::Uncounted(shards[0]))?;
            Ok(nothing.with_offset(offset as i64).with_timestamp(timestamp_ms(&entry)))
        }
    }
}
