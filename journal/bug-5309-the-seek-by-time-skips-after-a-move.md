# BUG-5309: the seek by time skips after a move

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** The manual's seek by time, after a foreign offset, skips records if two regions write the partition.

**How to avoid it.** Seek to before the longest lag between regions.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`kafka_groups/the_manuals_seek_by_time_skips_after_a_move.py`](../testing/reproductions/kafka_groups/the_manuals_seek_by_time_skips_after_a_move.py), listed as `open`.
