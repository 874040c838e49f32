# BUG-5308: a moved merged group repeats a record

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A group on a merged topic repeats part of an atomic entry after a move, with no refusal.

**How to avoid it.** Make its processing idempotent.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`kafka_groups/a_moved_merged_group_repeats_a_committed_record.py`](../testing/reproductions/kafka_groups/a_moved_merged_group_repeats_a_committed_record.py), listed as `open`.
