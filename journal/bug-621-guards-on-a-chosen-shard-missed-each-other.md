# BUG-621: Guards on a chosen shard missed each other

Date: 2027-01-02. Severity: critical. Status: fixed.

**How it showed.** On a topic with rival counts, two withdrawals at one bookmark were both appended, each to the `shard_for` of another lookup. That happened if the entries had no key, or if the client had looked the topic up only in the split.

**The cause.** The check of [BUG-341](bug-341-a-raised-count-of-shards-breaks-guards.md) needed a key, and trusted the client's last lookup. Where version 4 had moved a key, it also accepted the new shard alone, though a client with an older lookup uses the first.

**The fix.** On such a topic, an entry with a tag or a guard needs a key. If it is on any of the key's shards, it must be on the one that the key had first in this region. If the client's topic is unsettled, and the entry is not on that shard, the client looks the topic up first.

**The tests.** `a_guard_holds_on_another_regions_shard_though_its_client_has_not_heard_of_that_count`, `a_guard_needs_a_key_on_a_topic_with_rival_counts` and `guards_meet_though_a_count_was_raised_before_an_upgrade_was_finalized`. Mutants 762 and 821.

**The cost.** A program that chooses its own shards of such a topic must give each entry a key. On any unsettled topic, its other conditional appends each take a lookup.

**What is left.** A region cannot refuse the shard of a count that has yet to reach it.

**Review.** An independent review tagged entries on every shard of a topic whose regions agree, with and without keys, in a split and after it. None was refused. By reading, state machines and groups do not meet these refusals.
