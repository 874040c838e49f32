# BUG-5602: a quota stops a Go or Java group

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** A quota stops a Go or Java group for good: its member expires while a batch is paced, and the batch is handled again and again.

**How to avoid it.** Use smaller batches, or no quota.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`reports/a_read_quota_stops_a_go_or_java_group_for_good.py`](../testing/reproductions/reports/a_read_quota_stops_a_go_or_java_group_for_good.py), [`reports/an_append_quota_stops_a_go_or_java_group_for_good.py`](../testing/reproductions/reports/an_append_quota_stops_a_go_or_java_group_for_good.py), listed as `open`.
