//! `POST /v1/append`, and the keys that make it safe to repeat.

use std::error::Error;

use axum::Json;
use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use http_body_util::LengthLimitError;
use sennit::{AppendKey, Refusal};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::CALLER_TIMEOUT;
use super::caller::Caller;
use super::problem::Problem;
use crate::net::pool::Permit;

const MAX_KEY_BYTES: usize = 1024;

/// A body no longer than this is read without a permit. The limit on connections bounds those.
const SMALL_BODY_BYTES: u64 = 32 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    shards: String,
    context: Option<String>,
}

pub async fn append(
    caller: Result<Caller, Problem>,
    parameters: Result<Query<Parameters>, QueryRejection>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Value>, Problem> {
    let key = headers.get("idempotency-key");
    let attempt = async {
        let caller = caller?;
        let Query(Parameters { shards, context }) = parameters?;
        let (shards, key) = (caller.shards(&shards)?, key.map(parse_key).transpose()?);
        // The nodes would refuse too, but only after the body had been read.
        if !shards.iter().all(|shard| caller.pass.grants.append.contains(*shard)) {
            return Err(Refusal::Forbidden.into());
        }
        let _permit = reserve(&caller, body.size_hint().upper()).await?;
        let data = read_entry(body, caller.gateway.host.cluster.max_entry_bytes).await?;
        let session = caller.session(context.as_deref()).await?;
        let stamp = match (key, &shards[..]) {
            (Some(key), _) => session.append_keyed(&key, shards, data).await?,
            (None, [shard]) => session.append(*shard, data).await?,
            (None, _) => session.append_atomic(shards, data).await?,
        };
        Ok(Json(json!({ "stamp": stamp.to_string(), "context": session.context().to_string() })))
    };
    attempt.await.map_err(|problem: Problem| problem.of_append(key.is_some()))
}

pub async fn new_key(caller: Caller) -> Result<Json<Value>, Problem> {
    Ok(Json(json!({ "key": caller.client().await?.new_key().to_string() })))
}

/// Waits for room for the whole body, since bodies that each held a part could wait for one another.
async fn reserve(caller: &Caller, declared_bytes: Option<u64>) -> Result<Option<Permit>, Problem> {
    let limit_bytes = u64::from(caller.gateway.host.cluster.max_entry_bytes);
    let bytes = declared_bytes.map_or(limit_bytes, |declared| declared.min(limit_bytes));
    if bytes <= SMALL_BODY_BYTES {
        return Ok(None);
    }
    let permit = caller.gateway.bodies.acquire(&caller.holder, bytes as usize);
    timeout(CALLER_TIMEOUT, permit).await.map(Some).map_err(|_| Problem::crowded())
}

async fn read_entry(body: Body, limit_bytes: u32) -> Result<Bytes, Problem> {
    match timeout(CALLER_TIMEOUT, to_bytes(body, limit_bytes as usize)).await {
        Ok(Ok(data)) => Ok(data),
        Ok(Err(error)) if error.source().is_some_and(|cause| cause.is::<LengthLimitError>()) => {
            Err(Refusal::TooLarge { limit_bytes: limit_bytes.into() }.into())
        }
        Ok(Err(error)) => Err(Problem::bad_request(format!("the body was cut short: {error}"))),
        Err(_) => {
            Err(Problem::new(StatusCode::REQUEST_TIMEOUT, "slow_body", "the body took too long to arrive"))
        }
    }
}

fn parse_key(header: &HeaderValue) -> Result<AppendKey, Problem> {
    match header.to_str().map(|text| text.trim_matches('"')) {
        Ok(text) if text.len() <= MAX_KEY_BYTES => Ok(AppendKey::from_text(text)?),
        _ => Err(Problem::bad_request("an Idempotency-Key is 1 to 1024 ASCII characters")),
    }
}
