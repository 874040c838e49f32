# BUG-5931: a read from oldest has a hole after a failover

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of full disks, in four runs. Amid failovers, a reader of two shards from `oldest` got 1385, 1389 and 1393, but never 1386 or 1390. Its script showed it in about one run of three.

**Cause.** A reader begins each shard at its cutoff, and levels them by the horizon that comes with that. It could learn a cutoff without its horizon in two ways. Which one the runs met is unknown.

| Way | Fix |
|---|---|
| A node outside the lane took new cutoffs from a member, and answered with its own old horizon. | `CommitInfo` carries the horizons, and the node answers with those. |
| The node whose page had shown a cutoff did not answer in 400 ms, and the reader went by other replicas' older answers. | The reader then forgets what that node told it, and begins again. It has given nothing yet. |

Asking the others again after the wait was rejected, since a follower learns of a dead head's last commit only after the failover.

**With other events.** A node that takes a member's state, or a newer account, drops the horizons that it had heard, so an overrule lowers them with the cutoffs. Nothing stored changes, and it needs no other region.

**Cost.** A read from `oldest` begins again if a node fails just as it opens.

**Test.** `a_former_member_gives_no_cutoff_without_its_horizon` in [`oldest.rs`](../testing/sim/tests/sim/oldest.rs) covers the first way. The second has no test of its own. [`room/a_read_from_oldest_has_a_hole_after_a_failover.py`](../testing/reproductions/room/a_read_from_oldest_has_a_hole_after_a_failover.py) tries both, but a pass proves little.
