# BUG-3057: a batch that librdkafka had renumbered was stored twice

2027-01-09. Severity: high. Status: fixed.

**How it showed.** An independent test killed nodes under an idempotent producer with librdkafka's default partitioner. Its records for a topic without keys were stored twice. [BUG-2606](bug-2606-a-batch-behind-a-refused-one-caused-duplicates.md) had left this open.

**Cause.** After any final refusal, librdkafka takes a new epoch and renumbers its unanswered batches. A lane did not compare batches across epochs. Nor does Kafka 4.4.

**Fix.** A lane keeps a digest of each recent batch's first record, with its timestamp. A new epoch that begins with such a record is refused with `OUT_OF_ORDER_SEQUENCE_NUMBER`, at which librdkafka stops.

**Rejected.** To acknowledge the batch as a repeat would lose a record that was really sent twice in one millisecond.

**The cost.** A producer stops where it would have stored a duplicate. So does one whose new epoch begins with such a true twin.

**Tests.** `test_librdkafka_is_stopped_before_it_repeats_an_unanswered_batch`, and `a_later_epoch_may_not_begin_with_the_first_entry_of_a_kept_batch`.
