# BUG-4020: a Kafka group took lost commits for none

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** From reading, and then on a real node. Once a loss in `_kafka.groups` was accepted, `OffsetFetch` answered "no commit" for a group whose commits were in it. A consumer with `auto.offset.reset=latest` would skip all that was waiting, with no error. A native group fails.

**Cause.** The fix of BUG-3785 let the coordinator go past an accepted loss, and kept no memory of it.

**Fix.** The shard's state remembers the loss, and a partition with no commit gets `POLICY_VIOLATION` until its group commits or is deleted, or an operator forgets the loss. A trim behind a snapshot waits for that too. See [605](605-refusing-a-kafka-group-its-place.md).

**Test.** `test_a_group_whose_commits_are_lost_does_not_follow_its_reset_policy`, which fails on 0.6.0.
