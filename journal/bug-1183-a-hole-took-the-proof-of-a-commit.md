# BUG-1183: a hole took the proof that a record was committed

2027-01-02. Severity: medium (lost data, after damage to an index). Status: fixed. It was in no release.

**How it showed.** In a review of [BUG-366](bug-366-a-small-full-disk-never-resumes.md), a half compacted segment lost its index. The rebuilt one lacked a committed record, though its bytes were whole.

**The cause.** A scan takes a local record only if something later proves its commit, and that had gone with the hole.

**The fix.** Before each hole is punched, commit marks for the records that stay are added to the end of the segment, and synced. They are of a kind that 0.3.0 also writes.

**The test.** `a_segment_with_a_hole_needs_no_index`, which failed before the fix. Mutant 1383.

**The cost.** Each step writes a block and syncs it, and the next step frees that. A disk with no free block takes no step.

**Review.** An independent review cut the power at each change to the disk, and then removed every index. Nothing was lost. That is now `a_segment_with_a_hole_needs_no_index_whenever_the_power_is_cut`.
With 8 to 14 KiB free and records of 16 kB, compaction stopped for want of room. Without the marks it did so with 4 to 10 KiB, so that is what is left of BUG-366.
