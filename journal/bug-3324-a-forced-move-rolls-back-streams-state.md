# BUG-3324: a forced move rolls back Streams' state

2027-01-09. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** After `group move --force` and a heal, the old home's last changelog records land behind the new home's. Kafka Streams restores those at its next restart, and loses the work since the move.

**How to avoid it.** After the heal, reset the application, so that it rebuilds its state from its input.

**How it showed.** In an independent test of Streams, 111 payments summed to 11.

**Cause, from reading.** A forced claim outranks the old home's commits, but nothing outranks what it produced.

**Remedy.** Leaving the loser's records out of fetches was considered, and not built. Commits merge by partition, so the loser's commit survives wherever the winner has none, and its changelog must then survive too.

**Test.** Its scripts in [testing/reproductions](../testing/reproductions/list.txt), which are expected to fail.
