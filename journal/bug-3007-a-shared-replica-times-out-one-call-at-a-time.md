# BUG-3007: a shared state machine times out one call at a time

2027-01-09. Severity: medium. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** In an outage, the 20th caller of a shared state machine waits 20 timeouts.

**How to avoid it.** Give each call a timeout of your own.

**How it showed.** An independent test of the SDK paused every node under 20 threads.

**Cause, from reading.** `SharedStateMachine::await_read` shares a read's success, but not its failure.

**Remedy.** No fix has been tried.

**Test.** Its scripts in [testing/reproductions](../testing/reproductions/list.txt), which are expected to fail.
