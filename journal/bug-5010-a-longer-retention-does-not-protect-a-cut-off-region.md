# BUG-5010: a longer retention does not protect a cut-off region

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** Lengthening a topic's retention succeeds, while a region that has not heard goes on deleting by the old one.

**How to avoid it.** Change retention only while `status` is healthy.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`sdk/a_longer_retention_does_not_protect_a_cut_off_region.py`](../testing/reproductions/sdk/a_longer_retention_does_not_protect_a_cut_off_region.py), listed as `open`.
