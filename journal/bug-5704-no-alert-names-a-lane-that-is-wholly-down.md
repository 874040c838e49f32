# BUG-5704: no alert names a lane that is wholly down

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** No alert fires for a lane whose replicas are all down.

**How to avoid it.** Alert on the nodes themselves.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`growth/no_alert_names_a_lane_whose_replicas_are_all_down.py`](../testing/reproductions/growth/no_alert_names_a_lane_whose_replicas_are_all_down.py), listed as `open`.
