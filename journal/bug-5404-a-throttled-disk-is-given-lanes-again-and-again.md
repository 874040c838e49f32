# BUG-5404: a throttled disk is given lanes again and again

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** A throttled disk passes its probes, and is given the hottest lane again and again.

**How to avoid it.** Drain that node.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`room/a_throttled_disk_is_given_lanes_again_and_again.py`](../testing/reproductions/room/a_throttled_disk_is_given_lanes_again_and_again.py), listed as `open`.
