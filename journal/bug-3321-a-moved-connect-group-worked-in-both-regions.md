# BUG-3321: after a move, Connect's tasks ran in both regions for ever

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of connectors, an operator moved the workers' group without force. 75 s later, each of 100 new lines of a source was stored twice.

**Cause.** A standby's join got `UNKNOWN_MEMBER_ID` for ever. A worker keeps its tasks until a rebalance completes, whatever error it gets.

**Fix.** A standby whose join still claims work gets a generation of its own, whose assignment revokes all of that. Then it stands by as others do. The join itself says what it has, so this also stops a worker that was paused beyond its session.

**Cost.** The broker now knows the layout of Connect's subscriptions and assignments.

**Test.** `a_worker_is_told_to_stop_just_the_tasks_that_it_has` and `test_a_standby_that_still_claims_partitions_is_assigned_none`.
