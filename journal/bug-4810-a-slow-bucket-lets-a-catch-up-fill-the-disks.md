# BUG-4810: a slow bucket lets a catch-up fill the disks

2027-01-10. Severity: medium. Status: **open**.

**Kind.** Slow heals.

**What happens.** If a backlog is larger than a region's disks, and uploading and evicting an object take over 3 s, the catch-up fills the disks. Full nodes refuse appends and lose their lanes, and uploads begin again, which slows the heal further.

**How to avoid it.** Give the disks room for the backlog of the longest split, and the nodes cores of their own.

**How it showed.** `s3_lets_a_split_outlast_the_disks` timed out in CI again, with 209 of 211 epochs copied after its 60 s. It ran among the first of `long_tests`, on 16 cores that also had up to three more of its program's clusters, two more programs, `chaos` and `upgrade`.
Its appends, which come before any catch-up, took 151 s. Alone, the whole test takes 41. By the times of the bucket's files, even an empty object took about 2 s.
Lane 1 was placed anew for a full disk nine times. Of the 22 objects that central wrote for east's stream, 11 began at the same record as a later one.

**Where the time goes.** The test ran on few cores of a busy machine, with a trace of each job and upload, and the kernel's counts for each thread. The threads' times are those of the catch-up, and the jobs' those of the whole run.

| Cores | Change | Threads ran | They waited for a core | A job of the backup, on average | Outcome |
|---|---|---|---|---|---|
| Five, less busy | None | 63 s | 365 s | | Caught up in 18 s |
| Five, shared | None | 78 s | 596 s | | Caught up in 34 s |
| Five, shared | None | 78 s | 574 s | | Caught up in 35 s |
| Two, shared | None | 82 s | 1,085 s | 0.8 s, after 0.4 s in its queue | Timed out |
| Two, shared | Earlier eviction | 85 s | 1,106 s | 0.7 s, after 0.4 s | Timed out |
| One, shared | None | | | 1.2 s, after 0.5 s | Timed out |
| One, shared | Earlier eviction | | | 1.1 s, after 0.4 s | Timed out |
| One, shared | That, 32 threads for jobs, and 16 objects at once | | | 1.4 s, after none | Timed out |

Each row is one run. Three fifths of the processor time went to the S3 server, its proxy and the nodes' threads for the bucket. With an `upload_after` of 300 ms, each of 28 streams is uploading nearly all the time.

**Cause.** The processes were denied processor time, and three things make that cost more than it must.

- A stream has one object under way. It is uploaded, read back, checked by the head and the other nodes, committed, and read again for eviction, one after another.
- Copies wait for room for only 3 s ([BUG-2321](bug-2321-a-catch-up-filled-small-disks.md)). Then they fill the disk, and the lane's new head discards the upload that would have freed it. On two cores, nothing of the stream was committed in the 33 s after the first such move.
- Records that another region has yet to admit are evicted only when nothing else can be. In a catch-up something else nearly always can, so 6 MiB of them stayed on a disk of 32 MiB until it was full.

**Wrong guesses.** The pacer was not at its floor: on the node that was read in each run, the rates in and out stayed at their maximum. The change to compaction of [885](885-what-appends-wait-behind.md) acts only under half full, and the test timed out before it.

**Remedy.** "Earlier eviction" also takes the unadmitted records once a disk is five eighths full. It freed them, and the test still failed, so it was left out.
Not tried: copies could wait for as long as uploads make progress. But a head replaces a follower that holds up copies for 4 s, so it must first be told why. A new head could also take over its predecessor's object.

**Test.** CI runs that test by itself, as the step `catch_up`, with its limits and workload unchanged. No script shows the bug. To see it, run that test on two busy cores.
