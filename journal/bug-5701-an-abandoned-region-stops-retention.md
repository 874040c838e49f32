# BUG-5701: an abandoned region stops retention

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** Undoing the addition of a region that was never founded stops retention for good, while `status` is healthy.

**How to avoid it.** Found the region, and then retire it.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`growth/an_abandoned_region_stops_retention_for_good.py`](../testing/reproductions/growth/an_abandoned_region_stops_retention_for_good.py), listed as `open`.
