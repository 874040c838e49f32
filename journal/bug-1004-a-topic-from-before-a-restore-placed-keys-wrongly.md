# BUG-1004: a `Topic` from before a restore placed keys wrongly

2027-01-02. Severity: high. Status: **fixed**.

**How it showed.** In an independent review, in the simulator. East and west gave a topic 12 and 4 shards in a split, and the cluster was restored from east's bucket. West's program connected again and kept its `Topic`.
Its withdrawal and another were both appended at one bookmark, and its plain entries were not on their key's shard.

**Cause.** The backup had never heard of west's count, so west now had east's. A client trusted any `Topic` of its own region, whichever client had looked it up. The same holds for a topic that a restore loses, and that is created again with another count.

**Fix.** A client cannot outlive a restore, so only its own lookup counts. An append uses that, and makes one if it must. A member looks a settled topic up as it joins. A reader takes a topic for unsettled unless its client's lookup agrees.

**Tests.** The three with `before_a_restore` in their names, in `testing/sim/tests/sim/shard_counts.rs`. Mutant 1211.

**Cost.** A client's first append with another client's `Topic` takes a lookup, which waits while the epoch lane fails over, and `try_submit` refuses it. A reader of such a topic listens on every lane.
Each append to a topic takes the client's lock once more. That has not been measured.

**The rest (2027-01-08).** In 0.4.0, a shard from the old `Topic`'s `shard_for` was still taken, since a shard's id does not say what chose it. `shard_for` now gives [the key itself](226-programs-name-keys.md).
The tests are the two with `before_a_restore` in `testing/sim/tests/sim/topic_keys.rs`, with planted bug 1004.
