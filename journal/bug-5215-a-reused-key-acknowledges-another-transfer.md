# BUG-5215: a reused key acknowledges another transfer

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the SDKs sent 20 from Ann to Bob, and then from Ann to Cy under the same idempotency key. Bob and Cy shared a shard, so the second got the first's stamp, and Cy got nothing.

**Cause.** A key's fingerprint left out the keys that its entry named, so that a first attempt from release 0.6 would match.

**Fix.** The fingerprint has the set of keys that the entry names on each topic, whether from its list or as its own. On a mismatch the lane also tries the two forms that 0.7 stored, so a repeat is still known across the upgrade. Those cannot match a new claim.

**With other features.** The keys are the same before and after a raise, so the digest that a raised topic's client sends now serves only the older form. Growth, restores and overrules treat a fingerprint as opaque.

**Cost.** One more short hash for each keyed append to a topic. A key that 0.7 stored has the old weakness until it expires.

**Test.** `guarded_keys::an_idempotency_key_stands_for_the_keys_that_its_entry_named`, and [`sdk/a_reused_key_acknowledges_a_transfer_to_another_key.py`](../testing/reproductions/sdk/a_reused_key_acknowledges_a_transfer_to_another_key.py).
