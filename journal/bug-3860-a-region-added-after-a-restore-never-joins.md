# BUG-3860: a region that is added after a restore may never join

2027-01-09. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** After a restore of several regions, one that is added can admit nothing from the restore's source, and so serves no topics. `status` wrongly says that they hold different histories.

**How to avoid it.** No way is known. Do not retire the older regions, which are sound.

**How it showed.** Ten of 120 new seeds of `lifetimes` stalled so. It has not been tried on real processes.

**Cause,** from reading. A restore keeps old admissions, whose sources can name records that it dropped or gave a new generation. An added region reads those from the first, and `provenance.rs` takes them for another history. 0.5.0 probably does too.

**Remedy.** Skip that check for admissions from before the last restore. It has not been tried.

**Test.** `open_bug_a_region_that_is_added_after_a_restore_joins`. It is a seed, so any change of timing may lose it.
