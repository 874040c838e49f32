# BUG-3704: one lost batch failed every later search for a time

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** A trial of [BUG-3159](bug-3159-the-offset-for-a-time-passes-records-dated-ahead.md)'s search on a damaged disk. Every time after the lost batch gave `CORRUPT_MESSAGE`, so no group could be reset past it by a date. A consumer that had read up to the batch could not commit there either.

**Cause.** The search went on from the stamp in the reader's error, but could not find that stamp's offset beside the lost record. Nor does the offset just before that record have a bookmark.

**Fix.** The search steps to the next offset that can be read. A commit beside lost records keeps the group's last bookmark, so another region repeats records and skips none.

**Cost.** A time whose answer is the first record after the loss still fails, since a lost one may be the answer.

**Test.** `test_times_and_commits_work_beside_a_lost_batch`.
