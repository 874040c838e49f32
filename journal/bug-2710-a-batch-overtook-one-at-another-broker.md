# BUG-2710: a Kafka producer's batch overtook one that was on its way to another broker

2027-01-08. Severity: high. Status: fixed. It was in no release.

**How it showed.** [BUG-2660](bug-2660-a-producers-first-batch-was-lost.md) left it open. In a topic that had a deleted one's name, a proxy held the Java producer's first batch and named another leader. The second batch was stored, and the first never was.

**Cause.** A lane that may have forgotten a producer lets it begin at any number. A broker took a batch for its producer's oldest if the same connection had no earlier one unanswered. But Java's producer sends to a new leader without waiting for the old.

**Fix.** Only a retry counts as the oldest, since a producer retries in order. So a batch that would begin above 0, or leave a gap, is first refused with `NOT_ENOUGH_REPLICAS`. The lane is unchanged.

**The cost.** A producer that goes on after a re-creation, a restore or a long silence pays one retry for each partition. A real gap is reported at the second attempt.

**Rejected.** `UNKNOWN_PRODUCER_ID` would have the producer begin again at 0. It fails sends in sarama and kafkajs, and stops librdkafka if the batch was a retry.

**Tests.** `testing/kafka/test_first_batches.py`, and mutant 2710. One test takes all five clients through the refusal.

## What no broker can fix

After a final refusal, librdkafka takes a new epoch and renumbers its waiting batches. `testing/kafka/test_renumbering.py` loses one answer, and then sends a record that is too large. **Apache Kafka 4.4 stores the first record twice, as Sennit does.**
By librdkafka's source, every final code takes that path or stops the producer. Its `enable.gapless.guarantee` makes it stop, and the test then finds one copy on both.
A lane could compare contents across epochs, but it would then drop a record that was really sent twice in one millisecond.
