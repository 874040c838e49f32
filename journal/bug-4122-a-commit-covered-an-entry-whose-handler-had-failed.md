# BUG-4122: a commit covered an entry on which the application had failed

2027-01-10. Severity: medium. Status: fixed.

**How it showed.** A worker caught an exception from its own code, logged it, and read on. Its next commit covered the failed entry, which no member got again. The manual warned of it, but every example had that shape.

**The cause.** A commit covers all that the member has returned, and the member cannot see an exception in its caller.

**The fix.** `process` and `process_batches` take a handler, and commit only after it succeeds. They rewind if it fails, panics or is cancelled, and go on by themselves after the member's retryable errors. Every example uses them.

**What was considered.** An acknowledgement for each entry, with `commit` covering only those, would make every existing program commit nothing, in silence. So `commit` is unchanged.
A handler that commits for itself would leave the same trap inside it, so it returns its result instead. A plain `commit` after a failed handler fails with `Replaced`.

Python's handlers may be coroutines, so the package calls them itself, between two calls of the SDK that hold the rules. The first of those always rewinds, so no state records that a handler failed.

**The tests.** `testing/sim/tests/sim/group_handlers.rs`, and `test_no_commit_covers_an_entry_whose_handler_failed` in Python.
