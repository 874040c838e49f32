# BUG-502: retention could not free a full disk once another region had created a topic

2027-01-02. Severity: medium (outage). Status: fixed in part. It came with the fix of BUG-312, and was in no release. The tests are in `testing/sim/tests/retention_changes.rs`.

**How it showed.** In a script, a region with no retention filled its disks with another's entries. The other then created a topic. Setting `retain_age`, which is the documented cure, trimmed nothing.

**The cause.** Retention waited to read the other region's log as far as its newest topic, and a full disk copies nothing.

**The fix.** A region that has yet to read so far asks for the other's retentions, every 4 s. It goes on if each topic that it knows is kept alike there, or `forever` here. An unknown topic has no entries here.

**The tests.** `retention_frees_a_full_disk_though_another_region_has_since_created_a_topic`, `a_full_disk_keeps_a_topic_that_another_region_has_since_made_forever`, and mutant 702.

**The cost.** Version 5 adds the messages `RetentionsQuery` and `Retentions`, of up to 200 KB.

**What is left.** If the other region has changed the retention of a topic that the full one knows, all retention there waits, and `status` does not say why. Make the same change there, or trim, or grow the disk
(`open_bug_retention_frees_a_full_disk_though_another_region_has_changed_one_topic`).
A region's first retention also takes nothing while another region is cut off and not retired.

**Review.** An independent review broke the fix with a retention that was shortened and put back, and mended it: see [BUG-531](bug-531-a-corrected-retention-still-deleted-in-another-region.md).
