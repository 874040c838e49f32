//! `/v1/snapshots`. Data is streamed both ways, so a snapshot of any size takes a few pages of memory.

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use futures::{StreamExt, stream};
use sennit::json::SnapshotJson;
use sennit::{Session, Snapshot, SnapshotError};
use sennit_gateway::Permit;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::caller::HttpCaller;
use crate::problem::Problem;
use crate::timeouts::HTTP_CALLER_TIMEOUT;

type SnapshotPath = Result<Path<String>, PathRejection>;
type SnapshotQuery<T> = Result<Query<T>, QueryRejection>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Save {
    bookmark: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Find {
    context: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trim {
    shards: Option<String>,
    topic: Option<String>,
    context: Option<String>,
}

pub async fn list(caller: HttpCaller) -> Result<Json<Value>, Problem> {
    let _permit = caller.reader_permit()?;
    let names = caller.client().await?.snapshots().await?;
    Ok(Json(json!({ "snapshots": names.iter().map(|name| json!({ "name": name })).collect::<Vec<_>>() })))
}

/// A body that is cut short is an error to the HTTP server, so half of a snapshot is never saved.
pub async fn save(
    caller: HttpCaller,
    name: SnapshotPath,
    parameters: SnapshotQuery<Save>,
    body: Body,
) -> Result<Json<Value>, Problem> {
    let bookmark = parameters?.bookmark.parse()?;
    let (name, session, _permit) = open(&caller, name, None).await?;
    let (mut writer, mut body) = (session.begin_snapshot(&name, &bookmark).await?, body.into_data_stream());
    while let Some(piece) =
        timeout(HTTP_CALLER_TIMEOUT, body.next()).await.map_err(|_| Problem::slow_body())?
    {
        caller.authorization().meter.admit(sennit_gateway::Traffic::Appends, 0).await;
        writer.write(&piece.map_err(Problem::short_body)?).await?;
    }
    Ok(answer(&session, &writer.finish().await?))
}

pub async fn describe(
    caller: HttpCaller,
    name: SnapshotPath,
    parameters: SnapshotQuery<Find>,
) -> Result<Json<Value>, Problem> {
    let (name, session, _permit) = open(&caller, name, parameters?.0.context).await?;
    Ok(answer(&session, &found(&name, session.describe_snapshot(&name).await?)?))
}

pub async fn trim(
    caller: HttpCaller,
    name: SnapshotPath,
    parameters: SnapshotQuery<Trim>,
) -> Result<Json<Value>, Problem> {
    let Query(Trim { shards, topic, context }) = parameters?;
    let (name, session, _permit) = open(&caller, name, context).await?;
    let shards = caller.shards(shards, topic, &caller.authorization().grants.trimmable()).await?;
    Ok(answer(&session, &found(&name, session.trim_behind_snapshot(&name, shards).await?)?))
}

/// After a failure the body is shorter than its `Content-Length`, which every client reports.
pub async fn load(
    caller: HttpCaller,
    name: SnapshotPath,
    parameters: SnapshotQuery<Find>,
) -> Result<impl IntoResponse, Problem> {
    let (name, session, permit) = open(&caller, name, parameters?.0.context).await?;
    let loading = found(&name, session.load_snapshot(&name).await?)?;
    let Snapshot { bookmark, bytes, sha256, .. } = loading.snapshot();
    let headers = [
        ("content-type", "application/octet-stream".into()),
        ("content-length", bytes.to_string()),
        ("sennit-bookmark", bookmark.to_string()),
        ("sennit-sha256", sha256.clone()),
    ];
    let pieces = stream::unfold((loading, permit), async |(mut loading, permit)| {
        Some((loading.next().await?, (loading, permit)))
    });
    Ok((headers, Body::from_stream(pieces)))
}

async fn open(
    caller: &HttpCaller,
    name: SnapshotPath,
    context: Option<String>,
) -> Result<(String, Session, Permit), Problem> {
    let Path(name) = name.map_err(Problem::bad_request)?;
    let permit = caller.reader_permit()?;
    Ok((name, caller.session(context.as_slice()).await?, permit))
}

fn found<T>(name: &str, snapshot: Option<T>) -> Result<T, Problem> {
    let message = format!("this region has no snapshot called {name}");
    snapshot.ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, "unknown_snapshot", message))
}

fn answer(session: &Session, snapshot: &Snapshot) -> Json<Value> {
    let mut described = json!(SnapshotJson::new(session.client(), snapshot));
    described["context"] = session.context().to_string().into();
    Json(described)
}

impl From<SnapshotError> for Problem {
    fn from(error: SnapshotError) -> Self {
        let (status, code) = match error {
            SnapshotError::Bookmark(error) => return sennit::ReadError::Bookmark(error).into(),
            SnapshotError::Topic(error) => return error.into(),
            SnapshotError::Read(error) => return error.into(),
            SnapshotError::Append(error) => return error.into(),
            SnapshotError::Trim(error) => return error.into(),
            SnapshotError::Group { .. } | SnapshotError::RegionUnheard(_) if error.is_retryable() => {
                (StatusCode::SERVICE_UNAVAILABLE, "unavailable")
            }
            SnapshotError::Group { .. } | SnapshotError::RegionUnheard(_) => {
                (StatusCode::CONFLICT, "group_unreadable")
            }
            SnapshotError::BadName => (StatusCode::BAD_REQUEST, "bad_request"),
            SnapshotError::OtherShards | SnapshotError::TooManyPlaces => {
                (StatusCode::BAD_REQUEST, "bad_bookmark")
            }
            SnapshotError::Forbidden | SnapshotError::GroupForbidden(_) => {
                (StatusCode::FORBIDDEN, "forbidden")
            }
            SnapshotError::Behind => (StatusCode::CONFLICT, "behind"),
            SnapshotError::Superseded => (StatusCode::CONFLICT, "superseded"),
            SnapshotError::Interrupted => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            SnapshotError::Damaged => (StatusCode::BAD_GATEWAY, "damaged"),
        };
        Self::new(status, code, error)
    }
}
