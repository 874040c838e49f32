# BUG-5313: a producer's token changes groups' commits

2027-01-10. Severity: high. Status: **open**.

**Kind.** Hostile tokens.

**What happens.** A token with only `--append all` can change every Kafka group's commits.

**How to avoid it.** Grant topics by name.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`kafka_groups/a_producers_token_changes_a_groups_commit.py`](../testing/reproductions/kafka_groups/a_producers_token_changes_a_groups_commit.py), listed as `open`.
