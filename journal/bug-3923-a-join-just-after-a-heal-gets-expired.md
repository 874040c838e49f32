# BUG-3923: a join just after a long split is told that a live group has expired

2027-01-09. Severity: medium. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** After a split that outlasts `retain_age`, a consumer group can refuse a new member with `Expired`, in a region other than the one where it works (its *home*). That lasts a few seconds, or for ever if the home has no member. It happens only if something, such as a move that failed, wrote to the group's log in that region early in the split.

**How to avoid it.** Keep the group's log for longer than any split, with `sennit topic set-retention _group.NAME`. Otherwise run a member in the home, and join again.

**How it showed.** An independent test of a cluster's life found it on real processes, in 4 of 4 runs. No entry was skipped or repeated. Release 0.5.0 does the same.

**Cause,** from reading. The region keeps its own record through the split, and drops it at the heal, since it has expired. The home's last plan does not cover it, so the load cannot tell that it was no commit.

**Remedy.** Have a load that ends as expired wait for the home's next plan, or let a plan's claim show that the region cannot have worked. Neither has been tried.

**Test.** `upgrades/a_join_just_after_a_heal_gets_expired.py` in `testing/reproductions`.
