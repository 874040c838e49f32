# BUG-319: Ctrl-C in a Python read dropped a whole batch

Date: 2027-01-02. Severity: critical. Status: fixed.

**How it showed.** After 14 interrupts, a reader had given 45,056 fewer than its 500,000 entries, and a member committed past 18,096.

**The cause.** Python runs a signal's handler as a native call returns, and drops the call's result if the handler raises. The reader had moved by then. An error could be dropped in the same way,
so that a trimmed read seemed to have reached its end. So could a piece of a snapshot, whose checksum is taken before that.

**The fix.** A reader or member keeps what its last read took (`python/src/handout.rs`). The package's `batch` and `__next__` put that back on any exception but the read's own, in asyncio too.
The next read gives it again, and the bookmark stays before it. A commit meanwhile fails with `Replaced`. A snapshot's reader refuses to go on after any exception.

**The tests.** The first four in `python/tests/test_interrupts.py`, and `test_an_interrupted_load_of_a_snapshot_does_not_go_on_without_a_piece`. They raise at the exact moment, from a profile hook.
Each failed before the fix.

**The cost.** Each read copies a bookmark, and the last batch stays in memory until the next read. The speed was not measured.

**What is left.** An interrupt that Python raises in the caller's own frame, even just as the read returns, is the caller's: it must rewind, or resume from a bookmark that it saved.

**Review.** In an independent review, a reader had each of 6,000 entries once, through 19,029 interrupts by real signals and 953 resumptions from its bookmark. Members held too ([BUG-318](bug-318-a-member-did-not-go-back-after-its-own-errors.md)).
A snapshot's writer had the same fault ([BUG-485](bug-485-an-interrupted-write-was-repeated.md)). By reading, a signal's handler that itself raises a `SennitError` is taken for the read's own error, and nothing is put back.
