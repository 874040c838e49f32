# BUG-5923: a slow bucket stops the backup

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** If each request to the bucket takes 2 s or more, uploads all but stop, though none fails. With 16 lanes, a restore then had 35 s of 7 minutes. `status` shows the lag.

**How to avoid it.** Use a bucket that answers within half a second, and alert on the upload lag.

**How it showed.** An independent test of restores with S3 under faults. At 3 s a request, a restore had nothing after 7 minutes. At 0.5 s uploads kept up.

**Cause.** From reading: polls, uploads and checks share eight threads (`bucket_threads.rs`). A check's 60 s include its wait in that queue, and the object is then uploaded again (`archivist.rs`), which lengthens the queue.

**Remedy.** Not tried: count a check's time from when it begins, and let no lane queue a second poll.

**Test.** `s3/a_slow_bucket_stops_the_backup.py`, listed as `open`.
