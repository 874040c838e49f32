# BUG-2662: overlapping raises still made a broker refuse batches for good

2027-01-08. Severity: medium. Status: fixed. It was in no release.

**How it showed.** A review of [BUG-2601](bug-2601-a-raise-made-kafka-producers-store-records-twice.md)'s fix raised a topic from 2 shards to 4, and to 8 before that had finished.

**Cause.** `Metadata` gave 4 for a while, but the region logs one `Raise`, to 8. So keys that were placed by 4 counted as neither early nor old. By reading, such a batch got the final refusal after which librdkafka can store others twice.

**Fix.** Every count that a raise may have passed through is treated as its last one is.

**Test.** `a_key_that_was_placed_between_two_overlapping_raises_is_early_and_then_old` failed without the fix. It checks what a broker asks of a topic, and has no broker.
