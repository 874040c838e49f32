# BUG-3600: a wrong clock was shown as lag, or hid it

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An audit saw that one node whose clock is minutes ahead makes `status` unhealthy while anything is written. `sennit_lag_seconds` rose likewise.
An independent test of shipping found the opposite: after clocks were four minutes fast for a moment, `status` showed no lag for entries that were 20 s late.

**Cause.** A lane's head dates its records. Each replica aged them by its own clock, and `status` took the oldest. And a record's time does not go back by under five minutes.

**Fix.** A replica ages them by its estimate of the head's clock, checked against the region's as a record's time is. An entry is also at least as old as its commit on that replica, by the steady clock.
Entries that an earlier head dated can still seem older, by the difference between the two heads' clocks, until they are shipped. Asking only the head was the first idea, but it would not mend the metric.

**A failed try.** The steady clock was first the monotonic one. Three seeds of 100 then showed its leaps as lag. It now counts only what both clocks have seen.

**The second fix.** An independent test of the first restarted the region, and the steady clock's ages are only in memory. Storing them would not do, since no trusted clock says how long the nodes were down.
So each replica reports which entries are older than its own membership. If another region lacks one that no running replica has timed, `status` is not healthy, and says that it was written before a restart.

A test of that fix had a paused replica rejoin, and vouch for entries that it had missed. A replica now counts from its last unbroken run of generations (`a_replica_that_rejoins_after_a_fast_clock_hides_no_backlog`).

**Cost.** After a power cut, `status` waits for the whole of the old backlog. Until then `lag_ms` and the metric are the greater of the dated age and the time since the restart.

**Tests.** `a_wrong_clock_is_not_lag`, `clocks_that_were_fast_hide_no_lag` with mutant 3600, and `a_restart_after_a_fast_clock_hides_no_backlog`, which failed without the second.
