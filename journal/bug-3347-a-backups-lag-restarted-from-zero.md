# BUG-3347: a backup's lag started from zero when heads changed

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** In an independent test of failing buckets, writes had been refused for 62 s. After a rolling restart, `status` said that the bucket was 1 s behind, and gave no warning.

**The cause.** Each head counted from when it took over.

**The fix.** Once the lag is long enough for a warning, the head logs it every 10 s, and the next head counts on from there. No wall clock is involved.

**The cost.** A record in each lane every 10 s while its backup is behind, and a field of format 7. A change of head still takes up to 10 s off the lag, or all of one that is too short for a warning.

**The test.** `a_backups_lag_outlasts_its_heads`. Mutant 3347.
