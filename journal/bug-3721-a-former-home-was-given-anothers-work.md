# BUG-3721: a group in every region gave one region's work to another

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** The simulator's restless groups found it, in the first 50 seeds. In a split, the west worked, and the east took the group and then let it run in every region. After the heal, the east never got the orders that the west had done since.

**Cause.** Work that was shared until the move was heard of counted for the last home. The west heard of the east's claim first, so that was the east.

**Fix.** Plans carry each region's last commit. Such work counts for the one region that has committed since the move. If several have, it is done again.

**Cost.** Two stamps for each region in every plan.

**Test.** `a_home_that_never_did_the_work_is_not_given_it_when_the_group_comes_to_run_in_every_region`. Its first form passed without the fix, since it only counted payments. Only the seed was seen to fail.
