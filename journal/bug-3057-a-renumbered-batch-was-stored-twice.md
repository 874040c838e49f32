# BUG-3057: a batch that librdkafka had renumbered was stored twice

2027-01-09. Severity: high. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** An idempotent Kafka producer whose record times out renumbers its other batches, which can then be stored twice. That takes Java's client, or librdkafka with `socket.max.fails` other than 1.

**How to avoid it.** Give records a long delivery timeout, and treat a timeout as a possible duplicate.

**How it showed.** An independent test killed nodes under an idempotent producer with librdkafka's default partitioner. Its records for a topic without keys were stored twice. [BUG-2606](bug-2606-a-batch-behind-a-refused-one-caused-duplicates.md) had left this open.

**Cause.** After any final refusal, librdkafka takes a new epoch and renumbers its unanswered batches. A lane did not compare batches across epochs. Nor does Kafka 4.4.

**Fix.** A lane keeps a digest of the last record of each recent batch, and of its first run, with their timestamps. A new epoch whose first run has such a record is refused with `OUT_OF_ORDER_SEQUENCE_NUMBER`, at which librdkafka stops.
It is not refused if [its connection has had the answers](bug-3201-a-resent-record-stopped-its-producer.md).

**Tries that failed.** The first fix compared only first records. An independent test had a batch's oldest record time out, and librdkafka renumbered the rest.
To acknowledge the batch as a repeat would lose a record that was really sent twice.

**The cost.** A producer stops where it would have stored a duplicate.

**What remains.** A batch of over 2 MiB has runs in its middle. If only its records from one of those on are renumbered, that can pass unnoticed. So can a client that answers the refusal with yet another epoch.

**Tests.** `test_librdkafka_is_stopped_before_it_repeats_an_unanswered_batch`, and `test_the_end_of_an_unanswered_batch_is_known_under_a_later_epoch`.

**What an independent test of the fix found.** The broker assumes that a client which misses an answer closes its connection. Java's client answers the refusal with another epoch. See its scripts in `testing/reproductions`.
