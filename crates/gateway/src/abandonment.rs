//! Drops a change whose caller may have given it up.
//!
//! Such a caller repeats its request elsewhere, and goes on. If the first copy then resolved a name or an end, it would delete
//! a later topic, or move a group past later entries. Neither HTTP nor Kafka's protocol dates a request, so the node asks
//! whether it could have missed a hang-up. Appends are [withdrawn](crate::Departure) instead, which settles their outcome.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use sennit::Client;
use sennit::machine::CALLERS_PATIENCE;

use crate::Stalls;

/// The SDK repeats a step's request by itself, so work that is not polled must be dropped too.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A client that the request began is out of touch until its first pongs.
const CONNECTING_TIME: Duration = Duration::from_secs(1);

/// Whether a request's caller may have hung up unheard: the thread has stalled, or the request has outlasted a caller's patience
/// on a node that was cut off meanwhile. `client` gives the token's, unless that has yet to connect.
pub fn may_have_left(stalls: &Stalls, received_at: Instant, client: impl FnOnce() -> Option<Client>) -> bool {
    let age = received_at.elapsed();
    let was_cut_off = || client().is_none_or(|client| client.was_cut_off_within(age - CONNECTING_TIME));
    stalls.may_have_held(received_at) || (age >= CALLERS_PATIENCE && was_cut_off())
}

/// Runs `work`, and asks about its caller before each of its steps. None if the caller has gone, when the earlier steps stand.
pub async fn while_awaited<T>(has_gone: impl Fn() -> bool, work: impl Future<Output = T>) -> Option<T> {
    let (mut work, mut checks) = (pin!(work), tokio::time::interval(CHECK_INTERVAL));
    poll_fn(|context| {
        if has_gone() {
            return Poll::Ready(None);
        }
        while checks.poll_tick(context).is_ready() {}
        work.as_mut().poll(context).map(Some)
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::pending;

    use tokio::task::yield_now;

    use super::*;

    /// BUG-5007.
    #[tokio::test]
    async fn no_step_is_taken_once_the_caller_has_gone() {
        let steps = Cell::new(0);
        let work = async {
            for _ in 0..5 {
                steps.set(steps.get() + 1);
                yield_now().await;
            }
        };
        assert_eq!(while_awaited(|| steps.get() == 2, work).await, None);
        assert_eq!(steps.get(), 2);
        assert_eq!(while_awaited(|| false, async { 7 }).await, Some(7));
    }

    #[tokio::test]
    async fn work_that_nothing_wakes_is_dropped_too() {
        let asked = Cell::new(0);
        let has_gone = || {
            asked.set(asked.get() + 1);
            asked.get() > 2
        };
        assert_eq!(while_awaited(has_gone, pending::<()>()).await, None);
    }
}
