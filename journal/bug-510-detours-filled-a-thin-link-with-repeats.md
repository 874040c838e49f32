# BUG-510: detours filled a region's own thin link with repeats

2027-01-02. Severity: medium (late). Status: fixed. It came with the fix of [BUG-391](bug-391-a-slow-link-was-worse-than-a-dead-one.md), and was in no release.

**How it showed.** In the simulator, a region whose own link carried 1 MB/s took 65 to 88 s to get a backlog of 30 MB, and 70 to 94 MB crossed. Without detours it took 32 s.

**Cause.** A new feed takes the records that are still on their way from the source before. It counted them as its own, and gave its source that much more credit, for good.
So each change of source added a window to the queue, and the next change wasted all of it. That was always so, but only detours change the source every few seconds.
A detour was also judged against one second of the usual source, and was tried again as often however many had failed.

**Fix.** Only a feed's own records use up its credit, and a window that was cut stays so at a change of source. Detours are judged by mean rates, and the wait after one that
failed doubles, up to 80 s.

**Test.** `detours_do_not_fill_a_regions_own_thin_link_with_repeats` in `testing/sim/tests/sim/slow_heals.rs`, and mutant 710.

**Cost.** After several detours have failed, a path that has become good may go unused for 80 s. No format changed.

**What is left.** That backlog takes about 43 s, so trying detours still costs a third of a link that is the region's own limit.
