# BUG-460: A trim behind a snapshot waited for a remote link

Date: 2027-01-02. Severity: low (late). Status: closed: the wait is fixed, and that the trim fails in a split is [a limit](../docs/reference/limits.md#limits-of-the-design). It came with the fix of [BUG-315](bug-315-a-trim-behind-a-snapshot-passed-groups.md). The tests are in `testing/sim/tests/sim/snapshots.rs`.

**What happens.** A trim behind a snapshot fails in a split, since another region may have a new group.

**How to avoid it.** Check the groups' lag in every region, and make a plain trim.

**How it showed.** In the audit, a trim behind a snapshot in a region that was cut off waited out its timeout of 10 s, and failed. No local wait should depend on a remote link. Nothing was lost.

**The cause.** The trim must hear of the other regions' groups, and waited for that though no link was up.

**The fix.** If no node reaches any other region, the trim fails with `RegionUnheard` after about a second. It does so too if the regions in reach have no path to the others, which their pings say. That second lets a trim that begins at a heal succeed.

**The tests.** `a_trim_behind_a_snapshot_does_not_wait_out_its_timeout_in_a_region_that_is_cut_off`, `a_trim_behind_a_snapshot_does_not_wait_for_one_of_two_other_regions`, and mutants 732 and 1206. `a_trim_behind_a_snapshot_hears_from_a_region_by_way_of_a_third` shows that one cut link stops nothing.

**The cost.** A trim no longer outwaits a split of a few seconds. The error is retryable. A report has one more field at version 5.

**What is left.** Every such trim of a topic takes a round trip between regions, and fails in a split. No fix can both trim then and spare a group that the region has not heard of.

**Review.** An independent review read the fix, and found no fault. Giving up early can only fail a trim: it succeeds only once every region is heard or retired, as before.

A second review added `open_bug_a_trim_behind_a_snapshot_succeeds_in_a_split`.

A third cut random links among three or four regions, one way or both, began a group in another region, and crashed a node or mended the links during the trim. In 500 seeds, 426 trims stopped at the group and 74 failed with `RegionUnheard`.
None dropped an entry, and each succeeded after the heal. That is now `a_trim_behind_a_snapshot_passes_no_group_whichever_links_are_cut`. Mutant 1206 is caught.
