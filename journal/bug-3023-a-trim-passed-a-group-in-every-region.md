# BUG-3023: a trim behind a snapshot passed a slow region of a group that runs in every region

2027-01-09. Severity: critical (lost entries). Status: **fixed**.

**How it showed.** An independent test of groups found it on real processes. Far's member was 600 entries behind. Its lag was shown as 0, and a trim behind a snapshot took those entries.

**The cause.** Lag and trims went by the one table of [BUG-3022](bug-3022-a-group-in-every-region-skipped-anothers-work.md).

**The fix.** Lag goes by the region's own row. A trim stops at the lowest row of any region that is not retired.

**The cost.** A region that never runs a member of such a group holds its trims back. It cannot be told from one whose member has yet to start.

**The test.** `lag_and_trims_go_by_each_living_regions_own_place_in_a_group_that_runs_in_all`.
