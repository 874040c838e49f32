//! `POST /v1/append`, and the keys that make it safe to repeat.

use std::error::Error;
use std::fmt;
use std::sync::atomic::Ordering;

use axum::Json;
use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::Query;
use axum::http::{HeaderMap, HeaderValue, Uri};
use http_body_util::LengthLimitError;
use sennit::{AppendKey, Conditions, Metadata, Refusal, WithMetadata};
use serde::{Deserialize, Deserializer, de};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::caller::HttpCaller;
use super::problem::Problem;
use crate::shared::pool::Permit;
use crate::timeouts::HTTP_CALLER_TIMEOUT;

const MAX_KEY_BYTES: usize = 1024;

/// A body no longer than this is read without a permit. The limit on connections bounds those.
const SMALL_BODY_BYTES: u64 = 32 << 10;

#[derive(Deserialize)]
pub struct AppendQuery {
    shards: Option<String>,
    topic: Option<String>,
    key: Option<String>,
    context: Option<String>,
    #[serde(flatten, deserialize_with = "parse_conditions")]
    conditions: Conditions,
}

/// Takes all the other parameters, since a derived parser would not let `tag` and `guard` be repeated.
fn parse_conditions<'de, D: Deserializer<'de>>(parameters: D) -> Result<Conditions, D::Error> {
    const NAMES: &[&str] = &["shards", "topic", "key", "context", "tag", "guard", "unless_changed"];
    struct Visitor;
    impl<'de> de::Visitor<'de> for Visitor {
        type Value = Conditions;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("query parameters")
        }

        fn visit_map<M: de::MapAccess<'de>>(self, mut map: M) -> Result<Conditions, M::Error> {
            let (mut conditions, mut has_bookmark) = (Conditions::new(), false);
            while let Some((name, value)) = map.next_entry::<String, String>()? {
                conditions = match name.as_str() {
                    "tag" => conditions.tag(value),
                    "guard" => conditions.guard(value),
                    "unless_changed" if std::mem::replace(&mut has_bookmark, true) => {
                        return Err(de::Error::duplicate_field("unless_changed"));
                    }
                    "unless_changed" => conditions.unless_changed(&value.parse().map_err(de::Error::custom)?),
                    other => return Err(de::Error::unknown_field(other, NAMES)),
                };
            }
            Ok(conditions)
        }
    }
    parameters.deserialize_map(Visitor)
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
        let Query(AppendQuery { shards, topic, key: entry_key, context, conditions }) =
            Query::try_from_uri(&uri)?;
        let (key, metadata) = (key.map(parse_key).transpose()?, parse_metadata(entry_key, &headers)?);
        let shards = caller.shards(shards, topic, &caller.authorization.grants.append).await?;
        let (data, _permit) = read_body(&caller, body).await?;
        let data = WithMetadata(&data, &metadata);
        let session = caller.session(context.as_deref()).await?;
        let stamp = match (key, &shards[..]) {
            (Some(key), _) => session.append_keyed_if(&key, shards, data, &conditions).await?,
            (None, [shard]) if conditions.is_empty() => session.append(*shard, data).await?,
            (None, _) => session.append_if(shards, data, &conditions).await?,
        };
        Ok(Json(json!({ "stamp": stamp.to_string(), "context": session.context().to_string() })))
    };
    attempt.await.map_err(|problem: Problem| problem.of_append(key.is_some()))
}

pub async fn new_key(caller: HttpCaller) -> Result<Json<Value>, Problem> {
    let key = caller.client().await?.new_key();
    // Until an upgrade is finalized, the key may go to a node of 0.3, which could not read it.
    let key = if caller.state.shared.version.load(Ordering::Relaxed) >= 5 { key } else { key.in_old_form() };
    Ok(Json(json!({ "key": key.to_string() })))
}

pub async fn read_body(caller: &HttpCaller, body: Body) -> Result<(Bytes, Option<Permit>), Problem> {
    let permit = reserve(caller, body.size_hint().upper()).await?;
    Ok((read_entry(body, caller.state.shared.cluster.max_entry_bytes).await?, permit))
}

/// Waits for room for the whole body, since bodies that each held a part could wait for one another.
async fn reserve(caller: &HttpCaller, declared_bytes: Option<u64>) -> Result<Option<Permit>, Problem> {
    let limit_bytes = u64::from(caller.state.shared.cluster.max_entry_bytes);
    let bytes = declared_bytes.map_or(limit_bytes, |declared| declared.min(limit_bytes));
    if bytes <= SMALL_BODY_BYTES {
        return Ok(None);
    }
    caller.reserve(bytes as usize).await.map(Some)
}

async fn read_entry(body: Body, limit_bytes: u32) -> Result<Bytes, Problem> {
    match timeout(HTTP_CALLER_TIMEOUT, to_bytes(body, limit_bytes as usize)).await {
        Ok(Ok(data)) => Ok(data),
        Ok(Err(error)) if error.source().is_some_and(|cause| cause.is::<LengthLimitError>()) => {
            Err(Refusal::TooLarge { limit_bytes: limit_bytes.into() }.into())
        }
        Ok(Err(error)) => Err(Problem::short_body(error)),
        Err(_) => Err(Problem::slow_body()),
    }
}

/// HTTP folds the case of its own headers' names, so an entry's go in the values: `Sennit-Header: NAME=VALUE`.
pub fn parse_metadata(key: Option<String>, headers: &HeaderMap) -> Result<Metadata, Problem> {
    let parse = |header: &HeaderValue| {
        let (name, value) = str::from_utf8(header.as_bytes()).ok()?.split_once('=')?;
        Some((name.into(), value.into()))
    };
    let headers = headers.get_all("sennit-header").iter().map(parse).collect::<Option<_>>();
    let headers =
        headers.ok_or_else(|| Problem::bad_request("a Sennit-Header looks like NAME=VALUE, in UTF-8"))?;
    Ok(Metadata { key: key.map(String::into_bytes), headers })
}

fn parse_key(header: &HeaderValue) -> Result<AppendKey, Problem> {
    // The standard puts a key in quotes. Any other quote is part of the key.
    let unquoted = header
        .to_str()
        .map(|text| text.strip_prefix('"').and_then(|it| it.strip_suffix('"')).unwrap_or(text));
    match unquoted {
        Ok(text) if text.len() <= MAX_KEY_BYTES => Ok(AppendKey::from_text(text)?),
        _ => Err(Problem::bad_request("an Idempotency-Key is 1 to 1024 ASCII characters")),
    }
}
