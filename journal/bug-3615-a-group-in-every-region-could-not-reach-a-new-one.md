# BUG-3615: a group that ran in every region could not run in one that was added

2027-01-09. Severity: high. Status: **fixed**.

**How it showed.** An independent test of the upgrade trimmed such a group's topic, and added a region. Its member got `Trimmed` even from `oldest`, and its place held back every trim behind a snapshot.

**Cause.** Since the fix of BUG-3022, a region's places begin where the group was when it began to run in all. A new region may never have had what followed that.

**A fix that was undone.** In a region with no commits, a member that joined from `oldest` moved that region's places on. An independent test showed two silent skips. After any reset, every region looked new.
And the jump counted as work, so a plain move gave it to the others.

**Fix.** Plans say how many regions there were at the move, or at the last reset. In a later region that has committed nothing, a member from `oldest` gives that region's row a floor, once.
The row's work then counts from that start, as a rival's does, so it vouches for nothing earlier. A plain move drops the floor.

**Cost.** Plans carry the floor, and one more stretch for that region.

**Test.** `a_group_in_every_region_starts_from_the_oldest_entry_in_one_that_is_added`, and `an_added_regions_start_counts_only_once_and_only_there` for the two skips.
