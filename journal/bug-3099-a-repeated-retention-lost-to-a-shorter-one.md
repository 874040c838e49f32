# BUG-3099: a retention that was chosen again lost to a shorter one

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** In an independent test of expiry, far set a `forever` topic to 20 s in a split, and east set `forever` again. Every region's copy was emptied.

**Cause.** The client took a topic that had the value already for success, so nothing was logged.

**Fix.** A change succeeds only once its own choice is logged. Configs follow the same rule.

**Cost.** Each call logs a record, even if it changes nothing.

**Test.** `a_retention_that_is_chosen_again_wins_over_a_concurrent_shorter_one`.
