//! `GET /v1/read`, a page at a time, and `GET /v1/follow`, as server-sent events.

use axum::body::{Body, Bytes};
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::http::HeaderMap;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures::{StreamExt, stream};
use sennit::json::EntryJson;
use sennit::{Reader, Session, Start, Until};
use sennit_gateway::Permit;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::timeout;

use crate::caller::HttpCaller;
use crate::problem::Problem;
use crate::timeouts::TOKEN_CHECK_INTERVAL;

const USUAL_PAGE_ENTRIES: usize = 1000;
const MAX_PAGE_ENTRIES: usize = 10_000;

/// The search for the last entries holds a stamp for each.
const MAX_LAST_ENTRIES: u64 = 100_000;

/// A page ends with the entry that takes it to this size.
const PAGE_BYTES: usize = 4 << 20;

/// A page is built in pieces, since one buffer would be copied as it grew, and into fresh memory.
const PIECE_BYTES: usize = 64 << 10;

/// JSON spells a control byte with six.
const MAX_JSON_EXPANSION: usize = 6;

/// An entry no longer than this is encoded without waiting for room. The limit on readers bounds those.
const SMALL_ENTRY_BYTES: usize = 32 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadQuery {
    shards: Option<String>,
    topic: Option<String>,
    key: Option<String>,
    start: Option<String>,
    last: Option<u64>,
    bookmark: Option<String>,
    context: Option<String>,
    limit: Option<usize>,
    /// Whether a follower wants the event of that name.
    #[serde(default)]
    caught_up: bool,
}

struct Reading {
    caller: HttpCaller,
    session: Session,
    reader: Reader,
    permit: Permit,
    until: Until,
    /// For a follower's last event, until the connection has room for another.
    event_memory: Option<Permit>,
}

/// A page's JSON. It holds its permits until it has been sent, since the caller need not take it.
struct PageBody {
    json: Vec<u8>,
    _permits: Vec<Permit>,
}

impl AsRef<[u8]> for PageBody {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

pub async fn read(
    caller: HttpCaller,
    parameters: Result<Query<ReadQuery>, QueryRejection>,
) -> Result<impl IntoResponse, Problem> {
    let Query(parameters) = parameters?;
    let limit = parameters.limit.unwrap_or(USUAL_PAGE_ENTRIES);
    if !(1..=MAX_PAGE_ENTRIES).contains(&limit) {
        return Err(Problem::bad_request(format!("limit must be from 1 to {MAX_PAGE_ENTRIES}")));
    }
    let mut reading = Reading::open(caller, parameters, Until::End, false).await?;
    let mut memory = reading.caller.state.bodies.acquire_nothing(&reading.caller.holder);
    let (mut pieces, mut json) = (Vec::new(), br#"{"entries":["#.to_vec());
    let (mut entries, mut bytes, mut at_end, mut has_room) = (0, 0, false, true);
    // When memory is short a page ends early, and the caller goes on from its bookmark.
    while !at_end && entries < limit && bytes < PAGE_BYTES && has_room {
        match reading.reader.next().await.transpose()? {
            Some(entry) => {
                // A page has at least one entry, so only the first has to wait for room.
                let reserved =
                    if entries == 0 { reserve_json(&reading.caller, entry.bytes()).await? } else { None };
                reading.session.client().learn_names(entry.shards()).await.ok();
                let before = json.len();
                json.extend((entries > 0).then_some(b','));
                EntryJson::new(reading.session.client(), &entry).write_to(&mut json);
                (entries, bytes) = (entries + 1, bytes + entry.bytes());
                drop(reserved);
                has_room = memory.grow(json.len() - before);
                if json.len() >= PIECE_BYTES {
                    json.shrink_to_fit();
                    pieces.push(Bytes::from(std::mem::take(&mut json)));
                }
            }
            None => at_end = true,
        }
    }
    let (bookmark, context) = (reading.reader.bookmark().to_string(), reading.session.context().to_string());
    // Both are made of letters, digits and punctuation that JSON does not escape.
    json.extend(format!(r#"],"bookmark":"{bookmark}","context":"{context}","at_end":{at_end}}}"#).bytes());
    json.shrink_to_fit();
    pieces.push(page_body(json, [reading.permit, memory]));
    let length = pieces.iter().map(Bytes::len).sum::<usize>().to_string();
    let body = Body::from_stream(stream::iter(pieces).map(Ok::<_, std::convert::Infallible>));
    Ok(([(CONTENT_TYPE, "application/json".into()), (CONTENT_LENGTH, length)], body))
}

pub fn page_body(json: Vec<u8>, permits: impl IntoIterator<Item = Permit>) -> Bytes {
    Bytes::from_owner(PageBody { json, _permits: permits.into_iter().collect() })
}

pub async fn follow(
    caller: HttpCaller,
    parameters: Result<Query<ReadQuery>, QueryRejection>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    let Query(mut parameters) = parameters?;
    if parameters.limit.is_some() {
        return Err(Problem::bad_request("following has no limit; close the connection to stop"));
    }
    if let Some(last) = headers.get("last-event-id").filter(|last| !last.is_empty()) {
        parameters.bookmark = Some(String::from_utf8_lossy(last.as_bytes()).into());
    }
    let until = if parameters.caught_up { Until::End } else { Until::Forever };
    let is_from_oldest =
        parameters.bookmark.is_none() && matches!(parameters.start.as_deref(), Some("oldest" | "remains"));
    let reading = Reading::open(caller, parameters, until, true).await?;
    // A follower that is cut off before its first entry must still have a place to resume from.
    // Where the oldest entry is, is not yet known. An empty id has that follower look for it again.
    let place = if is_from_oldest { String::new() } else { reading.reader.bookmark().to_string() };
    let start = Event::default().event("start").id(place).data("{}");
    let rest = stream::unfold(Some(reading), async |reading| {
        let mut reading = reading?;
        Some(match reading.next_event().await.transpose()? {
            Ok(event) => (event, Some(reading)),
            Err(problem) => (Event::default().event("problem").data(json!(problem).to_string()), None),
        })
    });
    let events = stream::iter([start]).chain(rest).map(Ok::<_, std::convert::Infallible>);
    // Without this header, nginx holds events back until its buffer is full.
    Ok(([("x-accel-buffering", "no")], Sse::new(events).keep_alive(KeepAlive::default())))
}

/// Waits for room for the JSON of entries of this size, if it is large.
pub async fn reserve_json(caller: &HttpCaller, bytes: usize) -> Result<Option<Permit>, Problem> {
    if bytes <= SMALL_ENTRY_BYTES {
        return Ok(None);
    }
    caller.reserve(bytes * MAX_JSON_EXPANSION).await.map(Some)
}

impl Reading {
    async fn open(
        caller: HttpCaller,
        parameters: ReadQuery,
        until: Until,
        follows: bool,
    ) -> Result<Self, Problem> {
        let start = match (parameters.bookmark, parameters.start, parameters.last) {
            (_, Some(_), Some(_)) => return Err(Problem::bad_request("give start or last, and not both")),
            (.., Some(last)) if last > MAX_LAST_ENTRIES => {
                return Err(Problem::bad_request(format!("last must be at most {MAX_LAST_ENTRIES}")));
            }
            (Some(bookmark), ..) => Start::Bookmark(bookmark.parse()?),
            (None, Some(start), None) => start.parse()?,
            (None, None, last) => last.map_or(Start::Beginning, Start::Last),
        };
        let session = caller.session(parameters.context.as_slice()).await?;
        let bookmark = if let Start::Bookmark(bookmark) = &start { Some(bookmark) } else { None };
        let granted = &caller.authorization().grants.read;
        let resolve =
            || caller.shards_at(parameters.shards.clone(), parameters.topic.clone(), granted, bookmark);
        let mut shards = resolve().await?;
        // A new follower is given a bookmark before any failure could show that a name is stale.
        if follows && bookmark.is_none() && caller.has_stale_name().await? {
            shards = resolve().await?;
        }
        if let Some(key) = parameters.key {
            caller.client().await?.narrow_to_key(&mut shards, key.as_bytes()).await?;
        }
        let permit = caller.reader_permit()?;
        let reader = session.read(shards, start, until).await?;
        Ok(Self { caller, session, reader, permit, until, event_memory: None })
    }

    async fn next_event(&mut self) -> Result<Option<Event>, Problem> {
        self.event_memory = None;
        let next = loop {
            if self.caller.state.host.is_leaving() {
                return Ok(None);
            }
            let next = timeout(TOKEN_CHECK_INTERVAL, self.reader.next()).await;
            if !self.caller.state.host.is_valid(&self.caller.authorization().fingerprint) {
                return Err(Problem::unauthenticated());
            }
            match next {
                Ok(Some(Err(error))) if error.is_retryable() => {}
                Ok(None) if self.until == Until::End => {
                    self.until = Until::Forever;
                    self.reader.resume(self.until);
                    let bookmark = self.reader.bookmark().to_string();
                    return Ok(Some(Event::default().event("caught_up").id(bookmark).data("{}")));
                }
                Ok(next) => break next.transpose()?,
                Err(_) => {}
            }
        };
        if let Some(entry) = &next {
            self.session.client().learn_names(entry.shards()).await.ok();
            self.event_memory = reserve_json(&self.caller, entry.bytes()).await?;
        }
        Ok(next.map(|entry| {
            let entry = EntryJson::new(self.session.client(), &entry);
            let json =
                serde_json::to_string(&EventJson { entry, context: self.session.context().to_string() });
            Event::default().id(self.reader.bookmark().to_string()).data(json.expect("a value is valid JSON"))
        }))
    }
}

#[derive(Serialize)]
struct EventJson<'a> {
    #[serde(flatten)]
    entry: EntryJson<'a>,
    context: String,
}
