# BUG-611: a mended node was set aside again, and a slow one then kept its lanes

2027-01-02. Severity: low. Status: fixed.

**How it showed.** In [an audit](audits-before-0.5.md) of a region of four, one node's disk was slow for 5 s, and was then mended. The controller took the node back and gave it lanes.
0.16 s later it set the node aside again as slow, though no disk was. Another node's syncs were then slowed by 200 ms, and that node kept its lanes for 3.8 s, not 1, since a region sets aside at most a quarter of its nodes.
That was one of eight such faults. Nothing was lost or refused.

**The cause.** A node is meant to be slow only if its commits keep being late for half a second. But three samples were enough for a verdict, and they can span 0.1 s. A node that has had no lanes has no others, so one hiccup
as it joined them decided it. In the simulator, syncs of 33 ms for 0.12 s at that moment set it aside again. That fits the audit's 0.16 s, but its record does not say what the hiccup was.

**The fix.** After a lull, the late samples must span half of the window.

**The test.** `a_mended_node_is_not_set_aside_again_for_one_hiccup_as_it_gets_its_lanes_back`. Mutant 811. The audit's scenario was not run again.

**The cost.** A slow node that has been idle is found about 0.1 s later.

**A shorter lull.** With other timing, the test failed again: a lull of 0.2 s fitted inside the window, so two samples of one hiccup made a floor. Any gap between samples that their own delay does not explain now counts as a lull.

**Review.** An independent review read the fix, and found nothing.
