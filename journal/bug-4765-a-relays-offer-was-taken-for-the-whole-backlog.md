# BUG-4765: a relay's offer was taken for the whole backlog, and a group was created twice

2027-01-10. Severity: critical (duplicated results). Status: **fixed**. Release 0.6.0 has the same code.

**How it showed.** [BUG-3634](bug-3634-a-path-through-two-nodes-was-taken-for-a-split.md)'s script invoiced 100 of 100 orders twice, just after its last heal, with BUG-4760 fixed. That run left no logs. Reading gave this cause, and a script in the simulator then showed it. That the run met this very cause is an inference.

**Cause.** After 10 s, a new group's first member waits only until its region has admitted what has been offered ([BUG-3114](bug-3114-a-region-with-a-backlog-created-a-group-anew.md)).
But a third region offers only what it has copied so far. If the group was in the rest, the member created it anew, with a path to its home up throughout.

**Fix.** The backlog is given an end only once every awaited region has been in direct reach for 10 s. Until then the member waits for the answer, or for 10 s in which nothing is copied.

**Cost.** If a region is reached only through another, and has a lane down so that it cannot answer, no group is created while other entries keep arriving.

**What that left,** until [BUG-4766](bug-4766-a-slow-region-was-taken-for-split-off.md)'s fix replaced this one. A path that brought no entry for 10 s still counted as a split. The test first had a link of 30 kB/s, which brought an entry of 50 kB every 10.2 s, and that still did the work twice.
Its link was given 50 kB/s, at which it fails without this fix. Counting entries as progress, in place of epochs, was tried, and changed nothing.

From reading: a region that is in direct reach may still be copied from a third, which may lag. And one epoch that takes over 10 s to copy looks like no progress.

**Test.** `nor_does_one_whose_relay_is_itself_still_copying_it`. Its mutant went with the code that it changed.
