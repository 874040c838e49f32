//! Fetch. There are no fetch sessions, so every request names all of its partitions, and every answer does too.

use std::collections::HashMap;
use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::{FetchRequest, FetchResponse};
use sennit::{Session, Shard};
use tokio::time::timeout;
use tracing::warn;

use crate::broker::Caller;
use crate::cursor::Cursor;
use crate::failure::Failure;
use crate::partition::Partition;

const MAX_ANSWER_BYTES: usize = 8 << 20;
const MAX_PARTITION_BYTES: usize = 1 << 20;
const MAX_WAIT: Duration = Duration::from_secs(60);
/// How long a fetch waits for records that are known to exist, even if it asked not to wait.
const BACKLOG_WAIT: Duration = Duration::from_millis(500);
/// A cursor that no fetch has named for this long is closed.
const CURSOR_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// One connection's open cursors.
#[derive(Default)]
pub struct Fetcher {
    cursors: HashMap<Shard, Cursor>,
}

/// One partition of a request.
struct Wanted {
    max_bytes: usize,
    opened: Result<(Shard, Cursor), Failure>,
}

impl Fetcher {
    pub async fn fetch(&mut self, caller: &Caller, request: FetchRequest) -> Result<FetchResponse> {
        if request.session_epoch > 0 {
            return Ok(FetchResponse::default().with_error_code(ResponseError::FetchSessionIdNotFound.code()));
        }
        let mut wanted = self.open_all(caller, &request).await?;
        gather(&mut wanted, &request).await;

        let max_bytes = (request.max_bytes.max(0) as usize).min(MAX_ANSWER_BYTES);
        let (mut wanted, mut sent_bytes, mut topics) = (wanted.into_iter(), 0, Vec::new());
        for topic in request.topics {
            let mut partitions = Vec::new();
            for (asked, wanted) in topic.partitions.iter().zip(&mut wanted) {
                let data = self.take(wanted, max_bytes.saturating_sub(sent_bytes), sent_bytes == 0);
                let data = data.unwrap_or_else(|failure| refuse(&topic.topic, asked.partition, failure));
                sent_bytes += data.records.as_ref().map_or(0, |records| records.len());
                partitions.push(data.with_partition_index(asked.partition));
            }
            topics
                .push(FetchableTopicResponse::default().with_topic(topic.topic).with_partitions(partitions));
        }
        Ok(FetchResponse::default().with_responses(topics))
    }

    pub fn close_idle(&mut self) {
        self.cursors.retain(|_, cursor| cursor.used_at.elapsed() < CURSOR_IDLE_TIMEOUT);
    }

    /// In the request's order.
    async fn open_all(&mut self, caller: &Caller, request: &FetchRequest) -> Result<Vec<Wanted>> {
        let client = caller.client().await?;
        let (session, mut opening) = (&client.session(), Vec::new());
        for topic in &request.topics {
            for asked in &topic.partitions {
                let shard =
                    Partition::find(&client, &topic.topic, asked.partition).await.map(|found| found.shard);
                let kept = shard.as_ref().ok().and_then(|shard| self.cursors.remove(shard));
                opening.push(async move {
                    let opened = match shard {
                        Ok(shard) => open(caller, session, shard, asked.fetch_offset, kept)
                            .await
                            .map(|cursor| (shard, cursor)),
                        Err(failure) => Err(failure),
                    };
                    Wanted {
                        max_bytes: (asked.partition_max_bytes.max(1) as usize).min(MAX_PARTITION_BYTES),
                        opened,
                    }
                });
            }
        }
        Ok(join_all(opening).await)
    }

    /// Keeps the cursor for the next fetch, unless it has failed.
    fn take(
        &mut self,
        wanted: Wanted,
        spare_bytes: usize,
        needs_one: bool,
    ) -> Result<PartitionData, Failure> {
        let (shard, mut cursor) = wanted.opened?;
        let records = cursor.take_batch(wanted.max_bytes.min(spare_bytes), needs_one)?;
        let end = cursor.high_watermark() as i64;
        self.cursors.insert(shard, cursor);
        Ok(PartitionData::default()
            .with_high_watermark(end)
            .with_last_stable_offset(end)
            .with_records(Some(records.into())))
    }
}

async fn open(
    caller: &Caller,
    session: &Session,
    shard: Shard,
    offset: i64,
    kept: Option<Cursor>,
) -> Result<Cursor, Failure> {
    let offset = u64::try_from(offset)
        .map_err(|_| Failure::new(ResponseError::OffsetOutOfRange, "the offset is negative"))?;
    if let Some(mut cursor) = kept.filter(|cursor| cursor.offset() == offset) {
        Box::pin(cursor.refresh_end(session)).await;
        return Ok(cursor);
    }
    let crowded = || {
        Failure::new(
            ResponseError::KafkaStorageError,
            "the token has too many partitions open on this broker",
        )
    };
    let permit = caller.broker.cursors.try_acquire(&caller.holder, 1).ok_or_else(crowded)?;
    Box::pin(Cursor::open(session, shard, offset, permit)).await
}

/// Waits until enough is ready, a partition has failed, or the request's time is up.
async fn gather(wanted: &mut [Wanted], request: &FetchRequest) {
    let mut cursors = wanted.iter().filter_map(|wanted| wanted.opened.as_ref().ok());
    let has_backlog = cursors.any(|(_, cursor)| cursor.offset() < cursor.high_watermark());
    let max_wait = Duration::from_millis(request.max_wait_ms.max(0) as u64).min(MAX_WAIT);
    timeout(max_wait, fill(wanted, request.min_bytes.max(0) as usize)).await.ok();
    if has_backlog {
        timeout(BACKLOG_WAIT, fill(wanted, 1)).await.ok();
    }
}

async fn fill(wanted: &mut [Wanted], min_bytes: usize) {
    let poll = poll_fn(|context| {
        let (mut ready_bytes, mut has_failed) = (0, false);
        for Wanted { max_bytes, opened } in &mut *wanted {
            let Ok((_, cursor)) = opened else {
                has_failed = true;
                continue;
            };
            cursor.fill(context, *max_bytes);
            ready_bytes += cursor.ready_bytes();
            has_failed |= cursor.has_failed();
        }
        if has_failed || ready_bytes >= min_bytes { Poll::Ready(()) } else { Poll::Pending }
    });
    poll.await;
}

/// The answer has no room for a reason, so those that need an operator are logged.
fn refuse(topic: &str, partition: i32, failure: Failure) -> PartitionData {
    use ResponseError::{
        CorruptMessage, KafkaStorageError, LeaderNotAvailable, NotLeaderOrFollower,
        UnsupportedForMessageFormat,
    };
    if matches!(failure.kind, CorruptMessage | KafkaStorageError | UnsupportedForMessageFormat) {
        warn!(topic, partition, reason = failure.reason, "refused a Kafka consumer's fetch");
    }
    // Java's consumer takes the first of these from a fetch as fatal.
    let kind = if failure.kind == LeaderNotAvailable { NotLeaderOrFollower } else { failure.kind };
    PartitionData::default().with_error_code(kind.code()).with_high_watermark(-1)
}
