# BUG-5314: late and dead members disturb Kafka's groups

2027-01-10. Severity: high. Status: **partly fixed**.

**Kind.** Outages and stalls.

**What happens.** A dead member outlives changing coordinators.

**How to avoid it.** Keep brokers up for longer than a session.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Fix so far.** A dead process's late `JoinGroup` no longer fences its live successor (BUG-5007). A commit of 0 on a merged topic no longer fails a whole `OffsetFetch` while a region is added, since judging an offset needs no settled topic.

**Test.** [`kafka_groups/a_dead_process_fences_a_static_member.py`](../testing/reproductions/kafka_groups/a_dead_process_fences_a_static_member.py), [`kafka_groups/a_dead_member_outlives_changing_coordinators.py`](../testing/reproductions/kafka_groups/a_dead_member_outlives_changing_coordinators.py), [`kafka_groups/a_commit_of_0_on_a_merged_topic_blocks_all_others.py`](../testing/reproductions/kafka_groups/a_commit_of_0_on_a_merged_topic_blocks_all_others.py). The second is listed as `open`.
