# BUG-3325: after a move, a franz-go group consumed in both regions for ever

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of Kafka's clients, 5 of 12 groups processed a new record in both regions, a minute after an unforced move.

**Cause.** franz-go's default assignor is cooperative, and drops its partitions only when a heartbeat fails. If its commit was refused first, it kept them, and repeated a join that never completed.

**Fix.** As in [BUG-3321](bug-3321-a-moved-connect-group-worked-in-both-regions.md), a standby's join that claims partitions completes, with an empty assignment.

**Cost.** None.

**Test.** `test_a_standby_that_still_claims_partitions_is_assigned_none`.
