# BUG-531: a retention that had been corrected still deleted in another region

2027-01-02. Severity: high (lost data). Status: fixed. It came with the fix of [BUG-502](bug-502-a-full-disk-waited-for-a-topic-that-it-could-not-copy.md), and was in no release.

**How it showed.** In the simulator, west gave a `forever` topic the default retention in a split, and then made it `forever` again. After the heal its backlog came slowly, and east deleted the entries that the split had held back. No disk was full.

**The cause.** East asked for west's retentions, found them equal to its own, and so let retention go on without reading west's log. It then read the first change, and applied it before the second had arrived.

**The fix.** The answer has each topic's whole setting, with its counts of changes. The region merges those into its catalogue, so the first change is already replaced when it is read.

**The test.** `a_retention_that_was_shortened_and_put_back_in_a_split_takes_nothing_after_the_heal` in `testing/sim/tests/sim/retention_changes.rs`, which failed before the fix. Mutant 731.

**The cost.** `Retentions`, which is new in version 5, is a few bytes longer for each topic and region.

**Review.** An independent review went through unread changes in a third region, concurrent changes, unknown topics and a deposed head's answer, by reading, and found no loss. The first fix waited for the log after two unread changes, which
left a full disk with no way out by retention. A test showed that, and the review replaced the comparison with the merge ([BUG-502](bug-502-a-full-disk-waited-for-a-topic-that-it-could-not-copy.md)).
The test used to prove its fault by east's reporting the mistaken retention, which east no longer does. It now looks at how much of west's log east has copied, and mutant 731 still fails it.

**A second review.** The test's set-up now checks how much of west's log east has copied, since east no longer takes the mistaken retention. An independent review found that as strict: the outcome's checks are the same.
