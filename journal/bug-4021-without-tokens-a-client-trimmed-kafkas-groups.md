# BUG-4021: without tokens, a client could trim Kafka's groups

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** In a cluster without tokens, `sennit trim --topic _kafka.groups` succeeded. After its coordinator restarted, a group had no commits, and skipped 10 of 10 records.

**Cause.** Only a coordinator may trim that topic, behind its own snapshot. The fix of BUG-3075 barred tokens, but without tokens a node's own client looked like any other, so all were let through.

**Fix.** There, the node's client sends a marker in place of a token, and only that may trim the topic. It is no secret, and need not be: any program that reaches such a node can also claim to be its peer.
It begins with a zero byte, so no flag or environment variable can give it, and the gateways pass no token on.

**Its relatives.** The catalogue already refuses to delete the topic, to resize it, and to give it less than 31 days. The test tries each, and Kafka's `DeleteRecords`.
The topics `_group.NAME` and `_snapshot.NAME` are written and trimmed by clients, and each belongs to one group or one series. The manual tells their owners how to trim and delete them, so they stay open.
A group whose log is trimmed past its places fails with `Expired`, and does not begin again in silence.

**Test.** `test_without_tokens_no_client_takes_records_from_the_groups_topic`, which fails on 0.6.0.
