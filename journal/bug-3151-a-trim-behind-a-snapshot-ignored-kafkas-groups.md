# BUG-3151: a trim behind a snapshot ignored Kafka's groups

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** A review of the manual's caveats found it. Such a trim stopped at native groups, but deleted records that a Kafka group had yet to commit.

**Cause.** Only the brokers could read the records of `_kafka.groups`.

**Fix.** The SDK now has that format. The trim reads the topic after it has heard from every region, and stops at each commit's bookmark. If the token may not read the topic, it trims nothing and says which grant it needs.

An independent test of that fix lost the records of a partition that had been empty, or that a raise had added. A group with a commit in a topic now holds back its other partitions whole.

A group with no usable commit in a topic still held nothing back. A commit that is out of range now holds its partition whole. A join stores its topics as empty commits, if its token may read them, so they count after a crash too.
The exception is the throwaway group of a `kafka-console-consumer` that has ended. An independent test found that a subscription also outlived its topic, so it now says which topic of that name it is for.
Another then lost the records of a member that had run on into the next topic. So subscriptions are renewed as a group becomes idle, and that to a merged topic never lapses.

The same reader mends a race that was found by reading, and has no test. A broker that began to read a shard of commits during a snapshot could pass over the trim, stop before the snapshot, and find no commit.
It did not show on real processes under constant snapshots, in 74,554 lookups on release 0.5.0 or in 10,378 since.

**Cost.** Each such trim reads the 16 shards. In a cluster that has had a Kafka group, its token needs `--read _kafka.groups`. An abandoned group holds it back until that is deleted or expires, and one that never commits does so for as long as it runs.

**Test.** `test_a_trim_behind_a_snapshot_stops_at_a_groups_commit`, and the next five tests.
