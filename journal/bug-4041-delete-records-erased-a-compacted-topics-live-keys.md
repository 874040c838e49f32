# BUG-4041: DeleteRecords erased a compacted topic's live keys

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** A purge of a topic with `cleanup.policy=compact` left none of its ten keys. Kafka refuses that, which keeps a script from erasing a changelog or Connect's offsets.

**Cause.** The broker trimmed any topic, and never looked at its policy.

**Fix.** It answers `POLICY_VIOLATION` unless the policy has `delete`. It goes by the policy that `DescribeConfigs` gives, so a compacted topic that was given a retention natively counts as `compact,delete`. `sennit trim` still takes such a topic, since configs mean nothing to the log.

**Test.** `test_records_are_deleted_only_if_the_topics_policy_has_delete`.
