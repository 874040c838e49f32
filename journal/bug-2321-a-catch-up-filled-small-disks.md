# BUG-2321: a catch-up filled disks that the bucket would have freed

2027-01-08. Severity: medium (outage). Status: fixed.

**How it showed.** `s3_lets_a_split_outlast_the_disks` timed out on a loaded machine. Its backlog is three times the size of a disk.

**Cause.** Copies stopped only once half of the disk's reserve was gone. A node counts as full from the start of its reserve, so it refused appends and lost its lanes, and their new members copied the backlog again.

**Fix.** With a bucket, copies wait while the disk or its region's share is within an eighth of full. They wait for 3 s at most, and then go on as before, since the bucket may be down.
The first try left no room for compaction's pack, which then filled the disk. Compaction also no longer gives way to a catch-up once the cache is crowded.

**Test.** `a_catch_up_that_is_larger_than_the_disks_does_not_fill_them`. Mutant 2321.
