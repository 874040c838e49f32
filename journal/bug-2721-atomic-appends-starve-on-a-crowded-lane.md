# BUG-2721: atomic appends starved on a crowded lane

2027-01-08. Severity: medium. Status: fixed. It was in no release.

**How it showed.** With one region flat out, atomic p99 was 4 to 5 s. In 0.4.0 it was 130 ms.

**The cause.** Since 0ac51562, an atomic append counts for 8 KiB in a client's congestion window. A crowded head cut the windows of both kinds alike, but an atomic append is in flight three or four times as long.
So those got a fraction of their share, and queued in the client. The least window held two, where it had held 36.

**The fix.** Their window does not count the first part of their cost, which is four times the bytes of the writer's batches in flight to that lane. [490](490-atomic-appends-keep-pace-with-batches.md) has the options.
Their p99 is now 0.9 s, which is half that of plain appends, and still above 0.4.0's.

**The tests.** `atomic_appends_keep_pace_with_batches_on_a_crowded_lane`, and mutant 2721.
