# BUG-366: A small disk that had filled never resumed after a trim

Date: 2027-01-02. Severity: high. Status: fixed.

**How it showed.** On a full disk of 1 GiB, trimming half of the data freed nothing. Two such regions that had filled in a split waited for each other, even once they had a retention.

**The cause.** Segments were of 256 MiB whatever the disk's size. Compaction writes a pack before it deletes its source, and the reserve of a disk under about 5 GiB had no room for that.

**The fix.** A segment is at most a quarter of the reserve, or of the space beyond a quota if that is more. The default is unchanged from 20 GiB up.

**The test.** `a_small_disk_that_has_filled_frees_what_is_released`, which failed before the fix. Mutant 566.

**The cost.** A small disk has about 80 segments, and so writes checkpoints more often.

**What is left.** The size is chosen at start-up. A small disk that 0.3.0 has already filled keeps its large segments, and needs more space once if none of them can be freed whole.

**Review.** An independent review reran both cases, which held. What is left now has a test, `open_bug_a_small_disk_that_is_full_of_large_segments_frees_what_is_released`. It was not fixed:
a segment is freed only whole, and such a disk has no room for a copy of what is still wanted of one.
