# BUG-3021: a group that two regions created from the end skipped entries

2027-01-09. Severity: critical (skipped entries). Status: **fixed**.

**How it showed.** An independent test of regions found it on real processes. Both sides of a split created a group from `end`, one after the other. No member ever got the 20 orders that came between the two starts, and the lag was 0.

**The cause.** Places were merged by their maximum, but a place vouches only for the entries since its own start. Starts by time, and a reset on each side, had the same fault. [BUG-1883](bug-1883-a-losing-creators-start-skipped-entries.md) had mended only the race with no split.

**The fix.** A group's work is a set of stretches, each with its start, and each commit names its start by a hash. The group goes on from the lowest start, and passes over the other stretches as it comes to them. See [`progress.rs`](../crates/client/src/machine/group/progress.rs).

Three other designs were rejected. Keeping the winner's places skips entries if the winner began later. Going back to the lowest start and forgetting the rest repeats all that both sides did in the split. A start for each region cannot tell whether a commit was made before or after its member went back.

**The cost.** A commit of a group that did not start at the beginning is 9 bytes longer, and its plans carry the start. Each rival start adds two bookmarks to every plan, until a reset. Older plans and commits read as starting from the beginning, which is what they meant.

**The test.** `a_group_that_two_regions_create_from_the_end_skips_and_repeats_nothing_since_the_earlier_start` and `resets_on_both_sides_of_a_split_skip_nothing_since_the_earlier_one`.

**What the first fix missed.** An independent test of it found two more skips. A rival that started at a reader's bookmark claimed all that the reader had been given. And in a group that runs in every region, a region's row never learned of a lower start.
Their tests are `a_rival_start_at_a_bookmark_hides_nothing_before_it` and `the_earlier_of_two_rival_resets_counts_in_every_region_that_a_group_runs_in`. Lag still counts a rival's entries until the group has come to them.
