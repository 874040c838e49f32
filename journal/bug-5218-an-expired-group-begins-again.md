# BUG-5218: an expired group begins again

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A worker that always starts from `oldest` repeats everything once its group has expired.

**How to avoid it.** Start from `oldest` only the first time.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`sdk/a_deleted_group_bills_every_order_again.py`](../testing/reproductions/sdk/a_deleted_group_bills_every_order_again.py), listed as `open`.
