# BUG-4341: a replay downloaded its neighbours' entries

2027-01-10. Severity: medium (slow). Status: fixed.

**How it showed.** A Kafka group with 256 partitions downloaded 5 to 100 times what it consumed, and one with 1,024 downloaded 389 times. Reading 0.2 MB of a quiet topic downloaded 885 MiB of a busy one.

**Cause.** A block of 2 MiB held whole records, and so some of every shard. Each partition has a reader of its own, and once those drifted apart, the cache no longer joined their downloads.

**Fix.** Blocks are [sorted by shard](690-objects-sorted-by-shard.md). Objects from earlier releases stay as they are.

**Test.** `readers_of_single_shards_download_at_most_twice_what_they_read`. Mutant 4341.
