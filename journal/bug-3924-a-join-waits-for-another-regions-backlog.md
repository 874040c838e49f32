# BUG-3924: a join waited for another region's backlog

2027-01-09. Severity: low. Status: **fixed**.

**How it showed.** An independent test of [BUG-3861](bug-3861-a-join-succeeds-though-its-start-is-dropped.md)'s fix found it on real processes. While a region that was copying a backlog created a group, joins in other regions waited past their timeout. It was a regression.

**Cause.** No join returned until the creation was settled, and the region that proposed it settles nothing while the group may be in its backlog.

**Fix.** With BUG-5201's: at its timeout the member contests the creation, which keeps every start, and its join returns.

**Cost.** The group may then begin in the region of that member, and not in the one that proposed it.

**Test.** `a_join_that_finds_a_slow_creation_returns_at_its_timeout`, and `upgrades/a_join_waits_for_another_regions_backlog.py` in `testing/reproductions`.
