# BUG-3611: a rival start with uneven places hid atomic entries

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of groups created a group on both sides of a split: from `oldest` with shard 0 trimmed, and at a bookmark that was ahead on shard 0. No member got 15 entries that were on shards 0 and 1.

**Cause.** The two starts gave those entries different home shards. The second passed them on shard 1 as done already, and the merge took that place for work. Starts at one place also shared an id, whether they were bounds or deliveries.

**Fix.** The lowest of two starts has only bounds. A group passes over a rival's stretch only once it is beyond all that the rival's start counts as delivered, and until then judges each entry. A start's id covers its bounds.

**Cost.** After such rival starts, an atomic entry that a bookmark's readers had on only some shards may come again.

**Test.** `a_rival_start_that_is_ahead_on_one_shard_hides_no_atomic_entries`.
