# BUG-591: slow syncs kept surplus copies from being released

2027-01-02. Severity: low (wasted space). Status: fixed. It was a doubt in [BUG-365](bug-365-timeouts-ignored-failure-timeout.md).

**How it showed.** In the simulator, with syncs of 0.7 s and a steady load, a record kept four copies instead of three.

**The cause.** A holder vouched only once all that it had written was fsynced. Its word counts for 0.5 s from the request, so each answer came too late.

**The fix.** A holder remembers its last answer, and what it had written by then. Once that is fsynced, it answers a repeat at once, if the answer is still the same. We did not lengthen the half second, since a promise rests on it.

**The test.** `a_surplus_copy_is_released_though_every_sync_outlasts_a_holders_word` in `testing/sim/tests/sim/surplus_copies.rs`. Mutant 791.

**The cost.** A holder keeps a few dozen bytes for each node and stream that it has vouched for, and may answer a request twice. No format changed.

**What is left.** If every job of a disk takes a second, even measuring its free space, nothing is read back, and so surplus copies still stay.

**Review.** An independent review read the fix for what a power cut could undo. A repeat still names only records that are durable and were lately read back, and an undone release is logged before its records.
It wrote no test of its own. 268 seeds, with 145 power cuts and 3,376 releases, lost nothing.
