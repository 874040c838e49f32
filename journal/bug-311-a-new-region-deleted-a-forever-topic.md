# BUG-311: a new region deleted a `forever` topic's old entries

2027-01-02. Severity: high (lost data). Status: fixed. The tests are in `testing/sim/tests/sim/retention_changes.rs`.

**How it showed.** With `retain_bytes` set, a region that was added by the runbook kept 7,628 of a ledger's 51,152 entries, and lost its snapshots. `status` was healthy.

**The cause.** Retention trims the epoch lane, and with it the topics' definitions. The other regions log them again for a new region, but at the end of their logs, and the new
region reads only 4,096 admissions ahead. So it admitted entries of a topic that it did not know, and gave them the region's retention.

**The fix.** A region logs its topics again before it admits any epoch of a new one. So a region that has missed a trim of an epoch lane deletes nothing until it has read, in each
other region's log, an admission of one of its own epochs (`epoch/remote_topics.rs`, T9). It counts the missed trim as an entry, so that an idle cluster makes one. A head whose cluster
file lacks the new region holds retention back too, since it would trim the definitions that were logged again.

We did not send the catalogue with the missed trim. That is up to 10,000 definitions in a message that is repeated, and it would not work before an upgrade is finalized.

**The test.** `a_new_region_keeps_the_old_entries_of_a_forever_topic`, and mutant 511.

**The cost.** A new region holds all that it copies until it has caught up with every other region, or the missing one is retired.

**What is left.** Until then, it may not find a topic by name.

**Review.** An independent review retired the old region before the new one had its topics, and the entries went ([BUG-501](bug-501-a-new-region-outlived-those-that-knew-its-topics.md)).
