# BUG-620: A guard rested on part of a key's shards

Date: 2027-01-02. Severity: critical. Status: fixed.

**How it showed.** Two regions gave a topic 4 and 12 shards. West was paid 100, and east spent it. Then the account moved to west, whose program read `shard_for(key)`, found 100, and spent it again under a guard.
At version 4, two clients of one region each guarded only the shard that they had for a key, and both appended.

**The cause.** Since the fix of [BUG-341](bug-341-a-raised-count-of-shards-breaks-guards.md), such a key has a shard in each region. Nothing told a program that it had read only one.

**The fix.** On a topic with rival counts, a bookmark that guards a shard must have all the shards that can share a key with it. Otherwise the append is refused with `KeyPartlyRead`.
If the client's topic is unsettled and the bookmark has only part of it, the client looks it up first.

**The tests.** `an_account_that_moves_between_regions_is_not_overdrawn_by_a_reader_of_one_shard` and `guards_meet_though_a_count_was_raised_before_an_upgrade_was_finalized`. Mutant 820.

**The cost.** On such a topic, a program that guards on one shard is refused until it reads `shards_for`, even if its accounts never move. On any unsettled topic, each such append takes a lookup, which waits while the epoch lane fails over.

**What is left.** A read with no guard is never refused.

**Review.** An independent review ran guards on one shard of a topic whose regions agree: in a split and after it, at versions 4 and 5. None was refused or blocked (`guards_on_one_shard_of_an_ordinary_topic_are_never_refused`). It did spend twice through `try_submit_if`, which is [BUG-670](bug-670-an-append-that-cannot-wait-trusts-an-old-lookup.md).
