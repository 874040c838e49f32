//! `/v1/groups`. A caller's member is an SDK member that lives on this node, so all of its requests must come here.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query};
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use futures::StreamExt;
use futures::future::{AbortHandle, Abortable, try_join_all};
use ring::digest::{SHA256, digest};
use sennit::json::{EntryJson, TermsInput};
use sennit::{
    GroupError, GroupMove, GroupOptions, GroupStatus, MAX_GROUP_TOPICS, Member, Metadata, Session, Start,
    WithMetadata,
};
use sennit_gateway::{Fingerprint, Holder, Permit};
use sennit_wire::{KeysDigest, Ranges, union};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::append;
use crate::binary::{self, EntryWriter, put_field};
use crate::caller::HttpCaller;
use crate::fields::parse_metadata;
use crate::problem::Problem;
use crate::read;
use crate::repeated::Repeated;
use crate::terms::{Target, parse_keys};
use crate::timeouts::{GROUP_IDLE_CHECK_INTERVAL, GROUP_READ_TIMEOUT};

/// A member that has had no request for this long leaves, so a dead caller is replaced within 5 s.
const DEFAULT_MAX_IDLE_MS: u64 = 4000;
const MAX_MAX_IDLE_MS: u64 = 300_000;

const DEFAULT_BATCH_ENTRIES: usize = 100;
const MAX_BATCH_ENTRIES: usize = 10_000;

/// Once expanded as JSON is, this covers an entry's stamp, shards and time.
const ENTRY_OVERHEAD_BYTES: usize = 32;

type GroupPath<T> = Result<Path<T>, PathRejection>;
type GroupQuery<T> = Result<Query<T>, QueryRejection>;

/// A token, a group's name, and the member's first id.
type MemberKey = (Fingerprint, String, String);

/// The pool of readers bounds how many there are.
#[derive(Default)]
pub struct Members(parking_lot::Mutex<BTreeMap<MemberKey, Arc<Slot>>>);

struct Slot {
    hosted: Mutex<Hosted>,
    usage: parking_lot::Mutex<Usage>,
}

struct Usage {
    requests: usize,
    last_ended: Instant,
}

impl Slot {
    fn is_idle_for(&self, time: Duration) -> bool {
        let usage = self.usage.lock();
        usage.requests == 0 && usage.last_ended.elapsed() >= time
    }
}

/// Keeps a member from counting as idle, while the node works on one of its requests.
struct InUse(Arc<Slot>);

impl InUse {
    fn new(slot: Arc<Slot>) -> Self {
        slot.usage.lock().requests += 1;
        Self(slot)
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        let mut usage = self.0.usage.lock();
        *usage = Usage { requests: usage.requests - 1, last_ended: Instant::now() };
    }
}

struct Hosted {
    member: Member,
    /// The member's own. It has seen all that the member has read and committed.
    session: Session,
    /// The number of the last read. Only that one can be committed.
    batch: u64,
    /// Whether a commit of that batch has reached the member, and so may be stored.
    has_tried_commit: bool,
    committed: Option<Committed>,
    _permit: Permit,
}

/// The last batch's commit, for a caller that repeats it.
struct Committed {
    result: Option<ResultSummary>,
    answer: Value,
}

/// Enough of a commit's result to tell it from any other.
#[derive(PartialEq)]
struct ResultSummary {
    shards: Ranges,
    keys: KeysDigest,
    metadata: Metadata,
    sha256: Vec<u8>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JoinGroupRequest {
    topic: String,
    start: Option<String>,
    order: Option<String>,
    max_idle_ms: Option<u64>,
    host: Option<String>,
    context: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MoveGroupRequest {
    #[serde(default)]
    force: bool,
    #[serde(default)]
    every_region: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ResetGroupRequest {
    to: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SkipRequest {
    stamp: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupReadRequest {
    limit: Option<usize>,
}

#[derive(Deserialize)]
pub struct CommitRequest {
    batch: u64,
    shards: Option<String>,
    topic: Option<String>,
    #[serde(flatten)]
    repeated: Repeated,
}

pub async fn list(caller: HttpCaller) -> Result<Json<Value>, Problem> {
    let _permit = caller.reader_permit()?;
    let names = caller.client().await?.groups().await?;
    Ok(Json(json!({ "groups": names.iter().map(|name| json!({ "name": name })).collect::<Vec<_>>() })))
}

pub async fn describe(caller: HttpCaller, name: GroupPath<String>) -> Result<Json<GroupStatus>, Problem> {
    let Path(name) = name.map_err(Problem::bad_request)?;
    let _permit = caller.reader_permit()?;
    Ok(Json(caller.client().await?.describe_group(&name).await?))
}

pub async fn delete(caller: HttpCaller, name: GroupPath<String>) -> Result<Json<Value>, Problem> {
    let Path(name) = name.map_err(Problem::bad_request)?;
    let _permit = caller.reader_permit()?;
    caller.client().await?.delete_group(&name).await?;
    Ok(Json(json!({})))
}

pub async fn move_here(
    caller: HttpCaller,
    name: GroupPath<String>,
    parameters: GroupQuery<MoveGroupRequest>,
) -> Result<Json<Value>, Problem> {
    let (Path(name), Query(parameters)) = (name.map_err(Problem::bad_request)?, parameters?);
    let to = match (parameters.force, parameters.every_region) {
        (false, false) => GroupMove::Here,
        (true, false) => GroupMove::HereByForce,
        (false, true) => GroupMove::EveryRegion,
        (true, true) => return Err(Problem::bad_request("give force or every_region, and not both")),
    };
    let _permit = caller.reader_permit()?;
    caller.client().await?.move_group(&name, to).await?;
    Ok(Json(json!({})))
}

pub async fn reset(
    caller: HttpCaller,
    name: GroupPath<String>,
    parameters: GroupQuery<ResetGroupRequest>,
) -> Result<Json<Value>, Problem> {
    let (Path(name), to) = (name.map_err(Problem::bad_request)?, parameters?.to.parse()?);
    let _permit = caller.reader_permit()?;
    caller.client().await?.reset_group(&name, to).await?;
    Ok(Json(json!({})))
}

pub async fn skip(
    caller: HttpCaller,
    name: GroupPath<String>,
    parameters: GroupQuery<SkipRequest>,
) -> Result<Json<Value>, Problem> {
    let (Path(name), stamp) = (name.map_err(Problem::bad_request)?, parameters?.stamp.parse()?);
    let _permit = caller.reader_permit()?;
    Ok(Json(json!({ "was_pending": caller.client().await?.skip_entry(&name, stamp).await? })))
}

fn standing_by(member: &Member) -> Option<String> {
    member.standby().map(|why| why.to_string())
}

pub async fn join(
    caller: HttpCaller,
    name: GroupPath<String>,
    parameters: GroupQuery<JoinGroupRequest>,
) -> Result<Json<Value>, Problem> {
    let (Path(name), Query(parameters)) = (name.map_err(Problem::bad_request)?, parameters?);
    let max_idle = match parameters.max_idle_ms.unwrap_or(DEFAULT_MAX_IDLE_MS) {
        ms @ 1..=MAX_MAX_IDLE_MS => Duration::from_millis(ms),
        _ => return Err(Problem::bad_request(format!("max_idle_ms must be from 1 to {MAX_MAX_IDLE_MS}"))),
    };
    let start = parameters.start.map_or(Ok(Start::Beginning), |start| start.parse())?;
    let order = parameters.order.map(|order| order.parse()).transpose()?;
    // The member outlives this connection, so an eviction from the pool must end the member instead.
    let (abort, eviction) = AbortHandle::new_pair();
    let holder = Holder { abort, ..caller.holder.clone() };
    let _permit = caller.state.readers.try_acquire(&holder, 1).ok_or_else(Problem::crowded)?;
    let mut evicted = Abortable::new(pending::<()>(), eviction);
    let join = async {
        let session = caller.session(parameters.context.as_slice()).await?;
        let names = Vec::from_iter(parameters.topic.split(','));
        if names.len() > MAX_GROUP_TOPICS {
            return Err(GroupError::BadTopics.into());
        }
        if let Start::Bookmark(bookmark) = &start {
            session.client().resolve_at(&parameters.topic, Some(bookmark)).await?;
        }
        let topics =
            try_join_all(names.into_iter().map(|name| session.client().describe_topic(name))).await?;
        let host = parameters.host.unwrap_or_else(|| format!("{} (HTTP)", caller.state.host.me().name));
        let options = GroupOptions { start, order, host: Some(host), ..GroupOptions::default() };
        Ok::<_, Problem>((session.join_group(&name, topics, options).await?, session))
    };
    let (member, session) = tokio::select! {
        joined = join => joined?,
        _ = &mut evicted => return Err(Problem::crowded()),
    };
    let (id, standing_by) = (member.id().to_string(), standing_by(&member));
    let slot = Arc::new(Slot {
        hosted: Mutex::new(Hosted {
            member,
            session,
            batch: 0,
            has_tried_commit: false,
            committed: None,
            _permit,
        }),
        usage: Usage { requests: 0, last_ended: Instant::now() }.into(),
    });
    let (key, state) = ((caller.authorization().fingerprint, name, id.clone()), caller.state);
    state.members.0.lock().insert(key.clone(), slot.clone());
    let slot = Arc::downgrade(&slot);
    tokio::spawn(async move {
        while slot.upgrade().is_some_and(|slot| !slot.is_idle_for(max_idle)) && state.host.is_valid(&key.0) {
            if timeout(GROUP_IDLE_CHECK_INTERVAL, &mut evicted).await.is_ok() {
                break;
            }
        }
        state.members.0.lock().remove(&key);
    });
    Ok(Json(json!({ "member": id, "standing_by": standing_by })))
}

/// Every read starts from the stored place, so an answer that is lost skips nothing.
pub async fn read(
    caller: HttpCaller,
    name: GroupPath<(String, String)>,
    parameters: GroupQuery<GroupReadRequest>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    let limit = parameters?.limit.unwrap_or(DEFAULT_BATCH_ENTRIES);
    if !(1..=MAX_BATCH_ENTRIES).contains(&limit) {
        return Err(Problem::bad_request(format!("limit must be from 1 to {MAX_BATCH_ENTRIES}")));
    }
    let in_use = find(&caller, name)?;
    let (mut hosted, client) = (in_use.0.hosted.lock().await, caller.client().await?);
    (hosted.batch, hosted.has_tried_commit, hosted.committed) = (hosted.batch + 1, false, None);
    hosted.member.rewind();
    let entries = match timeout(GROUP_READ_TIMEOUT, hosted.member.next_batch(limit)).await {
        Ok(Some(Err(error))) if !error.is_retryable() => return Err(error.into()),
        Ok(Some(Ok(entries))) => entries,
        _ => Vec::new(),
    };
    let memory =
        read::reserve_json(&caller, entries.iter().map(|entry| entry.bytes() + ENTRY_OVERHEAD_BYTES).sum())
            .await?;
    for entry in &entries {
        client.learn_names(entry.shards()).await.ok();
    }
    let context = hosted.session.context().to_string();
    let standing_by = standing_by(&hosted.member);
    if binary::is_named_by(&headers, ACCEPT) {
        let (mut writer, mut out) = (EntryWriter::default(), Vec::new());
        entries.iter().for_each(|entry| writer.write(&mut out, &client, entry));
        put_field(&mut out, binary::CONTEXT, context.as_bytes());
        standing_by.iter().for_each(|why| put_field(&mut out, binary::STANDING_BY, why.as_bytes()));
        put_field(&mut out, binary::BATCH, hosted.batch.to_string().as_bytes());
        return Ok(([(CONTENT_TYPE, binary::MEDIA_TYPE)], read::page_body(out, memory)));
    }
    let entries: Vec<_> = entries.iter().map(|entry| EntryJson::new(&client, entry)).collect();
    let json =
        json!({ "batch": hosted.batch, "entries": entries, "context": context, "standing_by": standing_by })
            .to_string()
            .into_bytes();
    Ok(([(CONTENT_TYPE, "application/json")], read::page_body(json, memory)))
}

/// With `shards` or `topic`, the body is a result that goes in the same atomic append.
pub async fn commit(
    caller: HttpCaller,
    name: GroupPath<(String, String)>,
    parameters: GroupQuery<CommitRequest>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Value>, Problem> {
    let Query(CommitRequest { batch, shards, topic, repeated }) = parameters?;
    // A member that is missing is reported only after any mistake in the request.
    let in_use = find(&caller, name);
    let [keys, keys_on, entry_headers, contexts] =
        repeated.sort(["key", "key_on", "header", "context"], "batch, shards, topic")?;
    let (key, keys) = parse_keys(keys, &keys_on)?;
    let metadata = parse_metadata(key, &entry_headers, &headers)?;
    // Any wait for the context is over before the member is locked.
    let seen = caller.session_to_append(&contexts).await?.context();
    let shards = match (shards, topic) {
        (None, None) if keys.is_empty() => None,
        (shards, topic) => {
            let sets = caller.shards(shards, topic, &caller.authorization().grants.append).await?;
            let terms = TermsInput { keys, ..TermsInput::default() };
            Some(Target::new(&caller, sets).resolve(metadata.key.as_deref(), terms).await?.shards)
        }
    };
    // A caller that has stopped sending may be dead, so only bytes that arrive keep its member from counting as idle.
    let slot = in_use.map(|in_use| Arc::downgrade(&in_use.0));
    let body = match slot.clone() {
        Ok(slot) if body.size_hint().upper().is_none_or(|bytes| bytes > append::SMALL_BODY_BYTES) => {
            Body::from_stream(body.into_data_stream().inspect(move |_| drop(slot.upgrade().map(InUse::new))))
        }
        _ => body,
    };
    let (data, _permit) = append::read_body(&caller, body, false).await?;
    if shards.is_none() && !(data.is_empty() && metadata.is_empty()) {
        return Err(Problem::bad_request("a result needs shards or a topic"));
    }
    let entry = WithMetadata(&data, &metadata);
    let result = shards.as_ref().map(|sets| ResultSummary {
        shards: union(sets.iter().map(|set| set.range())),
        keys: KeysDigest::of(sets),
        metadata: metadata.clone(),
        sha256: digest(&SHA256, &data).as_ref().into(),
    });
    let in_use = InUse::new(slot?.upgrade().ok_or_else(unknown_member)?);
    let mut hosted = in_use.0.hosted.lock().await;
    if batch != hosted.batch {
        return Err(Problem::new(
            StatusCode::CONFLICT,
            "stale_batch",
            "only a member's last read can be committed",
        ));
    } else if let Some(committed) = &hosted.committed {
        let message = "the batch was committed with another result, and this one was not appended";
        let is_repeat = committed.result == result;
        return is_repeat
            .then(|| Json(committed.answer.clone()))
            .ok_or_else(|| Problem::new(StatusCode::CONFLICT, "already_committed", message));
    }
    // A repeat appends nothing, and only the member can say what became of the first attempt (BUG-5202).
    if !hosted.has_tried_commit {
        hosted.session.follow(&seen).await?;
        if shards.is_some() {
            append::follow_region(&hosted.session, &contexts).await.map_err(GroupError::Append)?;
        }
        hosted.has_tried_commit = true;
    }
    let outcome = match shards {
        Some(shards) => {
            hosted.member.commit_with(shards, entry).await.map(|stamp| json!({ "stamp": stamp.to_string() }))
        }
        None => hosted.member.commit().await.map(|()| json!({})),
    };
    let mut answer = outcome?;
    answer["context"] = hosted.session.context().to_string().into();
    hosted.committed = Some(Committed { result, answer: answer.clone() });
    Ok(Json(answer))
}

/// Keeps the member from counting as idle, while its caller works on a batch.
pub async fn heartbeat(
    caller: HttpCaller,
    name: GroupPath<(String, String)>,
) -> Result<Json<Value>, Problem> {
    find(&caller, name).map(|_| Json(json!({})))
}

pub async fn leave(caller: HttpCaller, name: GroupPath<(String, String)>) -> Result<Json<Value>, Problem> {
    let Path((group, id)) = name.map_err(Problem::bad_request)?;
    let slot = caller.state.members.0.lock().remove(&(caller.authorization().fingerprint, group, id));
    slot.ok_or_else(unknown_member)?.hosted.lock().await.member.leave().await;
    Ok(Json(json!({})))
}

fn find(caller: &HttpCaller, name: GroupPath<(String, String)>) -> Result<InUse, Problem> {
    let Path((group, id)) = name.map_err(Problem::bad_request)?;
    let slot = caller.state.members.0.lock().get(&(caller.authorization().fingerprint, group, id)).cloned();
    slot.map(InUse::new).ok_or_else(unknown_member)
}

fn unknown_member() -> Problem {
    let message = "this node has no such member; it left, was idle for too long, gave way to another token's, or joined at \
                   another node, so join again";
    Problem::new(StatusCode::NOT_FOUND, "unknown_member", message)
}

impl From<GroupError> for Problem {
    fn from(error: GroupError) -> Self {
        let (status, code) = match error {
            GroupError::Topic(error) => return error.into(),
            GroupError::Read(error) => return error.into(),
            GroupError::Append(error) => return Self::from(error).of_append(false),
            GroupError::Replaced => (StatusCode::CONFLICT, "replaced"),
            GroupError::Exists
            | GroupError::NothingToCommit
            | GroupError::BadName
            | GroupError::BadTopics
            | GroupError::NoSuchEntry(_)
            | GroupError::FutureStart
            | GroupError::TooManySkips => (StatusCode::BAD_REQUEST, "bad_request"),
            GroupError::StartUnsettled { .. } => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            GroupError::Unknown(_) => (StatusCode::NOT_FOUND, "unknown_group"),
            GroupError::Forbidden => (StatusCode::FORBIDDEN, "forbidden"),
            GroupError::Active => (StatusCode::CONFLICT, "group_active"),
            GroupError::DamagedIn { .. } => (StatusCode::BAD_GATEWAY, "damaged"),
            GroupError::Deleted | GroupError::TopicDeleted(_) => (StatusCode::GONE, "deleted"),
            GroupError::Left => (StatusCode::NOT_FOUND, "unknown_member"),
            GroupError::OtherTopic(_) => (StatusCode::CONFLICT, "other_topic"),
            GroupError::OtherOrder(_) => (StatusCode::CONFLICT, "other_order"),
            GroupError::Elsewhere { .. }
            | GroupError::Unheard { .. }
            | GroupError::NotHome { .. }
            | GroupError::Unaligned { .. } => (StatusCode::CONFLICT, "group_elsewhere"),
            GroupError::TimedOut => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            GroupError::Expired => (StatusCode::GONE, "expired"),
            GroupError::Trimmed { .. } => (StatusCode::GONE, "trimmed"),
        };
        Self::new(status, code, error)
    }
}
