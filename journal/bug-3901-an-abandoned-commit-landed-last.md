# BUG-3901: a Kafka commit that its client had given up replaced later ones

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of Kafka's groups paused a node under members with a timeout of 500 ms. Offset 1716 was acknowledged, and the group's commit was then 1674. 0.5.0 does the same.

**Cause.** A commit took its version only after it had looked up its bookmarks, which waits for its partitions' lanes. The member's next commit came on a new connection, and could be ready first.

**Fix.** A coordinator remembers when each partition's last commit arrived, and refuses one that arrived earlier, with a code that clients retry.

**Rejected.** To check again that the caller is waiting would refuse every commit that takes 3 s, and would miss a hang-up that is held up in the network.

**Cost.** A commit that has waited for two minutes is refused. Of two that race on one partition, the earlier may have to be sent again.

**Tests.** `a_commit_is_refused_if_a_later_one_has_any_of_its_partitions`, and `offsets/an_abandoned_commit_lands_last.py`, which failed without the fix.
