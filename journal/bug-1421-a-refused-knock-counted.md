# BUG-1421: a knock that the bucket had refused counted as one

2027-01-03. Severity: high (a copy takes the backup). Status: fixed. It was never released.

**How it showed.** By reading, and then in a script. The bucket refused the knocks of a fresh copy of a region's disks. The copy waited 8 s for an answer all the same, and took the bucket from the running region, as in [BUG-331](bug-331-a-region-destroyed-a-backup-newer-than-its-disks.md).

**The cause.** Any failure counted, so that a full bucket would still get the manifests that free it.

**The fix.** Only "full" counts. After any other failure the head knocks again.

**The test.** `a_knock_that_the_bucket_refused_does_not_count`, and mutant 1621.

**The cost.** If the bucket is down after a power cut, the 8 s begin only when it is back.

**What is left.** A folder that is too full for a knock gives a running region no warning, so it counts as one that cannot answer.

**Review.** An independent review saw mutant 1621 fail that test. It then refused knocks while nodes died, and uploads always began once the bucket worked (`uploads_begin_after_a_power_cut_however_its_knocks_fare`).
