# BUG-5921: a healthy backup in a new bucket was refused

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** In an independent test of restores, a topic's deletion was the last that two regions did. After a move to an empty bucket, `status` said that it had everything, and `restore` said that it lacked a file of `cutoffs`.

**Cause.** The other region's confirmation left an undo step, dated with the open epoch. It did not count as an entry, so nothing closed that epoch, and every restore needed the step. The lane had forgotten it once the old bucket had it.

**Fix.** A change to a deleted topic counts as an entry, so a bucket that has everything has a cut beyond all steps. Other confirmations come before an admission, which closes their epoch.
Counting every step was simpler, and costs an epoch more for each topic. It also moved seed 3 of `copies_leave_retention_the_room_to_free_a_disk` to where the epoch lane could write nothing, which looks like the limit of BUG-1641, and has not been traced further.
Leaving no step for a confirmation would do, but a stored log must replay to the same count of steps. Trims, erasures, growth, overrules, new regions and quotas are not affected.

**Cost.** One more epoch for each confirmation of a deletion. A region that was idle across the upgrade is mended by its next entry.

**Test.** `a_bucket_that_has_everything_needs_no_file_of_cutoffs`, and mutant 5921.
