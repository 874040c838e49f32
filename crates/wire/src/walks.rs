//! Counts the walks over chunks' entries, so that tests can show who makes them. See journal/662.

use std::cell::Cell;

thread_local! {
    static WALKS: Cell<u64> = const { Cell::new(0) };
}

/// How many chunks of applications' entries this thread has walked.
pub fn count() -> u64 {
    WALKS.get()
}

#[inline]
pub(crate) fn record() {
    WALKS.set(WALKS.get() + 1);
}

/// For a check that only debug builds make.
pub(crate) fn uncounted<T>(check: impl FnOnce() -> T) -> T {
    let (before, outcome) = (count(), check());
    WALKS.set(before);
    outcome
}
