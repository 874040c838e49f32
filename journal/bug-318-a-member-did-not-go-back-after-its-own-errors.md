# BUG-318: A member did not go back after some of its own errors

Date: 2027-01-02. Severity: critical. Status: fixed.

**How it showed.** An application that discarded its work after an error, as GROUPS.md says, committed past entries that had no result.

**The cause.** Only a commit that had reached the member's state machine went back when it failed. These did not: a read's retryable error, a result for an unknown shard, and a mistaken argument in Python.
Nor did a `commit_with` that was cancelled during its lookup, or before it was first polled.

**The fix.** Each of those errors rewinds. `commit_with` marks the work when it is called, not when it is polled, and if the result never reaches the member, the next call fails with `Replaced` (G5).
HTTP needed no change, since each read rewinds. Nor did the command line, which commits only after it has printed, and exits at any other failure.

**The tests.** `a_member_goes_back_after_a_retryable_error_of_its_own_read` and `an_entry_comes_again_if_its_result_is_refused_or_cancelled_before_it_is_sent`. In Python,
`test_an_entry_comes_again_if_its_result_is_a_mistake` and `test_an_entry_comes_again_if_its_commit_is_cancelled_before_it_begins`. Each failed before the fix. Mutant 518.

**The cost.** `commit_with` is a plain function that returns a future or a coroutine. Its callers do not change.

**What is left.** One run of asyncio members under faults had incomplete results, and was never explained. [BUG-410](bug-410-a-member-ended-early.md) would do that, but that run was not repeated.

**Review.** An independent review ran blocking, asyncio and HTTP members through twelve rounds of pauses and kills of nodes, with interrupts, cancellations, mistaken results and dropped connections, with `rewind` and without.
Each of five groups had each of 6,000 entries in exactly one result. `sennit read`, with a group and with a bookmark, printed them all though it was signalled in each round. Mutant 518 is caught.
