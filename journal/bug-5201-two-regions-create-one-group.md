# BUG-5201: two regions create one group

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A split, or two pauses, make two regions create one group, and every entry is processed twice.

**How to avoid it.** Create each group while `status` is healthy.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`sdk/a_split_bills_every_order_twice.py`](../testing/reproductions/sdk/a_split_bills_every_order_twice.py), [`sdk/two_pauses_bill_every_order_twice.py`](../testing/reproductions/sdk/two_pauses_bill_every_order_twice.py), listed as `open`.
