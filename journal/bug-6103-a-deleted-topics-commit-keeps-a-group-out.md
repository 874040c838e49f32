# BUG-6103: a deleted topic's commit keeps a group out of an earlier region

2027-01-10. Severity: medium. Status: fixed.

**How it showed.** In an independent test of the fixes, a Kafka group had read a topic in far, which was then deleted. Every `JoinGroup` in east got `POLICY_VIOLATION`.

**Cause.** The check of a joiner, from BUG-5305's fix, counted all stored commits, where `OffsetFetch` leaves out those of deleted topics.

**Fix.** Both get a commit from `last_commit`, and judge it in `group/falls.rs`. BUG-6100 has the cost.

**Tests.** `test_a_deleted_topics_commit_keeps_no_group_out_of_an_earlier_region`, and `kafka_groups/a_deleted_topics_commit_keeps_a_group_from_joining.py`.
