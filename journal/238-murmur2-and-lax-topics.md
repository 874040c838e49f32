# New topics place keys by murmur2, and a topic can be lax

**The problem.** Native and Kafka clients share topics, so they must agree on a key's shard. Five of seven Kafka clients use murmur2, and none uses CRC-32C. Kafka Streams does not go by the key at all.

New topics use murmur2. The test vectors come from kafka-python's partitioner. Stored topics keep CRC-32C, since a key that moved would escape its guards.
A `TopicKey` and a tag's name carry both hashes, because only the appending client's lookup says which applies.

A lax topic makes no promise about keys, so the SDK refuses reads and guards by key there. Lax wins between rival definitions, since the lax region may already have misplaced keys.

**Rival hashes.** During an upgrade, regions of both releases can create one name. If they converged on one hash, keys would move in a region, and a client with a stale lookup would guard another shard than a fresh one.
So each region keeps its own, the stride becomes 1, and the topic becomes lax.

**Configs** are one register with a revision, changed by compare-and-swap. Of two concurrent changes in different regions, one is dropped. A register for each name would keep both, but needs tombstones
that no limit bounds. Retention, the one setting whose loss deletes data, keeps its own register.
