# BUG-3622: the upgrade from 0.5.0 forgot Kafka groups' members

2027-01-09. Severity: critical. Status: **fixed**.

**The fix that stands** (2027-01-10) deletes the four below. A coordinator knows members only from rosters, and never invents a commit. Kafka's consumers are stopped for an upgrade from 0.5.0, and their commits are read as before.
To refuse 0.5.0's data folders, and so force a stop at 0.6.0, was built and not taken: what was stored must open for ever. A roster that 0.6.0 logged during an adoption is read without its adopted members, who join again.

**How it showed.** In an independent test of upgrades, a running consumer with no commit was unknown to its upgraded coordinator. It joined again, began at the end, and skipped what had been sent meanwhile. A standby's region also took groups from live members.

**Cause.** A coordinator knows members from rosters ([BUG-3073](bug-3073-a-new-coordinator-knew-no-members.md)), and 0.5.0 logged none. It logged a time until which a group was busy, which this release took for idle.

**The first fix.** A record whose time lies that far beyond its own says that the group had members, so the group stays busy until its home says otherwise. For 15 s its coordinator adopts each member that calls in, and begins no generation.
It then rebalances, since it knows neither what they subscribe to, nor whether any has died.

An independent test of that fix had a member adopted that 0.5.0 had expelled, whose commit rewound the group. Nothing tells it from a true one, so no adopted member's commit may go back.
It also showed that a join stopped the adopted members for the rest of the wait. They now work on until it ends. The rebalance itself cannot be spared, since 0.5.0 stored no assignments.

**A third fix** covers a partition with no commit whose records are all newer than 0.5.0's last word of the members. Under either `auto.offset.reset` they are due all of those. So until their second rebalance, `OffsetFetch` gives its oldest offset.

**A fourth fix** gives the oldest offset whatever the records' age, if the group has any commit. An independent reading proposed it, since records that come unasked are better than a silent skip.
A lookup that failed or took 2 s also answered "no commit". Now the client is told to ask again.

| Who gets the oldest offset of a partition with older records | Of 60 new records, skipped | Of 60 older ones, delivered |
|---|--:|--:|
| Nobody, as before | 2 | 0 |
| Every group | 0 | 10, and all 60 to a group that never commits |
| A group that commits, if the partition also has a newer record by then | 2 | 0 |
| **A group that commits** | 0 | 10 |

Each row is one run of the script with `history`. The third probably fails because a consumer that is told of no commit takes a while to ask for the end.

**An independent test of the fourth fix** found two regressions. A program that restarted within the 17 s, and subscribed to one more topic, got all 1,000 of its old records. So the commit must now be on the same topic.
And a slow bucket now stops the group, since the failed lookup is asked again. That stays: to answer "no commit" could skip records.

**Why no adoption can be right.** If a partition has older records too, a consumer that began at the end must resume among them, and one that began at the start and has yet to commit must resume before them.
0.5.0 stored neither its place nor its policy, and no request of a group carries them. To answer with the first skips records for the second kind, and to answer with the second gives the first kind history that it did not ask for.
Without a rebalance, the partitions of a member that died during the upgrade would never be read.

**Test.** The tests of the adoption went with it. Two of its scripts in [testing/reproductions](../testing/reproductions/list.txt) now upgrade from the last release, under running consumers that have no commit.
