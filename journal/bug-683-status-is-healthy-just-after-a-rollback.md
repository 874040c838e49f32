# BUG-683: `status` is healthy for a moment after the bucket is rolled back

2027-01-03. Severity: low. Status: **open**.

**How it showed.** In seed 73000753 the bucket went back to a copy in which one lane had no manifest. Half a second later `status` was healthy, with no lag, and a restore found no backup. In seed 74002635 the restore lacked an entry.

**The cause.** Nobody had looked. In the seed's trace the last request to the bucket ends at 9.17 s, the rollback is at 10.65 s, and `status` is judged at 11.15 s. Heads list their manifests every 5 s.

**Why it stays.** A bucket tells nobody of a change. Until a node next asks it something, every node has had the same inputs as with a sound bucket, so it makes the same report. A shorter interval only narrows that gap.
`status` could make every head list its manifests, and wait for that. It would then hang with the bucket, and still miss a rollback that came just afterwards, or a lost object. That was not built.

**The tests.** `open_bug_status_is_not_healthy_just_after_a_bucket_is_rolled_back` is now a script. `a_rollback_of_the_bucket_is_mended_as_soon_as_a_head_looks` runs two worlds, of which one has the rollback.
While that one calls itself backed up, its `status` is word for word the other's. Within 5.2 s it has written the manifest again, and it then restores whole. The seeds' check has not been changed, so a rare seed can still fail by it.
