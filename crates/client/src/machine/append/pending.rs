//! An append's outcome, shared by all the entries of its batch so that none needs one of its own.

use std::collections::BTreeMap;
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
    each: OnceLock<Vec<OnceLock<Result<Stamp, AppendError>>>>,
    /// By their entries' places, and then by when they came.
    waiting: Mutex<BTreeMap<(u32, u32), Waker>>,
    /// A run's, if it came before the outcome, and where its shard's offsets began then.
    pub(super) run_offset: OnceLock<Box<(RunOffset, Option<u64>)>>,
}

/// Where one entry of a batch that was placed again gets its outcome.
pub struct EntryOutcome {
    completion: Arc<Completion>,
    place: u32,
}

impl EntryOutcome {
    pub fn complete(&self, outcome: Result<Stamp, AppendError>, wakers: &mut Vec<Waker>) {
        let each = self.completion.each.get().expect("it has been split");
        each[self.place as usize].set(outcome).expect("an append is settled once");
        let waiting = self.completion.waiting.lock();
        wakers.extend(waiting.range((self.place, 0)..(self.place + 1, 0)).map(|(_, waker)| waker.clone()));
    }
}

impl Completion {
    /// Lets each of the batch's entries have an outcome of its own, in its own time.
    pub fn split(self: &Arc<Self>, entries: u32) -> impl Iterator<Item = EntryOutcome> {
        self.each.set(vec![OnceLock::new(); entries as usize]).expect("an append is settled once");
        (0..entries).map(|place| EntryOutcome { completion: self.clone(), place })
    }

    pub fn complete(&self, outcome: BatchOutcome, wakers: &mut Vec<Waker>) {
        self.outcome.set(outcome).expect("an append is settled once");
        wakers.extend(std::mem::take(&mut *self.waiting.lock()).into_values());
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

    pub(super) fn run_offset(&self) -> Option<(RunOffset, Option<u64>)> {
        self.completion.run_offset.get().map(|offset| **offset)
    }

    /// The outcome, if it is known.
    #[inline]
    pub fn try_result(&self) -> Option<Result<Stamp, AppendError>> {
        match self.completion.outcome.get() {
            Some(outcome) => Some(outcome.map(|(first, ..)| first.plus(self.place.into()))),
            None => self.completion.each.get()?[self.place as usize].get().copied(),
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
        let turn = *this.waker.get_or_insert(waiting.len() as u32);
        waiting.insert((this.place, turn), context.waker().clone());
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
