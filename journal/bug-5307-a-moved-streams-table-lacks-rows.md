# BUG-5307: a moved Streams table lacks rows

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** With the manual's `client.id`, a Streams table that has moved lacks rows. Without `--force` the move hangs.

**How to avoid it.** Give the restore consumer another `client.id`.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`kafka_groups/a_moved_streams_table_lacks_filtered_records.py`](../testing/reproductions/kafka_groups/a_moved_streams_table_lacks_filtered_records.py), listed as `open`.
