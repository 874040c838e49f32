# BUG-4572: a replaying Kafka group's commits held up its heartbeats

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** A group that replayed evicted history was expelled again and again, if it had many partitions or the bucket was slow.

**Cause.** A commit waited for a bookmark of each offset, and those searches read the bucket. A connection's answers go in order, so heartbeats waited too.

**Fix.** After 2 s a commit is logged with [a provisional bookmark](821-provisional-bookmarks.md).

**Test.** `test_commits_among_evicted_records_succeed_while_the_bucket_is_silent`.
