# BUG-3027: a group from the oldest entries skipped atomic ones that a topic still had

2027-01-09. Severity: critical (skipped entries). Status: **fixed**.

**How it showed.** An independent test of expiry found it on real processes. Each of 100 sales was in a ledger that is kept for ever, and in a topic whose copies had expired. A group of both was reset to `oldest`, got none of them, and had a lag of 0.

**The cause.** An entry's home was its lowest shard. The group had begun beyond the entry there, and took that for a commit. Uneven trims did the same, and `group skip` called such an entry committed.

**The fix.** The home is the lowest shard on which the group began before the entry. Plans keep the start, so all members agree. At first, a shard on which the start's own reader was given the entry stayed its home, which was BUG-3811.

**The cost.** Plans carry the start. A group that an earlier release started has none, until it is reset.

**The test.** `a_group_from_the_oldest_gets_each_atomic_entry_that_any_of_its_topics_has_kept`.
