# BUG-5602: a quota stops a Go or Java group

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** An independent test of 0.7.0 gave a group's token a quota. Its member expired while a batch or a commit was held, and the batch was handled again and again.

**Cause.** The clients sent heartbeats only while the handler ran.

**Fix.** They send them during a read and a commit too, once that has taken a second. A commit is also stored at once (BUG-5220). Had the node kept the member alive instead, a frozen client would have held its shards for as long as the quota held its batch.

**Cost.** None for a member that is not slowed. A batch that takes over five minutes to arrive still ends its member.

**Test.** [`reports/a_read_quota_stops_a_go_or_java_group_for_good.py`](../testing/reproductions/reports/a_read_quota_stops_a_go_or_java_group_for_good.py), [`reports/an_append_quota_stops_a_go_or_java_group_for_good.py`](../testing/reproductions/reports/an_append_quota_stops_a_go_or_java_group_for_good.py).
