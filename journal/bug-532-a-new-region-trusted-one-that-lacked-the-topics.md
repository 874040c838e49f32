# BUG-532: a new region trusted one that still lacked the topics

2027-01-02. Severity: medium (lost data). Status: fixed. The fix of [BUG-501](bug-501-a-new-region-outlived-those-that-knew-its-topics.md) had left this.

**How it showed.** In the simulator, west was added and was slow to get east's topics. East trimmed again, far was added, and east was then lost and retired. West suspended its retention, but far deleted the entries of a `forever` topic.

**The cause.** Far took every region that east's last trim counted to have the topics. That trim counted west as soon as west was in the cluster file.

**The fix.** The epoch lane's first trim that would count a new region waits until every region has admitted this one's newest definitions, which include those that were logged again.

**The test.** `a_new_region_does_not_take_the_word_of_one_that_was_still_catching_up` in `testing/sim/tests/sim/retention_changes.rs`, which failed before the fix. Mutant 733.

**The cost.** The epoch lane, which is small, is not trimmed while a new region catches up. No format changed.

**Review.** An independent review lost entries through a region's very first trim, which did not wait ([BUG-590](bug-590-a-first-trim-counted-a-region-that-lacked-the-topics.md)).
