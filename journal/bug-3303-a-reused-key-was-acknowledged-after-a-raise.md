# BUG-3303: in a raised topic, another entry under a used idempotency key was acknowledged

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of the core raised a topic from 1 shard to 8. Equal data for two keys, under one idempotency key, then got one stamp, and the second key's shard got nothing.

**Cause.** So that a retry is known across a raise, an entry's fingerprint had only the shards that its keys had at first.

**Fix.** In a raised topic, the fingerprint also has a digest of the keys. An attempt still matches one from before the raise, which has none. That takes a second hash of the data.

**Test.** `an_idempotency_key_is_not_shared_by_keys_that_a_raise_has_parted`.
