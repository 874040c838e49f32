//! How long a connection lives: until it has idled, or until its node leaves.

use std::convert::Infallible;
use std::future::pending;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::http::Request;
use axum::response::Response;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::timeouts::{HTTP_CALLER_TIMEOUT, HTTP_IDLE_TIMEOUT};

const MAX_HEAD_BYTES: usize = 64 << 10;

/// Answers requests until the connection ends. Once `leaving` is true, it finishes the one in hand and closes.
pub async fn run(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    service: impl Service<Request<Incoming>, Response = Response, Error = Infallible>,
    mut leaving: watch::Receiver<bool>,
) {
    let mut server = http1::Builder::new();
    // The library counts the wait between requests as part of reading the next one's headers.
    server.timer(TokioTimer::new()).header_read_timeout(HTTP_IDLE_TIMEOUT).max_buf_size(MAX_HEAD_BYTES);
    // A page must not be copied out of the buffer that holds its permits.
    server.writev(true);
    let has_asked = AtomicBool::new(false);
    let asked = &has_asked;
    let service = service_fn(move |request| {
        asked.store(true, Ordering::Relaxed);
        service.call(request)
    });
    let silence = async {
        sleep(HTTP_CALLER_TIMEOUT).await;
        if has_asked.load(Ordering::Relaxed) {
            pending().await
        }
    };
    let mut connection = pin!(server.serve_connection(TokioIo::new(socket), service));
    tokio::select! {
        biased;
        _ = connection.as_mut() => return,
        () = silence => return,
        _ = leaving.wait_for(|is_leaving| *is_leaving) => {}
    }
    connection.as_mut().graceful_shutdown();
    connection.await.ok();
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    /// Sends a request after each pause, in seconds of a simulated clock, and counts the answers.
    async fn answers(pauses: &[u64]) -> usize {
        let ((mut caller, socket), (_node, leaving)) = (duplex(4096), watch::channel(false));
        let ask = async move {
            let mut answers = 0;
            for &pause in pauses {
                sleep(Duration::from_secs(pause)).await;
                caller.write_all(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n").await.ok();
                answers += usize::from(caller.read(&mut [0; 4096]).await.unwrap() > 0);
            }
            answers
        };
        tokio::join!(ask, run(socket, service_fn(|_| async { Ok(Response::default()) }), leaving)).0
    }

    /// BUG-1904.
    #[tokio::test(start_paused = true)]
    async fn a_connection_outlasts_a_load_balancers_unless_it_never_asks() {
        assert_eq!(answers(&[0, 60, 600]).await, 3);
        assert_eq!(answers(&[0, 700]).await, 1);
        assert_eq!(answers(&[20]).await, 0);
    }
}
