# BUG-5215: a reused key acknowledges another transfer

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A reused idempotency key acknowledges a transfer to another key of the same shard, which is not stored.

**How to avoid it.** Never reuse an idempotency key.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`sdk/a_reused_key_acknowledges_a_transfer_to_another_key.py`](../testing/reproductions/sdk/a_reused_key_acknowledges_a_transfer_to_another_key.py), listed as `open`.
