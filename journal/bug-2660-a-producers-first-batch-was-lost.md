# BUG-2660: a Kafka producer's first batch was acknowledged, and never stored

2027-01-08. Severity: high. Status: fixed. It was in no release.

**How it showed.** A review ran librdkafka's idempotent producer through a proxy, on a topic that had a deleted one's name. The proxy made the first batch fail with a retriable code while the second was in flight.
The application was told that both were delivered, and the topic had only the second.

**Cause.** Since [BUG-2600](bug-2600-a-recreated-topic-killed-its-producers.md), a producer may begin at any number in such a topic, and after a restore. One that a full table had forgotten always could.
So the lane took the second batch. librdkafka counts a success as an acknowledgement of all earlier batches, and does not send them again.

**Fix.** A broker remembers each connection's batches that have not succeeded. It marks a run that follows one of those, and a lane lets no producer begin with a marked run. The producer then sends both again, as it does in any other topic.

**What remained.** A broker knows only its own connection: see [BUG-2710](bug-2710-a-batch-overtook-one-at-another-broker.md).

**Rejected.**

- Comparing the producer's birth with the topic's would spare only newer producers, and needs clocks.
- Closing the connection at such a refusal needs less state. But after a raise, each new connection refuses one batch, so a producer could go round for ever.

**Tests.** `test_no_batch_overtakes_a_refused_one_in_a_new_topic_of_the_same_name` failed without the fix. With it, the run through the proxy stored both records in order, for each of three codes.
