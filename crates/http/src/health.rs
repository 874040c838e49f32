//! `/healthz`, `/readyz` and `/metrics`.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use sennit_wire::{Outage, Report};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::HttpState;
use crate::caller::HttpCaller;
use crate::problem::Problem;
use crate::timeouts::{HEALTH_CACHE_AGE, REPORT_TIMEOUT};

/// A write that takes this long means that the disk has hung.
const HUNG_MS: u64 = 30_000;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Default)]
pub struct HealthCache {
    newest: Mutex<Option<(Instant, Arc<Report>)>>,
}

async fn report(state: &HttpState) -> Result<Arc<Report>, Problem> {
    let ask = async {
        let mut newest = state.health.newest.lock().await;
        if newest.as_ref().is_none_or(|(at, _)| at.elapsed() > HEALTH_CACHE_AGE) {
            let report = state.host.report().await?;
            *newest = Some((Instant::now(), Arc::new(report)));
        }
        newest.as_ref().map(|(_, report)| report.clone())
    };
    timeout(REPORT_TIMEOUT, ask)
        .await
        .ok()
        .flatten()
        .ok_or_else(|| Problem::unavailable("the server is not answering"))
}

/// Fails only if restarting the process might help.
pub async fn alive(State(state): State<Arc<HttpState>>) -> Result<&'static str, Problem> {
    if report(&state).await?.disk.busy_ms < HUNG_MS {
        Ok("ok\n")
    } else {
        Err(Problem::unavailable("the disk has hung"))
    }
}

/// It does not wait for history to be filled in, nor for other regions.
pub async fn ready(State(state): State<Arc<HttpState>>) -> Result<&'static str, Problem> {
    let report = report(&state).await?;
    if state.host.is_leaving() {
        Err(Problem::unavailable("the node is shutting down"))
    } else if !report.controller.founded {
        Err(Problem::unavailable(
            "the data folder is empty, and no other node has answered with the region's data; \
             mount the disks, or if the region is new, run `sennit admin found`",
        ))
    } else if !report.controller.regions_ahead.is_empty() {
        Err(Problem::unavailable("the region has stopped, because it has lost entries that another holds"))
    } else if report.routes.lanes.is_empty()
        || report.controller.leader.is_none() && report.replicas.is_empty()
    {
        Err(Problem::unavailable("the node has not joined its region yet"))
    } else if report.replicas.iter().any(|replica| replica.waiting.is_some()) {
        Err(Problem::unavailable("one of the node's lanes is not serving yet"))
    } else if report.routes.outage == Some(Outage::Stopped) {
        Err(Problem::unavailable(Outage::Stopped))
    } else {
        Ok("ready\n")
    }
}

pub async fn metrics(caller: HttpCaller) -> Result<impl IntoResponse, Problem> {
    let groups = caller.state.group_metrics.get(&caller).await;
    let (host, report) = (&caller.state.host, Arc::unwrap_or_clone(report(&caller.state).await?));
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], host.render_metrics(report, &groups)))
}
