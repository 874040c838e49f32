# BUG-2606: a batch behind a refused one made librdkafka store records twice

2027-01-08. Severity: high. Status: fixed. It was in no release.

**How it showed.** In an audit with outages, 102 records of one idempotent producer were stored twice.

**Cause.** One batch got a retriable refusal, so the next, which was in flight, got `OUT_OF_ORDER_SEQUENCE_NUMBER`. At that code librdkafka takes a new epoch, and numbers its waiting batches afresh in every partition.
One that had been stored, and whose answer was lost, was then not known as a repeat.

**Fix.** If the batch before it on the connection has not succeeded, a batch that leaves a gap gets the retriable `NOT_ENOUGH_REPLICAS`.

**What remains.** librdkafka also takes a new epoch after a final refusal ([BUG-2601](bug-2601-a-raise-made-kafka-producers-store-records-twice.md)), such as that of a misplaced key. [BUG-3057](bug-3057-a-renumbered-batch-was-stored-twice.md) has the fix for that.

**Test.** `test_a_batch_behind_a_refused_one_is_only_told_to_try_again`, and mutant 2606.
