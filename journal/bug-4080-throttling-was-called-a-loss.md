# BUG-4080: the throttling of one prefix was reported as lost data

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** S3 throttles by prefix. A mock answered GETs under one lane's prefix with 503. Within seconds `status` said that no disk and no region had the records, and `accept-loss` succeeded. A restore said that there was no backup. A 403 did the same.

**The cause.** BUG-3341's fix took nine failed reads for damage if the region's marker could be read between them. The marker is under another prefix.

**The fix.** That layer is deleted. An object is lost only if the bucket says that it has none, or gives bytes that fail their checksum.

Deleting it alone would bring back BUG-3341 and 3345, since MinIO answers for a damaged object just as S3 does for a throttled one. So all that is safe in both cases is still done:

| With an object that cannot be read | Why it is safe |
|---|---|
| A head uploads its records again from a disk, after eight failed verifications in a row | The old object stays, and a needless upload only costs a request |
| A search finds the objects before it by listing, if that leaves no doubt which they are | Otherwise the search fails with the bucket's error |
| A survey takes a listing's word that it exists | Otherwise a bad newest object would stop the uploads that replace it |
| A restore takes a manifest's other copy, but never an older manifest | An older one would lose entries in silence |

**Not taken.** Probing a neighbour under the same prefix in place of the marker. Throttling may refuse nine requests in ten, and a policy may forbid one object. No pattern of errors proves damage.

**The cost.** If no disk has such an object's records, an operator must delete it before the region fetches them from another, or accepts their loss. The scrub of that stream waits meanwhile, and `status` names the object.
A node that is not the head, and alone has the records, cannot evict them until the head's scrub comes to the object.

**The tests.** `s3/refused_reads_are_called_lost.py` fails on 0.6.0, with 503 and with 403. The simulator never had that layer, so its `a_prefix_that_refuses_reads_has_lost_nothing` only guards the rule.
`an_object_that_the_bucket_cannot_read_is_uploaded_again_and_is_never_called_lost` covers the replacement.
