# BUG-3940: `status` was healthy once two regions had retired each other

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of installing, renewals and `status` had each side of an outage retire the other. Both went on acknowledging appends, and `status` was healthy even with four of six nodes dead.

**Cause.** A retired region is not judged, and any region's word for a retirement counted, even a retired one's.

**Fix.** It is a problem if a region has been retired only by regions that are themselves retired. It ends when one side's machines stay off.

**Test.** `runbooks/status_is_healthy_with_every_region_retired.py`, in `testing/reproductions`, which was seen to fail without the fix. Also `regions_that_have_retired_each_other_are_not_healthy`.
