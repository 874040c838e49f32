# BUG-5603: a Go or Java group does nothing behind a balancer

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** Behind a round-robin balancer, a Go or Java group does nothing, and its ghosts starve healthy members.

**How to avoid it.** Give members the nodes' own addresses.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`reports/a_go_or_java_group_never_works_behind_a_balancer.py`](../testing/reproductions/reports/a_go_or_java_group_never_works_behind_a_balancer.py), [`thin_clients/a_member_behind_a_balancer_stops_its_whole_group.py`](../testing/reproductions/thin_clients/a_member_behind_a_balancer_stops_its_whole_group.py), listed as `open`.
