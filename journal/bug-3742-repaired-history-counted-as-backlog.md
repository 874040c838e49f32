# BUG-3742: in a split, repaired history counted as backlog

2027-01-09. Severity: high. Status: fixed.

**How it showed.** An independent test of full disks replaced two disks of a region that was cut off. They were called full with 60% free, and appends were refused with a backlog of 270 KB.

**The cause.** Each segment with one entry that some region lacked counted whole towards [the share](23-room-for-the-others.md). Repairs write old records into the same segments as appends.

**The fix.** Extents that every region has admitted are left out.

The first try subtracted only the extents that were still read from. Appends were then refused for a few seconds after each compaction, until the old segments were deleted.

**The tests.** `history_that_is_repaired_in_a_split_is_no_backlog`, and `a_repair_in_a_split_counts_as_backlog.py`. Mutant 3742.
