//! DescribeLogDirs, from which tools show topics' sizes. A node has one folder.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::alter_replica_log_dirs_response::{
    AlterReplicaLogDirPartitionResult, AlterReplicaLogDirTopicResult,
};
use kafka_protocol::messages::describe_log_dirs_response::{
    DescribeLogDirsPartition, DescribeLogDirsResult, DescribeLogDirsTopic,
};
use kafka_protocol::messages::{
    AlterReplicaLogDirsRequest, AlterReplicaLogDirsResponse, DescribeLogDirsRequest, DescribeLogDirsResponse,
    TopicName,
};
use sennit::{Bookmark, Client, ReadError, Shard, Topic};
use sennit_wire::BookmarkPart;
use tokio::time::{Instant, timeout_at};

use crate::broker::Caller;
use crate::frame::Request;
use crate::listing;

/// It stands for the node's data folder, whose path is not every token's business.
const FOLDER: &str = "/sennit";
const CONCURRENT_TOPICS: usize = 16;
/// Clients wait 30 s by default. Sizes that take longer than this are unknown, and samples are kept for the next request.
const PATIENCE: Duration = Duration::from_secs(10);
const UNKNOWN_SIZE: i64 = -1;

pub async fn describe(caller: &Caller, client: &Client, asked: &Request) -> Result<DescribeLogDirsResponse> {
    let request: DescribeLogDirsRequest = asked.decode()?;
    let (host, topology, deadline) = (&caller.broker.host, client.topology(), Instant::now() + PATIENCE);
    let mut wanted = HashMap::<_, HashSet<_>>::new();
    for topic in request.topics.iter().flatten() {
        wanted.entry(topic.topic.as_str()).or_default().extend(topic.partitions.iter().map(|it| *it as u32));
    }
    let is_listed = |topic: &Topic, shard: Shard| {
        let is_wanted = wanted.get(topic.name()).is_some_and(|it| it.contains(&shard.number()));
        (is_wanted || request.topics.is_none()) && topology.replicas_of(shard).contains(&host.me().id)
    };
    let describe = async |topic: &Topic| {
        let sizes = timeout_at(deadline, sizes_of(client, topic)).await.ok().and_then(Result::ok);
        let partitions = topic.shards().filter(|shard| is_listed(topic, *shard)).map(|shard| {
            let size = sizes.as_ref().and_then(|sizes| sizes.get(&shard));
            DescribeLogDirsPartition::default()
                .with_partition_index(shard.number() as i32)
                .with_partition_size(size.map_or(UNKNOWN_SIZE, |bytes| *bytes as i64))
        });
        DescribeLogDirsTopic::default()
            .with_name(TopicName(topic.name().to_owned().into()))
            .with_partitions(partitions.collect())
    };
    let all = caller.broker.all_topics.get(client).await?;
    let listed = all.iter().filter(|topic| topic.shards().any(|shard| is_listed(topic, shard)));
    listing::reserve(caller, asked, listed.clone().map(|it| 1 + it.shard_count() as usize).sum()).await?;
    let topics = stream::iter(listed).map(&describe).buffered(CONCURRENT_TOPICS).collect().await;
    let disk = host.report().await.context("the node has stopped")?.disk;
    let folder = DescribeLogDirsResult::default()
        .with_log_dir(FOLDER.into())
        .with_topics(topics)
        .with_total_bytes(disk.used_bytes.saturating_add(disk.free_bytes).min(i64::MAX as u64) as i64)
        .with_usable_bytes(disk.free_bytes.min(i64::MAX as u64) as i64);
    Ok(DescribeLogDirsResponse::default().with_results(vec![folder]))
}

/// Shares the [topic's size](Client::topic_size) out by each shard's count of entries.
async fn sizes_of(client: &Client, topic: &Topic) -> Result<HashMap<Shard, u64>, ReadError> {
    let size = client.topic_size(topic).await?;
    let nothing = BookmarkPart { shards: vec![topic.id().shard_range()], ..BookmarkPart::default() };
    let kept = client.session().count_after(&Bookmark::new(client.cluster().id, nothing), [topic]).await?;
    let bytes = |entries| u128::from(size.bytes) * u128::from(entries) / u128::from(size.entries.max(1));
    Ok(kept.iter().map(|it| (it.shard, bytes(it.entries) as u64)).collect())
}

/// A replica can only stay where it is.
pub fn alter(request: AlterReplicaLogDirsRequest) -> AlterReplicaLogDirsResponse {
    let mut results = Vec::new();
    for folder in request.dirs {
        let code = if folder.path.as_str() == FOLDER { 0 } else { ResponseError::LogDirNotFound.code() };
        let answer = |index| {
            AlterReplicaLogDirPartitionResult::default().with_partition_index(index).with_error_code(code)
        };
        results.extend(folder.topics.into_iter().map(|topic| {
            AlterReplicaLogDirTopicResult::default()
                .with_topic_name(topic.name)
                .with_partitions(topic.partitions.into_iter().map(answer).collect())
        }));
    }
    AlterReplicaLogDirsResponse::default().with_results(results)
}
