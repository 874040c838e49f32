# BUG-3900: a batch that Java retried behind five newer ones was stored twice

2027-01-09. Severity: high. Status: fixed.

It was in no release.

**How it showed.** In an independent test of Kafka's producers, a leader hung with five batches that were stored and unanswered. Java's client sent later batches to the new leader, and then retried the old ones. They were refused as out of sequence. One timed out, and the others were renumbered and stored again.

**Cause.** [BUG-3051](bug-3051-new-records-were-taken-for-repeats.md)'s fix knows a Kafka batch only by the digests of the last five. But Java's limit of five is for each connection, so any number of batches can follow an unanswered one.

**Fix.** A run says whether its producer's numbers are unique, and the lane then takes older used numbers for a repeat, as it did for the SDK. A broker says so if its client named itself `apache-kafka-java` in `ApiVersions`.

**Rejected.** No number of digests is enough. To believe every client's old numbers would acknowledge records of kafkajs and sarama that were never stored.

**Limits.** Java's client has named itself since Kafka 2.4. Any other client is still refused so old a batch.

**Tests.** `test_a_batch_from_before_the_last_five_is_a_repeat_if_its_client_reuses_no_numbers`, and `renumbering/java_retries_a_batch_that_is_no_longer_kept.py`, which failed without the fix.
