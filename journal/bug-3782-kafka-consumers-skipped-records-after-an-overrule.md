# BUG-3782: Kafka consumers skip new records after an overrule

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** After an overrule, a consumer of a merged topic that keeps its own offsets can skip new records. That takes a raise which gave its topics their first partition on that lane, after the last record that the lane kept.

**How to avoid it.** Consume merged topics in a group, or move the consumer back after an overrule.

**How it showed.** In an independent test of overrules, a lane lost 50 records that a group had committed. The group then skipped 50 of 100 new ones, with no error. So did a consumer that assigned itself the partition.

**Cause.** The lane gave its lost records' offsets to new ones, and a fetch names only an offset.

**Fix for groups.** A commit from before an overrule of its lane is answered by its bookmark, as another region's is. An overrule also dismisses the members of every group in the region, which begin again from their commits. Each roster records the overrules that its members joined after.

**Fix for other consumers.** An overruled lane logs the place from which it goes on. Brokers leave a hole of 2^36 offsets there (`offset_map.rs`), and a fetch from inside a hole gets the first record after it. The map counts each lane's overrules, so the hole is wider if the lane has lost the record of an earlier one. The log's own offsets are as before.

| Rejected | Why |
|---|---|
| Leader epochs (KIP-320) | Every client would validate its place at each change of leader. They do nothing for one that stores a bare offset. |
| Raise the partition's base, as for a new topic of an old name | Intact records would change their offsets. |
| A hole in the lane's totals | Every count and backlog assumes that there is none. |

**Cost.** Each overrule makes every Kafka group rebalance, and repeat what it had not committed. Format 7 has a new change and two new fields, and clients have a new request. Only a lane that has been overruled is asked.
A consumer before a hole shows it as lag, and an offset that was never given out is not out of range if it is in a hole. To place a hole takes a count, which may read the bucket, once for each of a broker's clients.
If the lane lost everything, consumers that keep their own offsets repeat what it gets back from other regions. A restore closes the holes, so a commit from before any restore is answered by its bookmark, which needs its lane.

**What an independent test of the holes found.** At first a restored cluster went by the bookmark only for a commit beyond a hole, and a group with an older one skipped records. A hole that a broker cannot place is [BUG-3903](bug-3903-an-overrules-hole-cannot-always-be-placed.md).

A second independent test found that such a group still skipped records if a trim had followed its commit, since the failed lookup fell back on the old offset. It now gets the oldest offset at most, so it is not told of the trim, as in BUG-3903. See `restores/a_restore_makes_a_group_skip_after_an_overrule_and_a_trim.py`.

**Why the rest is left.** A merged topic has a hole only if one of its partitions was on the lane at that place. The first try went by the present partitions, and a raise onto a lane that had been overruled then changed the offsets of its records. A lane that has lost its records cannot tell a raise among those from one after the overrule.

**Tests.** `a_gateway_learns_the_offset_from_which_a_lane_went_on`, and in `restores/`: `a_kafka_group_skips_new_records_after_an_overrule.py`, `a_running_kafka_consumer_skips_after_an_overrule.py`, and `an_overrule_gives_kafkas_offsets_to_other_records.py`, which failed without the holes. So did `a_restore_makes_a_group_skip_after_an_overrule.py` without its fix. With `--late`, `a_raised_merged_topic_skips_after_an_overrule.py` is expected to fail.
