# BUG-4487: a reader skipped entries when a raise met a deletion

2027-01-10. Severity: high. Status: **fixed**.

Seed 90 of the `readers` family found it. During a split, one region raised a topic and appended to the new shards, and the other deleted the topic. At the heal, a follower in the second region got the old shard's new entries but not the new shards', and only then `ReadError::Deleted`.

A region opened no fence for a raise of a topic that it had deleted. But a reader hears of a deletion only by a notice and a lookup, and goes on until then. So nothing made it stop or take on the new shards (K4). Neither lanes that split nor the cheaper polls had a part in it, though both were suspected. 0.6.0 has the bug too.

A region now opens a fence whenever a deleted topic that it knew gains shards by a raise. The reader then looks the topic up before it merges anything further, and ends.

The test is `topic_raises::a_reader_skips_nothing_when_a_raise_meets_a_deletion`.
