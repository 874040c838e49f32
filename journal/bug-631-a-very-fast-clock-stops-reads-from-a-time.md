# BUG-631: after a very fast clock, reads from a time fail until the true time has passed it

2027-01-02. Severity: medium (outage). Status: **fixed**.

**How it showed.** A lane's head has a clock that is a year fast, and is replaced or set right. Once retention has dropped its records, every read from a time that includes that lane fails as trimmed, for a year.
Until they are dropped, such a read begins with that head's entries. A clock that was ten minutes fast does the same for under half an hour.

**Cause.** The fix of [BUG-346](bug-346-a-read-from-a-time-skipped-entries.md). The dropped entries do have times later than the one asked for, and the lane's peak says so. Before that fix, the read passed over them in silence.

**Fix.** Such times are kept out of the log. Each inventory says what its node's wall clock reads. If most of the region's clocks are over five minutes behind a head's, it gives its records their time instead (`checked_wall_ms`).

**Test.** `a_read_from_a_recent_time_works_once_a_year_fast_heads_entries_are_dropped`, and planted bug 831.

**Cost.** Version 5 has seven more bytes in an inventory. If most clocks are slow, a right one is overruled.

**What 0.4.0 left.** If half or more of the clocks are fast, as in a region of one node, nothing in the region knows better (`open_bug_a_read_from_a_recent_time_works_after_all_clocks_were_a_year_fast`). Nor are clocks compared until an upgrade from 0.3.0 is finalized.
The headers of a fast time followed by a right one are then just like those of a right one followed by a slow one, where the reader has truly missed entries. So it must be refused.
Start from a stamp, a bookmark, the last N entries or the oldest instead.

**Review.** An independent review, by reading, found no way for a minority of clocks to change a head's time. The other tests of `clocks.rs` now make every clock fast, and still check that the next head's is slower.

## Closed in 0.5

The reader has a clock too. A dropped entry's time that is over a day ahead of both that clock and the read's start is ignored. See [journal/222](222-finishing-the-fixes-of-lasting-stalls.md).
The tests are `a_read_from_a_recent_time_works_after_all_clocks_were_a_year_fast` and `a_reader_whose_own_clock_is_a_year_slow_is_still_told_of_dropped_entries`, with mutant 1676.
