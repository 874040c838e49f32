# A restore mixed the lanes of two histories

2027-01-02. Severity: high (a wrong answer). Status: **fixed**.

**How it showed.** A copy of a region's disks was started beside the region, and was slow to write one lane's manifest. That lane stayed the region's, and the others became the copy's.
A restore succeeded, and gave half of each atomic entry from either history.

**The cause.** Histories that part after the last manifests both account for the bucket. Each lane then went to whichever wrote first, with that history's new entries.

**The fix.** A region uploads no object while any lane's newest manifest is of an earlier controller epoch ([O8](../docs/PROTOCOL.md#object-storage)). A copy always has a controller epoch of its own.
Until it has claimed every lane, its manifests name only objects that both histories have. After that, the other history can replace none.

**The test.** `a_restore_does_not_mix_the_lanes_of_two_histories`, and mutant 693. The simulator runs one history at a time, so the test puts their lanes together as the race would.

**The cost.** After a power cut, uploads wait for a new manifest from every lane. So one head that cannot write then holds up all lanes. Inventories have a new field at version 5.

**What 0.4.0 left.** The rule does not apply until an upgrade is finalized, nor to two histories that both begin on a bucket without manifests. Applying it there kept a new region from uploading if one head lacked the bucket.
`open_bug_a_restore_mixes_no_histories_before_an_upgrade_is_finalized` shows the first.

Once every head knocked (BUG-331), the test's copy wrote nothing in its 8 s, and mutant 693 survived. The test now also waits for longer.

## Closed in 0.5

Every lane needs a manifest of the present controller epoch before anything is uploaded, on a new bucket too. A head without the bucket no longer holds up the others for long, since it loses its lanes (BUG-681).
The test is `a_restore_mixes_no_histories_that_began_on_a_bucket_without_manifests`, with mutant 1668. A bucket that was mixed before stays so.
