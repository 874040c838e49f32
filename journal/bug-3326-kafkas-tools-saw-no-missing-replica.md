# BUG-3326: `kafka-topics` saw no missing replica while a node was dead

2027-01-09. Severity: low. Status: fixed.

**How it showed.** In an independent test of Kafka's tools, `--under-replicated-partitions` listed nothing with one of three nodes dead. Two other checks crashed.

**Cause.** `Metadata` gave only the live replicas, as both the replicas and those in sync. Topics had no `min.insync.replicas`.

**Fix.** Nodes that are down stand in for the replicas that a shard lacks, and that config shows the region's `min_replicas`. It costs nothing.

**Test.** `test_a_dead_node_shows_as_a_replica_that_is_out_of_sync`.
