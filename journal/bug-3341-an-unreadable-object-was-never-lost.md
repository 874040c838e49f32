# BUG-3341: an object that its server could not read was never found lost

2027-01-09. Severity: high. Status: fixed.

**How it showed.** An independent test of failing buckets flipped a byte under a real MinIO, which checks its own sums and then answers 503 or cuts the body short. `status` said that the bucket had everything, no disk uploaded
the records again, and `restore --accept-loss` failed.

**The cause.** Only a missing object or a wrong checksum counted as a loss. Any other error meant that the bucket was failing.

**The fix.** A read that fails is tried eight more times, with a read of the region's marker before each. If the marker always answers and the object never does, the object counts as damaged (`node/bucket/unreadable.rs`).
That covers a folder's bad sectors and refused permissions too.

**The cost.** In an outage, each failed read costs a read of the marker too. A proxy that cuts every large answer and no small one makes objects seem lost until it is mended.

**The test.** `an_object_that_always_fails_is_damaged_only_if_the_marker_does_not`.

**Since 2027-01-10** such an object is uploaded again, but never counts as lost, and that file and test are gone: see [BUG-4080](bug-4080-throttling-was-called-a-loss.md).
