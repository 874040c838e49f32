# BUG-1886: the entries that may have been done twice reach back to the group's start

2027-01-08. Severity: medium. Status: **fixed**.

**Kind.** Lost data and wrong answers.

**How it showed.** After a forced move, the ranges that `status` and `group describe` named began at the group's start, and not where the regions parted.

**The cause.** A range began at the lowest place of any shard that the topic could have, and those that it lacks never move.

**The fix.** Only the shards on which the losing region got further count.

**The test.** `a_forced_move_names_nothing_that_both_regions_knew_was_done`.
