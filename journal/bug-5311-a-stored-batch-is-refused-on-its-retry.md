# BUG-5311: a stored batch is refused on its retry

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** An idempotent producer's retry of a stored batch is refused for good, by a limit on timestamps or by a change to compaction.

**How to avoid it.** Take such a refusal of a retry as an unknown outcome.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`kafka_groups/a_stored_batch_is_refused_for_good_on_its_retry.py`](../testing/reproductions/kafka_groups/a_stored_batch_is_refused_for_good_on_its_retry.py), listed as `open`.
