//! The HTTP port: the log for callers without an SDK, and metrics and health for operators.
//!
//! It has a thread of its own, and reaches the log as any client does, with the caller's token.

mod append;
mod caller;
mod health;
mod problem;
mod read;

use std::cell::RefCell;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::header::{CONNECTION, CONTENT_TYPE};
use axum::http::{HeaderValue, Request, StatusCode};
use axum::routing::{get, post};
use futures::TryFutureExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use self::caller::{Caller, Sdk};
use self::health::Health;
use self::problem::Problem;
use crate::host::Host;
use crate::net::lobby::{self, Place};
use crate::net::socket::Socket;
use crate::process;
use crate::security::tokens::RELOAD_INTERVAL;

/// For the TLS handshake, for a request's headers and for its body. Also how long a connection may idle.
const CALLER_TIMEOUT: Duration = Duration::from_secs(15);

const MAX_HEAD_BYTES: usize = 64 << 10;
const MAX_CONNECTIONS: u64 = 2048;

/// Each read, and each follower, has a reader's buffers.
const MAX_READERS: usize = 256;

struct Gateway {
    host: Arc<Host>,
    sdk: Sdk,
    health: Health,
    seats: Arc<Semaphore>,
    readers: Arc<Semaphore>,
}

pub async fn serve(host: Arc<Host>, listener: TcpListener) {
    let gateway = Arc::new(Gateway {
        host,
        sdk: Sdk::default(),
        health: Health::default(),
        seats: Arc::new(Semaphore::new(MAX_CONNECTIONS.min(process::file_limit() / 16) as usize)),
        readers: Arc::new(Semaphore::new(MAX_READERS)),
    });
    let router = routes().with_state(gateway.clone());
    let callers = lobby::run(listener, |tcp, _, place| converse(gateway.clone(), router.clone(), tcp, place));
    let upkeep = async {
        while gateway.host.tokens.are_required() {
            sleep(RELOAD_INTERVAL).await;
            gateway.sdk.forget_revoked(&gateway.host);
        }
    };
    tokio::join!(callers, upkeep);
}

fn routes() -> Router<Arc<Gateway>> {
    let description = ([(CONTENT_TYPE, "application/json")], include_str!("openapi.json"));
    let astray = |status, code| Problem::new(status, code, "/openapi.json lists the paths and their methods");
    Router::new()
        .route("/v1/append", post(append::append))
        .route("/v1/keys", post(append::new_key))
        .route("/v1/read", get(read::read))
        .route("/v1/follow", get(read::follow))
        .route("/metrics", get(health::metrics))
        .route("/healthz", get(health::alive))
        .route("/readyz", get(health::ready))
        .route("/openapi.json", get(description))
        .method_not_allowed_fallback(astray(StatusCode::METHOD_NOT_ALLOWED, "wrong_method"))
        .fallback(astray(StatusCode::NOT_FOUND, "no_such_path"))
}

/// A connection stays in the lobby until its request has shown a good token. Without one it gets a
/// single answer, or it could have megabytes of them pile up in the kernel by asking and never reading.
async fn converse(gateway: Arc<Gateway>, router: Router, tcp: TcpStream, place: Place) {
    let acceptor = gateway.host.tls.as_ref().map(|tls| &tls.http_acceptor);
    let Ok(Ok(socket)) = timeout(CALLER_TIMEOUT, Socket::accept(tcp, acceptor)).await else { return };
    let (router, place, seat) =
        (TowerToHyperService::new(router), RefCell::new(Some(place)), RefCell::new(None));
    let service = service_fn(|mut request: Request<_>| {
        let caller = Caller::identify(&gateway, request.headers()).and_then(|caller| {
            if seat.borrow().is_none() {
                seat.replace(Some(
                    gateway.seats.clone().try_acquire_owned().map_err(|_| Problem::crowded())?,
                ));
                place.take();
            }
            Ok(caller)
        });
        let is_stranger = caller.is_err();
        request.extensions_mut().insert(caller);
        router.call(request).map_ok(move |mut response| {
            if is_stranger {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            response
        })
    });
    let mut server = http1::Builder::new();
    server.timer(TokioTimer::new()).header_read_timeout(CALLER_TIMEOUT).max_buf_size(MAX_HEAD_BYTES);
    server.serve_connection(TokioIo::new(socket), service).await.ok();
}
