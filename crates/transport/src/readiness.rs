//! Remembers that some sockets were all pending, so that they need not be polled again until one of them wakes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Wake, Waker};

use futures::task::AtomicWaker;

#[derive(Default)]
pub struct Readiness {
    is_pending: AtomicBool,
    task: AtomicWaker,
}

impl Readiness {
    /// The waker to poll the sockets with, unless they are still pending. Either way, their next wake reaches the task.
    /// If one is then not pending, the caller must [reset](Self::reset) this.
    pub fn begin_poll(self: &Arc<Self>, cx: &Context) -> Option<Waker> {
        self.task.register(cx.waker());
        let was_pending = self.is_pending.swap(true, Ordering::AcqRel);
        (!was_pending).then(|| self.clone().into())
    }

    pub fn reset(&self) {
        self.is_pending.store(false, Ordering::Release);
    }
}

impl Wake for Readiness {
    fn wake(self: Arc<Self>) {
        self.reset();
        self.task.wake();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wake_reaches_the_task_that_polled_last_and_allows_one_more_poll() {
        let (sockets, task) = (Arc::<Readiness>::default(), Arc::<Readiness>::default());
        let nobody = Context::from_waker(Waker::noop());
        let (socket_waker, task_waker) =
            (sockets.begin_poll(&nobody).unwrap(), task.begin_poll(&nobody).unwrap());
        assert!(sockets.begin_poll(&Context::from_waker(&task_waker)).is_none());
        socket_waker.wake();
        assert!(task.begin_poll(&nobody).is_some());
        assert!(sockets.begin_poll(&nobody).is_some());
        assert!(sockets.begin_poll(&nobody).is_none());
    }
}
