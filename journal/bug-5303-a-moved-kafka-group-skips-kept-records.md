# BUG-5303: a moved Kafka group skips kept records

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** After a move between regions, a Kafka group skips kept records: on a merged topic after a trim behind a snapshot, or if its commit lay before a gap.

**How to avoid it.** Let the group pass a trim before it moves.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`kafka_groups/a_trim_behind_a_snapshot_makes_a_merged_group_skip.py`](../testing/reproductions/kafka_groups/a_trim_behind_a_snapshot_makes_a_merged_group_skip.py), [`kafka_groups/a_commit_before_a_gap_skips_after_a_move.py`](../testing/reproductions/kafka_groups/a_commit_before_a_gap_skips_after_a_move.py), listed as `open`.
