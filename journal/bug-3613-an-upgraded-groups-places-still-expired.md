# BUG-3613: after the upgrade, a group's places still expired before its entries

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the upgrade made a group's topic `forever` under release 0.5. The new release then let the group's places expire.

**Cause.** The fix of [BUG-3029](bug-3029-a-groups-places-expired-before-its-entries.md) lengthened a log only when a topic was logged.

**Fix.** Each new head of the epoch lane goes over the stored groups' logs once.

**Cost.** One pass over the catalogue at each such change.

**Test.** `a_stored_log_that_is_shorter_than_its_topic_is_lengthened_once` checks the rule. Only the script in `testing/reproductions` checks that a head applies it.
