# BUG-3303: in a raised topic, another entry under a used idempotency key was acknowledged

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of the core raised a topic from 1 shard to 8. Equal data for two keys, under one idempotency key, then got one stamp, and the second key's shard got nothing.

**Cause.** So that a retry is known across a raise, an entry's fingerprint had only the shards that its keys had at first.

**Fix.** In a raised topic, the fingerprint also has a digest of the keys. An attempt still matches one from before the raise, which has none. That takes a second hash of the data.

**A try that failed.** At first, a true retry from a client that had not heard of the raise was told "key reused". An independent test found that. Such an append is now placed again first.

**Tests.** `a_keyed_retry_is_known_though_its_client_has_not_heard_of_a_raise`, and `an_idempotency_key_is_not_shared_by_keys_that_a_raise_has_parted`.
