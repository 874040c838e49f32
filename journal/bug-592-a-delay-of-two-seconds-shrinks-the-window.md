# BUG-592: a delay of two seconds shrinks a catch-up's window

2027-01-02. Severity: medium (late). Status: open. It came with the fix of [BUG-395](bug-395-a-thin-link-filled-with-queued-credit.md), and the fix of [BUG-511](bug-511-a-long-round-trip-was-taken-for-a-queue.md) left it.

**How it shows.** In the simulator, on a link with no limit that delays records by 2 s, a backlog of 30 MB has not arrived after 120 s.

**The cause.** A grant that takes over 1.5 s to use up is always taken for a queue, so the window shrinks to 64 KiB.

**The test.** `open_bug_a_delay_of_two_seconds_does_not_shrink_the_window` in `testing/sim/tests/slow_heals.rs`.
