# BUG-3611: a rival start with uneven places hid atomic entries

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of groups created a group on both sides of a split: from `oldest` with shard 0 trimmed, and at a bookmark that was ahead on shard 0. No member got 15 entries that were on shards 0 and 1.

**Cause.** A start had two meanings. An entry that its bookmark had been given on one shard counted as done, and one that it had merely begun beyond did not.
So the second start passed those entries on shard 1, and the merge took that place for work.

**A first fix** let a group pass a rival's work only once every shard was beyond all that the rival's start counted as delivered. An independent test showed that a shard may never get there. Finished work then counted as lag, and a trim of it gave `Trimmed`.

**Fix.** A start is only a place, and calls nothing done ([BUG-3811](bug-3811-a-group-from-a-joined-bookmark-skipped-atomic-entries.md)). So the lowest start can pass a rival's work on each shard as soon as it comes to it.
Until then, the lag leaves out the rival's entries among the next thousand.

**Cost.** While a rival's work lies ahead, a description reads those entries. Any that are further on still count as lag, since they follow the stored places.

**Test.** `a_rival_start_that_is_ahead_on_one_shard_hides_no_atomic_entries`, `what_a_rival_did_from_an_uneven_start_is_no_lag_and_may_be_trimmed` and `a_rivals_work_is_no_lag_before_the_group_has_come_to_it`.
