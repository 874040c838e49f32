# BUG-3723: a move to every region dropped a rival's earlier start

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of BUG-3547's fix joined an expired group from `oldest` in east, and let it run in every region. Far still had its places and 20 orders, and its member got none. Rival creations in a split did the same.

**Cause.** The start of a claim that lost to every region went only into its last home's row.

**Fix.** It counts for every row, as a rival reset's does.

**Cost.** Every region does the entries between the two starts, or gets `Trimmed` if it no longer has them.

**Test.** `a_rivals_earlier_start_counts_in_every_region_that_the_group_has_come_to_run_in`, and `a_move_to_every_region_drops_the_earlier_start.py`. Only the script was seen to fail.
