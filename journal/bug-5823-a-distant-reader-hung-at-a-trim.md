# BUG-5823: a distant reader hung at a trim

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** The simulator's seed 319 left a follower stuck, with one entry ready and `Trimmed` to follow it. The fix of [BUG-5101](bug-5101-a-member-gets-erased-entries-from-read-ahead.md) made this. No release had it.

**Cause.** A renewal of the lease took over half a lease, so the next was due, and was begun, as it ended. It had found a trim among the ready entries, and the reader then dropped the new renewal.
The entries before the trimmed one still waited for that, and nothing was left to wake the reader.

**Fix.** The reader drops a renewal only when no ready entry is left.

**Cost.** None.

**Test.** `a_distant_reader_gives_what_comes_before_a_trimmed_entry_and_then_fails` in [`erasure.rs`](../testing/sim/tests/sim/erasure.rs).
