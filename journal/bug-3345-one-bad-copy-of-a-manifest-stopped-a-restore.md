# BUG-3345: one unreadable copy of a manifest stopped every restore

2027-01-09. Severity: high. Status: fixed.

**How it showed.** An independent test of failing buckets flipped a byte in one of a manifest's two copies, under a real MinIO. `restore` failed after 120 s, though the other copy and every object were whole.

**The cause.** Only a wrong checksum led on to the other copy, and that server answers with an error instead.

**The fix.** A copy that the bucket cannot read (BUG-3341) is passed over too. A region with no intact manifest no longer stops a restore from another region in the same bucket.

**The cost.** A restore first waits its two minutes for the server to recover.

**The test.** `a_copy_that_the_bucket_cannot_read_is_passed_over`.

**Since 2027-01-10** only its own copy may stand in for such a manifest ([BUG-4080](bug-4080-throttling-was-called-a-loss.md)). The test is `only_its_copy_stands_in_for_a_manifest_that_the_bucket_fails_to_give`.
