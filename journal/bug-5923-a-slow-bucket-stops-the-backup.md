# BUG-5923: a slow bucket stops the backup

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** An independent test of restores with S3 under faults. At 3 s a request, with 16 lanes, a restore had nothing after 7 minutes, though no request failed. At 0.5 s uploads kept up.

**Cause.** Each object waits for a chain of small jobs: a check by its head, a look by every other node, and a manifest. Those shared eight threads with uploads and scrubs. A check's 60 s included its wait in that queue, and the object was then uploaded again.
The simulator runs every job at once, so it never had that queue.

**Fix.** Small jobs have a pool of their own, which grows to 256 threads. The protocol already bounds them, to a few for each stream. Jobs that hold records keep their eight threads, so memory is as before. No rule of the protocol changed, so neither did anything that trims, erasures, restores or growth rely on.

| Five minutes at 3 s a request | Objects | Of which repeats | Entries restored |
|---|--:|--:|--:|
| Before | 182 | 9 | 11 of 2,564 |
| After | 434 | 0 | 1,316 of 2,656 |

The backup still lags by about 50 requests' time, since each step's requests follow one another.

**Cost.** A node keeps as many idle threads as it has had such jobs at once.

**Test.** `s3/a_slow_bucket_stops_the_backup.py`.
