# BUG-3059: after `max_entry_bytes` was lowered, the retry of a stored entry was refused

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of settings lowered the limit between two attempts. A Kafka producer got `MESSAGE_TOO_LARGE` for a stored record, and an append under an idempotency key never got its stamp.

**Cause.** Clients and gateways checked sizes before any head could look for a repeat.

**Fix.** A sequenced run, keyed append or keyed batch that is over the limit is sent marked as only a repeat. A head answers a repeat, and appends nothing else.

**The cost.** Such an entry of up to 4 MiB now travels to its head before it is refused.

**Test.** `test_a_retry_is_known_after_the_limit_on_entries_is_lowered`.
