# BUG-5003: a drain calls the only copy unneeded

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** `admin drain` says that a node holds nothing that is needed, though it has the only copy of some entries.

**How to avoid it.** Drain only while `status` is healthy.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`keeping/a_drain_calls_the_only_copy_unneeded.py`](../testing/reproductions/keeping/a_drain_calls_the_only_copy_unneeded.py), listed as `open`.
