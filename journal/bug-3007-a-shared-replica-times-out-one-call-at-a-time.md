# BUG-3007: a shared state machine times out one call at a time

2027-01-09. Severity: medium. Status: **fixed**.

**How it showed.** An independent test of the SDK paused every node under 20 threads. The 20th waited 20 timeouts.

**Cause.** `SharedStateMachine::await_read` shared a read's success, but not its failure.

**Fix.** A call fails with any read that began after it, if that failed for a reason that passes. So does an update that has queued behind others of its key. A call thus waits for two timeouts at most.

**Cost.** None.

**Test.** `in_an_outage_the_callers_of_one_replica_fail_together`.
