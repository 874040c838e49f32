//! The HTTP port: the log for callers without an SDK, and the console, metrics and health for operators.
//!
//! It has threads of its own, and reaches the log as any client does, with the caller's token.

mod append;
mod batch;
mod binary;
mod caller;
mod connection;
mod console;
mod cross_site;
mod fields;
mod group_metrics;
mod groups;
mod health;
mod host;
mod isolation;
mod problem;
mod quota;
mod read;
mod region;
mod repeated;
mod service;
mod snapshots;
mod stream;
mod terms;
mod threads;
mod timeouts;
mod topics;

use std::net::TcpListener;
use std::rc::Rc;
use std::sync::Arc;

use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::{delete, get, post, put};
use sennit_gateway::{Balancer, Loads, Pool, accept, file_limit};
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_local;
use tokio::time::sleep;

use self::caller::FOLLOWER_BYTES;
use self::console::RegionClients;
use self::cross_site::CrossSiteFilter;
use self::group_metrics::GroupMetrics;
use self::health::HealthCache;
pub use self::host::{HttpHost, Survey};
use self::problem::Problem;
use self::threads::{Job, ThreadState};
use crate::timeouts::TOKEN_CHECK_INTERVAL;

pub const THREAD_NAME: &str = "http";

const MAX_CONNECTIONS: u64 = 2048;

/// Each page that is being read, and each group's member, has a reader's buffers.
const MAX_READERS: usize = 256;

/// The same for the streams that are behind. Others wait their turn.
const MAX_STREAM_BUFFERS: usize = 128;

/// Unless the node's file sets `max_followers`.
const MAX_FOLLOWERS: u64 = 8192;

/// For the bodies of large appends, for what long parameters expand to, and for pages that have yet to be sent.
const MAX_BODY_BYTES: usize = 256 << 20;

struct HttpState {
    host: Arc<dyn HttpHost>,
    /// None if the node asks for tokens.
    cross_site: Option<CrossSiteFilter>,
    threads: Vec<ThreadState>,
    console: RegionClients,
    members: groups::Members,
    group_metrics: GroupMetrics,
    health: HealthCache,
    connections: Arc<Pool>,
    readers: Arc<Pool>,
    bodies: Arc<Pool>,
    followers: Arc<Pool>,
    stream_buffers: Arc<Pool>,
    shelf: stream::Shelf,
}

pub struct Options {
    /// The names that the node is reached by, besides those in the cluster file.
    pub aliases: Vec<String>,
    pub max_followers: Option<usize>,
    /// The most that it may use.
    pub threads: usize,
}

/// The work of one of the port's threads.
pub struct HttpThread {
    state: Arc<HttpState>,
    number: usize,
    loads: Arc<Loads>,
    inbox: mpsc::UnboundedReceiver<Job>,
    /// Only the first has these.
    door: Option<(TcpListener, watch::Receiver<bool>)>,
}

/// Makes the port. The caller must run all of its threads.
///
/// Once `leaving` is true, the port refuses connections. It drops its last copy of that when it has sent its last answer.
pub fn threads(
    host: Arc<dyn HttpHost>,
    listener: TcpListener,
    options: Options,
    leaving: watch::Receiver<bool>,
) -> Vec<HttpThread> {
    let names = options.aliases.iter().chain(&host.me().http).chain([&host.me().address]);
    let max_connections = MAX_CONNECTIONS.min(file_limit() / 16) as usize;
    let max_followers = options.max_followers.unwrap_or(MAX_FOLLOWERS.min(file_limit() / 4) as usize);
    let (threads, inboxes): (_, Vec<_>) =
        (0..options.threads).map(|_| ThreadState::new(&host, caller::adjust)).unzip();
    let state = Arc::new(HttpState {
        cross_site: (!host.requires_tokens()).then(|| CrossSiteFilter::new(names)),
        threads,
        console: RegionClients::default(),
        members: groups::Members::default(),
        group_metrics: GroupMetrics::default(),
        health: HealthCache::default(),
        connections: host.pool("http_connections", max_connections),
        readers: host.pool("http_readers", MAX_READERS),
        bodies: host.pool("http_body_bytes", MAX_BODY_BYTES),
        followers: host.pool("http_follower_bytes", max_followers * FOLLOWER_BYTES),
        stream_buffers: host.pool("http_stream_buffers", MAX_STREAM_BUFFERS),
        shelf: stream::Shelf::default(),
        host,
    });
    let (loads, mut door) = (Arc::new(Loads::new(options.threads)), Some((listener, leaving)));
    let thread = |(number, inbox)| HttpThread {
        state: state.clone(),
        number,
        loads: loads.clone(),
        inbox,
        door: door.take(),
    };
    inboxes.into_iter().enumerate().map(thread).collect()
}

impl HttpThread {
    /// Serves for ever. It must run in a local runtime.
    pub async fn serve(self) {
        let Self { state, number, loads, mut inbox, door } = self;
        threads::set_current(number);
        let (own, balancer) = (&state.threads[number], Rc::new(Balancer::new(number, loads)));
        let first = async {
            let Some((listener, leaving)) = door else { return };
            tokio::join!(state.receive(listener, leaving, &balancer), state.keep_house());
        };
        let moved_here = async {
            while let Some(job) = inbox.recv().await {
                spawn_local(job.run(state.clone(), balancer.clone(), None));
            }
        };
        tokio::join!(first, moved_here, own.clients.close_revoked(), own.stalls.watch());
    }
}

impl HttpState {
    async fn receive(
        self: &Arc<Self>,
        listener: TcpListener,
        leaving: watch::Receiver<bool>,
        balancer: &Rc<Balancer>,
    ) {
        let (router, mut notice) = (routes().with_state(self.clone()), leaving.clone());
        let receive = |tcp, _, place| {
            let job = service::job(self.clone(), router.clone(), tcp, leaving.clone());
            job.run(self.clone(), balancer.clone(), Some(place))
        };
        tokio::select! {
            () = accept(listener, receive) => {}
            _ = notice.wait_for(|is_leaving| *is_leaving) => {}
        }
    }

    async fn keep_house(&self) {
        let forget_revoked = async {
            while self.host.requires_tokens() {
                sleep(TOKEN_CHECK_INTERVAL).await;
                self.group_metrics.forget_revoked(&*self.host);
            }
        };
        tokio::join!(forget_revoked, self.console.close_idle(), self.shelf.sweep());
    }
}

fn routes() -> Router<Arc<HttpState>> {
    let description = ([(CONTENT_TYPE, "application/json")], include_str!("openapi.json"));
    let astray = |status, code| Problem::new(status, code, "/openapi.json lists the paths and their methods");
    Router::new()
        .route("/v1/append", post(append::append))
        .route("/v1/append/batch", post(batch::append))
        .route("/v1/keys", post(append::new_key))
        .route("/v1/nodes", get(region::nodes))
        .route("/v1/contexts/join", get(region::join_contexts))
        .route("/v1/read", get(read::read))
        .route("/v1/follow", get(read::follow))
        .route("/v1/topics", get(topics::list))
        .route("/v1/topics/{name}", get(topics::describe).put(topics::create).delete(topics::delete))
        .route("/v1/topics/{name}/retention", put(topics::set_retention))
        .route("/v1/topics/{name}/shards", put(topics::resize))
        .route("/v1/trim", post(topics::trim))
        .route("/v1/groups", get(groups::list))
        .route("/v1/groups/{name}", get(groups::describe).delete(groups::delete))
        .route("/v1/groups/{name}/move", post(groups::move_here))
        .route("/v1/groups/{name}/reset", post(groups::reset))
        .route("/v1/groups/{name}/skip", post(groups::skip))
        .route("/v1/groups/{name}/members", post(groups::join))
        .route("/v1/groups/{name}/members/{member}", delete(groups::leave))
        .route("/v1/groups/{name}/members/{member}/read", post(groups::read))
        .route("/v1/groups/{name}/members/{member}/commit", post(groups::commit))
        .route("/v1/groups/{name}/members/{member}/heartbeat", post(groups::heartbeat))
        .route("/v1/snapshots", get(snapshots::list))
        .route("/v1/snapshots/{name}", get(snapshots::describe).put(snapshots::save))
        .route("/v1/snapshots/{name}/data", get(snapshots::load))
        .route("/v1/snapshots/{name}/trim", post(snapshots::trim))
        .route("/v1/bookmarks/split", get(topics::split_bookmark))
        .route("/v1/bookmarks/join", get(topics::join_bookmarks))
        .route("/metrics", get(health::metrics))
        .route("/healthz", get(health::alive))
        .route("/readyz", get(health::ready))
        .route("/openapi.json", get(description))
        .merge(console::routes())
        .method_not_allowed_fallback(astray(StatusCode::METHOD_NOT_ALLOWED, "wrong_method"))
        .fallback(astray(StatusCode::NOT_FOUND, "no_such_path"))
}
