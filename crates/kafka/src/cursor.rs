//! A consumer's place in one partition. Finding an offset takes a search, so the reader stays open between fetches.

use std::collections::VecDeque;
use std::task::{Context, Poll};
use std::time::{Duration, Instant, SystemTime};

use futures::future::RemoteHandle;
use futures::{FutureExt, StreamExt};
use sennit::{Entry, ReadError, Reader, Session, Shard, Start, Until};
use sennit_gateway::Permit;
use sennit_wire::MAX_ATOMIC_SHARDS;

use crate::batch::BatchWriter;
use crate::failure::Failure;
use crate::source::Source;

/// How often a cursor that is sending records asks for its partition's end.
const END_INTERVAL: Duration = Duration::from_secs(1);
/// About what a record takes beyond its key, value and headers.
const RECORD_OVERHEAD_BYTES: usize = 16;
/// The last header of each record of a merged topic. It names the record's own topic and partition.
const SOURCE_HEADER: &[u8] = b"sennit-source";

pub struct Cursor {
    session: Session,
    source: Source,
    reader: Reader,
    /// The offset of the first record that has yet to be sent.
    offset: u64,
    /// An atomic entry is here once for each of its shards in the source.
    ready: VecDeque<(Entry, Shard)>,
    ready_bytes: usize,
    /// How many of the reader's first records lie before the offset that was asked for.
    unwanted: u64,
    /// What the consumer is told once it has had all that is ready.
    failure: Option<Failure>,
    end: u64,
    end_asked_at: Instant,
    next_end: Option<RemoteHandle<Result<u64, ReadError>>>,
    _permit: Permit,
}

impl Cursor {
    pub async fn open(
        session: Session,
        source: Source,
        offset: u64,
        permit: Permit,
    ) -> Result<Self, Failure> {
        let end = session.end_offset(source.shards.clone());
        let ((reader, unwanted), end) = tokio::try_join!(read_from(&session, &source, offset), end)?;
        Ok(Self {
            session,
            source,
            reader,
            offset,
            ready: VecDeque::new(),
            ready_bytes: 0,
            unwanted,
            failure: None,
            end,
            end_asked_at: Instant::now(),
            next_end: None,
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

    /// Takes what the reader has, until so many bytes are ready. If fewer are, the task is woken when there are more.
    pub fn fill(&mut self, context: &mut Context<'_>, bytes: usize) {
        while self.ready_bytes < bytes && !self.has_failed() {
            let Poll::Ready(next) = self.reader.poll_next_unpin(context) else { return };
            match next.expect("a follower ends only after an error") {
                Ok(entry) => self.add(entry),
                Err(error) => self.failure = Some(error.into()),
            }
        }
    }

    fn add(&mut self, entry: Entry) {
        if !entry.has_offset() {
            self.failure = Some(ReadError::Uncounted(entry.shards()[0]).into());
        } else if let &[shard] = entry.shards() {
            self.add_record(entry, shard);
        } else {
            for &shard in entry.shards() {
                if self.source.has(shard) {
                    self.add_record(entry.clone(), shard);
                }
            }
        }
    }

    fn add_record(&mut self, entry: Entry, shard: Shard) {
        if self.unwanted > 0 {
            self.unwanted -= 1;
            return;
        }
        self.ready_bytes += size_of_record(&entry);
        self.ready.push_back((entry, shard));
    }

    /// A batch of about `max_bytes` at most. With `needs_one`, the first record goes whatever its size (KIP-74).
    pub fn take_batch(&mut self, max_bytes: usize, needs_one: bool) -> Result<Vec<u8>, Failure> {
        if self.ready.is_empty() {
            return self.failure.clone().map_or(Ok(Vec::new()), Err);
        }
        self.refresh_end();
        let mut batch = BatchWriter::new(self.offset, self.ready_bytes.min(max_bytes));
        while let Some((entry, shard)) = self.ready.front() {
            let bytes = size_of_record(entry);
            if batch.size() + bytes > max_bytes && !(needs_one && batch.is_empty()) {
                break;
            }
            let label = self.source.label(*shard);
            let mut record = entry.to_rich();
            record.timestamp_ms.get_or_insert_with(|| timestamp_ms(entry));
            record.headers.extend(label.as_ref().map(|label| (SOURCE_HEADER, Some(label.as_bytes()))));
            batch.push(&record);
            self.ready.pop_front();
            self.ready_bytes -= bytes;
            self.offset += 1;
        }
        Ok(batch.finish())
    }

    /// Clients work out their lag from the high watermark. No fetch waits for it.
    fn refresh_end(&mut self) {
        if let Some(end) = self.next_end.as_mut().and_then(FutureExt::now_or_never) {
            (self.end, self.next_end) = (end.unwrap_or(self.end), None);
        }
        if self.next_end.is_none() && self.end_asked_at.elapsed() >= END_INTERVAL {
            let (session, shards) = (self.session.clone(), self.source.shards.clone());
            self.next_end = Some(in_background(async move { session.end_offset(shards).await }));
            self.end_asked_at = Instant::now();
        }
    }
}

/// A reader, and how far before the offset it starts. It cannot start among the offsets of one atomic entry.
async fn read_from(session: &Session, source: &Source, offset: u64) -> Result<(Reader, u64), ReadError> {
    let (max_early, mut early) = (source.shards.len().min(MAX_ATOMIC_SHARDS) as u64 - 1, 0);
    loop {
        match session.read(source.shards.clone(), Start::Offset(offset - early), Until::Forever).await {
            Err(ReadError::NoSuchOffset { offset, first, end })
                if early < max_early && first < offset && offset < end =>
            {
                early += 1
            }
            opened => return Ok((opened?, early)),
        }
    }
}

/// The work goes on between requests, until the handle is dropped.
pub fn in_background<T: 'static>(work: impl Future<Output = T> + 'static) -> RemoteHandle<T> {
    let (work, handle) = work.remote_handle();
    tokio::task::spawn_local(work);
    handle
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
