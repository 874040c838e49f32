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
use futures::FutureExt;
use kafka_protocol::messages::ProduceRequest;
use sennit_gateway::{Loan, MAX_CREDIT, Meter, Passage, Permit, Traffic};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use crate::frame::{Answer, Request};

/// A throttled producer has so many requests read ahead. Only those with `acks=0` wait there for long.
pub const MAX_THROTTLED_REQUESTS: usize = 8;

/// Closing with requests unread resets the connection, which can take the last answers along. This is time enough to read them.
const LINGER: Duration = Duration::from_secs(1);

/// A fetch that has not had its turn by now is answered with no records. Some clients wait only 10 s for an answer.
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// An answer has no more than this part of a second's quota, unless that is less than one batch.
const ANSWERS_PER_SECOND: u64 = 10;

/// What one connection's held answers owe.
#[derive(Clone, Default)]
pub struct Arrears(Rc<Cell<usize>>);

pub enum Admission {
    Paid,
    Lent(Loan),
    Refused,
}

impl Arrears {
    pub fn is_empty(&self) -> bool {
        self.0.get() == 0
    }

    /// For a `Produce`. One connection gets only half of its token's credit, so that its flood closes no other.
    pub async fn admit(&self, meter: &Meter, request: &mut Request) -> Result<Admission> {
        let bytes = request.body_bytes();
        let (admission, pause) = if !meter.is_throttled(Traffic::Appends) {
            (Admission::Paid, meter.charge(Traffic::Appends, bytes))
        } else if request.decode::<ProduceRequest>()?.acks == 0 {
            // It awaits no answer and repeats nothing, so only its records can wait.
            (Admission::Paid, meter.admit(Traffic::Appends, bytes).await)
        } else if meter.cost(Traffic::Appends, self.0.get()) <= MAX_CREDIT / 2
            && let Some(loan) = meter.lend(bytes)
        {
            self.0.set(self.0.get() + bytes);
            (Admission::Lent(loan), meter.cost(Traffic::Appends, bytes))
        } else {
            (Admission::Refused, Duration::ZERO)
        };
        request.throttle_time_ms = in_ms(pause);
        Ok(admission)
    }

    /// Keeps an answer until its loan is repaid. The request's memory is freed as soon as its records are stored.
    pub fn hold(&self, answer: Answer, permit: Permit, loan: Loan) -> Answer {
        let (storing, stored) = answer.inspect(move |_| drop(permit)).remote_handle();
        spawn_local(storing);
        let (owed, bytes) = (self.0.clone(), loan.bytes());
        let held = async move {
            let (frame, ()) = tokio::join!(stored, loan.repay());
            owed.set(owed.get() - bytes);
            frame
        };
        held.boxed_local()
    }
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
