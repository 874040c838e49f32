//! Who is asking, and the SDK client that acts for them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use axum::body::{HttpBody, to_bytes};
use axum::extract::FromRequestParts;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::response::Response;
use futures::future::{AbortHandle, try_join_all};
use parking_lot::Mutex;
use sennit::machine::Pace;
use sennit::{
    Bookmark, Client, ClientOptions, Context, Refusal, Session, ShardSet, Topic, TopicError, TopicId,
};
use sennit_gateway::{Authorization, Credentials, Departure, Holder, Permit, may_have_left, while_awaited};
use sennit_wire::{MAX_TOPIC_SHARDS, ShardRanges};
use tokio::time::timeout;

use crate::HttpState;
use crate::problem::Problem;
use crate::read::page_body;
use crate::threads::{self, ThreadState};
use crate::timeouts::{HTTP_CALLER_TIMEOUT, HTTP_REQUEST_TIMEOUT, MAX_WAIT_BEFORE_APPEND};

/// How far each reader fetches ahead.
const READER_BYTES: usize = 2 << 20;

/// Each topic in a list takes a lookup, and may stand for 1,024 shards.
pub const MAX_TOPICS_NAMED: usize = 256;

/// Each may take a round trip to verify.
const MAX_CONTEXTS: usize = 64;

/// A URL no longer than this is parsed without a permit. The limit on connections bounds those.
const SHORT_URL_BYTES: usize = 1 << 10;

/// The memory that each byte of a longer one may take. A bookmark's part takes about 900 bytes, for 9 of its text.
pub const TEXT_EXPANSION: usize = 128;

/// The memory that a request may take for each shard that it names, beyond those of one topic.
const SHARD_BYTES: usize = 512;

/// The memory of a follower that keeps up, or whose caller takes nothing: its connection, and its reader or its unsent pieces.
pub const FOLLOWER_BYTES: usize = 160 << 10;
/// It covers so many shards, and each further one adds this much.
const FREE_FOLLOWED_SHARDS: usize = 64;
const FOLLOWED_SHARD_BYTES: usize = 64;

/// An answer no longer than this waits for its caller without a permit. The limit on connections bounds those.
const SMALL_ANSWER_BYTES: u64 = 256 << 10;

/// Suits a client to serving HTTP.
pub fn adjust(options: ClientOptions) -> ClientOptions {
    options.timeout(HTTP_REQUEST_TIMEOUT).tune(|tuning| {
        tuning.reader_bytes = READER_BYTES;
        tuning.has_room_for_held_entries = false;
        tuning.filters_tails_itself = true;
        // Each request brings its own context, and nobody could tell this client to connect again.
        tuning.stops_on_rollback = false;
    })
}

/// A request with a token that is in force, or any request to a node that asks for none.
#[derive(Clone)]
pub struct HttpCaller {
    pub state: Arc<HttpState>,
    pub credentials: Credentials,
    pub holder: Holder,
    /// For the memory that the request's parameters expand to. They are held for as long as it is served.
    permits: Arc<Mutex<Vec<Permit>>>,
    /// Those that its names were taken for, perhaps from the client's memory.
    topics: Arc<Mutex<BTreeSet<TopicId>>>,
    /// That of the request's connection.
    pace: Arc<Pace>,
    received_at: Instant,
    /// The one that it was received on.
    thread: usize,
}

impl HttpCaller {
    /// `abort` closes the request's connection.
    pub fn identify(
        state: &Arc<HttpState>,
        headers: &HeaderMap,
        abort: &AbortHandle,
        pace: &Arc<Pace>,
    ) -> Result<Self, Problem> {
        let credentials = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        let bearer = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
        let token = bearer.map(|(_, token)| token.trim());
        let credentials = state.host.authenticate(token).ok_or_else(Problem::unauthenticated)?;
        let holder = Holder { principal: credentials.authorization.principal(), abort: abort.clone() };
        Ok(Self {
            state: state.clone(),
            credentials,
            holder,
            permits: Arc::default(),
            topics: Arc::default(),
            pace: pace.clone(),
            received_at: Instant::now(),
            thread: threads::current(),
        })
    }

    fn thread(&self) -> &ThreadState {
        &self.state.threads[self.thread]
    }

    /// Has the session's appends withdrawn once the departure is dropped, as it is with its handler if the caller hangs up.
    pub fn attend(&self, session: Session) -> (Session, Departure) {
        let departure = Departure::default();
        (
            session.on_behalf_of(departure.caller(&self.thread().stalls, self.received_at, Instant::now())),
            departure,
        )
    }

    /// Fails if the request may have waited through a stall of this node, and so may have been given up.
    pub fn check_fresh(&self) -> Result<(), Problem> {
        match self.thread().stalls.may_have_held(self.received_at) {
            true => Err(Problem::unavailable("this node has just stalled, so the request may be an old one")),
            false => Ok(()),
        }
    }

    /// Runs a handler that changes something, for as long as the caller is sure to be waiting.
    pub async fn while_awaited<T>(&self, handler: impl Future<Output = T>) -> Result<T, Problem> {
        let ThreadState { stalls, clients, .. } = self.thread();
        let client = || clients.connected(&self.authorization().fingerprint);
        let message =
            "this node was paused or cut off, so it dropped the request, perhaps after carrying it out";
        let outcome = while_awaited(|| may_have_left(stalls, self.received_at, client), handler).await;
        outcome.ok_or_else(|| Problem::unavailable(message))
    }

    pub fn authorization(&self) -> &Authorization {
        &self.credentials.authorization
    }

    pub async fn client(&self) -> Result<Client, Problem> {
        Ok(self.thread().clients.get(&self.credentials).await?)
    }

    pub fn forget_client(&self) {
        self.thread().clients.forget(&self.authorization().fingerprint);
    }

    /// Counts the request as a reader, because it has a reader's buffers or as large an answer.
    pub fn reader_permit(&self) -> Result<Permit, Problem> {
        self.state.readers.try_acquire(&self.holder, 1).ok_or_else(Problem::crowded)
    }

    /// Counts the request as a follower of these shards.
    pub fn follower_permit(&self, sets: &[ShardSet]) -> Result<Permit, Problem> {
        let bytes = FOLLOWER_BYTES
            + self.count_shards(sets).saturating_sub(FREE_FOLLOWED_SHARDS) * FOLLOWED_SHARD_BYTES;
        self.state.followers.try_acquire(&self.holder, bytes).ok_or_else(Problem::crowded)
    }

    fn count_shards(&self, sets: &[ShardSet]) -> usize {
        let origins = self.state.host.cluster().regions.len() as u8;
        sets.iter().map(|set| set.possible_shards(origins).count()).sum()
    }

    /// A session for this request alone, which has seen all that these lists of contexts have. Look names up only after this,
    /// since their topics may be on their way with a context.
    pub async fn session(&self, lists: &[String]) -> Result<Session, Problem> {
        let texts = lists.iter().flat_map(|list| list.split(','));
        if texts.clone().count() > MAX_CONTEXTS {
            return Err(Problem::bad_request(format!("a request may have {MAX_CONTEXTS} contexts")));
        }
        let contexts = texts.map(str::parse).collect::<Result<Vec<Context>, _>>()?;
        let session = self.client().await?.session_at(self.pace.clone());
        try_join_all(contexts.iter().map(|context| session.follow(context))).await?;
        Ok(session)
    }

    /// The same, for an append. The caller could die during a long wait for another region, and its entry would then land over its
    /// successor's. So it is asked to send the request again, which shows that it is alive.
    pub async fn session_to_append(&self, lists: &[String]) -> Result<Session, Problem> {
        let (here, began) = (self.client().await?.origin(), Instant::now());
        let session = self.session(lists).await?;
        let is_remote = || session.context().seen.iter().any(|(origin, _)| origin != here);
        if began.elapsed() >= MAX_WAIT_BEFORE_APPEND && is_remote() {
            let message =
                "this region caught up with the context only after a long wait; send the request again";
            return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, "not_yet_here", message));
        }
        Ok(session)
    }

    /// Looks up a topic that the request names beside its `shards` and `topic`. The SDK checks the grant.
    pub async fn topic(&self, name: &str) -> Result<Topic, Problem> {
        let topic = self.client().await?.topic(name).await?;
        self.topics.lock().insert(topic.id());
        Ok(topic)
    }

    /// Spells out the parameters `shards` and `topic`, if `granted` covers them. The nodes would refuse
    /// too, but only after a body had been read, or a follower had had its 200.
    pub async fn shards(
        &self,
        shards: Option<String>,
        topics: Option<String>,
        granted: &ShardRanges,
    ) -> Result<Vec<ShardSet>, Problem> {
        self.shards_at(shards, topics, granted, None).await
    }

    /// The same, for a request whose bookmark may have come ahead of its topics.
    pub async fn shards_at(
        &self,
        shards: Option<String>,
        topics: Option<String>,
        granted: &ShardRanges,
        bookmark: Option<&Bookmark>,
    ) -> Result<Vec<ShardSet>, Problem> {
        for name in topics.iter().flat_map(|names| names.split(',')) {
            TopicId::of(name).map_err(TopicError::from)?;
        }
        let list = [shards, topics].into_iter().flatten().collect::<Vec<_>>().join(",");
        if list.split(',').filter(|part| part.trim().starts_with(char::is_alphabetic)).count()
            > MAX_TOPICS_NAMED
        {
            return Err(Problem::bad_request(format!("a request may name {MAX_TOPICS_NAMED} topics")));
        }
        let sets = self.client().await?.resolve_at(&list, bookmark).await?;
        *self.topics.lock() = sets.iter().filter_map(|set| set.range().0.topic()).collect();
        let is_granted = |set: &ShardSet| match *set {
            ShardSet::One(shard) => granted.contains(shard),
            ShardSet::Key(key) => granted.contains_topic(key.topic),
            ShardSet::Topic { id, shards, .. } => {
                granted.contains_topic(id) || (0..shards).all(|number| granted.contains(id.shard(number)))
            }
        };
        if !sets.iter().all(is_granted) {
            return Err(Refusal::Forbidden.into());
        }
        self.reserve_shards(&sets).map(|()| sets)
    }

    /// Looks the request's names up afresh, and returns whether any now stands for another topic.
    pub async fn has_stale_name(&self) -> Result<bool, Problem> {
        let topics = self.topics.lock().clone();
        let check = async |id| Ok::<_, Problem>(self.client().await?.has_successor(id).await?);
        Ok(try_join_all(topics.into_iter().map(check)).await?.contains(&true))
    }

    /// A node that was cut off remembers topics that are gone. So a failure is final only once the names are confirmed.
    pub async fn check_final(&self, problem: &Problem, is_keyed: bool) -> Result<(), Problem> {
        let Some(instead) = problem.for_stale_name(is_keyed) else { return Ok(()) };
        if self.has_stale_name().await.unwrap_or(true) { Err(instead) } else { Ok(()) }
    }

    /// Has a large answer, such as a list of topics, hold a permit until it is sent. Streams hold their own.
    pub async fn count_answer(&self, response: Response) -> Result<Response, Problem> {
        let Some(bytes) = response.body().size_hint().exact().filter(|it| *it > SMALL_ANSWER_BYTES) else {
            return Ok(response);
        };
        let permit =
            self.state.bodies.try_acquire(&self.holder, bytes as usize).ok_or_else(Problem::crowded)?;
        let (parts, body) = response.into_parts();
        let body = to_bytes(body, usize::MAX).await.map_err(Problem::unavailable)?;
        Ok(Response::from_parts(parts, page_body(body.into(), [permit]).into()))
    }

    /// Takes room for a reader or a trim of these shards. It does not wait, since the list is in memory already.
    pub fn reserve_shards(&self, sets: &[ShardSet]) -> Result<(), Problem> {
        let count = self.count_shards(sets);
        if count > MAX_TOPIC_SHARDS as usize {
            let bytes = (count - MAX_TOPIC_SHARDS as usize) * SHARD_BYTES;
            let permit = self.state.bodies.try_acquire(&self.holder, bytes).ok_or_else(Problem::crowded)?;
            self.permits.lock().push(permit);
        }
        Ok(())
    }

    /// Waits for room for so many bytes of a body, of an answer, or of parsed parameters.
    pub async fn reserve(&self, bytes: usize) -> Result<Permit, Problem> {
        let permit = self.state.bodies.acquire(&self.holder, bytes);
        timeout(HTTP_CALLER_TIMEOUT, permit).await.map_err(|_| Problem::crowded())
    }
}

/// Every handler takes this first, so no parameter is parsed until there is room for it.
impl<State: Sync> FromRequestParts<State> for HttpCaller {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &State) -> Result<Self, Problem> {
        let caller: Self = parts.extensions.remove().unwrap_or_else(|| Err(Problem::unauthenticated()))?;
        if !parts.uri.query().is_none_or(is_utf8) {
            return Err(Problem::bad_request(
                "every parameter must be UTF-8; use an SDK for other keys and tags",
            ));
        }
        // A follower's bookmark can come in this header instead.
        let resumed = parts.headers.get("last-event-id").map_or(0, HeaderValue::len);
        let url_bytes = parts.uri.query().map_or(0, str::len) + resumed;
        if url_bytes > SHORT_URL_BYTES {
            let permit = caller.reserve(url_bytes * TEXT_EXPANSION).await?;
            caller.permits.lock().push(permit);
        }
        Ok(caller)
    }
}

/// Whether a query is UTF-8 once its escapes are decoded. If not, the parser would put U+FFFD in place of each bad byte.
fn is_utf8(query: &str) -> bool {
    let digit = |byte: &u8| char::from(*byte).to_digit(16).map(|digit| digit as u8);
    let (mut rest, mut decoded) = (query.as_bytes(), Vec::with_capacity(query.len()));
    while let [first, after @ ..] = rest {
        let escaped = match after {
            [high, low, after @ ..] if *first == b'%' => {
                digit(high).zip(digit(low)).map(|(high, low)| (high << 4 | low, after))
            }
            _ => None,
        };
        let (byte, after) = escaped.unwrap_or((*first, after));
        decoded.push(byte);
        rest = after;
    }
    str::from_utf8(&decoded).is_ok()
}
