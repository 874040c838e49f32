# BUG-5009: a deletion in a split takes acknowledged appends

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A topic that is deleted during a split takes what the other side acknowledges meanwhile.

**How to avoid it.** Delete topics only while `status` is healthy.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`sdk/a_deletion_in_a_split_takes_acknowledged_appends.py`](../testing/reproductions/sdk/a_deletion_in_a_split_takes_acknowledged_appends.py), listed as `open`.
