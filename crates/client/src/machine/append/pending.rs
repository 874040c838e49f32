//! An append's outcome, shared by all the entries of its batch so that none needs one of its own.

use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use sennit_wire::{Anchor, RunOffset, Stamp};

use crate::{AppendError, KeyedError};

/// The stamp of a batch's first entry, its anchor, and the head's signature of that.
pub type BatchOutcome = Result<(Stamp, Anchor, Option<u64>), AppendError>;

#[derive(Debug, Default)]
pub struct Completion {
    outcome: OnceLock<BatchOutcome>,
    /// In place of that, if its entries were placed again.
    each: OnceLock<Vec<Result<Stamp, AppendError>>>,
    waiting: Mutex<Vec<Waker>>,
    /// A run's, if it came before the outcome.
    pub(super) run_offset: OnceLock<Box<RunOffset>>,
}

impl Completion {
    pub fn complete_each(&self, outcomes: Vec<Result<Stamp, AppendError>>, wakers: &mut Vec<Waker>) {
        self.each.set(outcomes).expect("an append is settled once");
        wakers.append(&mut self.waiting.lock());
    }

    pub fn complete(&self, outcome: BatchOutcome, wakers: &mut Vec<Waker>) {
        self.outcome.set(outcome).expect("an append is settled once");
        wakers.append(&mut self.waiting.lock());
    }
}

/// An append that has been submitted. It goes ahead, and its stamp joins its session's context, whether or not
/// this is awaited or kept.
#[derive(Debug)]
pub struct Pending {
    completion: Arc<Completion>,
    /// The entry's place in its batch.
    place: u32,
    /// Where in the completion's list this one's waker is.
    waker: Option<u32>,
}

impl Pending {
    #[inline]
    pub(in crate::machine) fn new(completion: &Arc<Completion>, place: u32) -> Self {
        Self { completion: completion.clone(), place, waker: None }
    }

    /// Another handle on the same outcome.
    pub(super) fn watch(&self) -> Self {
        Self::new(&self.completion, self.place)
    }

    pub(crate) fn failed(error: impl Into<AppendError>) -> Self {
        Self::new(&Arc::new(Completion { outcome: Err(error.into()).into(), ..Completion::default() }), 0)
    }

    pub(super) fn run_offset(&self) -> Option<RunOffset> {
        self.completion.run_offset.get().map(|offset| **offset)
    }

    /// The outcome, if it is known.
    #[inline]
    pub fn try_result(&self) -> Option<Result<Stamp, AppendError>> {
        match self.completion.outcome.get() {
            Some(outcome) => Some(outcome.map(|(first, ..)| first.plus(self.place.into()))),
            None => Some(self.completion.each.get()?[self.place as usize]),
        }
    }
}

impl Future for Pending {
    type Output = Result<Stamp, AppendError>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let this = self.get_mut();
        if let Some(outcome) = this.try_result() {
            return Poll::Ready(outcome);
        }
        let mut waiting = this.completion.waiting.lock();
        // The completion may have been set, and its list emptied, since the look above.
        if let Some(outcome) = this.try_result() {
            return Poll::Ready(outcome);
        }
        match this.waker {
            Some(place) => waiting[place as usize].clone_from(context.waker()),
            None => {
                this.waker = Some(waiting.len() as u32);
                waiting.push(context.waker().clone());
            }
        }
        Poll::Pending
    }
}

/// A keyed append that has been submitted. It goes ahead whether or not this is awaited or kept.
#[derive(Debug)]
pub struct KeyedPending(pub(crate) Pending);

impl KeyedPending {
    /// The outcome, if it is known.
    pub fn try_result(&self) -> Option<Result<Stamp, KeyedError>> {
        Some(self.0.try_result()?.map_err(KeyedError::of_attempt))
    }
}

impl Future for KeyedPending {
    type Output = Result<Stamp, KeyedError>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.get_mut().0).poll(context).map_err(KeyedError::of_attempt)
    }
}
