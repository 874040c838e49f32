# BUG-5931: a read from oldest has a hole after a failover

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** During failovers under `retain_bytes`, a read of several shards from `oldest` can rarely begin one shard later than another, with no error. So it gets effects without their causes.

**How to avoid it.** Start from a bookmark or a snapshot.

**How it showed.** An independent test of full disks, in four runs. A reader of two shards got 1385, 1389 and 1393, but never 1386 or 1390. Its script shows it in about one run of three.

**Cause.** From reading: the reader learns one shard's cutoff without the horizon that levels the shards. A former member takes new cutoffs from `CommitInfo`, but answers with its old horizon. Or the node that reported the cutoff misses its 400 ms.

**Test.** `room/a_read_from_oldest_has_a_hole_after_a_failover.py`, listed as `open`.
