# BUG-1570: `status` never said that a slow bucket had everything

2027-01-03. Severity: low. Status: **fixed**, for whoever gives `--bucket-wait`. The fix of [BUG-683](bug-683-status-is-healthy-just-after-a-rollback.md) caused it, and no release had it.

**How it showed.** Two regions of real nodes, with the default 16 lanes, used S3 through a proxy. At 100 ms for each request `status` said that the buckets had everything. At 200 ms it did not in nine tries, though they had, and at 400 ms neither.
So the runbook's move to another bucket could not be finished.

**The cause.** A check is several requests in turn for each lane, and a node runs eight jobs at once. `status` gave all that 2 s, and each run began again. `--wait` did not help, since an unverified backup is healthy.

**The fix.** `sennit status --bucket-wait SECONDS` gives the check longer, and so does the `timeout` of `Status::gather_checked`. The runbook says when to use it. `--wait` does not imply it, or a dead bucket would hold up each step of a rolling restart.

**The test.** `status_verifies_a_slow_bucket_if_it_is_given_the_time`. It also shows that 2 s are too few. On the real nodes, with the option, `status` said so in 16 tries of 16: after 3 s at 200 ms, and 10 s at 700 ms.

**The cost.** One more option. Without it nothing has changed, so a script that waits for a slow bucket must give it.
