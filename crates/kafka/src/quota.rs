//! Holding a client to its token's [quotas](sennit_gateway::Meter), as in Kafka's KIP-219.
//!
//! Each answer says for how long the token is over its quota. A client that does not pause for that long finds that its
//! next answer waits. Its records do not, since it might die meanwhile. Nor may they wait in the socket, behind answers that are
//! held. So a connection that can be lent no more takes no further request, and closes after its answers. Its client sends the
//! rest again, in order, which no error code would ensure.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::FutureExt;
use kafka_protocol::messages::ProduceRequest;
use sennit_gateway::{Loan, MAX_CREDIT, Meter, Passage, Permit, Traffic};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use crate::frame::{Answer, Frame, Request};

/// A throttled producer has so many requests read ahead. Only those with `acks=0` wait there for long.
pub const MAX_THROTTLED_REQUESTS: usize = 8;

/// Most clients have no more requests in flight. Those are lent far more, since each closing costs their client a retry.
const USUAL_WINDOW: usize = 5;
const WINDOWS_CREDIT: Duration = Duration::from_secs(300);

/// A client that gave up on a held answer would store its records again. Some wait only 10 s.
const MAX_HOLD: Duration = Duration::from_secs(9);

/// Closing with requests unread resets the connection, which can take the last answers along. This is time enough to read them.
const LINGER: Duration = Duration::from_secs(1);

/// A fetch that has not had its turn by now is answered with no records. Some clients wait only 10 s for an answer.
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// An answer has no more than this part of a second's quota, unless that is less than one batch.
const ANSWERS_PER_SECOND: u64 = 10;

/// How many loans one connection has yet to repay, and their bytes.
#[derive(Clone, Default)]
pub struct Arrears(Rc<Cell<(usize, usize)>>);

pub enum Admission {
    Paid,
    Lent(Debt),
    Refused,
}

/// A loan, and the version of the request that took it.
pub struct Debt(Loan, i16);

impl Arrears {
    pub fn is_empty(&self) -> bool {
        self.0.get().0 == 0
    }

    /// For a `Produce`.
    pub async fn admit(&self, meter: &Meter, request: &mut Request) -> Result<Admission> {
        let (bytes, (loans, lent_bytes)) = (request.body_bytes(), self.0.get());
        let credit = match loans < USUAL_WINDOW {
            true => Some(WINDOWS_CREDIT),
            false => (meter.cost(Traffic::Appends, lent_bytes) <= MAX_CREDIT / 2).then_some(MAX_CREDIT),
        };
        let (admission, pause) = if !meter.is_throttled(Traffic::Appends) {
            (Admission::Paid, meter.charge(Traffic::Appends, bytes))
        } else if request.decode::<ProduceRequest>()?.acks == 0 {
            // It awaits no answer and repeats nothing, so only its records can wait.
            (Admission::Paid, meter.admit(Traffic::Appends, bytes).await)
        } else if let Some(loan) = credit.and_then(|credit| meter.lend(bytes, credit)) {
            self.0.set((loans + 1, lent_bytes + bytes));
            (Admission::Lent(Debt(loan, request.version())), meter.cost(Traffic::Appends, bytes))
        } else {
            (Admission::Refused, Duration::ZERO)
        };
        request.throttle_time_ms = in_ms(pause);
        Ok(admission)
    }

    /// Keeps an answer until its loan is repaid, or else has it ask for a pause until the token's loans are. The request's
    /// memory is freed as soon as its records are stored.
    pub fn hold(&self, meter: &Meter, answer: Answer, permit: Permit, Debt(loan, version): Debt) -> Answer {
        let (storing, stored) = answer.inspect(move |_| drop(permit)).remote_handle();
        spawn_local(storing);
        let (owed, bytes, meter) = (self.0.clone(), loan.bytes(), meter.clone());
        let repaying = spawn_local(async move {
            loan.repay().await;
            owed.update(|(loans, lent_bytes)| (loans - 1, lent_bytes - bytes));
        });
        let repaid = timeout(MAX_HOLD, repaying);
        let held = async move {
            let (frame, repaid) = tokio::join!(stored, repaid);
            frame
                .map(|frame| if repaid.is_ok() { frame } else { with_pause(frame, version, meter.backlog()) })
        };
        held.boxed_local()
    }
}

/// Replaces the `throttle_time_ms` that ends the answer to a `Produce`. From version 9 on, an empty list of tags follows it.
fn with_pause(mut frame: Frame, version: i16, pause: Duration) -> Frame {
    let last = frame.pieces.pop().expect("an answer has a piece");
    let end = last.len() - usize::from(version >= 9);
    let pause = Bytes::copy_from_slice(&in_ms(pause).to_be_bytes());
    frame.pieces.extend(
        [last.slice(..end - pause.len()), pause, last.slice(end..)].into_iter().filter(|it| !it.is_empty()),
    );
    frame
}

/// Waits until a connection that was turned away may close. Its client counts each closing as a failure, so it must not meet another at once.
pub async fn await_closing(meter: &Meter) {
    tokio::join!(sleep(LINGER), timeout(MAX_CREDIT / 2, meter.admit(Traffic::Appends, 0))).1.ok();
}

/// Waits for a fetch's turn, and says how many bytes of records it may have.
pub async fn await_fetch(meter: &Meter, ready_bytes: usize) -> (Option<Passage<'_>>, usize) {
    let Some(bytes_per_s) = meter.quota(Traffic::Reads) else { return (None, usize::MAX) };
    let most_bytes = (bytes_per_s / ANSWERS_PER_SECOND) as usize;
    match timeout(FETCH_TIMEOUT, meter.passage(Traffic::Reads, ready_bytes.min(most_bytes))).await {
        Ok(passage) => (Some(passage), most_bytes),
        Err(_) => (None, 0),
    }
}

/// For `throttle_time_ms`.
pub fn in_ms(time: Duration) -> i32 {
    time.as_micros().div_ceil(1000).try_into().unwrap_or(i32::MAX)
}
