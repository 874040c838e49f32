# BUG-460: A trim behind a snapshot waited for a remote link

Date: 2027-01-02. Severity: low (late). Status: fixed in part. It came with the fix of [BUG-315](bug-315-a-trim-behind-a-snapshot-passed-groups.md). The tests are in `testing/sim/tests/snapshots.rs`.

**How it showed.** In the audit, a trim behind a snapshot in a region that was cut off waited out its timeout of 10 s, and failed. No local wait should depend on a remote link. Nothing was lost.

**The cause.** The trim must hear of the other regions' groups, and waited for that though no link was up.

**The fix.** If no node reaches any other region, the trim fails with `RegionUnheard` after about a second. That second lets a trim that begins at a heal succeed.

**The tests.** `a_trim_behind_a_snapshot_does_not_wait_out_its_timeout_in_a_region_that_is_cut_off`, and mutant 732. `a_trim_behind_a_snapshot_hears_from_a_region_by_way_of_a_third` shows that one cut link stops nothing.

**The cost.** A trim no longer outwaits a split of a few seconds. The error is retryable.

**What is left.** If one region is out of reach and another is not, the first may answer by way of the second, so the trim still waits out its timeout (`open_bug_a_trim_behind_a_snapshot_does_not_wait_for_one_of_two_other_regions`).
And every such trim of a topic takes a round trip between regions, and fails in a split. No fix can both trim then and spare a group that the region has not heard of.

**Review.** An independent review read the fix, and found no fault. Giving up early can only fail a trim: it succeeds only once every region is heard or retired, as before.
