# BUG-5860: a Kafka record after a raise passed a guard

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of [BUG-5205](bug-5205-an-untagged-entry-is-invisible-to-guards.md)'s fix raised a strict topic under a running Kafka producer. Its withdrawal for Ann went to her former shard while an update decided on another. Both passed, and her balance was -100.

**Cause.** In a loose period a region takes a key on its former shards. The key counts only on the shard that it went to, and a guard is only on the present one.

**Fix.** While its region has a loose period for a strict topic, a client refuses a guard by key there with `LooseKeys`, which is retryable. Afterwards a guard is stale unless it has read past the period's end, as for a raise.
A fence begins the period, so a guard that was placed before it is either stamped before every such record, or is refused by its lane and judged again.

| Option | Why not |
|---|---|
| Refuse the producer's record | Kafka's clients never choose another partition for it, so it would be lost. |
| Write the guarded entry to the key's former shards too | It keeps updates going, but Kafka's consumers would get it on each, and a transfer could pass the limit of 16 shards. |

**With other features.** Another region's period does not matter, since guards count only local entries. Guards on shards that the caller chose, groups' commits and lax topics are as before. Nothing new is stored, and nothing waits.

**Cost.** Availability: updates and guards by key on that topic are refused from a producer's first outdated record until the period ends, five to ten minutes later. Another such record then begins another.

**Test.** `topic_raises::no_guard_by_key_passes_a_record_that_a_gateway_placed_by_an_older_count`, and [`sdk/a_kafka_record_after_a_raise_passes_a_guard.py`](../testing/reproductions/sdk/a_kafka_record_after_a_raise_passes_a_guard.py).
