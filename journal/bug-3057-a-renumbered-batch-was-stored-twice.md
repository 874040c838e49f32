# BUG-3057: a batch that librdkafka had renumbered was stored twice

2027-01-09. Severity: high. Status: fixed.

**How it showed.** An independent test killed nodes under an idempotent producer with librdkafka's default partitioner. Its records for a topic without keys were stored twice. [BUG-2606](bug-2606-a-batch-behind-a-refused-one-caused-duplicates.md) had left this open.

**Cause.** After any final refusal, librdkafka takes a new epoch and renumbers its unanswered batches. A lane did not compare batches across epochs. Nor does Kafka 4.4.

**Fix.** A lane keeps a digest of the last record of each recent batch, and of its first run, with their timestamps. A new epoch whose first batch has such a record is refused with `OUT_OF_ORDER_SEQUENCE_NUMBER`, at which librdkafka stops.
It is not refused if [its connection has had the answers](bug-3201-a-resent-record-stopped-its-producer.md).

**Tries that failed.** The first fix compared only first records. An independent test had a batch's oldest record time out, and librdkafka renumbered the rest.
To acknowledge the batch as a repeat would lose a record that was really sent twice.

**What an independent test of the second fix found.** Java's client answered the refusal with another epoch, and was let through. It now gets `PRODUCER_FENCED`, unless its connection had acknowledged every earlier batch.
librdkafka with `socket.max.fails` keeps its connection after a timeout, so a late answer counted as received. An answer now counts only if the client persists as Java's does, or if a refusal explains the new epoch. A broker records each final refusal under an idempotency key, where the others can find it. At first only a recent refusal on the same connection counted, which stopped producers of equal records with no fault at all.
A batch of over 2 MiB could also be renumbered from its middle. A broker now shows the lane the later runs of an epoch's first batch, before it submits any.

**A third fix.** A refusal no longer vouches for an answer that the broker took 3 s to give, until five more batches have been acknowledged. To close the connection in place of that answer would do the same, but would make producers without idempotence repeat their records.

**The last fix, on 2027-01-10.** A refusal vouches for no answer. The exception is deleted, with the flags that carried it between brokers and the count of slow answers. An answer counts as received only if the client persists, as Java's does.
Real librdkafka had shown what the third fix left. With `socket.max.fails=3`, a proxy delayed one answer past its timeout, another record was refused as too large, and the first was stored twice.

**A wrong guess.** We had kept the exception because it spared producers with default settings. But on the wire its two cases are the same: a record, its answer, a refusal, and the same record under a new epoch. Nothing tells a broker whether librdkafka took that answer, so it must store both or stop both. A producer that stops is better than one that doubles a record in silence. **Do not add the exception again.**

**The cost.** [BUG-3201](bug-3201-a-resent-record-stopped-its-producer.md) is wider: any final refusal can now stop librdkafka if an equal record follows. A producer whose answer really was lost stops too, where Kafka would go on with a duplicate. The first batch of a later epoch is sent to its lane twice, beyond its first MiB.

**Tests.** `test_an_answer_that_came_too_late_does_not_count_beside_a_refusal` failed before the last fix, as did `renumbering/a_late_answer_and_a_refusal_double_a_record.py`. The others are `test_librdkafka_is_stopped_before_it_repeats_an_unanswered_batch`, `test_an_answer_that_the_broker_was_slow_to_give_does_not_count_beside_a_refusal`, and the four in `test_producers.py` that name a later epoch.
