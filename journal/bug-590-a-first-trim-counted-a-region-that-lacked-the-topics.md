# BUG-590: a region's first trim counted one that still lacked the topics

2027-01-02. Severity: medium (lost data). Status: fixed. The fix of [BUG-532](bug-532-a-new-region-trusted-one-that-lacked-the-topics.md) had left this.

**How it showed.** In the simulator, east trimmed a `forever` topic's definition. Far was added, and was slow to get the topic. West then trimmed for the first time, a fourth region was added, and east and west were lost.
The fourth deleted the topic's entries.

**The cause.** A trim waited for a new region only if an earlier trim had counted fewer regions. West had none, so it counted far, and the fourth region took far to have every topic.

**The fix.** An epoch lane's very first trim waits too. Two more changes come from reading. The wait now covers definitions that are logged and not yet committed. And it is for one fixed epoch, so that later entries cannot prolong it for ever.

**The test.** `a_regions_first_trim_does_not_count_one_that_is_still_catching_up` in `testing/sim/tests/sim/retention_changes.rs`, which failed before the fix. Mutant 790.

**The cost.** The epoch lane, which is small, is first trimmed only once every region has admitted this one's topics. No format changed.

**Review.** An independent review read the fix and reran its test. It tried nothing else.
