# BUG-683: `status` was healthy for a moment after the bucket was rolled back

2027-01-03. Severity: low. Status: **fixed**, at protocol version 5.

**How it showed.** In seed 73000753 the bucket went back to a copy in which one lane had no manifest. Half a second later `status` was healthy, with no lag, and a restore found no backup. In seed 74002635 the restore lacked an entry.

**The cause.** Nobody had looked. Heads list their manifests every 5 s, and a bucket tells nobody of a change. Until a node next asks it something, every node makes the same report as with a sound bucket, so no rate of polling closes the gap.

**The fix.** `sennit status` makes the heads look. Its request for a report says how long it has been running. A head whose last check began before that begins another, and the report says at once that the bucket is unchecked. `status` asks again every 50 ms until no report says so.
After 2 s it stops, warns that the backup is unverified, and does not say that the bucket has everything. That leaves it healthy, as any failing bucket does. A node keeps nothing for a request but one flag for each lane, and a lane rests 250 ms between checks, however many ask.
A check says nothing of a manifest whose write ended after it began. So it then counts only from when that write began.

**The tests.** `status_is_not_healthy_just_after_a_bucket_is_rolled_back`, and five more whose names begin with `status_`, in `bucket_standing.rs`. Planted bug 883 fails five of the six; the other is for clusters that need no check.
The first replaces the `open_bug_` test, which took reports in no time, and so could not let a head look. After a rollback, the seeds too now take their verdict by the procedure of `sennit status`, with its own code for when to stop asking. Their restore must be whole as before.
Both seeds fail on 85c88676, and pass with only this change on top. On real nodes a lane's manifests were deleted five times for each program: the `status` of 0.3.0 said each time that the bucket had everything, and this one never did while they were missing.

**The cost.** With a bucket, `status` took 70 to 240 ms on an idle local cluster, where that of 0.3.0 took 16 ms. It takes 2 s longer if the bucket does not answer, and waits twice or more for a node that hangs. Any token can make each lane check its manifests four times a second. Version 5 has one more field in the request, and one in the report.

**What is left.** The metrics, `/healthz`, the console and `Status::gather` ask for no check, so they learn of a rollback within about 5 s. So does `status` until an upgrade is finalized. `Status::gather_checked` is the SDK's way to ask.
The check reads the manifests' names and each stream's latest object. The loss of an older object is still for the scrub to find, and `status` says how old that is.

**Review.** An independent review got no wrong answer. It rolled a slow bucket back in 108 worlds of 1 to 12 lanes, while a node was paused, dead or restarting, and each restore was whole once `status` said so (`status_is_right_about_a_rollback_whatever_fails_meanwhile`).
200 new seeds of lost objects passed, with 32 rollbacks, and planted bug 883 fails its test. On real nodes, six commands at once did not hinder each other. But at 200 ms for each request to S3, `status` did not say that the bucket had everything: [BUG-1570](bug-1570-a-slow-bucket-was-never-verified.md).
The three changed tests are as strict about what `status` says. But the seeds now make the heads look after a rollback, so it is `a_rollback_of_the_bucket_is_mended_as_soon_as_a_head_looks` that shows that they do so unasked. No test shows that the real command asks for the check.
