# BUG-503: a test of `retain_bytes` assumed records of 16 entries at most

2027-01-02. Severity: low (a test that failed by chance). Status: fixed. The test was wrong, and the system was not.

**How it showed.** `a_small_topic_that_is_kept_forever_does_not_keep_its_lane_on_disk` failed once under load, with "555 entries are left". It wanted 556.

**The cause.** An entry may go once `retain_bytes` follow it, *counting its own record* ([PROMISES.md](../docs/PROMISES.md#retention)). 8 MiB are 512 of the test's entries, and it allowed 16 for that record.
We ran it 16 times against 0.3.0 and 36 against this code, with four runs sharing two cores. The entries that were left and those of the last record to go came to exactly 512 in 50 runs, and to more in two.
That record usually had 15 entries, and once, with 0.3.0, 16. A record may have 32, so by that sum the failure had one of 17. We did not see the failure itself again.

**The fix.** The test finds how many entries that record had, from their times, and allows just those, and one for the rest of the log. With the usual 15 its limit is the old one, and with fewer it is stricter.
Its appends and its other checks are unchanged. It makes one more read.

**The cost.** None.

**Again, 2027-01-08.** It failed once under load with 527 left, which fits a record of 45. The test counted 32 at most. But a record ends only with the batch that fills it, so it can have 46, and that is now the most that is counted.
