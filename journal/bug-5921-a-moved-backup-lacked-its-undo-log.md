# BUG-5921: a healthy backup in a new bucket was refused

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** In an independent test of restores, a topic's deletion was the last that two regions did. After a move to an empty bucket, `status` said that it had everything, and `restore` said that it lacked a file of `cutoffs`.

**Cause.** The other region's confirmation left an undo step, dated with the open epoch. It did not count as an entry, so nothing closed that epoch, and every restore needed the step. The lane had forgotten it once the old bucket had it.

**Fix.** Every change that leaves a step counts as an entry, with no exception for topics. A bucket that has everything then has a cut beyond all steps. That covers raises and restored topics too.
Leaving no step for a confirmation would do, but a stored log must replay to the same count of steps. Trims, erasures, growth, overrules, new regions and quotas are not affected.

**Cost.** One more epoch for each confirmation. A region that was idle across the upgrade is mended by its next entry.

**Test.** `a_bucket_that_has_everything_needs_no_file_of_cutoffs`, and mutant 5921.
