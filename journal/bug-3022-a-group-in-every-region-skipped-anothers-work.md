# BUG-3022: a group that runs in every region skipped what another region had committed

2027-01-09. Severity: critical (skipped entries). Status: **fixed**.

**How it showed.** An independent test of groups found it on real processes. Far's member had taken one of 20 entries, and called `rewind`. It never got any of them again, since east had committed them.

**The cause.** All regions' commits went into one table of places. Every rewind, rebalance and restart began from that.

**The fix.** While a group runs in every region, each region has a row of places of its own, which begins where the group was at the move. What the former home did before it heard of the move counts only there. Each plan carries every row. A skip lasts until every region has passed it.

**The cost.** Such a plan has a bookmark for each region, and one more. A region whose first member comes after retention has passed the move gets `Trimmed`, where it used to skip in silence.

**The test.** `a_group_in_every_region_skips_nothing_that_only_another_region_has_done` and `an_entry_that_one_region_has_committed_can_be_skipped_in_the_others`.

**What the first fix broke.** An independent test upgraded three regions in turn, and the second repeated what it had committed since the first was upgraded. An old plan covered those commits, and a stale row from the upgraded region replaced it.
Plans now say which regions have stored their own rows, and old plans count for all others. The test is `an_old_plan_counts_for_each_region_until_that_has_stored_its_own_row`.
