# BUG-4140: a lifetime's survey refused a retention that came ahead of the log

2027-01-10. Severity: test. Status: fixed.

**How it showed.** Seed 55 of `lifetimes` failed, the first time that CI's range grew to 100. Region 2 changed a topic's config in epoch 466, and its retention in epoch 489.
One of its streams was held back, and it was lost, and retired at epoch 400. The survivors had the new retention and the old config.

**Cause.** A topic's retention reaches other regions ahead of the log, as [BUG-3790](bug-3790-a-deletion-overtook-the-copy.md) says. The model allowed that when a client looked a topic up.
Its survey took only whole versions, though it already let changes from beyond a cut survive.

**Fix.** The survey uses the lookups' rule. The later retention must be that of a change which may have been made, to the same topic. A restore still undoes all of its source's changes beyond the cut, and all regions must still agree.

**Test.** Seed 55 fails before, and passes after.
