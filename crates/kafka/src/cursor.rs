//! A consumer's place in one partition. Finding an offset takes a search, so the reader stays open between fetches.

use std::collections::VecDeque;
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant, SystemTime};

use sennit::{Entry, ReadError, Reader, Session, Shard, Start, Until};
use sennit_gateway::Permit;
use tokio::time::timeout;

use crate::batch::{BatchWriter, Record};
use crate::failure::Failure;

/// How old the high watermark that a consumer is told of may be.
const END_MAX_AGE: Duration = Duration::from_secs(1);
/// A lane that is down holds up the other partitions' records for no longer than this.
const END_TIMEOUT: Duration = Duration::from_millis(100);
/// About what a record takes beyond its key, value and headers.
const RECORD_OVERHEAD_BYTES: usize = 16;

pub struct Cursor {
    shard: Shard,
    reader: Reader,
    /// The offset of the first entry that has yet to be sent.
    offset: u64,
    ready: VecDeque<Entry>,
    ready_bytes: usize,
    /// What the consumer is told once it has had all that is ready.
    failure: Option<Failure>,
    end: u64,
    end_asked_at: Instant,
    pub used_at: Instant,
    _permit: Permit,
}

impl Cursor {
    pub async fn open(session: &Session, shard: Shard, offset: u64, permit: Permit) -> Result<Self, Failure> {
        let reader = session.read([shard], Start::Offset(offset), Until::Forever);
        let (reader, end) = tokio::try_join!(reader, session.end_offset([shard]))?;
        let now = Instant::now();
        Ok(Self {
            shard,
            reader,
            offset,
            ready: VecDeque::new(),
            ready_bytes: 0,
            failure: None,
            end,
            end_asked_at: now,
            used_at: now,
            _permit: permit,
        })
    }

    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// It is past all that was acknowledged before the cursor was opened, so a consumer that stops there misses none of that.
    pub fn high_watermark(&self) -> u64 {
        self.end.max(self.offset + self.ready.len() as u64)
    }

    pub fn ready_bytes(&self) -> usize {
        self.ready_bytes
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub async fn refresh_end(&mut self, session: &Session) {
        if self.end_asked_at.elapsed() < END_MAX_AGE {
            return;
        }
        self.end_asked_at = Instant::now();
        if let Ok(Ok(end)) = timeout(END_TIMEOUT, session.end_offset([self.shard])).await {
            self.end = end;
        }
    }

    /// Takes what the reader has, until so many bytes are ready. If fewer are, the task is woken when there are more.
    pub fn fill(&mut self, context: &mut Context<'_>, bytes: usize) {
        while self.ready_bytes < bytes && !self.has_failed() {
            let Poll::Ready(batch) = pin!(self.reader.next_batch()).poll(context) else { return };
            match batch.expect("a follower ends only after an error") {
                Ok(entries) => self.add(entries),
                Err(error) => self.failure = Some(error.into()),
            }
        }
    }

    fn add(&mut self, entries: Vec<Entry>) {
        for entry in entries {
            if !entry.has_offset() {
                self.failure = Some(ReadError::Uncounted(self.shard).into());
                return;
            }
            self.ready_bytes += size_of_record(&entry);
            self.ready.push_back(entry);
        }
    }

    /// A batch of about `max_bytes` at most. With `needs_one`, the first record goes whatever its size (KIP-74).
    pub fn take_batch(&mut self, max_bytes: usize, needs_one: bool) -> Result<Vec<u8>, Failure> {
        if let (None, Some(failure)) = (self.ready.front(), &self.failure) {
            return Err(failure.clone());
        }
        self.used_at = Instant::now();
        let mut batch = BatchWriter::new(self.offset);
        while let Some(entry) = self.ready.front() {
            let bytes = size_of_record(entry);
            if batch.size() + bytes > max_bytes && !(needs_one && batch.is_empty()) {
                break;
            }
            batch.push(&Record { timestamp_ms: Some(timestamp_ms(entry)), ..entry.to_rich() });
            self.ready.pop_front();
            self.ready_bytes -= bytes;
            self.offset += 1;
        }
        Ok(batch.finish())
    }
}

fn size_of_record(entry: &Entry) -> usize {
    entry.bytes() + RECORD_OVERHEAD_BYTES
}

/// The producer's time, or for a native entry the log's.
pub fn timestamp_ms(entry: &Entry) -> i64 {
    let logged =
        || entry.time().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as i64;
    entry.timestamp_ms().unwrap_or_else(logged)
}
