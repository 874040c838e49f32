# BUG-1422: a repair from two trimmed copies took 3 s for each bundle

2027-01-03. Severity: low. Status: fixed.

**How it showed.** Once every head looked for knocks, the simulator's timing moved, and `a_repair_joins_two_regions_copies_that_lack_different_shards` failed. Its repair took nine steps and 22 s, and it allows 20.

**The cause.** Each step needs an answer from every node of the other regions. The head paused after each, and once it had them all it went round its other gaps before it asked for the copy that it could now mend.

**The fix.** It does not pause after a source's first answer about a gap, and it asks for that copy as soon as it has the last. The same repair takes 11 s.

**The test.** That one, unchanged.

**The cost.** None.

**Review.** An independent review looked for a spin, by logging each skipped pause. In 61 seeds with 486 accepted losses, no lane skipped more than four for one gap and source, and every repair ended.
By reading, answers are forgotten for a gap that is not sought for the bucket while another of its stream is. A pull for that one may then skip the pause each time, though it still waits for a round trip between regions. No run showed that.
