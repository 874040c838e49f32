# BUG-3076: static members that had restarted kept outdated assignments

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of Java's client, static members that had restarted never got a raise's partitions, and later committed past their records. One that restarted with another topic never got it.

**Cause.** A restarted leader was told that it was a follower, so nobody watched for new partitions. And a restart kept the assignment whatever the subscription was.

**Fix.** A restart with other topics rebalances. A restarted leader is told that it leads. If the assignment that it then sends has other partitions than the members hold, the group rebalances, which also covers a raise while it was down.
Rebalancing at every restart of a leader would have been simpler, but static members exist to avoid that.

**A try that failed.** The first fix compared assignments by member. An independent test of it found that members who restarted together then rebalanced, since the leader used another's old id.

**Cost.** The coordinator now reads the topics and partitions in the consumer protocol. For any other protocol it compares the bytes.

**Test.** `a_static_leader_that_restarts_leads_and_rebalances_only_for_other_topics_or_partitions`.
