# BUG-3972: remote entries wait for a bucket that is down

2027-01-09. Severity: low (slow). Status: **open**.

**Kind.** Slow heals.

**What happens.** While a region's bucket is down and its disks are filling, remote entries can wait 3 s at a time, though there is room for them. Nothing is lost.

**How to avoid it.** Give the disks room for the longest outage of the bucket that you expect.

**How it showed.** Only in the simulator. In seed 96000450 a region admitted nothing for 3 s with every link whole. In a script with disks of 4 MiB, the waits began when they were 60% full, and came again every 5 to 20 entries.

**Cause.** Since [BUG-2321](bug-2321-a-catch-up-filled-small-disks.md), copies wait up to 3 s for uploads to free a disk that is short of room. They do so even if no upload can succeed.
The 3 s begin again whenever any room is freed.

**Remedies, none of them tried.** If live records did not wait, a bucket that is merely slow would let them fill the disks, and the region would refuse its own appends. That is worse than staleness, and a shorter wait has the same risk.
Copies could instead go on while uploads are failing. Each member would have to learn that from its lanes' heads.

**Test.** `open_bug_remote_entries_do_not_wait_for_a_bucket_that_is_down`. The seed is in `traced.txt`.
