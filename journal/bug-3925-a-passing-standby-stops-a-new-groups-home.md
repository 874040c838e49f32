# BUG-3925: a standby that came and went in a split stopped a new group's home

2027-01-09. Severity: low. Status: **fixed**.

**How it showed.** An independent test of [BUG-3861](bug-3861-a-join-succeeds-though-its-start-is-dropped.md)'s fix found it on real processes, in 4 of 4 runs. A split began while a group was being created, and a member joined and left on the other side.
At the heal the home stopped for 6 to 8 s. It was a regression. Nothing was skipped or repeated.

**Cause.** That member logged a request in the next term, which beat the home's settled claim.

**Fix.** With BUG-5201's: it contests the creation within its term, and so loses to the settlement.

**Cost.** None.

**Test.** `a_standby_that_came_and_went_in_a_split_does_not_stop_a_new_groups_home`, and `upgrades/a_passing_standby_stops_the_home_at_a_heal.py` in `testing/reproductions`.
