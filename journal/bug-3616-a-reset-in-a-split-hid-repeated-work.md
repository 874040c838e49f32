# BUG-3616: a reset in a split hid repeated work, and could undo a forced move

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of groups forced a move in a split, and reset the group on either side. Five orders were invoiced twice, and `status` said nothing. A reset in the old home also took the group back.

**Cause.** A reset begins a generation, and records of an earlier one counted for nothing. It also forgot where regions had parted.

**Fix.** A plan counts the resets since the group's creation. Records from those generations move no place, but their claims and overlaps count. A reset rewinds the forks to its start, and keeps them.
Work by a home that the reset had not heard of is an overlap too, since the group does it again.

At first a move to every region survived the reset, but the old home's work since then counted for all, and an independent test showed the skip. That work is now its own.

**Cost.** Such a range may be wider than what was really done twice.

**Test.** `a_reset_on_either_side_of_a_forced_move_undoes_no_move_and_hides_no_repeats`, and `resets_and_moves_without_a_split_name_no_repeats` for the other side.
