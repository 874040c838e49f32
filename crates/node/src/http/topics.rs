//! `/v1/topics` and `/v1/trim`, and splitting and joining bookmarks by shard.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query};
use sennit::json::TopicJson;
use sennit::{Bookmark, BookmarkError, Retain, TopicError};
use sennit_wire::ShardRanges;
use serde::Deserialize;
use serde_json::{Value, json};

use super::caller::Caller;
use super::problem::Problem;

type Name = Result<Path<String>, PathRejection>;
type Parameters<T> = Result<Query<T>, QueryRejection>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Create {
    shards: u32,
    retain: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetRetention {
    retain: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trim {
    shards: Option<String>,
    topic: Option<String>,
    before: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Split {
    bookmark: String,
    shards: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Join {
    bookmarks: String,
}

pub async fn list(caller: Caller) -> Result<Json<Value>, Problem> {
    let topics = caller.client().await?.topics().await?;
    Ok(Json(json!({ "topics": topics.iter().map(TopicJson::from).collect::<Vec<_>>() })))
}

pub async fn describe(caller: Caller, name: Name) -> Result<Json<TopicJson>, Problem> {
    let Path(name) = name.map_err(Problem::bad_request)?;
    Ok(Json((&caller.client().await?.describe_topic(&name).await?).into()))
}

pub async fn create(
    caller: Caller,
    name: Name,
    parameters: Parameters<Create>,
) -> Result<Json<TopicJson>, Problem> {
    let (Path(name), Query(Create { shards, retain })) = (name.map_err(Problem::bad_request)?, parameters?);
    let retain = retain.map_or(Ok(Retain::Default), |text| text.parse()).map_err(TopicError::Bad)?;
    Ok(Json((&caller.client().await?.create_topic_with(&name, shards, retain).await?).into()))
}

pub async fn set_retention(
    caller: Caller,
    name: Name,
    parameters: Parameters<SetRetention>,
) -> Result<Json<TopicJson>, Problem> {
    let Path(name) = name.map_err(Problem::bad_request)?;
    let retain = parameters?.retain.parse().map_err(TopicError::Bad)?;
    Ok(Json((&caller.client().await?.set_retention(&name, retain).await?).into()))
}

pub async fn trim(caller: Caller, parameters: Parameters<Trim>) -> Result<Json<Value>, Problem> {
    let Query(Trim { shards, topic, before }) = parameters?;
    let shards = caller.shards(shards, topic, &caller.pass.grants.trimmable()).await?;
    let client = caller.client().await?;
    client.session().trim(shards, &before.parse()?).await?;
    Ok(Json(json!({ "region": client.region_name(client.origin()) })))
}

pub async fn split_bookmark(_: Caller, parameters: Parameters<Split>) -> Result<Json<Value>, Problem> {
    let Query(Split { bookmark, shards }) = parameters?;
    answer(bookmark.parse::<Bookmark>()?.split_ranges(&shards.parse::<ShardRanges>()?.0))
}

pub async fn join_bookmarks(_: Caller, parameters: Parameters<Join>) -> Result<Json<Value>, Problem> {
    let bookmarks = parameters?.bookmarks.split(',').map(str::parse).collect::<Result<Vec<_>, _>>()?;
    answer(Bookmark::join(&bookmarks))
}

fn answer(bookmark: Result<Bookmark, BookmarkError>) -> Result<Json<Value>, Problem> {
    Ok(Json(json!({ "bookmark": bookmark.map_err(Problem::bad_request)?.to_string() })))
}
