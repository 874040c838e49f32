# BUG-3025: the repeat of a stored commit was called refused

2027-01-09. Severity: critical (wrong answer). Status: **fixed**.

**How it showed.** An independent test of the interfaces found it on real processes. Commits were stored, and their answers were lost. Once the region had retired, their repeats got `outcome: refused`.

**The cause.** A member that had ended gave its own error before the unknown outcome that it remembered. So did a failed lookup of the result's topic.

**The fix.** Until the next entry, the unknown outcome comes before any other error.

**The cost.** None.

**The test.** `a_member_that_has_ended_does_not_deny_a_commit_whose_outcome_was_unknown`.
