# BUG-3622: the upgrade from 0.5.0 forgot Kafka groups' members

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** Each live Kafka group rebalances once, about 17 s after the upgrade from 0.5.0. That matters with `auto.offset.reset=latest`, on a partition that has older records and no commit. A group with another commit on that topic then gets those records, though they precede its start. A group with none skips what is sent during the rebalance, as does any if the oldest record is lost or predates 0.5.0.

**How to avoid it.** Give every partition a commit before the upgrade.

**Kind.** Outages and stalls.

**What happens.** After that rebalance, a Kafka group gets nothing while the oldest record of a partition with no commit takes over 2 s to read, as from a bucket that is down.

**How to avoid it.** Give every partition a commit before the upgrade.

**How it showed.** In an independent test of upgrades, a running consumer with no commit was unknown to its upgraded coordinator. It joined again, began at the end, and skipped what had been sent meanwhile. A standby's region also took groups from live members.

**Cause.** A coordinator knows members from rosters ([BUG-3073](bug-3073-a-new-coordinator-knew-no-members.md)), and 0.5.0 logged none. It logged a time until which a group was busy, which this release took for idle.

**Fix.** A record whose time lies that far beyond its own says that the group had members, so the group stays busy until its home says otherwise. For 15 s its coordinator adopts each member that calls in, and begins no generation.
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

**Why the rest is left.** If a partition has older records too, a consumer that began at the end must resume among them, and one that began at the start and has yet to commit must resume before them.
0.5.0 stored neither its place nor its policy, and no request of a group carries them. To answer with the first skips records for the second kind, and to answer with the second gives the first kind history that it did not ask for.
Without a rebalance, the partitions of a member that died during the upgrade would never be read.

**Cost.** A consumer that joins such a group just after the upgrade waits up to 17 s. Until its next rebalance, a member's `OffsetFetch` waits for a lane or a bucket that is down, if it names a partition there with no commit.

**Test.** `test_members_that_joined_under_the_last_release_keep_their_group_and_their_generation`, which was seen to skip a record without the fourth fix. What is left has a script in [testing/reproductions](../testing/reproductions/list.txt), which is expected to fail.
