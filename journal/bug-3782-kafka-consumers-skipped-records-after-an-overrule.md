# BUG-3782: Kafka consumers skip new records after an overrule

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** An overruled lane gives its lost records' offsets to new ones. A Kafka consumer that assigns its own partitions, or stores its own offsets, may go on at an old offset and skip those.

**How to avoid it.** Stop producers before an overrule. Afterwards, move each such consumer that is beyond its partition's end back to that end.

**How it showed.** In an independent test of overrules, a lane lost 50 records that a group had committed. The group then skipped 50 of 100 new ones, with no error.

**Cause.** In its own region a commit was answered with its raw offset, and a running member kept its own.

**Fix.** A commit from before an overrule of its lane is answered by its bookmark, as another region's is. An overrule also dismisses the members of every group in the region, which begin again from their commits. Each roster records the overrules that its members joined after.

**Cost.** Each overrule makes every Kafka group rebalance, and repeat what it had not committed.

**What is left.** A fetch names only an offset, and no broker can tell an old 51 from a new one. Three remedies were considered, and none was built, for lack of time:

| Remedy | What it takes |
|---|---|
| Leader epochs (KIP-320) | Every client begins to validate its place at each change of leader. It does nothing for one that stores a bare offset. |
| Raise the partition's base, as for a new topic of an old name | Intact records change their offsets, and consumers repeat or skip them all. |
| Leave a hole in the lane's totals | This is the whole fix. Every count and backlog, and the broker's numbering, assume that there are no holes. |

**Tests.** `restores/a_kafka_group_skips_new_records_after_an_overrule.py` and `restores/a_running_kafka_consumer_skips_after_an_overrule.py`. With `--alone`, the second is expected to fail.
