# BUG-5313: a producer's token changes groups' commits

2027-01-10. Severity: high. Status: fixed.

**How it showed.** In an independent test of Kafka's groups, a token with only `--append all` produced a record to `_kafka.groups`, and so moved a group's commit past seven records.

**Cause.** `all` had an exception for the topics of snapshots, and none for this one.

**Fix.** `Grants::may_append`, which every port and the SDK ask, gives that topic only to a token that names it, or to an administrator's `all`. A node now checks each entry of such a token's batches, where it checked the first.

**Cost.** An operator's token with `--append all` and no `--admin` can no longer move or mark Kafka's groups. A batch of a token with `all` is walked once more, as a narrower token's always was.
It has no bearing on raises, trims, erasures, growth, restores, overrules, new regions or quotas.

**What is left.** `all` still covers `_group.NAME` and `_home.TOPIC`, since members and replicas write those with their own tokens, and a shard's id does not show that it is one.

**Tests.** `the_grant_to_append_to_all_leaves_out_kafkas_groups`, and `kafka_groups/a_producers_token_changes_a_groups_commit.py` in `testing/reproductions`.
