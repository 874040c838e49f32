# BUG-1886: the entries that may have been done twice reach back to the group's start

2027-01-08. Severity: medium. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** After a forced move, the ranges that `status` and `group describe` name begin at the group's start, and not where the regions parted. So they hold far more than was done twice.

**How to avoid it.** Compare the two regions' results from the time of the split.

**The cause,** by reading. A range begins at the lowest place of any shard that the topic could have, and those that it lacks never move. Fix [BUG-1885](bug-1885-a-second-forced-move-hides-repeats.md) first, since these wide ranges hide most cases of it.

**The test.** `open_bug_a_forced_move_names_nothing_that_both_regions_knew_was_done`.
