# BUG-4343: a deleted topic stayed in the bucket for ever

2027-01-10. Severity: medium (waste). Status: fixed.

**How it showed.** With one topic kept for ever, as any of Kafka's compacted topics is, a deleted topic's entries were still in the bucket at seven times the region's retention. Nothing else there was freed either.

**Cause.** Only a trim deleted objects, and a trim stops at the longest retention of any topic. Beyond that, cutoffs hid entries and compaction freed the disks, but nothing did the same in the bucket.

**Fix.** Objects that are mostly dead are [rewritten](691-rewriting-objects.md).

**Test.** `a_deleted_topic_leaves_every_bucket_though_another_is_kept_for_ever`, and the others in `bucket_freeing.rs`. Mutants 4343.
