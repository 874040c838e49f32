# BUG-4411: a backlog crawled over a round trip of 1.5 s

2027-01-10. Severity: low. Status: **fixed**.

**How it showed.** After a split of 8 s, 22 MB took far longer than the 5 s and two round trips that it should. In the simulator, 30 MB took 8.1 round trips.

**Cause.** A source was given up after 1.2 s of silence, which is before its first answer could come, and so was the next. The first window was also 96 KiB on a link of any length.

**Fix.** A source has two round trips and 200 ms to answer, if that is longer. The first window grows with the round trip. The 30 MB take 3.7 round trips. On real processes, with a debug build, 20 MB took 8.6 s, which is still over those 8 s: the first entry came only after 5.3 s.

**Test.** `a_backlog_crosses_a_very_long_link_in_a_few_round_trips` in `testing/sim/tests/sim/slow_heals.rs`.
