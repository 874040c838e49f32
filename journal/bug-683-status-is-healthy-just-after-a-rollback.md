# BUG-683: `status` is healthy for a moment after the bucket is rolled back

2027-01-03. Severity: low. Status: **open**. No fix has been tried.

**How it showed.** In seed 73000753 the bucket went back to a copy in which one lane had no manifest. Half a second later `status` was healthy, with no lag, and a restore found no backup.

**The cause.** Heads look for their manifests every 5 s. No object was missing, since retention had taken them all. No interval would close the gap, but `status` could look for itself. The seed's check does not allow for the interval, and has not been changed.

**The test.** `open_bug_status_is_not_healthy_just_after_a_bucket_is_rolled_back`, which runs that seed.
