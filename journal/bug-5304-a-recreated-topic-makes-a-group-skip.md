# BUG-5304: a recreated topic makes a group skip

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** Recreating one of a merged topic's topics makes its group skip the other's records. A commit with no bookmark outlasts its topic.

**How to avoid it.** Reset the groups of a topic that you recreate.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`kafka_groups/recreating_one_topic_makes_a_merged_group_skip_another.py`](../testing/reproductions/kafka_groups/recreating_one_topic_makes_a_merged_group_skip_another.py), [`kafka_groups/a_deleted_topics_commit_counts_in_the_next.py`](../testing/reproductions/kafka_groups/a_deleted_topics_commit_counts_in_the_next.py), listed as `open`.
