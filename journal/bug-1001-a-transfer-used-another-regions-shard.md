# BUG-1001: a transfer used another region's shard for its second account

2027-01-02. Severity: high. Status: fixed.

**How it showed.** By reading, and then in the simulator. On a topic with rival counts of shards, a transfer named its two accounts' shards, one of them from another region's lookup. It and a withdrawal from that account were both appended at one bookmark.

**Cause.** The check of [BUG-621](bug-621-guards-on-a-chosen-shard-missed-each-other.md) looked only at the entry's key, and an entry has one.

**Fix.** Each tag and guard is checked as a key too (K2). If the entry is on a shard that the name may have in some region, it must be on the one that the name has here.

**Test.** `a_guard_holds_though_a_transfer_has_another_regions_shard_for_its_second_account`. Mutant 1201.

**Cost.** On such a topic, an entry whose shards are chosen by id can be refused for a tag that is no key. Giving the topic always works. On any unsettled topic, such an entry takes a lookup.

**What is left.** The client cannot check a shard that was chosen by a key which is neither the entry's nor one of its tags.

**Review.** An independent review overdrew an account with a transfer to a second topic ([BUG-1002](bug-1002-a-guard-was-met-only-on-another-topic.md)).
