# BUG-3615: a group that ran in every region could not run in one that was added

2027-01-09. Severity: high. Status: **fixed**.

**How it showed.** An independent test of the upgrade trimmed such a group's topic, and added a region. Its member got `Trimmed` even from `oldest`, and its place held back every trim behind a snapshot.

**Cause.** Since the fix of BUG-3022, a region's places begin where the group was when it began to run in all. A new region may never have had what followed that.

**Fix.** In a region that has committed nothing since then, a member that joins from `oldest` moves that region's places on to its oldest entries. Any other start still gets `Trimmed`, so nothing is skipped unasked.

**Cost.** An atomic entry whose home shard's copy is gone there is not given, though another shard may have it.

**Test.** `a_group_in_every_region_starts_from_the_oldest_entry_in_one_that_is_added`.
