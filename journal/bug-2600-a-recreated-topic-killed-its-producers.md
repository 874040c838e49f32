# BUG-2600: a topic that was created again killed its Kafka producers

2027-01-08. Severity: medium. Status: fixed. It was in no release.

**How it showed.** An audit deleted a topic and created it again. A running idempotent producer of librdkafka's then got `OUT_OF_ORDER_SEQUENCE_NUMBER`, which stops it for all of its topics. Nothing was lost.

**Cause.** A producer knows a topic by its name, and so goes on with its numbers. The new topic has other shards, where a lane expected it to begin at 0. By reading, a restore did the same, since it empties the table of producers.

**Fix.** A producer may begin at any number in a topic that has a deleted one's name. After a restore, so may any that was born before it.

**The cost.** In such a topic, a producer's second batch can be appended although its first was refused. The first is then refused as out of order, and is never taken for a repeat. A producer that a lane has forgotten already had that risk.
That proved to be a loss: see [BUG-2660](bug-2660-a-producers-first-batch-was-lost.md).

**Tests.** `test_a_running_producer_goes_on_in_a_new_topic_of_the_same_name`, `a_producer_goes_on_in_a_new_topic_of_the_same_name_and_after_a_restore`, and mutant 2600. No real producer has been run through a restore.
