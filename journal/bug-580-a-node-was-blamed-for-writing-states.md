# BUG-580: a node was blamed for the time that it took to write large states

Date: 2027-01-02. Severity: high (outage). Status: fixed, once an upgrade is finalized.

**How it showed.** In a test for [BUG-522](bug-522-a-long-catch-up-never-ends.md), with a real controller, 29 MB of states and a disk of 35 MB/s. One checkpoint cost a node its lanes.
A node that rejoined was dropped as it wrote what it had just been sent. By its next try those lanes had moved on, so it needed all of their states again.

**The cause.** A checkpoint, and a new member's first write, have whole states in them, and records wait behind them. If that took `failure_timeout`, the heads complained, as they would of a hung disk.

**The fix.** A node says in its heartbeats that it is making such a write. The controller then neither blames it, nor sets it aside, nor gives up on a generation that waits for it. The write has 32 ms for each MiB, and no more.

**The tests.** `a_long_checkpoint_costs_no_node_its_lanes`, `a_restarted_node_rejoins_though_its_disk_takes_long_over_the_states` and `a_disk_that_hangs_in_a_long_checkpoint_still_loses_its_lanes`. Mutant 780.

**The cost.** A disk that hangs in such a write is found later: after 9 s with 288 MB of states. Heartbeats have one more field at version 5.

**What is left.** Appends still wait for the write ([BUG-361](bug-361-a-full-lane-state-stalls-the-region.md#what-is-left)). A disk of under 32 MiB/s is still taken for slow.

**Review.** An independent review read the fix, and found the excuse bounded by the bytes that are written. It reran the tests, and tried nothing else.
