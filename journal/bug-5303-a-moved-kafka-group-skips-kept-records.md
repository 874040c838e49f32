# BUG-5303: a moved Kafka group skips kept records

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** In an independent test of Kafka's groups, a group that moved was given an offset that was out of range, went to the end, and skipped records that were kept. It had read a merged topic that was then trimmed behind a snapshot, or had committed before a trim's gap.

**Cause.** Nothing checked an offset that was found from a bookmark. Where none could be found, the broker gave the lowest that the partition ever had, on purpose, so that `auto.offset.reset=none` would report it. The default is `latest`.
A commit before a gap had no bookmark. And a merged topic begins after its last trimmed record, so a trim that takes only what the group has had can still hide what it has not.

**Fix.**

- `group/resumption.rs` checks each offset that it finds as a fetch would. If that is out of range, the consumer is refused, and no mark or `--force` lifts that.
- A commit that no bookmark stands for is stored with a *bound*, which covers only records that the group has had. It goes on from there, or from the oldest record, if it accepts repeats.
- A trim behind a snapshot stops at the first record, in its own region's order, that a merged topic's group has not had.

A bookmark that covers the gap was not chosen, since the other region may have those records (BUG-3074). Nor were gaps in merged topics, since holds keep only one shard's entries countable.

**Cost.** A group that retention, a trim or an erasure has overtaken needs an operator if it also moves, or meets an overrule or a restore. So does one that moves to a new region which never had its next records. In its own region and numbering it follows `auto.offset.reset`, as in Kafka.
Finding a moved group's offset takes one more search, of what its fetch reads next, and so needs no other region and no room on a disk. With several regions, a trim behind a snapshot searches twice for each merged commit on its topics, and takes nothing of them if its token may not read them all.
A raise adds shards of which a bound has had nothing. A bound is a new form of a commit's bookmark.

**Tests.** `testing/kafka/test_group_places.py`, whose last test is a seeded property over splits, trims, raises and recreations, and mutant 5303. `test_a_commit_holds_in_another_region_until_a_record_after_it_is_dropped` expected an offset that was out of range, and now expects the refusal.

**Review.** An independent test found that a doubtful bookmark hid the refusal from a merged topic's group that accepts repeats, and that a lapsed merged commit held trims back. Both are fixed. Such a group on a single partition still goes on from the oldest record, and so skips none that is kept.
