# BUG-3925: a standby that came and went in a split stops a new group's home

2027-01-09. Severity: low. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** If a split begins while a group is being created, a member that joins on the other side asks for the group, even if it then leaves. At the heal the home stops for 6 to 8 s, or for the whole of a second split that begins meanwhile.

**How to avoid it.** Let a group's first join return before any other region joins it.

**How it showed.** An independent test of [BUG-3861](bug-3861-a-join-succeeds-though-its-start-is-dropped.md)'s fix found it on real processes, in 4 of 4 runs. **It is a regression:** the longest wait was 0.2 s before. Nothing was skipped or repeated.

**Cause,** from reading. `RoundTrip::Abandoned` logs a request in the next term, even for a member that never proposed the group. That beats the home's settled claim.

**Why the fix stays.** Without it a group could skip entries. The request is what keeps a rival with a later start from winning after the join has returned. No remedy has been tried.

**Test.** `upgrades/a_passing_standby_stops_the_home_at_a_heal.py` in `testing/reproductions`.
