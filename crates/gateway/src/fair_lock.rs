//! A lock whose waiters are served by [fair queueing](FairQueue), so that each connection gets an equal share of the cost.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use sennit_wire::FairQueue;
use tokio::sync::oneshot;

/// Stands for one connection in the queues.
#[derive(Clone, Copy, Default)]
pub(crate) struct Flow(u64);

#[derive(Clone, Default)]
pub(crate) struct FairLock(Arc<Mutex<Option<Waiters>>>);

/// A lock has this while it is held.
type Waiters = FairQueue<oneshot::Sender<FairGuard>>;

/// Dropping it passes the lock on.
pub(crate) struct FairGuard(Option<FairLock>);

impl Flow {
    pub fn new() -> Self {
        static LAST: AtomicU64 = AtomicU64::new(0);
        Self(LAST.fetch_add(1, Ordering::Relaxed) + 1)
    }
}

impl FairLock {
    pub fn is_held(&self) -> bool {
        self.0.lock().is_some()
    }

    /// It is safe to cancel.
    pub async fn lock(&self, flow: Flow, cost: usize) -> FairGuard {
        let granted = match &mut *self.0.lock() {
            Some(waiters) => {
                let (grant, granted) = oneshot::channel();
                waiters.push(flow.0, cost, grant);
                granted
            }
            free => {
                *free = Some(Waiters::default());
                return FairGuard(Some(self.clone()));
            }
        };
        granted.await.expect("a waiter leaves the queue only with the lock")
    }

    fn next_waiter(&self) -> Option<oneshot::Sender<FairGuard>> {
        let mut state = self.0.lock();
        let next = state.as_mut()?.pop();
        if next.is_none() {
            *state = None;
        }
        next
    }
}

impl Drop for FairGuard {
    fn drop(&mut self) {
        let Some(lock) = self.0.take() else { return };
        while let Some(next) = lock.next_waiter()
            && let Err(mut unwanted) = next.send(FairGuard(Some(lock.clone())))
        {
            unwanted.0 = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_cheap_waiter_overtakes_costly_ones_and_a_cancelled_one_holds_nobody_up() {
        let (lock, order) = (FairLock::default(), RefCell::new(Vec::new()));
        let first = lock.lock(Flow::new(), 0).await;
        assert!(lock.lock(Flow::new(), 1).now_or_never().is_none());
        let wait = async |cost| {
            let _guard = lock.lock(Flow::new(), cost).await;
            order.borrow_mut().push(cost);
        };
        tokio::join!(biased; join_all([900, 1000, 10].map(wait)), async { drop(first) });
        assert_eq!((order.take(), lock.is_held()), (vec![10, 900, 1000], false));
    }
}
