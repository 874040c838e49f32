# BUG-3830: intact offsets before a loss were called damaged

2027-01-09. Severity: high. Status: fixed.

**How it showed.** In an independent test of backups, Kafka fetches from intact offsets before an accepted loss got `CORRUPT_MESSAGE`.

**Cause.** The search for an offset took any lost records that it met to be before its goal.

**Fix.** If the offset is not after them, it searches again before them.

**Tests.** Those of BUG-3785.
