# BUG-2551: totals read a backlog from disk many times over

2027-01-08. Severity: low. Status: fixed. It was in no release.

**How it showed.** In the simulator, a catch-up on disks of 50 MB/s tripled append p99 in 3 seeds of 8.

**Cause.** A head counts remote entries as they are admitted. If their records had left memory, it read a MiB, used the few that were admitted, and dropped the rest. The next admission read them again.

**Fix.** It keeps what it has read, and reads 256 KiB at a time.

**Test.** `a_backlog_takes_half_of_a_slow_disk`.
