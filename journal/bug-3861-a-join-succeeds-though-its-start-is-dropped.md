# BUG-3861: a join succeeded though its start was then dropped

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** One of 120 new seeds of `readers`, 96000070, skipped an order. Three regions had created a group at once, as a split healed. It has not been tried on real processes.

**Cause.** A rival turned a member's proposal into a request, so its join returned before the creation was settled. A third region then won, and dropped the other starts as it settled.
Any join could return that early, and not only one that required its start.

**Fix.** No join returns while the group is being created. If a region that the race awaits is out of reach, the member asks for the group in the next term instead. No start is dropped after that, so its join returns.

Keeping the lowest start in every race was rejected. A join that had failed with `Exists` would then move the winner's start.

**Cost.** In a race, joins return once it is settled, about 3 s later. So does a join in another region that finds the group just proposed. Neither member could have had an entry sooner.
It also brought two stalls, BUG-3924 and 3925. If a split cuts a race short, the earliest start counts, and any of the rivals may get the group.

**Test.** `a_group_begins_no_later_than_a_join_that_has_returned` and `of_three_regions_that_race_to_create_a_group_only_one_is_told_that_its_start_counts` failed without the fix, under six schedules. They replace the seed.
`a_split_in_the_midst_of_that_race_holds_up_no_join_for_long_and_repeats_nothing` covers the wait. Mutant 3861.
