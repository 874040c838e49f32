# BUG-3622: the upgrade from 0.5.0 forgot Kafka groups' members

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** Each live Kafka group rebalances once, about 17 s after the upgrade from 0.5.0. On a partition that has records from before the upgrade and no commit, a consumer with `auto.offset.reset=latest` skips what is sent while it waits for that.

**How to avoid it.** Give every partition a commit before the upgrade.

**How it showed.** In an independent test of upgrades, a running consumer with no commit was unknown to its upgraded coordinator. It joined again, began at the end, and skipped what had been sent meanwhile. A standby's region also took groups from live members.

**Cause.** A coordinator knows members from rosters ([BUG-3073](bug-3073-a-new-coordinator-knew-no-members.md)), and 0.5.0 logged none. It logged a time until which a group was busy, which this release took for idle.

**Fix.** A record whose time lies that far beyond its own says that the group had members, so the group stays busy until its home says otherwise. For 15 s its coordinator adopts each member that calls in, and begins no generation.
It then rebalances, since it knows neither what they subscribe to, nor whether any has died.

An independent test of that fix had a member adopted that 0.5.0 had expelled, whose commit rewound the group. Nothing tells it from a true one, so no adopted member's commit may go back.
It also showed that a join stopped the adopted members for the rest of the wait. They now work on until it ends. The rebalance itself cannot be spared, since 0.5.0 stored no assignments.

**A third fix** covers a partition with no commit whose records are all newer than 0.5.0's last word of the members. Under either `auto.offset.reset` they are due all of those. So until their second rebalance, `OffsetFetch` gives its oldest offset.

**Why the rest is left.** If a partition has older records too, a consumer that began at the end must resume among them, and one that began at the start and has yet to commit must resume before them.
0.5.0 stored neither its place nor its policy, and no request of a group carries them. To answer with the first skips records for the second kind, and to answer with the second gives the first kind history that it did not ask for.
Without a rebalance, the partitions of a member that died during the upgrade would never be read.

**Cost.** A consumer that joins such a group just after the upgrade waits up to 17 s. As at any rebalance, a consumer that still has no commit then follows its `auto.offset.reset`.

**Test.** `test_members_that_joined_under_the_last_release_keep_their_group_and_their_generation`.
