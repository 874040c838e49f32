# Uploads stalled for good after a late new bucket, or a full one

| | |
|---|---|
| Date | 2027-01-02 |
| Severity | Medium: a stall |
| Status | Fixed, but for what is left, below |

**Kind.** Outages and stalls.

**What happens.** Retention cannot free a bucket's folder that 0.3.0 filled, nor an S3 bucket that has reached a quota.

**How to avoid it.** Give it a little more room.

**How it showed.** If a new bucket was down for 10 s after `admin set --bucket`, uploads never began. And a shorter retention did not free a full folder.

**The cause.** The order to mark the new bucket was in one node's memory, and expired. Objects are deleted only after a manifest has been written (O3), for which there was no room.

**The fix.** The epoch lane commits that its bucket is new, until most nodes find a marker there. In a folder, each lane keeps a file of 64 KiB or more. If a manifest meets a full disk, and would let objects be deleted,
the lane gives up that file, and writes it again afterwards. Deleting first was rejected, since the backup could not be restored until the manifest followed.

**The tests.** `a_new_bucket_is_filled_however_late_it_comes`, `retention_frees_a_full_bucket`, and mutants 540 and 621.

**The cost.** A new change, `BucketIsNew`, at version 5. The reserves, and one more read for each manifest in a folder.

**What is left.** An upload can take the room in the moment after a reserve is given up; other lanes have their own. A folder that 0.3.0 filled has no reserve, and nor has an S3 bucket with a quota. Those need a little room from an operator (`open_bug_retention_frees_a_full_bucket_that_has_no_reserve`).

**Review.** An independent review read both fixes, and ran both reproductions again. It found no fault.
