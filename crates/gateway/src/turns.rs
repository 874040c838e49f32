//! Tokens take turns on a gateway's thread.
//!
//! The runtime gives each connection a turn, which lasts while it has requests to read. A token with many busy connections
//! would so keep another's waiting for seconds, at each step of a request.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::{Duration, Instant};

use sennit_wire::Principal;
use tokio::sync::Mutex;
use tokio::task::yield_now;

/// Once a token's connections have had this much of the thread, all else that is ready runs first.
const TURN: Duration = Duration::from_millis(5);

thread_local! {
    static TURNS: RefCell<BTreeMap<Principal, Rc<Turn>>> = RefCell::default();
}

#[derive(Default)]
struct Turn {
    spent: Cell<Duration>,
    /// The connections that wait for the token's next turn.
    queue: Mutex<()>,
}

impl Turn {
    fn of(principal: Principal) -> Rc<Self> {
        TURNS.with_borrow_mut(|turns| turns.entry(principal).or_default().clone())
    }

    fn is_over(&self) -> bool {
        self.spent.get() >= TURN
    }

    async fn await_next(&self) {
        let _first = self.queue.lock().await;
        if self.is_over() {
            yield_now().await;
            self.spent.set(Duration::ZERO);
        }
    }
}

/// Does a connection's work in the turns of its token, once it has shown one.
pub async fn take_turns<T>(principal: impl Fn() -> Option<Principal>, work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    loop {
        let stretch =
            poll_fn(|cx| match principal().filter(|it| *it != Principal::UNLIMITED).map(Turn::of) {
                None => work.as_mut().poll(cx).map(Ok),
                Some(turn) if turn.is_over() => Poll::Ready(Err(turn)),
                Some(turn) => {
                    let began = Instant::now();
                    let progress = work.as_mut().poll(cx);
                    turn.spent.set(turn.spent.get() + began.elapsed());
                    progress.map(Ok)
                }
            });
        match stretch.await {
            Ok(outcome) => return outcome,
            Err(turn) => turn.await_next().await,
        }
    }
}

/// Waits until each connection that has work now has run.
pub(crate) async fn let_all_run() {
    // The first lets the runtime find the sockets that are ready, and the second goes behind their tasks.
    yield_now().await;
    yield_now().await;
    for turn in TURNS.with_borrow(|turns| Vec::from_iter(turns.values().cloned())) {
        drop(turn.queue.lock().await);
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
}
