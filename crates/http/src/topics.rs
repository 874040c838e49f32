//! `/v1/topics` and `/v1/trim`, and splitting and joining bookmarks by shard.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query};
use sennit::json::TopicJson;
use sennit::{Bookmark, BookmarkError, Retain, TopicError};
use sennit_wire::ShardRanges;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::caller::HttpCaller;
use crate::problem::Problem;

type TopicPath = Result<Path<String>, PathRejection>;
type TopicQuery<T> = Result<Query<T>, QueryRejection>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CreateTopicRequest {
    shards: u32,
    retain: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ResizeRequest {
    shards: u32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetRetentionRequest {
    retain: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrimRequest {
    shards: Option<String>,
    topic: Option<String>,
    before: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SplitRequest {
    bookmark: String,
    shards: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JoinRequest {
    bookmarks: String,
}

pub async fn list(caller: HttpCaller) -> Result<Json<Value>, Problem> {
    let _permit = caller.reader_permit()?;
    let topics = caller.client().await?.topics().await?;
    Ok(Json(json!({ "topics": topics.iter().map(TopicJson::from).collect::<Vec<_>>() })))
}

pub async fn describe(caller: HttpCaller, name: TopicPath) -> Result<Json<TopicJson>, Problem> {
    let Path(name) = name.map_err(Problem::bad_request)?;
    let (_permit, client) = (caller.reader_permit()?, caller.client().await?);
    Ok(Json(TopicJson::measured(&client, &client.describe_topic(&name).await?).await))
}

pub async fn delete(caller: HttpCaller, name: TopicPath) -> Result<Json<Value>, Problem> {
    let Path(name) = name.map_err(Problem::bad_request)?;
    caller.client().await?.delete_topic(&name).await?;
    Ok(Json(json!({})))
}

pub async fn create(
    caller: HttpCaller,
    name: TopicPath,
    parameters: TopicQuery<CreateTopicRequest>,
) -> Result<Json<TopicJson>, Problem> {
    let (Path(name), Query(CreateTopicRequest { shards, retain })) =
        (name.map_err(Problem::bad_request)?, parameters?);
    let retain = retain.map_or(Ok(Retain::Default), |text| text.parse()).map_err(TopicError::Bad)?;
    Ok(Json((&caller.client().await?.create_topic_with(&name, shards, retain).await?).into()))
}

pub async fn resize(
    caller: HttpCaller,
    name: TopicPath,
    parameters: TopicQuery<ResizeRequest>,
) -> Result<Json<TopicJson>, Problem> {
    let (Path(name), shards) = (name.map_err(Problem::bad_request)?, parameters?.shards);
    Ok(Json((&caller.client().await?.resize_topic(&name, shards).await?).into()))
}

pub async fn set_retention(
    caller: HttpCaller,
    name: TopicPath,
    parameters: TopicQuery<SetRetentionRequest>,
) -> Result<Json<TopicJson>, Problem> {
    let Path(name) = name.map_err(Problem::bad_request)?;
    let retain = parameters?.retain.parse().map_err(TopicError::Bad)?;
    Ok(Json((&caller.client().await?.set_retention(&name, retain).await?).into()))
}

pub async fn trim(caller: HttpCaller, parameters: TopicQuery<TrimRequest>) -> Result<Json<Value>, Problem> {
    let Query(TrimRequest { shards, topic, before }) = parameters?;
    let before: Bookmark = before.parse()?;
    let shards =
        caller.shards_at(shards, topic, &caller.authorization().grants.trimmable(), Some(&before)).await?;
    let client = caller.client().await?;
    client.session().trim(shards, &before).await?;
    Ok(Json(json!({ "region": client.region_name(client.origin()) })))
}

pub async fn split_bookmark(
    _: HttpCaller,
    parameters: TopicQuery<SplitRequest>,
) -> Result<Json<Value>, Problem> {
    let Query(SplitRequest { bookmark, shards }) = parameters?;
    let bookmark: Bookmark = bookmark.parse()?;
    answer(bookmark.split_ranges(&shards.parse::<ShardRanges>()?.for_bookmark(&bookmark)))
}

pub async fn join_bookmarks(
    _: HttpCaller,
    parameters: TopicQuery<JoinRequest>,
) -> Result<Json<Value>, Problem> {
    let bookmarks = parameters?.bookmarks.split(',').map(str::parse).collect::<Result<Vec<_>, _>>()?;
    answer(Bookmark::join(&bookmarks))
}

fn answer(bookmark: Result<Bookmark, BookmarkError>) -> Result<Json<Value>, Problem> {
    Ok(Json(json!({ "bookmark": bookmark.map_err(Problem::bad_request)?.to_string() })))
}
