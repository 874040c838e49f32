# BUG-3100: entries aged while their region was paused

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** An independent test of expiry froze a region with a retention of 40 s for 45 s. Entries that were 8 s old went as soon as it resumed, under a live group.

**The cause.** The epoch lane's head added all the time since it had last counted, whether or not it had run meanwhile.

**The fix.** It counts tick by tick, 120 ms at most for each, and only while its lane commits. The clocks of keys and producers already did so.

**The cost.** A head that is so starved that it ticks less often than that expires entries late.

**The test.** `no_age_is_counted_while_a_region_is_paused`. Mutant 3100.
