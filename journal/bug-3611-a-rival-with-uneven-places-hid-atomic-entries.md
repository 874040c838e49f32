# BUG-3611: a rival start with uneven places hid atomic entries

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** If one side of a split starts a group at a bookmark whose shards have different places, the lag can count that side's finished entries after the heal. A trim of those then gives a false `Trimmed`.

**How to avoid it.** Start or reset a group on only one side of a split, and trim only behind snapshots.

**How it showed.** An independent test of groups created a group on both sides of a split: from `oldest` with shard 0 trimmed, and at a bookmark that was ahead on shard 0. No member got 15 entries that were on shards 0 and 1.

**Cause.** The two starts gave those entries different home shards. The second passed them on shard 1 as done already, and the merge took that place for work. Starts at one place also shared an id, whether they were bounds or deliveries.

**Fix.** The lowest of two starts has only bounds. A group passes over a rival's stretch only once it is beyond all that the rival's start counts as delivered, and until then judges each entry. A start's id covers its bounds.

**Cost.** After such rival starts, an atomic entry that a bookmark's readers had on only some shards may come again.

**What is left.** An independent test of the fix found that a shard may never come as far as the rival's start, and so keeps its place behind the rival's work. The fix stays, since a silent skip is worse.

**Test.** `a_rival_start_that_is_ahead_on_one_shard_hides_no_atomic_entries`.
