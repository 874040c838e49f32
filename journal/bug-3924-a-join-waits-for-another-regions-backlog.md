# BUG-3924: a join waits for another region's backlog

2027-01-09. Severity: low. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** If a region creates a group while it is copying a backlog, joins in other regions wait until it has caught up, even past their timeout.

**How to avoid it.** Create groups in a region that is up to date.

**How it showed.** An independent test of [BUG-3861](bug-3861-a-join-succeeds-though-its-start-is-dropped.md)'s fix found it on real processes. **It is a regression:** such a join used to return at once, and stand by.

**Cause.** No join returns until the creation is settled, and the region that proposed it settles nothing while the group may be in its backlog.

**Why the fix stays.** Without it a group could skip entries. The member that waits could have had no entry meanwhile. Ending the wait at the timeout, with a retryable error, has not been tried.

**Test.** `upgrades/a_join_waits_for_another_regions_backlog.py` in `testing/reproductions`.
