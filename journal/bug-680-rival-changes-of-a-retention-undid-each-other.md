# BUG-680: rival changes of a retention undid each other until they timed out

2027-01-02. Severity: medium (a stall). Status: fixed. It came with the fix of [BUG-500](bug-500-entries-went-after-a-longer-retention-was-acknowledged.md), and was in no release.

**How it showed.** Seed 35221765 passed, but took ten minutes. Long after its faults, its clients were still changing three topics' retentions back and forth.

**The cause.** The answer to a longer retention is held for 2.1 s, and a client asks again after 0.4 s. If a rival's change had come in between, the repeat was answered at once, with the rival's retention.
The client took that to mean that its change had not been made, and made it again. So did the rival.

**The fix.** A head does not answer a repeat while it holds the first answer. That goes for the region's settings too.

**The test.** `rival_changes_of_a_retention_are_each_made_once`, and mutant 880. The seed now takes 10 s.

**The cost.** None.

**What is left.** If its connection or the head is lost meanwhile, a client cannot know whether its change was made, and makes it again. It has not been answered by then, so either order is right.

**Review.** An independent review ran eight rivals in 40 seeds, in one region and in two, while the head crashed or paused. All had ended within 4.6 s of the last one's start. The region's settings were only read.
