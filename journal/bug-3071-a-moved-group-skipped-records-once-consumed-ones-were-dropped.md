# BUG-3071: a Kafka group that moved skipped records, once those that it had consumed were dropped

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of consumers, retention dropped ten records that a group had committed. Its commit then read as 0 in the other region, so a default consumer that moved there skipped the ten that were waiting.

**Cause.** A reader fails only if an entry beyond its place is gone, but a count failed anywhere below the shard's cutoff. A quiet shard's cutoff soon passes its last entry, and so its group's bookmark.
The first offset had the same mistake: it followed the cutoff, and so could pass other regions' entries that no trim had touched.

**Fix.** A count below the cutoff reads on to it, and fails only if it meets an erased entry beyond its place. Searches go below the cutoff when their goal lies there. The first offset follows the last trimmed entry.
If unread records are really gone, the commit is still out of range, so `auto.offset.reset=none` reports that.

**Cost.** A count's answer has two more stamps. A search whose goal is below the cutoff runs twice.

**Test.** `test_a_commit_holds_in_another_region_until_a_record_after_it_is_dropped`. The simulator now checks counts below cutoffs too.
