# BUG-2601: a raise made Kafka's producers store records twice

2027-01-08. Severity: high. Status: fixed. It was in no release. The audit numbered its three parts 2601 to 2603.

**How it showed.** An audit raised a topic that was not lax, under idempotent producers.

1. A batch was stored, and its answer was lost. Its retry after the raise got `INVALID_RECORD`, and the documents said to send such records again.
2. After any such refusal, librdkafka takes a new epoch and numbers its waiting batches afresh, in every topic. So about 500 records whose answers had been lost were stored twice.
3. While a raise was unfinished, `Metadata` gave the new count, and batches that were placed by it were refused for good.

**Cause.** The broker gave a final refusal to a producer that had done nothing wrong. A producer cannot move a batch to another partition, and Kafka never asks it to.

**Fix.** A key may go to any partition that an earlier count gave it. The first such batch on a connection still gets a retriable refusal, so that its producer asks for the new count. A batch that is early gets a retriable refusal too.

**The cost.** Reads by key take all of a key's shards, and Kafka's records have no tags, so neither reads nor guards miss anything. But a per-key group shares out the shards after a raise, and so can give such a record to another member than its key's.
A producer that names old partitions itself can go on doing so. Sending refused records again broke their keys' order too, and the advice is still to stop the producers first.

**Rejected.** The broker could ask the lane whether a batch is a repeat before it refuses it. That cures only the first part.

**Tests.** `test_a_batch_that_was_placed_before_a_raise_is_stored_once_where_its_keys_readers_look`, and `test_an_idle_producer_learns_of_a_raise_from_its_first_refusal`, which now allows no record to fail.
For the third part, a script checks `Topic::will_accept_key`, but no test has a broker in an unfinished raise.
