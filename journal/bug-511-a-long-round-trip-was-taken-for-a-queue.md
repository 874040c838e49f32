# BUG-511: a long round trip was taken for a queue

2027-01-02. Severity: low (late). Status: fixed. It came with the fix of [BUG-395](bug-395-a-thin-link-filled-with-queued-credit.md), and was in no release.

**How it showed.** In the simulator, on a link with no limit and a delay of a second, a backlog of 30 MB took 13.5 s. If only records were delayed it took 35 s, and 5 with no cutting of windows.

**Cause.** A window was cut whenever a grant took over a second to use up. On such a link every grant does, so the window shrank towards 64 KiB.

**Fix.** A grant may take a quarter longer than the feed's first records did, if that is over a second. Both cases now take about 6 s.
Allowing twice as long brought the repeats of BUG-395 back. Timing the first pull's answer instead, which does not go with the records, mended only the first case.

**Tests.** `a_long_round_trip_is_not_taken_for_a_queue` and `a_delay_that_only_records_have_does_not_slow_a_catch_up` in `testing/sim/tests/sim/slow_heals.rs`, and mutant 711.

**Cost.** If a feed's first records are late, it may keep up to 1.5 s of records queued.

**Review.** An independent review delayed records by 1.2 s from partway through a catch-up, and the fix held (`a_delay_that_begins_during_a_catch_up_does_not_shrink_the_window`).
With a delay of 2 s it did not ([BUG-592](bug-592-a-delay-of-two-seconds-shrinks-the-window.md)).
That fix has replaced this one.
