//! `POST /v1/append`, and the keys that make it safe to repeat.

use std::error::Error;

use axum::Json;
use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::Query;
use axum::http::{HeaderMap, Uri};
use http_body_util::LengthLimitError;
use sennit::json::TermsInput;
use sennit::{AppendError, BatchKey, OwnTerms, Refusal, Session, WithMetadata};
use sennit_gateway::Permit;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::caller::HttpCaller;
use crate::fields::{parse_key, parse_metadata};
use crate::problem::Problem;
use crate::repeated::{Repeated, parse_value};
use crate::terms::{Target, parse_keys};
use crate::timeouts::HTTP_CALLER_TIMEOUT;

/// A body no longer than this is read without a permit. The limit on connections bounds those.
pub const SMALL_BODY_BYTES: u64 = 32 << 10;

#[derive(Deserialize)]
pub struct AppendQuery {
    shards: Option<String>,
    topic: Option<String>,
    #[serde(flatten)]
    repeated: Repeated,
    tag_keys: Option<String>,
    unless_changed: Option<String>,
}

pub async fn append(
    caller: Result<HttpCaller, Problem>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Value>, Problem> {
    let key = headers.get("idempotency-key");
    let attempt = async {
        let caller = caller?;
        let Query(AppendQuery { shards, topic, repeated, tag_keys, unless_changed }) =
            Query::try_from_uri(&uri)?;
        let [keys, keys_on, tags, guards, tags_on, guards_on, entry_headers, contexts] = repeated.sort(
            ["key", "key_on", "tag", "guard", "tag_on", "guard_on", "header", "context"],
            "shards, topic, tag_keys, unless_changed",
        )?;
        let (own_key, keys) = parse_keys(keys, &keys_on)?;
        let [tags, guards] = [tags, guards].map(|names| names.into_iter().map(String::into_bytes).collect());
        let terms = TermsInput {
            keys,
            tag_keys: parse_value("tag_keys", &tag_keys)?.unwrap_or(false),
            tags,
            guards,
            unless_changed,
        };
        let key = key.map(parse_key).transpose()?.map(|(BatchKey::Checked(key) | BatchKey::Unique(key))| key);
        let metadata = parse_metadata(own_key, &entry_headers, &headers)?;
        let session = caller.session_to_append(&contexts).await?;
        let shards = caller.shards(shards, topic, &caller.authorization().grants.append).await?;
        let OwnTerms { shards, conditions } =
            Target::new(&caller, shards).resolve(metadata.key.as_deref(), terms).await?;
        let conditions = session.client().resolve_conditions(conditions, &tags_on, &guards_on).await?;
        let (data, _permit) = read_body(&caller, body, key.is_some()).await?;
        follow_region(&session, &contexts).await?;
        let (session, _departure) = caller.attend(session);
        let data = WithMetadata(&data, &metadata);
        let stamp = match (key, &shards[..]) {
            (Some(key), _) => session.append_keyed_if(&key, shards, data, &conditions).await?,
            (None, [shard]) if conditions.is_empty() => session.append(*shard, data).await?,
            (None, _) => session.append_if(shards, data, &conditions).await?,
        };
        Ok(Json(json!({ "stamp": stamp.to_string(), "context": session.context().to_string() })))
    };
    attempt.await.map_err(|problem: Problem| problem.of_append(key.is_some()))
}

/// A caller that gives no context may have read anything, at any node. So its append waits for a
/// [barrier](sennit::Client::barrier), and follows all that the region has acknowledged or delivered. Call this once the whole
/// body is in, since the caller may have read while it was sending that.
pub async fn follow_region(session: &Session, contexts: &[String]) -> Result<(), AppendError> {
    match contexts {
        [_, ..] => Ok(()),
        [] => session.client().barrier().await.map(drop),
    }
}

pub async fn new_key(caller: HttpCaller) -> Result<Json<Value>, Problem> {
    let key = caller.client().await?.new_key_without_blocking().await;
    Ok(Json(json!({ "key": key.to_string() })))
}

/// Reads a body that is one entry. A repeat may be over the limit, if that was lowered after its first attempt.
pub async fn read_body(
    caller: &HttpCaller,
    body: Body,
    may_be_repeat: bool,
) -> Result<(Bytes, Option<Permit>), Problem> {
    let limit_bytes = caller.state.host.cluster().max_entry_bytes.into();
    let most = if may_be_repeat { sennit_wire::LARGEST_ENTRY_BYTES.into() } else { limit_bytes };
    let permit = reserve(caller, body.size_hint().upper().unwrap_or(most).min(most)).await?;
    let data = read_up_to(caller, body, most as usize).await?;
    Ok((data.ok_or(Refusal::TooLarge { limit_bytes })?, permit))
}

/// Waits for room for a whole body, since bodies that each held a part could wait for one another.
pub async fn reserve(caller: &HttpCaller, bytes: u64) -> Result<Option<Permit>, Problem> {
    if bytes <= SMALL_BODY_BYTES {
        return Ok(None);
    }
    caller.reserve(bytes as usize).await.map(Some)
}

/// None if the body is longer.
pub async fn read_up_to(
    caller: &HttpCaller,
    body: Body,
    limit_bytes: usize,
) -> Result<Option<Bytes>, Problem> {
    match timeout(HTTP_CALLER_TIMEOUT, to_bytes(body, limit_bytes)).await {
        Ok(Ok(data)) => {
            // If the caller has hung up behind its body, the connection notices that now, and drops the request.
            tokio::task::yield_now().await;
            caller.check_fresh().map(|()| Some(data))
        }
        Ok(Err(error)) if error.source().is_some_and(|cause| cause.is::<LengthLimitError>()) => Ok(None),
        Ok(Err(error)) => Err(Problem::short_body(error)),
        Err(_) => Err(Problem::slow_body()),
    }
}
