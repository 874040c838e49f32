# BUG-3151: a trim behind a snapshot ignored Kafka's groups

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** A trim behind a snapshot deletes a Kafka group's waiting records on a partition where the group has no commit, such as one that was empty, or that a raise added. A commit that was out of range, or before a trim's gap, counts as none.

**How to avoid it.** Give the group a commit on every partition, and again after a raise.

**How it showed.** A review of the manual's caveats found it. Such a trim stopped at native groups, but deleted records that a Kafka group had yet to commit.

**Cause.** Only the brokers could read the records of `_kafka.groups`.

**Fix.** The SDK now has that format. The trim reads the topic after it has heard from every region, and stops at each commit's bookmark. If the token may not read the topic, it trims nothing and says which grant it needs.

The same reader mends a race that was found by reading, and has no test. A broker that began to read a shard of commits during a snapshot could pass over the trim, stop before the snapshot, and find no commit.

**Cost.** Each such trim reads the 16 shards. In a cluster that has had a Kafka group, its token needs `--read _kafka.groups`. An abandoned group holds it back until that is deleted or expires.

**Test.** `test_a_trim_behind_a_snapshot_stops_at_a_groups_commit`.
