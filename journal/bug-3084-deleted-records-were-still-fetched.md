# BUG-3084: deleted records were still fetched

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** In an independent test of Kafka's clients, a slow consumer went on fetching hundreds of records five seconds after they were deleted.

**Cause.** A broker reads up to a few MiB ahead of each consumer, and never looked at those records again.

**Fix.** Each batch remembers its first entry from each shard and origin. Records that may have waited for 100 ms are sent only after a look at the cutoffs that is no older than that. If one is trimmed, the consumer's place is found again.

**Cost.** Up to ten round trips a second for each partition whose consumers are behind. A record can still be sent for 100 ms after its trim.

**Test.** `test_records_that_were_read_ahead_are_not_sent_once_they_are_trimmed`.
