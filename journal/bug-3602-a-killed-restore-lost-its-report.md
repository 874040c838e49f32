# BUG-3602: a restore that was killed at its end lost its report

2027-01-09. Severity: low. Status: fixed.

**How it showed.** A review saw that such a restore is complete, and cannot be run again. The operator never learns its point, or what it lacks.

**Cause.** It removed `restore-is-unfinished` before it printed.

**Fix.** It prints its point and losses first, and the next steps afterwards.

**Test.** `a_restore_that_ends_before_its_report_can_be_run_again`, which failed without the fix.
