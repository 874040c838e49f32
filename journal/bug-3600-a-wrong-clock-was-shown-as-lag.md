# BUG-3600: a wrong clock was shown as lag, or hid it

2027-01-09. Severity: medium. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** If a region's clocks were fast, and all of a lane's nodes restart before the true time has caught up, `status` counts that lane's lag only from the restart. It can be healthy for 5 s despite a backlog.

**How to avoid it.** Look at the count of entries beside the lag.

**How it showed.** An audit saw that one node whose clock is minutes ahead makes `status` unhealthy while anything is written. `sennit_lag_seconds` rose likewise.
An independent test of shipping found the opposite: after clocks were four minutes fast for a moment, `status` showed no lag for entries that were 20 s late.

**Cause.** A lane's head dates its records. Each replica aged them by its own clock, and `status` took the oldest. And a record's time does not go back by under five minutes.

**Fix.** A replica ages them by its estimate of the head's clock, checked against the region's as a record's time is. An entry is also at least as old as its commit on that replica, by the steady clock.
Entries that an earlier head dated can still seem older, by the difference between the two heads' clocks, until they are shipped. Asking only the head was the first idea, but it would not mend the metric.

**A failed try.** The steady clock was first the monotonic one. Three seeds of 100 then showed its leaps as lag. It now counts only what both clocks have seen.

**What is left.** An independent test of the fix restarted the region. The steady clock's ages are only in memory.

**Tests.** `a_wrong_clock_is_not_lag`, which failed without the fix, and `clocks_that_were_fast_hide_no_lag`, with mutant 3600.
