# BUG-5506: idle clients keep a restarted region down

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** After a power cut, 4,000 idle TLS clients keep small nodes down for 15 to 25 s, or on slow cores for as long as they live.

**How to avoid it.** Keep clients out until the region serves.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`herds/a_crowd_of_clients_keeps_a_restarted_region_down.py`](../testing/reproductions/herds/a_crowd_of_clients_keeps_a_restarted_region_down.py), listed as `open`.
