# BUG-5509: large appends flood a region with resends

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** 800 writers of large atomic entries resend 60 times their bytes, and the region does 40% of its peak.

**How to avoid it.** Send fewer at once.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`herds/a_herd_of_large_appends_floods_a_region_with_resends.py`](../testing/reproductions/herds/a_herd_of_large_appends_floods_a_region_with_resends.py), listed as `open`.
