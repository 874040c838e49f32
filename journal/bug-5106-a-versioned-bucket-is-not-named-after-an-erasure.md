# BUG-5106: a versioned bucket is not named after an erasure

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test against an S3 server turned versioning on after the cluster's founding. An erasure finished, and `status` did not say that the bucket kept old versions.

**Cause.** The node asked whether the region's marker had a version. The marker is the oldest object, and some servers name no version for one from before versioning.

**Fix.** If the marker has none, the node writes an empty object beside it, asks about that, and deletes it. Asking about the newest manifest was rejected, since an idle region's can be old too.

**With other events.** It is part of each pass over the bucket, and fails and is repeated as that is. Versioning that was turned on and suspended again shows only if the server names the null version, as S3 does.

**Cost.** Three requests for each stream, in each pass of an erasure.

**Test.** `so_does_one_that_names_only_those_of_new_objects` in `node/src/bucket/s3.rs`, and [`outside/a_versioned_bucket_is_not_named_after_an_erasure.py`](../testing/reproductions/outside/a_versioned_bucket_is_not_named_after_an_erasure.py).
