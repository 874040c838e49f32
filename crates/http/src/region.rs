//! What a client needs to use a whole region: the list of its nodes, and one context for several.

use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use serde_json::{Value, json};

use crate::caller::HttpCaller;
use crate::problem::Problem;
use crate::repeated::Repeated;

/// Those of this node's cluster file, with this node first.
pub async fn nodes(caller: HttpCaller) -> Result<Json<Value>, Problem> {
    let host = &caller.state.host;
    let region = host.cluster().region(host.origin()).expect("a node's region is in its cluster file");
    let scheme = if host.tls().is_some() { "https" } else { "http" };
    let others = region.nodes.iter().filter(|node| node.id != host.me().id);
    let nodes = [host.me()].into_iter().chain(others).filter_map(|node| {
        Some(json!({ "name": node.name, "url": format!("{scheme}://{}", node.http.as_ref()?) }))
    });
    Ok(Json(json!({ "region": region.name, "nodes": Vec::from_iter(nodes) })))
}

pub async fn join_contexts(
    caller: HttpCaller,
    parameters: Result<Query<Repeated>, QueryRejection>,
) -> Result<Json<Value>, Problem> {
    let [contexts] = parameters?.0.sort(["context"], "these")?;
    Ok(Json(json!({ "context": caller.session(&contexts).await?.context().to_string() })))
}
