# BUG-3058: a batch that was refused was stored in part

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of Kafka's clients filled the disks. A batch got `KAFKA_STORAGE_ERROR`, and 9,709 of its 10,000 records were stored.

**Cause.** A large batch is several runs, and the broker passed on the first refusal of any of them.

**Fix.** A batch gets a definite error only if every run was definitely refused. Otherwise it gets `REQUEST_TIMED_OUT`. That costs nothing.

**Test.** `test_a_batch_that_is_stored_in_part_has_an_unknown_outcome`.
