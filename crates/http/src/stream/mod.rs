//! Reads that are streamed: `GET /v1/follow`, and `GET /v1/read` in the binary form.
//!
//! A reader fetches megabytes ahead, which thousands of streams cannot all do. But a stream needs only its bookmark to go on. So:
//!
//! | A stream that | Has |
//! |---|---|
//! | Is behind: its reader holds much, or has much to fetch | A reader, and one of the node's *buffers*. It waits its turn for one. |
//! | Keeps up | A reader, which shares its client's subscriptions and has next to nothing in it |
//! | Has a caller that takes nothing | No reader. It opens another at its bookmark. |
//!
//! See journal/812.

mod form;
mod shelf;

use std::convert::Infallible;
use std::future::poll_fn;
use std::task::Poll;
use std::time::Instant;

use axum::body::{Body, Bytes};
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use sennit::{Bookmark, Entry, EpochVector, ReadError, Reader, Stamp, Start, Until};
use sennit_gateway::Permit;
use tokio::time::timeout;

pub use self::form::Form;
use self::form::{Mark, Writer};
pub use self::shelf::Shelf;
use self::shelf::Slot;
use crate::problem::Problem;
use crate::read::{Source, page_body, reserve_json};
use crate::timeouts::{
    STREAM_HEAD_TIMEOUT, STREAM_HEARTBEAT_INTERVAL, STREAM_QUIET_TIME, STREAM_TURN, TOKEN_CHECK_INTERVAL,
};

/// A piece ends with the entry that takes it to this size. A connection whose caller takes nothing holds up to three.
const PIECE_BYTES: usize = 32 << 10;

/// A reader may hold this much without a buffer.
const BEHIND_BYTES: usize = 48 << 10;

/// On a response that holds its own permit for as long as its connection lasts.
#[derive(Clone, Copy)]
pub struct Following;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Extent {
    /// It ends after it has marked the end.
    ToEnd,
    /// It marks the end, and then goes on.
    PastEnd,
    Forever,
}

pub struct Request {
    pub source: Source,
    pub start: Start,
    pub extent: Extent,
    pub form: Form,
    /// The most entries in a piece.
    pub limit: usize,
}

/// An open reader.
struct Open {
    reader: Reader,
    buffer: Option<Buffer>,
    /// The reader may be behind, but has had nothing for a while. A node does not hurry to say that there is no more.
    is_quiet: bool,
}

/// Leave to fetch ahead.
struct Buffer {
    _permit: Permit,
    since: Instant,
}

/// Whole entries, and then a bookmark from which their stream goes on.
struct Piece {
    bytes: Bytes,
    bookmark: String,
}

struct Streamer {
    source: Source,
    /// Where the next reader begins.
    start: Start,
    /// The end that the first reader found, until it is marked. Later readers would find a later one.
    end: Option<(Stamp, EpochVector)>,
    extent: Extent,
    limit: usize,
    writer: Writer,
    /// The reader is here between pieces.
    slot: Slot,
    phase: Phase,
    _permit: Option<Permit>,
}

enum Phase {
    Starting,
    Running,
    /// The reader failed after the entries of the last piece.
    Failed(ReadError),
    Ended,
}

pub async fn respond(request: Request) -> Result<Response, Problem> {
    let Request { source, start, extent, form, limit } = request;
    let follows = extent != Extent::ToEnd;
    let mut bookmark =
        if let Start::Bookmark(bookmark) = &start { bookmark.to_string() } else { String::new() };
    let streamer = Streamer {
        _permit: follows.then(|| source.caller.follower_permit(&source.shards)).transpose()?,
        slot: source.caller.state.shelf.slot(),
        writer: Writer::new(form),
        phase: Phase::Starting,
        source,
        start,
        end: None,
        extent,
        limit,
    };
    let next = async |mut streamer: Streamer| Some((streamer.next().await.transpose()?, streamer));
    let mut pieces: BoxStream<_> = stream::unfold(streamer, next).fuse().boxed();
    // An error is better told by a status. But a long search for the start must not look like a dead node.
    let first = match form {
        Form::Events => pieces.next().await,
        Form::Binary => timeout(STREAM_HEAD_TIMEOUT, pieces.next()).await.unwrap_or_default(),
    };
    let first = first.transpose()?.map(|piece| {
        bookmark = piece.bookmark;
        piece.bytes
    });
    let rest = stream::unfold(Some((pieces, bookmark)), move |state| async move {
        let (mut pieces, bookmark) = state?;
        Some(match timeout(STREAM_HEARTBEAT_INTERVAL, pieces.next()).await {
            Ok(Some(Ok(piece))) => (piece.bytes, Some((pieces, piece.bookmark))),
            Ok(Some(Err(problem))) => (form.problem(&problem), None),
            Ok(None) => return None,
            Err(_) => (form.sign_of_life(&bookmark), Some((pieces, bookmark))),
        })
    });
    let body = Body::from_stream(stream::iter(first).chain(rest).map(Ok::<_, Infallible>));
    // Without the last header, nginx holds a stream back until its buffer is full.
    let headers = [(CONTENT_TYPE, form.media_type()), (CACHE_CONTROL, "no-cache")];
    let mut response = (headers, [("x-accel-buffering", "no")], body).into_response();
    if follows {
        response.extensions_mut().insert(Following);
    }
    Ok(response)
}

impl Streamer {
    async fn next(&mut self) -> Result<Option<Piece>, Problem> {
        match std::mem::replace(&mut self.phase, Phase::Running) {
            Phase::Starting => self.begin().await.map(Some),
            Phase::Running => self.next_piece().await,
            Phase::Failed(error) => Err(error.into()),
            Phase::Ended => Ok(None),
        }
    }

    /// A caller that is cut off before its first entry must still have a place to resume from.
    async fn begin(&mut self) -> Result<Piece, Problem> {
        let is_from_oldest = self.start.is_oldest();
        let open = self.open().await?;
        // Where the oldest entry is, is not yet known. An empty bookmark has that caller look for it again.
        let bookmark = (!is_from_oldest).then(|| open.reader.bookmark());
        let piece = self.finish(Vec::new(), Some(Mark::Start), bookmark, None);
        self.slot.put(open);
        Ok(piece)
    }

    async fn open(&mut self) -> Result<Open, Problem> {
        let caller = &self.source.caller;
        let buffer = Some(Buffer::new(caller.state.stream_buffers.acquire(&caller.holder, 1).await));
        let until = if self.extent == Extent::Forever { Until::Forever } else { Until::End };
        let mut reader = self.source.open(self.start.clone(), until).await?;
        self.keep_end(&mut reader);
        Ok(Open { reader, buffer, is_quiet: false })
    }

    /// A reader may find its end only as it reads.
    fn keep_end(&mut self, reader: &mut Reader) {
        if self.extent != Extent::Forever {
            self.end = reader.keep_end(self.end);
        }
    }

    /// None if the node is leaving.
    async fn next_piece(&mut self) -> Result<Option<Piece>, Problem> {
        let mut open = self.slot.take();
        loop {
            let caller = &self.source.caller;
            if caller.state.host.is_leaving() {
                return Ok(None);
            }
            let mut current = match open.take() {
                Some(open) => open,
                None => match self.open().await {
                    Err(problem) if problem.is_retryable() && self.extent != Extent::ToEnd => {
                        tokio::time::sleep(TOKEN_CHECK_INTERVAL).await;
                        continue;
                    }
                    opened => opened?,
                },
            };
            let wait = if current.buffer.is_some() { STREAM_QUIET_TIME } else { TOKEN_CHECK_INTERVAL };
            // A reader takes in its pages as it is polled, so each poll may be the one that puts it behind.
            let has_output = poll_fn(|cx| match current.reader.poll_output(cx) {
                Poll::Pending if self.may_keep(&mut current) => Poll::Pending,
                progress => Poll::Ready(progress.is_ready()),
            });
            let has_output = timeout(wait, has_output).await;
            self.keep_end(&mut current.reader);
            let caller = &self.source.caller;
            if !caller.state.host.is_valid(&caller.authorization().fingerprint) {
                return Err(Problem::unauthenticated());
            }
            match has_output {
                Err(_) => current.is_quiet = true,
                Ok(false) => {
                    self.note_place(current.reader.bookmark());
                    continue;
                }
                Ok(true) => match current.reader.next().await {
                    Some(Err(error)) if error.is_retryable() && self.extent != Extent::ToEnd => {}
                    first => return self.fill(current, first.transpose()?).await.map(Some),
                },
            }
            open = Some(current);
        }
    }

    /// Makes a piece of this entry, and of those that are ready after it. None is the end.
    async fn fill(&mut self, mut open: Open, mut next: Option<Entry>) -> Result<Piece, Problem> {
        open.is_quiet = false;
        let (mut entries, mut memory, mut mark) = (0, None, None);
        let mut bytes = Vec::with_capacity(if open.buffer.is_some() { 2 * PIECE_BYTES } else { 0 });
        loop {
            let Some(entry) = next else {
                mark = Some(Mark::End);
                break;
            };
            memory = reserve_json(&self.source.caller, entry.bytes()).await?;
            // Only an atomic entry can be in a topic that the request did not name.
            if entry.shards().len() > 1 {
                self.source.session.client().learn_names(entry.shards()).await.ok();
            }
            self.writer.entry(&mut bytes, &self.source.session, &open.reader, &entry);
            entries += 1;
            if bytes.len() >= PIECE_BYTES || entries == self.limit || memory.is_some() {
                break;
            }
            next = match open.reader.next().now_or_never().map(Option::transpose) {
                Some(Ok(next)) => next,
                // The reader goes on if it is asked again, and will fail again if it must.
                Some(Err(error)) if error.is_retryable() => break,
                Some(Err(error)) => {
                    self.phase = Phase::Failed(error);
                    break;
                }
                None => break,
            };
        }
        let piece = self.finish(bytes, mark, Some(open.reader.bookmark()), memory);
        match self.extent {
            _ if mark.is_none() => {}
            Extent::PastEnd => {
                self.extent = Extent::Forever;
                open.reader.resume(Until::Forever);
            }
            Extent::ToEnd | Extent::Forever => self.phase = Phase::Ended,
        }
        if matches!(self.phase, Phase::Running) && self.may_keep(&mut open) {
            self.slot.put(open);
        }
        Ok(piece)
    }

    /// Takes, keeps or gives up a buffer. Returns false if the reader must wait for one, and so be closed.
    fn may_keep(&self, open: &mut Open) -> bool {
        let caller = &self.source.caller;
        let pool = &caller.state.stream_buffers;
        let may_be_behind = open.reader.may_be_behind();
        open.is_quiet &= may_be_behind;
        if (open.is_quiet || !may_be_behind) && !open.reader.holds_more_than(BEHIND_BYTES) {
            open.buffer = None;
            return true;
        } else if open.buffer.is_none() && !pool.has_waiters() {
            open.buffer = pool.try_acquire(&caller.holder, 1).map(Buffer::new);
        }
        open.buffer.as_ref().is_some_and(|buffer| !pool.has_waiters() || buffer.since.elapsed() < STREAM_TURN)
    }

    fn note_place(&mut self, place: Bookmark) {
        if !place.is_from_oldest {
            self.start = Start::Bookmark(place);
        }
    }

    fn finish(
        &mut self,
        mut bytes: Vec<u8>,
        mark: Option<Mark>,
        place: Option<Bookmark>,
        memory: Option<Permit>,
    ) -> Piece {
        let bookmark = place.as_ref().map_or_else(String::new, Bookmark::to_string);
        self.writer.finish(&mut bytes, &self.source.session, mark, &bookmark);
        place.into_iter().for_each(|place| self.note_place(place));
        // It may wait for long, so it keeps no spare room. A large entry's permit allows for that.
        let bytes = if memory.is_some() { page_body(bytes, memory) } else { Bytes::copy_from_slice(&bytes) };
        Piece { bytes, bookmark }
    }
}

impl Buffer {
    fn new(permit: Permit) -> Self {
        Self { _permit: permit, since: Instant::now() }
    }
}
