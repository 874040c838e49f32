//! Tokens take turns on a gateway's thread, and within a token, its connections share each turn by what they cost.
//!
//! The runtime gives each connection a turn, which lasts while it has requests to read. A token with many busy connections
//! would so keep another's waiting for seconds, at each step of a request. See journal/781.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::{Duration, Instant};

use sennit_wire::Principal;
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::fair_lock::{FairLock, Flow};

/// Once a token's connections have had this much of the thread, all else that is ready runs first.
const TURN: Duration = Duration::from_millis(5);

thread_local! {
    static TURNS: RefCell<BTreeMap<Principal, Rc<Turn>>> = RefCell::default();
    /// The tickets of the connections that are waiting for a turn, and the next to be given.
    static WAITING: RefCell<(BTreeSet<u64>, u64)> = RefCell::default();
}

#[derive(Default)]
struct Turn {
    spent: Cell<Duration>,
    /// The connections that wait for the token's next turn.
    queue: FairLock,
}

/// A connection has one from when it is denied a turn until it runs.
struct Ticket(u64);

impl Ticket {
    fn take() -> Self {
        WAITING.with_borrow_mut(|(tickets, next)| {
            tickets.insert(*next);
            *next += 1;
            Self(*next - 1)
        })
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        // A task may be dropped as its thread ends.
        WAITING.try_with(|waiting| waiting.borrow_mut().0.remove(&self.0)).ok();
    }
}

impl Turn {
    fn of(principal: Principal) -> Rc<Self> {
        TURNS.with_borrow_mut(|turns| turns.entry(principal).or_default().clone())
    }

    fn is_over(&self) -> bool {
        self.spent.get() >= TURN
    }

    async fn await_next(&self, flow: Flow, cost: Duration) {
        let _ticket = Ticket::take();
        let _first = self.queue.lock(flow, cost.as_micros() as usize).await;
        if self.is_over() {
            yield_now().await;
            self.spent.set(Duration::ZERO);
        }
    }
}

/// Does a connection's work in the turns of its token, once it has shown one.
pub async fn take_turns<T>(principal: impl Fn() -> Option<Principal>, work: impl Future<Output = T>) -> T {
    // Its last few stretches, each counting for less than the next, since cheap steps come between costly ones.
    let (mut work, flow, mut recent_cost) = (pin!(work), Flow::new(), Duration::ZERO);
    loop {
        let stretch = poll_fn(|cx| match principal().map(Turn::of) {
            None => work.as_mut().poll(cx).map(Ok),
            Some(turn) if turn.is_over() => Poll::Ready(Err(turn)),
            Some(turn) => {
                let began = Instant::now();
                let progress = work.as_mut().poll(cx);
                let cost = began.elapsed();
                turn.spent.set(turn.spent.get() + cost);
                recent_cost = recent_cost * 3 / 4 + cost;
                progress.map(Ok)
            }
        });
        match stretch.await {
            Ok(outcome) => return outcome,
            Err(turn) => turn.await_next(flow, recent_cost).await,
        }
    }
}

/// Waits until each connection that has work now has run.
pub(crate) async fn let_all_run() {
    // The first lets the runtime find the sockets that are ready, and the second goes behind their tasks.
    yield_now().await;
    yield_now().await;
    let later = WAITING.with_borrow(|(_, next)| *next);
    while WAITING.with_borrow(|(tickets, _)| tickets.first().is_some_and(|oldest| *oldest < later)) {
        sleep(TURN).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::task::{LocalSet, spawn_local};

    use super::*;

    /// BUG-3800.
    #[tokio::test]
    async fn a_token_gets_no_more_turns_for_having_more_connections() {
        const STEPS: usize = 4;
        let order = Rc::new(RefCell::new(Vec::new()));
        let connect = |token| {
            let order = order.clone();
            spawn_local(take_turns(move || Some(Principal(token)), async move {
                for _ in 0..STEPS {
                    order.borrow_mut().push(token);
                    std::thread::sleep(TURN);
                    yield_now().await;
                }
            }))
        };
        LocalSet::new()
            .run_until(async { join_all([7; 16].into_iter().chain([8]).map(connect)).await })
            .await;
        let order = order.take();
        assert_eq!(order.len(), 17 * STEPS);
        assert!(order.iter().rposition(|token| *token == 8) < Some(3 * STEPS), "{order:?}");
    }

    #[tokio::test]
    async fn a_cheap_connection_does_not_wait_for_each_costly_one_of_its_token() {
        let order = Rc::new(RefCell::new(Vec::new()));
        let connect = |cost: Duration| {
            let order = order.clone();
            spawn_local(take_turns(|| Some(Principal::UNLIMITED), async move {
                for _ in 0..4 {
                    order.borrow_mut().push(cost);
                    std::thread::sleep(cost);
                    yield_now().await;
                }
            }))
        };
        let costs = [2 * TURN; 16].into_iter().chain([Duration::ZERO]);
        LocalSet::new().run_until(async { join_all(costs.map(connect)).await }).await;
        let order = order.take();
        // Nothing is known of its cost before its first step. In plain turns, each later one would wait for all 16.
        let cheap = Vec::from_iter((0..order.len()).filter(|place| order[*place].is_zero()));
        assert!(cheap[3] - cheap[0] < 3 * 8, "{order:?}");
    }
}
