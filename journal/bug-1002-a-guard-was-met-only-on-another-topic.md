# BUG-1002: a transfer read another region's shard, and its guard was met only on another topic

2027-01-02. Severity: high. Status: fixed.

**How it showed.** In an independent review, in the simulator. On a topic with rival counts of shards, a program in west read an account on the shard that east's lookup gave, and moved 100 to a second topic, twice.

**Cause.** The entry went to west's shard, which the bookmark lacked. A guard applies only on the shards that both have, and K2 was checked only on those. The second topic's shard was one, so nothing was refused.

**Fix.** If the bookmark has any shard that can share a key with one of the entry's, it must have them all. Otherwise the append is refused with `KeyPartlyRead`.

**Test.** `a_transfer_between_topics_is_refused_if_it_read_only_another_regions_shard`, in `testing/sim/tests/sim/shard_counts.rs`. Mutant 1209.

**Cost.** None on a topic whose regions agree.

**Review.** An independent review ran 300 seeds in which three clients raced guarded appends on one key, through a heal of rival counts, with late and reordered lookups. They read and wrote by topic or by shard, with either region's `Topic`, on one topic or two.
No two appends rested on the same read. With mutants 1209 to 1211 planted together, that check failed.
