//! Programs have no timers, so they rest for **turns**, which their world gives.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Poll, Waker};

#[derive(Clone, Default)]
pub struct Turns(Rc<RefCell<State>>);

#[derive(Default)]
struct State {
    turn: u64,
    /// The faults are over, and rests are short.
    is_closed: bool,
    resting: Vec<Waker>,
}

impl Turns {
    pub fn begin_next(&self) {
        let state = &mut *self.0.borrow_mut();
        state.turn += if state.is_closed { 100 } else { 1 };
        state.resting.drain(..).for_each(Waker::wake);
    }

    pub fn close(&self) {
        self.0.borrow_mut().is_closed = true;
    }

    pub fn is_closed(&self) -> bool {
        self.0.borrow().is_closed
    }

    /// Returns whether to go on.
    pub async fn rest(&self, turns: u64) -> bool {
        let until = self.0.borrow().turn + turns;
        poll_fn(|context| {
            let mut state = self.0.borrow_mut();
            state.resting.push(context.waker().clone());
            if state.turn < until { Poll::Pending } else { Poll::Ready(!state.is_closed) }
        })
        .await
    }
}

/// None if its `patience` ended first, and it dropped the call.
pub async fn cancel_after<T>(call: impl Future<Output = T>, patience: impl Future) -> Option<T> {
    let (mut call, mut patience) = (pin!(call), pin!(patience));
    poll_fn(|context| match call.as_mut().poll(context) {
        Poll::Ready(output) => Poll::Ready(Some(output)),
        Poll::Pending => patience.as_mut().poll(context).map(|_| None),
    })
    .await
}
