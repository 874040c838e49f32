//! What every request passes through, whatever its path: its token, its permits, its quota and its deadline.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Router;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Method, Request};
use axum::response::IntoResponse;
use futures::future::{AbortHandle, Abortable};
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use sennit_gateway::Permit;
use sennit_transport::Socket;
use sennit_wire::Principal;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::caller::HttpCaller;
use crate::isolation::isolate;
use crate::problem::Problem;
use crate::quota::{self, Metering};
use crate::threads::{Job, Movable, Standing};
use crate::timeouts::{HTTP_CALLER_TIMEOUT, HTTP_HANDLER_DEADLINE, HTTP_REVOCATION_INTERVAL};
use crate::{HttpState, connection, fields, stream};

pub fn job(state: Arc<HttpState>, router: Router, tcp: TcpStream, leaving: watch::Receiver<bool>) -> Job {
    let standing = Arc::<Standing>::default();
    Job { work: Box::pin(serve_connection(state, router, tcp, standing.clone(), leaving)), standing }
}

/// Whether it is an append, or a request of a group's member. Those are withdrawn or fenced, and give their exact outcome.
fn settles_itself(path: &str) -> bool {
    let mut parts = path.split('/').skip(2);
    match parts.next() {
        Some("append") => true,
        Some("groups") => parts.nth(2).is_some(),
        _ => false,
    }
}

/// A connection counts as a pending handshake until its request has shown a good token. Without one it gets a
/// single answer, or it could have megabytes of them pile up in the kernel by asking and never reading.
async fn serve_connection(
    state: Arc<HttpState>,
    router: Router,
    tcp: TcpStream,
    standing: Arc<Standing>,
    mut leaving: watch::Receiver<bool>,
) {
    let acceptor = state.host.tls();
    let handshake = tokio::select! {
        handshake = timeout(HTTP_CALLER_TIMEOUT, Socket::accept(tcp, acceptor)) => handshake,
        _ = leaving.wait_for(|is_leaving| *is_leaving) => return,
    };
    let Ok(Ok(socket)) = handshake else { return };
    let router = TowerToHyperService::new(router);
    let (abort, eviction) = AbortHandle::new_pair();
    // A proxy may send several tokens' requests on one connection. It counts against the first.
    let permit = Mutex::new(None::<Permit>);
    let (latest_token, pace) = (Mutex::new(None), Arc::default());
    let service = service_fn(|mut request: Request<Incoming>| {
        fields::join_repeated(request.headers_mut());
        let caller = HttpCaller::identify(&state, request.headers(), &abort, &pace).and_then(|caller| {
            if let Some(filter) = &state.cross_site {
                filter.check(request.uri().path(), request.headers())?;
            }
            // The refusal closes the connection, and with it any as old that are behind this one.
            if !request.method().is_safe() {
                caller.check_fresh()?;
            }
            let mut permit = permit.lock();
            if permit.is_none() {
                *permit = state.connections.try_acquire_connection(&caller.holder);
            }
            if permit.is_some() {
                standing.is_admitted.store(true, Ordering::Relaxed);
            } else if request.uri().path() != "/metrics" {
                // A scrape is answered without a permit, even for the token that has filled the node.
                return Err(Problem::crowded());
            }
            Ok(caller)
        });
        *latest_token.lock() = caller.as_ref().ok().map(|caller| caller.authorization().fingerprint);
        *standing.principal.lock() = caller.as_ref().ok().map(|caller| caller.holder.principal);
        let is_stranger = caller.is_err() || permit.lock().is_none();
        // A snapshot may be of any size. Each piece of it has a timeout of its own.
        let is_upload = request.method() == Method::PUT && request.uri().path().starts_with("/v1/snapshots/");
        let deadline = if is_upload { Duration::MAX } else { HTTP_HANDLER_DEADLINE };
        request.extensions_mut().insert(caller.clone());
        let (is_safe, is_keyed) =
            (request.method().is_safe(), request.headers().contains_key("idempotency-key"));
        let is_droppable = !is_safe && !settles_itself(request.uri().path());
        let meter = caller.as_ref().map(|it| it.authorization().meter.clone()).unwrap_or_default();
        let is_append = request.uri().path().starts_with("/v1/append");
        let begun =
            Metering::begin(meter, request).map(|(metering, request)| (metering, router.call(request)));
        let (permit, standing) = (&permit, &standing);
        async move {
            let (metering, handler) = match begun {
                Ok(begun) => begun,
                Err(body) if is_append => {
                    return Ok(quota::refuse(body).await.of_append(is_keyed).into_response());
                }
                Err(body) => return Ok(quota::refuse(body).await.into_response()),
            };
            let handler = async {
                let Ok(response) = match &caller {
                    Ok(caller) if is_droppable => caller.while_awaited(handler).await?,
                    _ => handler.await,
                };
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
            // A follower has a permit of its own, and no request can come after it.
            let is_following = response.extensions().get::<stream::Following>().is_some();
            if is_following {
                *permit.lock() = None;
                // One entry may wake thousands of followers. They take turns apart, so no request waits behind them all.
                standing.principal.lock().iter_mut().for_each(|it| *it = Principal(!it.0));
            }
            if is_stranger || is_following {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(metering.pace(response).await)
        }
    });
    // A response that its caller does not take is never polled, and so cannot itself notice a revocation.
    let revocation = async {
        let mut revoked = None;
        loop {
            sleep(HTTP_REVOCATION_INTERVAL).await;
            let now_revoked = latest_token.lock().filter(|token| !state.host.is_valid(token));
            if std::mem::replace(&mut revoked, now_revoked).is_some_and(|before| Some(before) == now_revoked)
            {
                return;
            }
        }
    };
    let serving = connection::run(Movable::new(socket), service, leaving);
    tokio::select! {
        biased;
        _ = Abortable::new(serving, eviction) => {}
        () = revocation => {}
    }
}
