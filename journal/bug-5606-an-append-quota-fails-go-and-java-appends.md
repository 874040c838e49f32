# BUG-5606: an append quota fails Go and Java appends

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** An append quota makes the Go and Java clients fail appends, and not only wait.

**How to avoid it.** Keep fewer appends in flight.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`reports/an_append_quota_fails_go_and_java_appends.py`](../testing/reproductions/reports/an_append_quota_fails_go_and_java_appends.py), listed as `open`.
