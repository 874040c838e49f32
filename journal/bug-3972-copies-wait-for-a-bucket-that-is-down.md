# BUG-3972: remote entries wait for a bucket that is down

2027-01-09. Severity: low (slow). Status: fixed.

**How it showed.** Only in the simulator. In seed 96000450 a region admitted nothing for 3 s with every link whole. In a script with disks of 4 MiB, the waits began when they were 60% full, and came again every 5 to 20 entries.

**Cause.** Since [BUG-2321](bug-2321-a-catch-up-filled-small-disks.md), copies wait up to 3 s for uploads to free a disk that is short of room. They do so even if no upload can succeed.
The 3 s begin again whenever any room is freed.

**Fix.** Copies do not wait at a node whose every job has failed at the bucket for those 3 s. One success ends that, so a bucket that is slow or flaky still holds them back, as it must: they would fill the disks, and the region would refuse its own appends.
A bucket that refuses only writes still causes the waits.

**Test.** `remote_entries_do_not_wait_for_a_bucket_that_is_down`. Mutant 3972.
