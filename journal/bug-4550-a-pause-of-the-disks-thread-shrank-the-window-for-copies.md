# BUG-4550: a pause of the disk's thread shrank the window for copies

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** On nine four-core VMs a region, a backlog of 10.4 million took 7.0, 7.7 and 13.7 s. In the last run, hosts withheld about two cores from two nodes. Those stored 20 to 110 MB/s on disks that take 1 GB/s,
with 10 to 40 MB waiting in memory, and under 1 MB waiting for an fsync.

**Cause.** [BUG-4412](bug-4412-a-wait-for-a-core-passed-for-a-slow-disk.md)'s fix timed each write on the disk's thread, which can lose its core too. One long write halves the window, and a short one adds 12%. So a pause in one write of seven drove it to its least.
And a node stores one window between two waits for its engine, so even the right window moved little.

**Fix.** A write is judged at the best speed of the last eight, as BBR takes the highest recent rate. The time that it may take also includes the node's mean wait for its own threads.

**Cost.** A disk that becomes slower keeps its large window for up to eight more writes. On a node that waits for a core, an append's write is longer by one such wait while there is a backlog.

**Test.** `a_disk_that_pauses_now_and_then_does_not_slow_a_catch_up` in `testing/sim/tests/sim/pacing.rs`, and the unit tests of `flow/copy_window.rs`.
