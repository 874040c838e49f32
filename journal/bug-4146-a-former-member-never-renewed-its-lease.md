# BUG-4146: a former member never renewed its lease, so its records could not be read

2027-01-10. Severity: high. Status: fixed. It came from the fix of BUG-3304, and was in no release.

**How it showed.** Seed 61051907 failed: every read from `oldest` in one region timed out. The other nodes sent the reader to the only holder of a stream's first records, which turned it away.

**The cause.** The holder had left the lane, and had records of one origin only. Its lease needs the trims of every origin's stream. But it asked a member for news only when a stream that it held was behind.
So once a trim moved only another origin's cutoffs, it never caught up.

**The wrong guess.** A first look found the holder serving, so we suspected its empty page. That look was from before the last trim.

**The fix.** A node that holds any of a lane's streams asks when it lacks the trims of any. The lease could not be narrowed to the held streams, since such a node also answers from the bucket, and gives cutoffs.

**The test.** The seed, which failed before the fix. It has no script yet.
