# BUG-3051: new records were taken for repeats, and never stored

2027-01-09. Severity: high. Status: fixed.

**How it showed.** In an independent test of Kafka's producers, one send of an idempotent kafkajs producer failed. 50 of its next 60 records were acknowledged and never stored. Kafka 4.4 lost none. sarama 1.45 lost hundreds under kills.

**Cause.** Both clients reuse the numbers of a send that failed, even if it was stored. A lane took any run whose numbers had been used for a repeat.

**Fix.** A lane keeps the range and a digest of each producer's last five batches on a shard. Only an equal batch is a repeat, and any other under used numbers is out of sequence. The later runs of a large batch are taken only after its first.
The SDK's runs get the same check. But its callers may have more than five in flight, so an older run of theirs is still known by its numbers.
So is a run that release 0.5 recorded. The first fix took only the last five of those, and an independent test found a large batch refused after an upgrade.

**Rejected.** Matching ranges, as Kafka does, passes every batch of one record. The batch's own checksum covers timestamps, which kafkajs changes at each retry.

**The cost.** A broker takes a CRC-64 of each idempotent record. A row has up to 130 more bytes, and format 7 has a new change. Such a producer now gets errors until it is replaced.

**Tests.** `only_an_equal_batch_is_a_repeat`, `test_other_records_under_used_numbers_are_no_repeat`, and mutant 3051.
