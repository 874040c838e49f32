# BUG-392: one lane caught up at 215 MB/s, whatever the hardware

2027-01-02. Severity: medium (late). Status: fixed. Code: `share_node_credit` in `shipping/receiver.rs`.

**How it showed.** A hot shard's backlog of 1.5 GB took 8 s on links with no limit. So 30 million entries would take about 29 s, where 5 are promised.

**Cause.** A feed had at most 32 MiB of credit for each round trip.

**Fix.** A node has 256 MiB more, which its feeds share in proportion to their backlogs. A share grows only by what the others have given back. A window is still at most
half a second of what its feed has lately taken, so a slow link or disk never uses this. A link to another region may queue as much more before it drops messages. The 1.5 GB now take 3.6 s.

**Test.** `a_hot_shards_backlog_is_readable_within_five_seconds` in `testing/sim/tests/sim/slow_heals.rs`, and mutant 592.

**Cost.** In a fast catch-up, a node may hold 256 MiB more of records that wait for its disk, and its source as much that waits for the link. The budget is used only once an upgrade is finalized, since a node of 0.3.0 would drop the excess.

**Review.** An independent review found two faults in how the budget was shared ([BUG-1005](bug-1005-the-credit-budget-was-miscounted.md)), and added a test of its bound.
