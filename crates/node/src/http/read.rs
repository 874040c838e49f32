//! `GET /v1/read`, a page at a time, and `GET /v1/follow`, as server-sent events.

use axum::body::Bytes;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::{StreamExt, stream};
use sennit::{Entry, Reader, Refusal, Session, Start, Until};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::CALLER_TIMEOUT;
use super::caller::Caller;
use super::problem::Problem;
use crate::net::pool::Permit;
use crate::security::tokens::RELOAD_INTERVAL;

const USUAL_PAGE_ENTRIES: usize = 1000;
const MAX_PAGE_ENTRIES: usize = 10_000;

/// A page ends with the entry that takes it to this size.
const PAGE_BYTES: usize = 4 << 20;

/// JSON spells a control byte with six.
const MAX_JSON_EXPANSION: usize = 6;

/// An entry no longer than this is encoded without waiting for room. The limit on readers bounds those.
const SMALL_ENTRY_BYTES: usize = 32 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    shards: String,
    start: Option<Edge>,
    bookmark: Option<String>,
    context: Option<String>,
    limit: Option<usize>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Edge {
    Beginning,
    Oldest,
    End,
}

struct Reading {
    caller: Caller,
    session: Session,
    reader: Reader,
    permit: Permit,
    /// For a follower's last event, until the connection has room for another.
    event_memory: Option<Permit>,
}

/// A page's JSON. It holds its permits until it has been sent, since the caller need not take it.
struct PageBody {
    json: Vec<u8>,
    _permits: [Permit; 2],
}

impl AsRef<[u8]> for PageBody {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

pub async fn read(
    caller: Caller,
    parameters: Result<Query<Parameters>, QueryRejection>,
) -> Result<impl IntoResponse, Problem> {
    let Query(parameters) = parameters?;
    let limit = parameters.limit.unwrap_or(USUAL_PAGE_ENTRIES);
    if !(1..=MAX_PAGE_ENTRIES).contains(&limit) {
        return Err(Problem::bad_request(format!("limit must be from 1 to {MAX_PAGE_ENTRIES}")));
    }
    let mut reading = Reading::open(caller, parameters, Until::End).await?;
    let mut memory = reading.caller.gateway.bodies.acquire_nothing(&reading.caller.holder);
    let mut json = br#"{"entries":["#.to_vec();
    let (mut entries, mut bytes, mut at_end, mut has_room) = (0, 0, false, true);
    // When memory is short a page ends early, and the caller goes on from its bookmark.
    while !at_end && entries < limit && bytes < PAGE_BYTES && has_room {
        match reading.reader.next().await.transpose()? {
            Some(entry) => {
                // A page has at least one entry, so only the first has to wait for room.
                let reserved = if entries == 0 { reserve(&reading.caller, &entry).await? } else { None };
                let before = json.len();
                json.extend((entries > 0).then_some(b','));
                serde_json::to_writer(&mut json, &reading.describe(&entry)).expect("a value is valid JSON");
                (entries, bytes) = (entries + 1, bytes + entry.data.len());
                drop(reserved);
                has_room = memory.grow(json.len() - before);
            }
            None => at_end = true,
        }
    }
    let (bookmark, context) = (reading.reader.bookmark().to_string(), reading.session.context().to_string());
    // Both are made of letters, digits and punctuation that JSON does not escape.
    json.extend(format!(r#"],"bookmark":"{bookmark}","context":"{context}","at_end":{at_end}}}"#).bytes());
    json.shrink_to_fit();
    let body = Bytes::from_owner(PageBody { json, _permits: [reading.permit, memory] });
    Ok(([(CONTENT_TYPE, "application/json")], body))
}

pub async fn follow(
    caller: Caller,
    parameters: Result<Query<Parameters>, QueryRejection>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    let Query(mut parameters) = parameters?;
    if parameters.limit.is_some() {
        return Err(Problem::bad_request("following has no limit; close the connection to stop"));
    }
    if let Some(last) = headers.get("last-event-id").filter(|last| !last.is_empty()) {
        parameters.bookmark = Some(String::from_utf8_lossy(last.as_bytes()).into());
    }
    let reading = Reading::open(caller, parameters, Until::Forever).await?;
    // A follower that is cut off before its first entry must still have a place to resume from.
    let start = Event::default().event("start").id(reading.reader.bookmark().to_string()).data("{}");
    let rest = stream::unfold(Some(reading), async |reading| {
        let mut reading = reading?;
        Some(match reading.next_event().await.transpose()? {
            Ok(event) => (event, Some(reading)),
            Err(problem) => (Event::default().event("problem").data(json!(problem).to_string()), None),
        })
    });
    let events = stream::iter([start]).chain(rest).map(Ok::<_, std::convert::Infallible>);
    Ok(Sse::new(events).keep_alive(KeepAlive::default()))
}

/// Waits for room for a large entry's JSON.
async fn reserve(caller: &Caller, entry: &Entry) -> Result<Option<Permit>, Problem> {
    if entry.data.len() <= SMALL_ENTRY_BYTES {
        return Ok(None);
    }
    let permit = caller.gateway.bodies.acquire(&caller.holder, entry.data.len() * MAX_JSON_EXPANSION);
    timeout(CALLER_TIMEOUT, permit).await.map(Some).map_err(|_| Problem::crowded())
}

impl Reading {
    async fn open(caller: Caller, parameters: Parameters, until: Until) -> Result<Self, Problem> {
        let shards = caller.shards(&parameters.shards)?;
        // The nodes would refuse too, but a follower would learn of it only after its 200.
        if !shards.iter().all(|shard| caller.pass.grants.read.contains(*shard)) {
            return Err(Refusal::Forbidden.into());
        }
        let start = match (parameters.bookmark, parameters.start) {
            (Some(bookmark), _) => Start::Bookmark(bookmark.parse()?),
            (None, Some(Edge::End)) => Start::End,
            (None, Some(Edge::Oldest)) => Start::Oldest,
            (None, Some(Edge::Beginning) | None) => Start::Beginning,
        };
        let permit = caller.gateway.readers.try_acquire(&caller.holder, 1).ok_or_else(Problem::crowded)?;
        let session = caller.session(parameters.context.as_deref()).await?;
        let reader = session.read(shards, start, until).await?;
        Ok(Self { caller, session, reader, permit, event_memory: None })
    }

    async fn next_event(&mut self) -> Result<Option<Event>, Problem> {
        self.event_memory = None;
        let next = loop {
            let next = timeout(RELOAD_INTERVAL, self.reader.next()).await;
            if !self.caller.gateway.host.tokens.honours(&self.caller.pass.fingerprint) {
                return Err(Problem::unauthenticated());
            }
            if let Ok(next) = next {
                break next.transpose()?;
            }
        };
        if let Some(entry) = &next {
            self.event_memory = reserve(&self.caller, entry).await?;
        }
        Ok(next.map(|entry| {
            let mut described = self.describe(&entry);
            described["context"] = self.session.context().to_string().into();
            Event::default().id(self.reader.bookmark().to_string()).data(described.to_string())
        }))
    }

    fn describe(&self, entry: &Entry) -> Value {
        let (field, data) = match str::from_utf8(&entry.data) {
            Ok(text) => ("data", text.to_owned()),
            Err(_) => ("data_base64", BASE64_STANDARD.encode(&entry.data)),
        };
        let origin = self.session.client().region_name(entry.origin());
        json!({ "origin": origin, "stamp": entry.stamp.to_string(), "shards": entry.shards(), field: data })
    }
}
