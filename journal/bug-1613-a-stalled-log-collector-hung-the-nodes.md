# BUG-1613: a node hung if nothing read its stderr

2027-01-08. Severity: high (outage). Status: **fixed**.

**How it showed.** With the log collectors stalled, the next failover or SIGTERM never finished.

**The cause.** Each thread wrote its own lines to stderr. So did a panic before it aborted, and a failed node before it exited.

**The fix.** One thread writes from a bounded queue. A process that is ending waits a second for it. See [243](243-a-stalled-log-and-a-shortage-of-files.md).

**The tests.** `a_node_whose_log_nobody_reads_serves_and_stops_and_can_fail` and `a_collector_that_resumes_gets_the_lines_that_waited`.
