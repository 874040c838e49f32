//! What `GET /v1/read` and `GET /v1/follow` ask for, and a read's page of JSON. Their other answers are [streams](crate::stream).

use axum::body::{Body, Bytes};
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use sennit::json::EntryJson;
use sennit::{Reader, Session, ShardSet, Start, Until};
use sennit_gateway::Permit;
use serde::Deserialize;

use crate::binary;
use crate::caller::HttpCaller;
use crate::problem::Problem;
use crate::repeated::{Repeated, parse_value};
use crate::stream::{self, Extent, Form};
use crate::terms::MAX_KEYS;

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

/// Beside a flattened field, every other is given as text.
#[derive(Deserialize)]
pub struct ReadQuery {
    shards: Option<String>,
    topic: Option<String>,
    start: Option<String>,
    last: Option<String>,
    bookmark: Option<String>,
    limit: Option<String>,
    only: Option<String>,
    /// Whether a follower wants the end marked.
    caught_up: Option<String>,
    #[serde(flatten)]
    repeated: Repeated,
}

/// What a request reads, and for whom.
pub struct Source {
    pub caller: HttpCaller,
    pub session: Session,
    pub shards: Vec<ShardSet>,
    /// Those are keys, and it wants only the entries that named them.
    is_filtered: bool,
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
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let Query(parameters) = parameters?;
    let limit = parameters.limit()?;
    let (source, start) = Source::of(caller, parameters, false).await?;
    if binary::is_named_by(&headers, ACCEPT) {
        let (extent, form, limit) = (Extent::ToEnd, Form::Binary, limit.unwrap_or(usize::MAX));
        return stream::respond(stream::Request { source, start, extent, form, limit }).await;
    }
    page(source, start, limit.unwrap_or(USUAL_PAGE_ENTRIES)).await
}

async fn page(source: Source, start: Start, limit: usize) -> Result<Response, Problem> {
    let (Source { caller, session, .. }, permit) = (&source, source.caller.reader_permit()?);
    let mut reader = source.open(start, Until::End).await?;
    let mut memory = caller.state.bodies.acquire_nothing(&caller.holder);
    let (mut pieces, mut json) = (Vec::new(), br#"{"entries":["#.to_vec());
    let (mut entries, mut bytes, mut at_end, mut has_room) = (0, 0, false, true);
    // When memory is short a page ends early, and the caller goes on from its bookmark.
    while !at_end && entries < limit && bytes < PAGE_BYTES && has_room {
        match reader.next().await.transpose()? {
            Some(entry) => {
                // A page has at least one entry, so only the first has to wait for room.
                let reserved = if entries == 0 { reserve_json(caller, entry.bytes()).await? } else { None };
                session.client().learn_names(entry.shards()).await.ok();
                let before = json.len();
                json.extend((entries > 0).then_some(b','));
                EntryJson::new(session.client(), &entry).write_to(&mut json);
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
    let (bookmark, context) = (reader.bookmark().to_string(), session.context().to_string());
    // Both are made of letters, digits and punctuation that JSON does not escape.
    json.extend(format!(r#"],"bookmark":"{bookmark}","context":"{context}","at_end":{at_end}}}"#).bytes());
    json.shrink_to_fit();
    pieces.push(page_body(json, [permit, memory]));
    let length = pieces.iter().map(Bytes::len).sum::<usize>().to_string();
    let body = Body::from_stream(futures::stream::iter(pieces).map(Ok::<_, std::convert::Infallible>));
    Ok(([(CONTENT_TYPE, "application/json".into()), (CONTENT_LENGTH, length)], body).into_response())
}

pub fn page_body(json: Vec<u8>, permits: impl IntoIterator<Item = Permit>) -> Bytes {
    Bytes::from_owner(PageBody { json, _permits: permits.into_iter().collect() })
}

pub async fn follow(
    caller: HttpCaller,
    parameters: Result<Query<ReadQuery>, QueryRejection>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let Query(mut parameters) = parameters?;
    let form = if binary::is_named_by(&headers, ACCEPT) { Form::Binary } else { Form::Events };
    let limit = parameters.limit()?;
    if limit.is_some() && form == Form::Events {
        return Err(Problem::bad_request("following has no limit; close the connection to stop"));
    }
    if let Some(last) = headers.get("last-event-id").filter(|last| !last.is_empty()) {
        parameters.bookmark = Some(String::from_utf8_lossy(last.as_bytes()).into());
    }
    let marks_end = parse_value("caught_up", &parameters.caught_up)?.unwrap_or(false);
    let extent = if marks_end { Extent::PastEnd } else { Extent::Forever };
    let (source, start) = Source::of(caller, parameters, true).await?;
    stream::respond(stream::Request { source, start, extent, form, limit: limit.unwrap_or(usize::MAX) }).await
}

/// Waits for room for the JSON of entries of this size, if it is large.
pub async fn reserve_json(caller: &HttpCaller, bytes: usize) -> Result<Option<Permit>, Problem> {
    if bytes <= SMALL_ENTRY_BYTES {
        return Ok(None);
    }
    caller.reserve(bytes * MAX_JSON_EXPANSION).await.map(Some)
}

impl ReadQuery {
    fn limit(&self) -> Result<Option<usize>, Problem> {
        match parse_value("limit", &self.limit)? {
            limit @ (None | Some(1..=MAX_PAGE_ENTRIES)) => Ok(limit),
            _ => Err(Problem::bad_request(format!("limit must be from 1 to {MAX_PAGE_ENTRIES}"))),
        }
    }

    fn start(&self) -> Result<Start, Problem> {
        match (&self.bookmark, &self.start, parse_value("last", &self.last)?) {
            (_, Some(_), Some(_)) => Err(Problem::bad_request("give start or last, and not both")),
            (.., Some(last)) if last > MAX_LAST_ENTRIES => {
                Err(Problem::bad_request(format!("last must be at most {MAX_LAST_ENTRIES}")))
            }
            (Some(bookmark), ..) => Ok(Start::Bookmark(bookmark.parse()?)),
            (None, Some(start), None) => Ok(start.parse()?),
            (None, None, last) => Ok(last.map_or(Start::Beginning, Start::Last)),
        }
    }
}

impl Source {
    async fn of(caller: HttpCaller, parameters: ReadQuery, follows: bool) -> Result<(Self, Start), Problem> {
        let start = parameters.start()?;
        let ReadQuery { shards, topic, last, only, repeated, .. } = parameters;
        let [keys, contexts] = repeated
            .sort(["key", "context"], "shards, topic, start, last, bookmark, limit, only, caught_up")?;
        if keys.len() > MAX_KEYS {
            return Err(Problem::bad_request(format!("a read may name {MAX_KEYS} keys")));
        }
        // A caller that goes on from a bookmark keeps its other parameters, and must get the same entries.
        let is_filtered = parse_value("only", &only)?.unwrap_or(false) || last.is_some() && !keys.is_empty();
        let session = caller.session(&contexts).await?;
        let bookmark = if let Start::Bookmark(bookmark) = &start { Some(bookmark) } else { None };
        let granted = &caller.authorization().grants.read;
        let resolve = || caller.shards_at(shards.clone(), topic.clone(), granted, bookmark);
        let mut shards = resolve().await?;
        // A new follower is given a bookmark before any failure could show that a name is stale.
        if follows && bookmark.is_none() && caller.has_stale_name().await? {
            shards = resolve().await?;
        }
        if !keys.is_empty() {
            shards = session.client().narrow_to_keys(shards, &keys).await?;
        }
        let named = Vec::from_iter(shards.iter().map(|set| set.range().0));
        session.client().learn_names(&named).await?;
        Ok((Self { caller, session, shards, is_filtered }, start))
    }

    pub async fn open(&self, start: Start, until: Until) -> Result<Reader, Problem> {
        let (session, shards) = (&self.session, self.shards.iter().copied());
        Ok(match self.is_filtered {
            true => session.read_only(shards, start, until).await?,
            false => session.read(shards, start, until).await?,
        })
    }
}
