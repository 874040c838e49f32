# BUG-5204: a guard misses a tag that is not a key

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the Go and Java clients sold `seat-4` under the keys `ann` and `bob`, each with the seat as a guarded tag. Both sales passed unless the two keys shared a shard.

**Cause.** A tag lives on the entry's shards, and keys choose those. Only a raised topic refused a tag that was no key.

**Fix.** On a topic of several shards, the client's core refuses a name that is on all of an entry's shards, if keys chose all of those in the topic and the name is none of them. HTTP, and so Go and Java, pass through the same check.
It compares the keys' hashes and not their shards, so the mistake fails every time, and not seven times in eight. A name on a shard that the caller chose, and any name on a topic of one shard or on numbered shards, are as before.

**With other features.** After a raise the older check applies too. Another region's count does not move a key here. Growth, trims, erasures, restores, overrules and quotas do not bear on it.

**Cost.** A tag that always goes with one key, such as `ann/order-7`, was safe and is now refused. It needs `tag_on(topic.key("ann"), …)`, or to be a key.

**Test.** `guarded_keys::a_name_that_is_no_key_is_refused_on_several_shards_unless_its_shard_is_chosen`, and [`thin_clients/a_go_or_java_guard_misses_its_tag.py`](../testing/reproductions/thin_clients/a_go_or_java_guard_misses_its_tag.py).
