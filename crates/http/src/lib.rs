//! The HTTP port: the log for callers without an SDK, and the console, metrics and health for operators.
//!
//! It has a thread of its own, and reaches the log as any client does, with the caller's token.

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
mod snapshots;
mod terms;
mod timeouts;
mod topics;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::header::{CONNECTION, CONTENT_TYPE};
use axum::http::{HeaderValue, Method, Request, StatusCode};
use axum::response::IntoResponse;
use axum::routing::{delete, get, post, put};
use futures::future::{AbortHandle, Abortable};
use hyper::service::{Service, service_fn};
use hyper_util::service::TowerToHyperService;
use sennit_gateway::{Clients, HandshakeSlot, Permit, Pool, Stalls, accept, file_limit, take_turns};
use sennit_transport::Socket;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use self::caller::HttpCaller;
use self::console::RegionClients;
use self::cross_site::CrossSiteFilter;
use self::group_metrics::GroupMetrics;
use self::health::HealthCache;
pub use self::host::{HttpHost, Survey};
use self::isolation::isolate;
use self::problem::Problem;
use self::quota::Metering;
use crate::timeouts::{
    HTTP_CALLER_TIMEOUT, HTTP_HANDLER_DEADLINE, HTTP_REVOCATION_INTERVAL, TOKEN_CHECK_INTERVAL,
};

pub const THREAD_NAME: &str = "http";

const MAX_CONNECTIONS: u64 = 2048;

/// Each read, and each follower, has a reader's buffers.
const MAX_READERS: usize = 256;

/// For the bodies of large appends, for what long parameters expand to, and for pages that have yet to be sent.
const MAX_BODY_BYTES: usize = 256 << 20;

struct HttpState {
    host: Arc<dyn HttpHost>,
    /// None if the node asks for tokens.
    cross_site: Option<CrossSiteFilter>,
    clients: Clients,
    console: RegionClients,
    members: groups::Members,
    group_metrics: GroupMetrics,
    health: HealthCache,
    stalls: Stalls,
    connections: Arc<Pool>,
    readers: Arc<Pool>,
    bodies: Arc<Pool>,
}

/// `aliases` are the names that the node is reached by, besides those in the cluster file.
///
/// Once `leaving` is true, the port refuses connections. It drops its last copy of that when it has sent its last answer.
pub async fn serve(
    host: Arc<dyn HttpHost>,
    listener: TcpListener,
    aliases: Vec<String>,
    leaving: watch::Receiver<bool>,
) {
    let names = aliases.iter().chain(&host.me().http).chain([&host.me().address]);
    let max_connections = MAX_CONNECTIONS.min(file_limit() / 16) as usize;
    let state = Arc::new(HttpState {
        cross_site: (!host.requires_tokens()).then(|| CrossSiteFilter::new(names)),
        clients: Clients::new(host.clone(), caller::adjust),
        console: RegionClients::default(),
        members: groups::Members::default(),
        group_metrics: GroupMetrics::default(),
        health: HealthCache::default(),
        stalls: Stalls::default(),
        connections: host.pool("http_connections", max_connections),
        readers: host.pool("http_readers", MAX_READERS),
        bodies: host.pool("http_body_bytes", MAX_BODY_BYTES),
        host,
    });
    let router = routes().with_state(state.clone());
    let state = &state;
    let callers = async move {
        let mut notice = leaving.clone();
        let receive =
            |tcp, _, place| serve_connection(state.clone(), router.clone(), tcp, place, leaving.clone());
        tokio::select! {
            () = accept(listener, receive) => {}
            _ = notice.wait_for(|is_leaving| *is_leaving) => {}
        }
    };
    let upkeep = async {
        while state.host.requires_tokens() {
            sleep(TOKEN_CHECK_INTERVAL).await;
            state.group_metrics.forget_revoked(&*state.host);
        }
    };
    tokio::join!(
        callers,
        upkeep,
        state.clients.close_revoked(),
        state.console.close_idle(),
        state.stalls.watch()
    );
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

/// A connection counts as a pending handshake until its request has shown a good token. Without one it gets a
/// single answer, or it could have megabytes of them pile up in the kernel by asking and never reading.
async fn serve_connection(
    state: Arc<HttpState>,
    router: Router,
    tcp: TcpStream,
    place: HandshakeSlot,
    mut leaving: watch::Receiver<bool>,
) {
    let acceptor = state.host.tls();
    let handshake = tokio::select! {
        handshake = timeout(HTTP_CALLER_TIMEOUT, Socket::accept(tcp, acceptor)) => handshake,
        _ = leaving.wait_for(|is_leaving| *is_leaving) => return,
    };
    let Ok(Ok(socket)) = handshake else { return };
    let (router, place) = (TowerToHyperService::new(router), RefCell::new(Some(place)));
    let (abort, eviction) = AbortHandle::new_pair();
    // A proxy may send several tokens' requests on one connection. It counts against the first.
    let permit = RefCell::new(None::<Permit>);
    let (latest_token, principal, pace) = (Cell::new(None), Cell::new(None), Arc::default());
    let service = service_fn(|mut request: Request<_>| {
        fields::join_repeated(request.headers_mut());
        let caller = HttpCaller::identify(&state, request.headers(), &abort, &pace).and_then(|caller| {
            if let Some(filter) = &state.cross_site {
                filter.check(request.uri().path(), request.headers())?;
            }
            // The refusal closes the connection, and with it any as old that are behind this one.
            if !request.method().is_safe() {
                caller.check_fresh()?;
            }
            if permit.borrow().is_none() {
                permit.replace(state.connections.try_acquire_connection(&caller.holder));
            }
            if permit.borrow().is_some() {
                place.take();
            } else if request.uri().path() != "/metrics" {
                // A scrape is answered without a permit, even for the token that has filled the node.
                return Err(Problem::crowded());
            }
            Ok(caller)
        });
        latest_token.set(caller.as_ref().ok().map(|caller| caller.authorization().fingerprint));
        principal.set(caller.as_ref().ok().map(|caller| caller.holder.principal));
        let is_stranger = caller.is_err() || permit.borrow().is_none();
        // A snapshot may be of any size. Each piece of it has a timeout of its own.
        let is_upload = request.method() == Method::PUT && request.uri().path().starts_with("/v1/snapshots/");
        let deadline = if is_upload { Duration::MAX } else { HTTP_HANDLER_DEADLINE };
        request.extensions_mut().insert(caller.clone());
        let (is_safe, is_keyed) =
            (request.method().is_safe(), request.headers().contains_key("idempotency-key"));
        let meter = caller.as_ref().map(|it| it.authorization().meter.clone()).unwrap_or_default();
        let (metering, request) = Metering::begin(meter, request);
        let handler = router.call(request);
        async move {
            metering.admit().await;
            let handler = async {
                let Ok(response) = handler.await;
                let Ok(caller) = &caller else { return Ok(response) };
                if let Some(problem) = response.extensions().get() {
                    caller.check_final(problem, is_keyed).await?;
                }
                if is_safe { caller.count_answer(response).await } else { Ok(response) }
            };
            let mut response = match isolate(deadline, handler).await {
                Ok(outcome) => outcome.into_response(),
                Err(problem) => {
                    caller.iter().for_each(HttpCaller::forget_client);
                    problem.into_response()
                }
            };
            if is_stranger {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(metering.pace(response))
        }
    });
    // A response that its caller does not take is never polled, and so cannot itself notice a revocation.
    let revocation = async {
        let mut revoked = None;
        loop {
            sleep(HTTP_REVOCATION_INTERVAL).await;
            let now_revoked = latest_token.get().filter(|token| !state.host.is_valid(token));
            if std::mem::replace(&mut revoked, now_revoked).is_some_and(|before| Some(before) == now_revoked)
            {
                return;
            }
        }
    };
    let serving = take_turns(|| principal.get(), connection::run(socket, service, leaving));
    tokio::select! {
        biased;
        _ = Abortable::new(serving, eviction) => {}
        () = revocation => {}
    }
}
