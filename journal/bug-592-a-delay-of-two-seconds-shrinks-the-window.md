# BUG-592: a delay of two seconds shrank a catch-up's window

2027-01-02. Severity: medium (late). Status: fixed. It came with the fix of [BUG-395](bug-395-a-thin-link-filled-with-queued-credit.md), and the fix of [BUG-511](bug-511-a-long-round-trip-was-taken-for-a-queue.md) left it. It was in no release.

**How it showed.** In the simulator, on a link with no limit that delays records by 2 s, a backlog of 30 MB had not arrived after 120 s.

**Cause.** A grant that took over 1.5 s to use up was always taken for a queue, so the window shrank to 64 KiB.

**Fix.** How long records waited cannot tell a queue from a delay, but how closely they follow each other can. Leaving out the longest wait, a grant's records show a speed that the link has at least.
A window is never cut below one feed's share of a second at that speed, since all feeds together could not then have made the queue. This replaces BUG-511's timing of the first records.

**Test.** `a_delay_of_two_seconds_does_not_shrink_the_window` in `testing/sim/tests/sim/slow_heals.rs`, and mutant 711.

**Cost.** BUG-511's case takes 8 s, where it took 6. A link that delivers in bursts looks faster than it is, and its windows are then cut less than they should be.
