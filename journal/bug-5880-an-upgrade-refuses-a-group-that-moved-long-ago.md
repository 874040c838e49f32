# BUG-5880: an upgrade refuses a group that moved long ago

2027-01-10. Severity: medium. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** A Kafka group that moved to an earlier region under 0.7.0 gets `POLICY_VIOLATION` after the upgrade, for each partition on which it has not committed since that move.

**How to avoid it.** Run `sennit group lower-offsets NAME accept --kafka` just after you upgrade its region, and restart any consumer that had the error.

**How it showed.** An independent test of BUG-5305's fix upgraded such a group, which had a quiet partition.

**Cause.** That partition's last commit is still the later region's, so its offset falls, and 0.7.0 could not set the mark.

**Why it is open.** A later commit in this region cannot stand for the operator's word. A consumer that is refused one partition may still commit another, and would so lift its own refusal. Nothing says which release stored a commit.

**Test.** [`kafka_groups/an_upgrade_refuses_a_group_that_moved_long_ago.py`](../testing/reproductions/kafka_groups/an_upgrade_refuses_a_group_that_moved_long_ago.py), listed as `open`.
