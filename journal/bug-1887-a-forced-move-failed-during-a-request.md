# BUG-1887: a forced move failed if the group was being created or moved

2027-01-08. Severity: medium. Status: **fixed**.

**How it showed.** In the process test of a group's regions, `group move --force` timed out. The split had come after the other region heard of the new group, and before it heard that the creation was settled.

**The cause.** Any plan that followed a request was leased, though only the one that settles it needs to be. A forced move renews no lease, so in a quiet lane it was refused every time. No release has this bug.

**The fix.** An operator's claim of a new term is not leased.

**The test.** `a_group_can_be_forced_away_from_a_region_that_was_cut_off_while_it_asked_for_it`.
