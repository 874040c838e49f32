//! Holding a caller to its token's [quotas](sennit_gateway::Meter). An append is carried out at once, and its answer waits.
//! The answer to a read is sent slowly. Neither wait counts toward a timeout of the node's.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::body::{Body, Bytes, HttpBody};
use axum::http::Request;
use axum::http::header::CONTENT_LENGTH;
use axum::response::Response;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use hyper::body::{Frame, Incoming, SizeHint};
use sennit_gateway::{Loan, MAX_CREDIT, Meter, Traffic};
use tokio::time::timeout;

use crate::problem::Problem;
use crate::timeouts::{HELD_ANSWER_INTERVAL, HTTP_CALLER_TIMEOUT};

/// No more is charged on the word of `Content-Length`, or a mistaken one could stop the token for hours.
const MAX_PREPAID_BYTES: usize = 4 << 20;

/// An answer passes in pieces of this size, so that the token's other readers get turns.
const PIECE_BYTES: usize = 32 << 10;

/// One request's part in its token's quotas.
pub struct Metering {
    meter: Meter,
    loan: Option<Loan>,
    is_read: bool,
}

impl Metering {
    /// Gives the request's body back, if the token is too far behind its quota.
    pub fn begin(meter: Meter, request: Request<Incoming>) -> Result<(Self, Request<Body>), Incoming> {
        meter.count_requests(1);
        let (path, size) = (request.uri().path(), request.body().size_hint());
        let prepaid_bytes = size.lower().min(MAX_PREPAID_BYTES as u64) as usize;
        // An entry's key, tags and headers are in the query.
        let append_bytes = (path.starts_with("/v1/append") || size.exact() != Some(0))
            .then(|| prepaid_bytes + request.uri().query().map_or(0, str::len));
        let loan = match append_bytes.filter(|bytes| !meter.try_admit(Traffic::Appends, *bytes)) {
            Some(bytes) => match meter.lend(bytes, MAX_CREDIT) {
                None => return Err(request.into_body()),
                loan => loan,
            },
            None => None,
        };
        let is_read = match Vec::from_iter(path.split('/'))[..] {
            [_, "v1", "read" | "follow"] | [_, "v1", "groups", _, "members", _, "read"] => true,
            [_, "v1", "snapshots", _, last] => last == "data",
            _ => false,
        };
        let request = request.map(|body| match size.exact() == Some(prepaid_bytes as u64) {
            true => Body::new(body),
            false => Body::new(Charged { body, meter: meter.clone(), prepaid_bytes }),
        });
        Ok((Self { meter, loan, is_read }, request))
    }

    pub async fn pace(self, response: Response) -> Response {
        if let Some(loan) = self.loan {
            return hold(response, loan).await;
        }
        if !self.is_read || !self.meter.is_counting() || !response.status().is_success() {
            return response;
        }
        response.map(|body| Body::new(Paced { body, meter: self.meter, rest: Bytes::new(), waiting: None }))
    }
}

/// Reads the body first, since a caller that is still sending would see only a broken connection.
pub async fn refuse(body: Incoming) -> Problem {
    let pieces = Body::new(body).into_data_stream().take_while(|piece| std::future::ready(piece.is_ok()));
    timeout(HTTP_CALLER_TIMEOUT, pieces.count()).await.ok();
    Problem::throttled()
}

/// Keeps an answer until its loan is repaid. A long wait begins it with spaces, which JSON allows, so that the node does not seem dead.
async fn hold(response: Response, loan: Loan) -> Response {
    let mut repaid = loan.repay().boxed();
    if timeout(HELD_ANSWER_INTERVAL, &mut repaid).await.is_ok() {
        return response;
    }
    let spaces = stream::unfold(repaid, async |mut repaid| {
        let is_held = timeout(HELD_ANSWER_INTERVAL, &mut repaid).await.is_err();
        is_held.then_some((Ok(Bytes::from_static(b" ")), repaid))
    });
    let (mut head, body) = response.into_parts();
    head.headers.remove(CONTENT_LENGTH);
    Response::from_parts(head, Body::from_stream(spaces.chain(body.into_data_stream())))
}

/// A request's body, which is charged as it is read.
struct Charged {
    body: Incoming,
    meter: Meter,
    prepaid_bytes: usize,
}

impl HttpBody for Charged {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx));
        let bytes = frame.iter().flatten().filter_map(Frame::data_ref).map(Bytes::len).sum::<usize>();
        self.meter.charge(Traffic::Appends, bytes.saturating_sub(self.prepaid_bytes));
        self.prepaid_bytes = self.prepaid_bytes.saturating_sub(bytes);
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// An answer's body, which passes as the quota allows.
struct Paced {
    body: Body,
    meter: Meter,
    /// What is left of the last frame.
    rest: Bytes,
    waiting: Option<BoxFuture<'static, Bytes>>,
}

impl HttpBody for Paced {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        loop {
            if let Some(waiting) = &mut self.waiting {
                let piece = ready!(waiting.poll_unpin(cx));
                self.waiting = None;
                return Poll::Ready(Some(Ok(Frame::data(piece))));
            }
            if self.rest.is_empty() {
                let Some(frame) = ready!(Pin::new(&mut self.body).poll_frame(cx)?) else {
                    return Poll::Ready(None);
                };
                self.rest = frame.into_data().unwrap_or_default();
                continue;
            }
            let most = if self.meter.quota(Traffic::Reads).is_some() { PIECE_BYTES } else { usize::MAX };
            let bytes = self.rest.len().min(most);
            let piece = self.rest.split_to(bytes);
            if self.meter.try_admit(Traffic::Reads, bytes) {
                return Poll::Ready(Some(Ok(Frame::data(piece))));
            }
            let meter = self.meter.clone();
            self.waiting =
                Some(Box::pin(async move { meter.admit(Traffic::Reads, bytes).map(|_| piece).await }));
        }
    }

    /// The server asks only before the first frame.
    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
