# BUG-3782: Kafka consumers skip new records after an overrule

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** In an independent test of overrules, a lane lost 50 records that a group had committed. The group then skipped 50 of 100 new ones, with no error. So did a consumer that assigned itself the partition.

**Cause.** The lane gave its lost records' offsets to new ones, and a fetch names only an offset.

**Fix.** An overrule begins a new numbering of offsets, and an older offset is refused with `POLICY_VIOLATION`. A group is carried over by its bookmark. [Journal 600](600-numberings-of-offsets.md) has the design.

**Tests.** `an_overrule_gives_no_offset_to_a_second_entry` in the simulator, and the scripts in `restores/` that `list.txt` names. `a_raised_merged_topic_skips_after_an_overrule.py --late` failed on 0.6.0. Three of those scripts demanded that an old offset be served, and now demand or accept the refusal.

## The hole of 0.6.0, which this replaces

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

**What it could not mend.** A merged topic has a hole only if one of its partitions was on the lane at that place. The first try went by the present partitions, and a raise onto a lane that had been overruled then changed the offsets of its records. A lane that has lost its records cannot tell a raise among those from one after the overrule.
