# BUG-511: a long round trip was taken for a queue

2027-01-02. Severity: low (late). Status: partly fixed. It came with the fix of [BUG-395](bug-395-a-thin-link-filled-with-queued-credit.md), and was in no release.

**How it showed.** In the simulator, on a link with no limit and a delay of a second, a backlog of 30 MB took 13.5 s. If only records were delayed it took 35 s, and 5 with no cutting of windows.

**Cause.** A window was cut whenever a grant took over a second to use up. On such a link every grant does, so the window shrank towards 64 KiB.

**Fix.** A grant may take two round trips, if that is over a second. The round trip is that of the feed's first pull, whose answer does not go with the records.
The first case now takes 9 s.

**Test.** `a_long_round_trip_is_not_taken_for_a_queue` in `testing/sim/tests/slow_heals.rs`, and mutant 711.

**Cost.** If a feed's first answer is late, it may keep up to 2.4 s of records queued.

**What is left.** If other traffic delays records by over a second, and not small messages, the window still shrinks, and that backlog takes 33 s
(`open_bug_a_delay_that_only_records_have_does_not_slow_a_catch_up`).
