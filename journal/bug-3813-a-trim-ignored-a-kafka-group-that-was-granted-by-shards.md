# BUG-3813: a trim ignored a Kafka group whose token named shards

2027-01-09. Severity: high. Status: fixed.

**How it showed.** In an independent test of grants, a consumer with `--read orders/0-1` had both partitions and no commit yet. A trim behind a snapshot took all of its 100 records.

**Cause.** A join stored its subscription only if the token named the whole topic. Fetches and commits go by shard.

**Fix.** A subscription counts if the token may read any of the topic's shards. That gives no token more power, since one commit already held back the whole topic.

**Test.** `test_a_subscription_holds_back_a_trim_though_its_token_names_shards`.
