# BUG-3327: sarama 1.38 stored no commit, and said nothing

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of Kafka's clients, its group had 200 of 300 records after a restart.

**Cause.** It sends version 1 of OffsetCommit whatever the broker lists. The library that decodes requests begins at version 2, so the broker closed the connection.

**Fix.** The broker rewrites such a request as version 2, which has the same answer.

**Cost.** None.

**Test.** `test_a_commit_of_version_1_is_stored`.
