# BUG-3114: a region with a backlog created an existing group anew

2027-01-09. Severity: critical (duplicated results). Status: **fixed**.

**How it showed.** An independent test of the runbooks found it on real processes. A member started in a new region that had 25 s of history to copy. It repeated 492 of 500 entries, with every link up.

**The cause.** A region that had not answered a proposal in 10 s counted as cut off, though its answer was only queued behind the backlog. Any long heal did the same.

**The fix.** After 10 s, the round trip goes on until the region has admitted all that the others had offered by then. It gives up only if none of that comes for 10 s. It does not wait for another region's backlog, since a member there waits for that itself.

**The cost.** The first member of a group waits for as long as its region takes to catch up.

**The test.** `a_region_that_is_copying_a_backlog_does_not_create_a_group_that_is_in_it`.
