//! What a read has taken from the SDK, kept until the next read so that it can be put back.
//!
//! Python runs a signal's handler as a native call returns. If that raises, the call's result is dropped. So the package's
//! `batch` and `__next__` catch any such exception and put the result back, and the next read gives it again.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use pyo3::prelude::*;
use sennit::machine::TRIM_LEASE;
use sennit::{Shard, Stamp};

use crate::task::Task;
use crate::value::Entry;

/// Numbers the reads of a reader or a member. Only the last can be put back, since another thread may have read after a timeout.
#[derive(Default)]
pub struct Reads(AtomicU64);

impl Reads {
    pub fn number(&self, mut task: Task) -> Task {
        task.number = self.0.fetch_add(1, Relaxed) + 1;
        task
    }

    pub fn is_last(&self, task: &Task) -> bool {
        task.number == self.0.load(Relaxed)
    }
}

/// An error counts as one item.
pub struct Handout<E> {
    outcome: Result<Vec<Py<Entry>>, E>,
    /// How many items have been given, and how many had been when the last read began.
    given: usize,
    given_before: usize,
    /// When its entries were last known not to be trimmed.
    pub vouched_at: Instant,
}

impl<E> Default for Handout<E> {
    fn default() -> Self {
        Self { outcome: Ok(Vec::new()), given: 0, given_before: 0, vouched_at: Instant::now() }
    }
}

impl<E: Clone> Handout<E> {
    pub fn new(outcome: Option<Result<Vec<sennit::Entry>, E>>, client: &sennit::Client) -> PyResult<Self> {
        let convert = |entries: Vec<_>| {
            Python::attach(|py| {
                entries
                    .iter()
                    .map(|entry| Py::new(py, Entry::new(py, entry, client)))
                    .collect::<PyResult<_>>()
            })
        };
        let outcome = match outcome {
            Some(Err(error)) => Err(error),
            Some(Ok(entries)) => Ok(convert(entries)?),
            None => Ok(Vec::new()),
        };
        Ok(Self { outcome, ..Self::default() })
    }

    pub fn begin_read(&mut self) {
        self.given_before = self.given;
    }

    /// Undoes the last read.
    pub fn put_back(&mut self) {
        self.given = self.given_before;
    }

    pub fn has_more(&self) -> bool {
        self.given < self.outcome.as_ref().map_or(1, Vec::len)
    }

    pub fn is_error(&self) -> bool {
        self.outcome.is_err()
    }

    /// The entries that are left, on each shard that is being read, if they must be checked for trims before they are given.
    pub fn unvouched(&self, is_read: impl Fn(Shard) -> bool) -> Option<Vec<(Shard, Stamp)>> {
        let left = self.outcome.as_ref().ok()?.get(self.given..).filter(|it| !it.is_empty())?;
        let copies =
            left.iter().map(Py::get).flat_map(|it| it.shards.iter().map(|shard| (Shard(*shard), it.stamp)));
        (self.vouched_at.elapsed() >= TRIM_LEASE)
            .then(|| copies.filter(|(shard, _)| is_read(*shard)).collect())
    }

    /// The stamps of the entries that have been given, or were before the last read, unless nothing else is left.
    pub fn given_in_part(&self, omits_last_read: bool) -> Option<impl Iterator<Item = Stamp>> {
        let given = if omits_last_read { self.given_before } else { self.given };
        let stamps = self.outcome.iter().flatten().take(given).map(|entry| entry.get().stamp);
        (given < self.outcome.as_ref().map_or(1, Vec::len)).then_some(stamps)
    }

    /// At least one entry, unless there are none left.
    pub fn give(&mut self, limit: usize) -> Result<Vec<Py<Entry>>, E> {
        let entries = self.outcome.as_ref().map_err(E::clone).inspect_err(|_| self.given = 1)?;
        let next = entries[self.given..].iter().take(limit.max(1));
        self.given += next.len();
        Ok(Python::attach(|py| next.map(|entry| entry.clone_ref(py)).collect()))
    }
}
