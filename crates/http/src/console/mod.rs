//! The console: a page at `/`, and the JSON that it draws. See docs/CONSOLE.md.
//!
//! The files in `page/` are served as they are, to anyone, since they hold no data. All that the page then
//! asks for is fetched with the caller's token, so the nodes apply its grants as they do to any client.
//!
//! See journal/97.

mod dev;
mod timeline;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use axum::http::HeaderValue;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::middleware::map_response;
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use futures::future::join_all;
use parking_lot::Mutex;
use sennit::{Client, ClientOptions, Status};
use sennit_gateway::Fingerprint;
use serde::Serialize;
use tokio::time::sleep;

use super::HttpState;
use super::caller::{HttpCaller, adjust};
use super::problem::Problem;
use crate::timeouts::{CONSOLE_GROUPS_CACHE_AGE, CONSOLE_IDLE_TIMEOUT};

/// Only our own files run or load, no other site may frame the page, and the browser refuses to turn any
/// string into markup (Trusted Types, with no policy allowed).
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
                      connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
                      require-trusted-types-for 'script'; trusted-types 'none'";

const SCRIPT: &str = "text/javascript; charset=utf-8";

/// Each file's path, type and text.
const FILES: [(&str, &str, &str); 11] = [
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("page/style.css")),
    ("/console/icon.svg", "image/svg+xml", include_str!("page/icon.svg")),
    ("/console/main.js", SCRIPT, include_str!("page/main.js")),
    ("/console/dom.js", SCRIPT, include_str!("page/dom.js")),
    ("/console/format.js", SCRIPT, include_str!("page/format.js")),
    ("/console/parts.js", SCRIPT, include_str!("page/parts.js")),
    ("/console/group.js", SCRIPT, include_str!("page/group.js")),
    ("/console/topic.js", SCRIPT, include_str!("page/topic.js")),
    ("/console/status.js", SCRIPT, include_str!("page/status.js")),
    ("/console/timeline.js", SCRIPT, include_str!("page/timeline.js")),
];

pub fn routes() -> Router<Arc<HttpState>> {
    let mut router = Router::new()
        .route("/console/status", get(status))
        .route("/console/timeline", get(timeline::timeline))
        .route("/console/dev/fault", post(dev::fault))
        .route("/console/dev/sample", post(dev::sample));
    for (path, content_type, text) in FILES {
        router = router.route(path, get(([(CONTENT_TYPE, content_type)], text)));
    }
    router.route_layer(map_response(async |mut response: Response| {
        let headers = [
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-store"),
        ];
        response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
        response
    }))
}

/// For each token that has a console open, a client of each region.
#[derive(Default)]
pub struct RegionClients(Mutex<BTreeMap<Fingerprint, OpenConsole>>);

struct OpenConsole {
    clients: Vec<Client>,
    last_used: Instant,
    /// When the groups were last described, and a status that has only them and their warnings.
    groups: Option<(Instant, Status)>,
}

impl RegionClients {
    pub async fn close_idle(&self) {
        loop {
            sleep(CONSOLE_IDLE_TIMEOUT).await;
            self.0.lock().retain(|_, console| console.last_used.elapsed() < CONSOLE_IDLE_TIMEOUT);
        }
    }
}

/// The caller's client of each region, in the order of the cluster file, whether or not the region answers.
fn clients(caller: &HttpCaller) -> Result<Vec<Client>, Problem> {
    let host = &caller.state.host;
    let mut open = caller.state.console.0.lock();
    if let Some(console) = open.get_mut(&caller.authorization().fingerprint)
        && !console.clients.iter().any(Client::has_panicked)
        && console.clients.len() == host.cluster().regions.len()
    {
        console.last_used = Instant::now();
        return Ok(console.clients.clone());
    }
    let start = |region: &sennit_wire::Region| {
        // Under `dev`, `[dial]` leads through the links that a split cuts, and the console watches both sides.
        let options = match host.dev_socket() {
            Some(_) => ClientOptions::new(host.cluster().clone()),
            None => host.client_options(),
        };
        Client::start(adjust(caller.credentials.add_to(options)).region(&region.name))
    };
    let clients: Result<Vec<_>, _> = host.cluster().regions.iter().map(start).collect();
    let clients = clients.map_err(Problem::unavailable)?;
    open.insert(
        caller.authorization().fingerprint,
        OpenConsole { clients: clients.clone(), last_used: Instant::now(), groups: None },
    );
    Ok(clients)
}

#[derive(Serialize)]
struct Overview {
    /// What `sennit status --json` prints.
    #[serde(flatten)]
    status: Status,
    /// For each node that answered, by name.
    counters: BTreeMap<String, Counters>,
    served_by: String,
    may_inject_faults: bool,
}

/// These only grow while a process lives. The page works out rates from two readings.
#[derive(Serialize)]
struct Counters {
    wall_ms: u64,
    cpu_ms: u64,
    entries: u64,
}

async fn groups(caller: &HttpCaller, clients: &[Client]) -> Status {
    let (open, token) = (&caller.state.console.0, &caller.authorization().fingerprint);
    let cached = open.lock().get(token).and_then(|console| console.groups.clone());
    if let Some((_, status)) = cached.filter(|(at, _)| at.elapsed() < CONSOLE_GROUPS_CACHE_AGE) {
        return status;
    }
    let mut status = Status::default();
    status.gather_groups(clients).await;
    open.lock().entry(*token).and_modify(|console| console.groups = Some((Instant::now(), status.clone())));
    status
}

async fn status(caller: HttpCaller) -> Result<Json<Overview>, Problem> {
    let _permit = caller.reader_permit()?;
    let (host, clients) = (&caller.state.host, clients(&caller)?);
    let reports =
        join_all(clients.iter().map(async |client| (client.origin(), client.reports().await))).await;
    let mut status = Status::from_reports(host.cluster(), &reports);
    let ((), groups) = tokio::join!(status.gather_topics(&clients), groups(&caller, &clients));
    status.groups = groups.groups;
    status.warnings.extend(groups.warnings);
    let counters = reports.iter().flat_map(|(_, nodes)| nodes).filter_map(|(node, report)| {
        let report = report.as_ref()?;
        let (wall_ms, cpu_ms, entries) = (report.wall_ms, report.cpu_ms, report.totals.entries);
        Some((node.name.clone(), Counters { wall_ms, cpu_ms, entries }))
    });
    Ok(Json(Overview {
        status,
        counters: counters.collect(),
        served_by: host.me().name.clone(),
        may_inject_faults: host.dev_socket().is_some() && caller.authorization().grants.admin,
    }))
}
