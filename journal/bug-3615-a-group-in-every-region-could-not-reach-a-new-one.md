# BUG-3615: a group that ran in every region could not run in one that was added

2027-01-09. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** A group that runs in every region cannot run in one that is added, if its topic has been trimmed or has expired since the move. That region's member gets `Trimmed`, and its place holds back every trim behind a snapshot.

**How to avoid it.** Reset the group once the region is added, to `oldest` in the new region. The others then repeat what is left.

**How it showed.** An independent test of the upgrade trimmed such a group's topic, and added a region. Its member got `Trimmed` even from `oldest`, and its place held back every trim behind a snapshot.

**Cause.** Since the fix of BUG-3022, a region's places begin where the group was when it began to run in all. A new region may never have had what followed that.

**A fix that was undone.** In a region with no commits, a member that joined from `oldest` moved that region's places on. An independent test showed two silent skips. After any reset, every region looks new.
And the jump counted as work, so a plain move gave it to the others.

**Remedy.** Give a region's row a start of its own, which neither counts as work nor is drawn back to the lowest, and let an operator set it.

**Test.** `open_bug_a_group_in_every_region_starts_from_the_oldest_entry_in_one_that_is_added`, which is expected to fail.
