# BUG-3742: in a split, repaired history counted as backlog

2027-01-09. Severity: high. Status: fixed.

**How it showed.** An independent test of full disks replaced two disks of a region that was cut off. They were called full with 60% free, and appends were refused with a backlog of 270 KB.

**The cause.** Each segment with one entry that some region lacked counted whole towards [the share](23-room-for-the-others.md). Repairs write old records into the same segments as appends.

**The fix.** Extents that every region has admitted are left out. A repair ends its extent where the backlog begins.

Without that second rule the simulator's test passed, but the script still had refusals: each lane's last extent had megabytes of history. Extents that compaction had replaced were wrongly blamed first.
Compaction ended its extents there too at first. That was undone, since the test of a shipped bundle that begins among trimmed records then missed its case, and two new set-ups did not reach it.

**The tests.** `history_that_is_repaired_in_a_split_is_no_backlog`, and `a_repair_in_a_split_counts_as_backlog.py`. Mutant 3742.
