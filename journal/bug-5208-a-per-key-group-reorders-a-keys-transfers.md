# BUG-5208: a per-key group reorders a key's transfers

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A `per-key` group handles entries with the same own key out of order, if one of them is atomic.

**How to avoid it.** Use a group with one worker for topics with atomic entries.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`thin_clients/a_per_key_group_reorders_a_keys_transfers.py`](../testing/reproductions/thin_clients/a_per_key_group_reorders_a_keys_transfers.py), listed as `open`.
