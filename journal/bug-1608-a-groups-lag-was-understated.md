# BUG-1608: a group's lag was understated, and its alert missed a split

2027-01-08. Severity: high (wrong answer). Status: **fixed**.

**How it showed.** A shard's lag of 50,000 was printed as 8,389. The alert took the least lag of all regions, and one that is cut off sees none.

**The fix.** After its first 1,000 entries, a backlog is counted from the shards' totals. Where those lack old entries, every figure says "at least". The alert takes the largest lag ([BUG-1882](bug-1882-the-lag-alert-missed-a-home-that-was-cut-off.md)).

**The test.** `the_command_line_says_who_stands_by_counts_a_long_lag_and_ignores_no_start`.
