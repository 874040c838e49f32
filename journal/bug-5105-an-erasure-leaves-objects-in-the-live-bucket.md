# BUG-5105: an erasure leaves objects in the live bucket

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** Independent tests of erasure found erased bytes in current objects after `status` said that it had finished. Once the bucket had objects from before a rollback of the region's disks. Once an S3 server completed an abandoned upload after the erasure.

**Cause.** The search for strays passed over every object that began beyond the archive, as one that might be about to be committed. And a lane that had finished never looked again.

**Fix.** Such an object is now read. No upload that can still be committed has erased bytes (Z3), so one that has them is a stray. Any entry of an erased topic counts, since a lost history can have gone beyond the topic's place.
Each head of a lane that has finished also repeats the pass, after four times `upload_after`, and then at intervals that grow fourfold.

Waiting out a request's timeout was rejected, since that binds only the caller. Having only the head that finished look again was rejected, since a failover would end the search.

**With other events.** A repeated pass gives way to a new erasure, and stops for a loss in the bucket, as the first does. Its deletions go through the sweeper, which spares what the tree names, and a bucket that is not the region's. It needs no other region, and no room on a disk.

**What is left.** Nothing can tell that an upload will yet land. Until the next look, `status` says that the erasure has finished. That takes at most three times as long as has passed since the erasure, or since the lane's last move.

**Cost.** A region that has ever erased reads its objects' directories again about ten times a year for each head, most of them in its first days. The scrub reads far more.

**Test.** `an_upload_that_lands_late_is_deleted_even_after_a_failover` and `objects_that_begin_beyond_the_archive_go_if_they_have_erased_bytes` in [`erasure.rs`](../testing/sim/tests/sim/erasure.rs).
Also [`keeping/an_erasure_leaves_objects_from_before_a_rollback.py`](../testing/reproductions/keeping/an_erasure_leaves_objects_from_before_a_rollback.py), [`outside/a_late_put_leaves_erased_bytes_in_the_bucket.py`](../testing/reproductions/outside/a_late_put_leaves_erased_bytes_in_the_bucket.py).
