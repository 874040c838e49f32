# BUG-480: A trim behind a snapshot on a full disk passed a group beyond a split

Date: 2027-01-02. Severity: high. Status: fixed.

**How it showed.** In the simulator, in a review of [BUG-315](bug-315-a-trim-behind-a-snapshot-passed-groups.md). East's disks were full, and a group began in west during a split. East trimmed the entry that the group had yet to process.

**The cause.** A full disk refuses the floor record that a trim sends round the regions. The trim then made do with the last such record, which west had admitted long before.

**The fix.** Without a record of its own, the trim waits 2 s, in which a node drops a silent source. It then needs every stream of each region to be fed by that region itself, and waits to admit all that is on offer.

**The tests.** `a_trim_on_a_full_disk_does_not_pass_a_group_that_began_beyond_a_split`, which failed before the fix. Mutant 680. `a_trim_on_a_full_disk_goes_to_the_earlier_floor` shows that it still frees what it may.

**The cost.** Such a trim takes 2 s longer. It fails while a region is reached only through another, or has written what the disk has no room for ([BUG-483](bug-483-a-full-disk-cannot-hear-from-a-region.md)).

**Review.** An independent review broke this fix with a link whose queue grows, and replaced it: see [BUG-530](bug-530-a-trim-on-a-full-disk-trusted-a-late-offer.md). Mutant 730 has replaced 680.
