# BUG-5401: a split that reaches its share collapses the cluster

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** If a split or a lag uses up one node's share of its disk, lanes move without rest, and appends are refused until the load stops.

**How to avoid it.** Stop the load until the backlog has drained.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`room/a_split_that_reaches_its_share_leaves_appends_refused_after_the_heal.py`](../testing/reproductions/room/a_split_that_reaches_its_share_leaves_appends_refused_after_the_heal.py), [`room/a_heal_fills_disks_and_their_lanes_never_settle.py`](../testing/reproductions/room/a_heal_fills_disks_and_their_lanes_never_settle.py), listed as `open`.
