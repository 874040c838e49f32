# BUG-3052: a raise made kafkajs lose and double acknowledged records

2027-01-09. Severity: high. Status: fixed.

**How it showed.** An independent test of Kafka's producers raised a topic under an idle kafkajs producer, with no fault. Its next send succeeded, with some records missing and others stored twice.

**Cause.** The broker answered `NOT_LEADER_OR_FOLLOWER`, so that the producer would learn the new count. kafkajs then placed the whole send again, and skipped the brokers that had answered.

**Fix.** A raise causes no refusal. A batch that an older count placed is stored in a [loose period](bug-2781-a-per-key-group-got-effects-before-causes.md), and an early one waits. A broker looks the topic up afresh before it refuses a key or a partition.

**The cost.** A producer learns of a raise only at its next refresh, as with Kafka. `Run::note_key` replaces `Topic::once_accepted_key` and `will_accept_key`.

**Tests.** `test_a_batch_that_was_placed_before_a_raise_is_stored_once_where_its_keys_readers_look`, and `a_gateways_runs_stay_on_their_shards_and_in_order_through_raises`.
