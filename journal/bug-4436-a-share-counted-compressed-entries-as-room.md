# BUG-4436: a split's share counted `retain_bytes` as room on the disk

2027-01-10. Severity: medium. Status: fixed.

**How it showed.** In a review of every count of room, after heads began to compress. The simulator then showed it: after a split, no region had room for the others' backlogs.

**The cause.** Entries that `retain_bytes` keeps give way to a backlog, so a share counts them as room. It took their size to be `retain_bytes`, which is before compression, and which the disk may not even hold yet. Packs were already compressed in 0.6.0.

**The fix.** `Store::retained_disk_bytes` scales it by the best compression among 16 of the files, and caps it at what the disk holds.

**The test.** `backlogs_fit_though_the_entries_that_retain_bytes_keeps_are_compressed`. Mutant 4436.
