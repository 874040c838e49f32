//! Counts the walks over chunks' entries, and their expansions, so that tests can show who makes them. See journal/662.

use std::cell::Cell;

thread_local! {
    static WALKS: Cell<u64> = const { Cell::new(0) };
    static EXPANSIONS: Cell<u64> = const { Cell::new(0) };
}

/// How many chunks of applications' entries this thread has walked.
pub fn count() -> u64 {
    WALKS.get()
}

#[inline]
pub(crate) fn record() {
    WALKS.set(WALKS.get() + 1);
}

/// How many compressed chunks this thread has expanded.
pub fn expansions() -> u64 {
    EXPANSIONS.get()
}

pub(crate) fn record_expansion() {
    EXPANSIONS.set(EXPANSIONS.get() + 1);
}

/// For a check that only debug builds make.
pub(crate) fn uncounted<T>(check: impl FnOnce() -> T) -> T {
    let (walks, expansions, outcome) = (count(), expansions(), check());
    WALKS.set(walks);
    EXPANSIONS.set(expansions);
    outcome
}
