//! The layer between `object_store` and its HTTP client: deadlines by size, a restore's retries, and the bucket's region.
//!
//! The library gives every request the same time in all, which is too short for a large object on a modest link, or too
//! long for a small request to a hung server. See journal/245.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::stream;
use http_body_util::{BodyExt, StreamBody};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody,
    HttpService, ReqwestConnector,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::timeouts::{BUCKET_SILENCE_TIMEOUT, RESTORE_RETRY_PAUSES, RESTORE_RETRY_TIMEOUT};

/// An upload may be this slow. A restore has eight at once, which then need 4 Mbit/s.
const MIN_UPLOAD_BYTES_PER_S: u64 = 64 << 10;

/// The library does not say how much of a body has been sent, so a lost answer looks like a slow link. An upload that is
/// slower than this is therefore begun again, once, unless the link is known to be slow.
const USUAL_UPLOAD_BYTES_PER_S: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retries {
    /// For a node, whose protocol tries everything again and must hear of a failure soon.
    Brief,
    /// For a restore, which would have to begin again.
    Patient,
}

/// The region that the server last said the bucket is in, when it turned a request away.
pub type RegionHint = Arc<Mutex<Option<String>>>;

#[derive(Clone, Debug)]
pub struct Connector {
    pub retries: Retries,
    pub region_hint: RegionHint,
}

impl Connector {
    fn wrap(&self, client: HttpClient) -> HttpClient {
        HttpClient::new(Service {
            connector: self.clone(),
            client,
            has_answered: false.into(),
            is_slow: false.into(),
        })
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.wrap(ReqwestConnector::default().connect(&options.clone().with_timeout_disabled())?))
    }
}

#[derive(Debug)]
struct Service {
    connector: Connector,
    client: HttpClient,
    has_answered: AtomicBool,
    /// Whether the last large upload took longer than is usual.
    is_slow: AtomicBool,
}

#[async_trait::async_trait]
impl HttpService for Service {
    /// Each of our requests is idempotent, so any may be repeated.
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut outcome = self.attempt(request.clone()).await;
        let (first_ended, [mut pause, max_pause]) = (Instant::now(), RESTORE_RETRY_PAUSES);
        while self.should_repeat(&outcome) && first_ended.elapsed() < RESTORE_RETRY_TIMEOUT {
            sleep(pause).await;
            pause = max_pause.min(2 * pause);
            outcome = self.attempt(request.clone()).await;
        }
        outcome
    }
}

impl Service {
    async fn attempt(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = self.send(request).await?;
        self.has_answered.store(true, Ordering::Relaxed);
        if let Some(region) = hinted_region(&response) {
            *self.connector.region_hint.lock() = Some(region.into());
        }
        Ok(response.map(fail_if_stalled))
    }

    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let bytes = request.body().content_length() as u64;
        let [usual, longest] =
            [USUAL_UPLOAD_BYTES_PER_S, MIN_UPLOAD_BYTES_PER_S].map(|rate| Duration::from_secs(bytes / rate));
        if !usual.is_zero()
            && !self.is_slow.load(Ordering::Relaxed)
            && let Ok(outcome) =
                within(BUCKET_SILENCE_TIMEOUT + usual, self.client.execute(request.clone())).await
        {
            return outcome;
        }
        let began = Instant::now();
        let response = within(BUCKET_SILENCE_TIMEOUT + longest, self.client.execute(request)).await??;
        if !usual.is_zero() {
            self.is_slow.store(began.elapsed() > usual, Ordering::Relaxed);
        }
        Ok(response)
    }

    fn should_repeat(&self, outcome: &Result<HttpResponse, HttpError>) -> bool {
        let may_pass = match outcome {
            Ok(response) => matches!(response.status().as_u16(), 408 | 429 | 500 | 502..=504),
            // A server that has never answered is more likely a mistyped URL.
            Err(_) => self.has_answered.load(Ordering::Relaxed),
        };
        may_pass && self.connector.retries == Retries::Patient
    }
}

fn hinted_region(response: &HttpResponse) -> Option<&str> {
    let region = response.headers().get("x-amz-bucket-region")?.to_str().ok()?;
    // It becomes part of a host name.
    let is_label = !region.is_empty() && region.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
    (is_label && matches!(response.status().as_u16(), 301 | 400)).then_some(region)
}

fn fail_if_stalled(body: HttpResponseBody) -> HttpResponseBody {
    HttpResponseBody::new(StreamBody::new(stream::try_unfold(body, |mut body| async move {
        let frame = within(BUCKET_SILENCE_TIMEOUT, body.frame()).await?.transpose()?;
        Ok::<_, HttpError>(frame.map(|frame| (frame, body)))
    })))
}

async fn within<T>(limit: Duration, work: impl Future<Output = T>) -> Result<T, HttpError> {
    timeout(limit, work).await.map_err(|_| {
        HttpError::new(
            HttpErrorKind::Timeout,
            io::Error::other(format!("timed out after {} s", limit.as_secs())),
        )
    })
}

/// BUG-1901. The clock is simulated.
#[cfg(test)]
mod tests {
    use super::*;

    /// Takes 1 Mbit/s, and until it recovers answers with `failure`, or refuses to connect if that is None.
    #[derive(Debug)]
    struct Server {
        recovers: Instant,
        failure: Option<u16>,
        delay: Duration,
    }

    #[async_trait::async_trait]
    impl HttpService for Server {
        async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
            let bytes = request.body().content_length() as u64;
            sleep(self.delay + Duration::from_micros(8 * bytes)).await;
            let mut response = HttpResponse::new(String::from("body").into());
            if bytes > 0 && Instant::now() < self.recovers {
                let refusal = || HttpError::new(HttpErrorKind::Connect, io::Error::other("refused"));
                *response.status_mut() = self.failure.ok_or_else(refusal)?.try_into().unwrap();
            }
            Ok(response)
        }
    }

    fn client(retries: Retries, failure: Option<u16>, failing_s: u64, delay_s: u64) -> HttpClient {
        let (recovers, delay) =
            (Instant::now() + Duration::from_secs(failing_s), Duration::from_secs(delay_s));
        Connector { retries, region_hint: Arc::default() }.wrap(HttpClient::new(Server {
            recovers,
            failure,
            delay,
        }))
    }

    async fn put(client: &HttpClient, bytes: usize) -> Result<u16, String> {
        let response = client.execute(HttpRequest::new(vec![0; bytes].into())).await;
        response.map(|it| it.status().as_u16()).map_err(|error| error.to_string())
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_upload_may_be_slow_but_a_hung_request_times_out() {
        assert_eq!(put(&client(Retries::Brief, None, 0, 0), 32 << 20).await, Ok(200));
        assert!(put(&client(Retries::Brief, None, 0, 60), 1).await.unwrap_err().contains("timed out"));
    }

    /// Never answers its first request.
    #[derive(Debug, Default)]
    struct Forgetful(AtomicBool);

    #[async_trait::async_trait]
    impl HttpService for Forgetful {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            if !self.0.swap(true, Ordering::Relaxed) {
                std::future::pending::<()>().await;
            }
            Ok(HttpResponse::new(String::new().into()))
        }
    }

    /// BUG-3349.
    #[tokio::test(start_paused = true)]
    async fn a_large_upload_whose_answer_is_lost_is_repeated_after_about_a_minute() {
        let connector = Connector { retries: Retries::Brief, region_hint: Arc::default() };
        let client = connector.wrap(HttpClient::new(Forgetful::default()));
        assert_eq!(timeout(Duration::from_secs(70), put(&client, 32 << 20)).await, Ok(Ok(200)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_download_may_be_slow_but_may_not_stall() {
        for (pause_s, is_whole) in [(20, true), (60, false)] {
            let frames = stream::unfold(0, move |sent| async move {
                sleep(Duration::from_secs(pause_s)).await;
                let frame = HttpResponseBody::from(String::from("x")).frame().await?;
                (sent < 10).then_some((frame, sent + 1))
            });
            let body = fail_if_stalled(HttpResponseBody::new(StreamBody::new(frames)));
            assert_eq!(body.bytes().await.ok().map(|it| it.len()), is_whole.then_some(10));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_restore_waits_out_an_outage_but_not_a_mistake() {
        assert_eq!(put(&client(Retries::Patient, Some(503), 60, 0), 1).await, Ok(200));
        assert_eq!(put(&client(Retries::Patient, Some(503), 3600, 0), 1).await, Ok(503));
        assert_eq!(put(&client(Retries::Patient, Some(403), 60, 0), 1).await, Ok(403));
        assert_eq!(put(&client(Retries::Brief, Some(503), 60, 0), 1).await, Ok(503));
        let cut_off = client(Retries::Patient, None, 60, 0);
        assert!(put(&cut_off, 1).await.is_err());
        // The server answers any empty request, and so shows that it exists.
        assert_eq!([put(&cut_off, 0).await, put(&cut_off, 1).await], [Ok(200), Ok(200)]);
    }
}
