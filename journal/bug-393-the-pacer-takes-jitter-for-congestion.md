# BUG-393: the pacer takes jitter for congestion

2027-01-02. Severity: medium. Status: **open**. No fix has been tried.

**How it showed.** In the simulator, 100 MB drained in 1.1 s with no jitter, and in 7.3 s with 5 ms.

**Cause.** `scheduler/pacer.rs` cuts the rate on delays that the load did not cause.

**Test.** `open_bug_jitter_does_not_slow_a_catch_up`.
